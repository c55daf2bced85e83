package api

import (
	"context"
	"fmt"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	changesPath = "/v1/changes"
	// cursorFormat holds the epoch, the index and the offset of a fleet.ResultCursor.
	cursorFormat = "%d.%d.%d"
	// maxPageResultCount and maxChangeSiteCount bound a page, for which orders wait.
	maxPageResultCount = 250
	maxChangeSiteCount = 100
)

func formatCursor(cursor fleet.ResultCursor) string {
	return fmt.Sprintf(cursorFormat, cursor.Version.Epoch, cursor.Version.Index, cursor.Offset)
}

func parseCursor(text string) (cursor fleet.ResultCursor, _ error) {
	_, err := fmt.Sscanf(text, cursorFormat, &cursor.Version.Epoch, &cursor.Version.Index, &cursor.Offset)
	if err != nil || formatCursor(cursor) != text {
		return cursor, newFinalRefusal(client.CodeInvalid, "cursor %q is not the ID of an event", text)
	}
	return cursor, nil
}

type listChangesInput struct {
	Cursor string `query:"cursor" maxLength:"64" doc:"next_cursor of the previous page. Without it, the list starts now."`
}

func (s *Server) listChanges(ctx context.Context, input *listChangesInput) (client.ChangePage, error) {
	token, _ := s.checkActor(ctx) // A token that was revoked during the request keeps its name and role.
	return readAppliedView(s.backend, func(view *round.View) (page client.ChangePage, err error) {
		cursor := view.State.GetEndCursor()
		if input.Cursor != "" {
			if cursor, err = parseCursor(input.Cursor); err != nil {
				return page, err
			}
		}
		results, isKnown := view.State.ListResultsFrom(cursor)
		if !isKnown {
			return page, newFinalRefusal(client.CodeCursorExpired, "the changes after cursor %s are no longer kept, "+
				"or it is from before a recovery; start without it, and read the state again", input.Cursor)
		}
		page = client.ChangePage{Changes: []client.SavedChange{}, HasMore: len(results) > maxPageResultCount}
		for _, result := range results[:min(len(results), maxPageResultCount)] {
			cursor = cursor.Advance(result)
			if change, isVisible := convertSavedChange(view.State, result, token); isVisible {
				change.Cursor = formatCursor(cursor)
				page.Changes = append(page.Changes, change)
			}
		}
		if !page.HasMore {
			cursor = view.State.GetEndCursor()
		}
		page.NextCursor = formatCursor(cursor)
		return page, nil
	})
}

// convertSavedChange shows a trader its own changes, and those of the trades that it may list, without any site.
func convertSavedChange(
	state *fleet.State,
	result *fleet.Result,
	token client.Token,
) (_ client.SavedChange, isVisible bool) {
	change := client.SavedChange{
		Version: client.Version(result.Version), Time: presenter.ConvertUnixMilli(int64(result.Time)),
		Operation: string(result.Operation), Actor: result.Actor, Key: result.Key,
		OrderID: uint64(result.Order), ScheduleID: uint64(result.Schedule), CallID: uint64(result.Call),
		AwardID: uint64(result.Award),
	}
	if config.Role(token.Role) == config.RoleTrader {
		isOwn := result.Actor == token.Name
		isTrade := result.Order != 0 || result.Schedule != 0 || result.Call != 0 || result.Award != 0
		if !isOwn {
			change.Key = ""
		}
		return change, result.Refusal == nil && (isOwn || isTrade)
	}
	change.RaiseID, change.StopID, change.Limit = uint64(result.Raise), uint64(result.Stop), result.Limit
	change.SiteIDs, change.SiteCount = listChangedSites(state, result)
	return change, result.Refusal == nil
}

// siteWriteOperations leave Result.Sites empty. The items of each of their Result.Writes are their sites.
var siteWriteOperations = []fleet.Operation{
	fleet.OperationRetireSite, fleet.OperationRevokeCertificate, fleet.OperationEnrollSite,
	fleet.OperationCreateEnrollmentTokens,
}

// listChangedSites returns the IDs of the first maxChangeSiteCount sites of result, and the number of all.
func listChangedSites(state *fleet.State, result *fleet.Result) (siteIDs []string, siteCount int) {
	if len(result.Writes) == 0 || !slices.Contains(siteWriteOperations, result.Operation) {
		for _, site := range result.Sites[:min(len(result.Sites), maxChangeSiteCount)] {
			siteIDs = append(siteIDs, state.Sites[site].ID)
		}
		return siteIDs, len(result.Sites)
	}
	for _, items := range result.Writes[0].Items {
		siteCount += int(items.End - items.First)
		for site := items.First; site < items.End && len(siteIDs) < maxChangeSiteCount; site++ {
			siteIDs = append(siteIDs, state.Sites[site].ID)
		}
	}
	return siteIDs, siteCount
}
