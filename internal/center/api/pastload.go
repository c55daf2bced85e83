package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/planner"
)

const maxPastLoad client.Watts = 1e12

func (s *Server) registerPastLoad(api huma.API) {
	const path = "/v1/sites/{site_id}/past-load"
	registerOperation(api, http.MethodGet, path, "get-past-load", "Imported load history of a site", s.getPastLoad)
	registerOperation(api, http.MethodPut, path, "set-past-load", "Import the load history of a site", s.setPastLoad)
}

func (s *Server) getPastLoad(_ context.Context, input *SitePath) (client.PastLoad, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.PastLoad, error) {
		index, err := input.findSite(view)
		return client.PastLoad(view.State.Economics.GetPastLoad(index).Load), err
	})
}

type setPastLoadInput struct {
	ChangeHeaders
	SitePath
	Body client.PastLoad
}

func (s *Server) setPastLoad(ctx context.Context, input *setPastLoadInput) (client.Change, error) {
	update := &commercial.PastLoadUpdate{Site: input.SiteID, Load: commercial.PastLoad(input.Body)}
	update.Load.End = update.Load.End.UTC()
	if err := validatePastLoad(update.Load); err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, Economics: &commercial.Update{SetPastLoad: update}})
}

func validatePastLoad(past commercial.PastLoad) error {
	if len(past.Hourly)%planner.WeekHours != 0 {
		return fmt.Errorf("hourly_load_w has %d values, expected %d or %d",
			len(past.Hourly), planner.WeekHours, planner.MaxPastHours)
	}
	if year := past.End.Year(); len(past.Hourly) > 0 && (year < 2000 || year > 2200) {
		return fmt.Errorf("end is in the year %d, expected 2000 to 2200", year)
	}
	for index, load := range past.Hourly {
		if load < -maxPastLoad || load > maxPastLoad {
			return fmt.Errorf("hourly_load_w[%d]: the magnitude of %d exceeds %d", index, load, maxPastLoad)
		}
	}
	for month, peak := range past.MonthPeaks {
		if _, err := time.Parse(planner.MonthLayout, month); err != nil {
			return fmt.Errorf("month_peaks_w: the key %.20q is not a month such as 2026-07", month)
		}
		if peak < 0 || peak > maxPastLoad {
			return fmt.Errorf("month_peaks_w[%s] is %d, expected 0 to %d", month, peak, maxPastLoad)
		}
	}
	return nil
}
