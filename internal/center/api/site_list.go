package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxLaterPageCount bounds the pages that a client requests in vain when the matches change.
	maxLaterPageCount = 11
	// noChargeLimit and noMarginLimit are the defaults of the filters, with which an unknown charge matches too.
	noChargeLimit = 100
	noMarginLimit = 1_000_000_000_000
)

type listSitesInput struct {
	Search string            `query:"search" maxLength:"64" doc:"Substring of the site ID, in any case."`
	Region string            `query:"region" maxLength:"259" doc:"A region or a group."`
	Lease  client.LeaseState `query:"lease" enum:"none,live,silent,expired,retired" doc:"By default, all but retired."`

	Condition string `query:"condition" enum:"any,below_floor,pending_floor,out_of_contact,fallback,device_fault,battery_mismatch,islanded,draining,out_of_service"`

	MaxChargePercent float64         `query:"max_charge_percent" default:"100" minimum:"0" maximum:"100"`
	MaxMargin        units.WattHours `query:"max_margin_wh" default:"1000000000000" maximum:"1000000000000"`

	Sort      string `query:"sort" enum:"charge,-charge,margin,-margin" doc:"A minus sign puts the highest first."`
	Limit     int    `query:"limit" default:"100" minimum:"1" maximum:"10000"`
	PageToken string `query:"page_token" pattern:"^[0-9]{1,9}(_-?[0-9]{1,19})?$" doc:"A previous next_page_token."`
}

// sitePosition orders a listing. A page token is the position of the page's first site. Indexes are never reused, so
// it is valid on every node.
type sitePosition struct {
	sortKey int64
	index   units.SiteIndex
}

func (p sitePosition) compare(other sitePosition) int {
	return cmp.Or(cmp.Compare(p.sortKey, other.sortKey), cmp.Compare(p.index, other.index))
}

func (p sitePosition) formatToken() string {
	return strings.TrimSuffix(fmt.Sprintf("%d_%d", p.index, p.sortKey), "_0")
}

// parsePageToken ignores errors, because the pattern admits only numbers, and an absent sort key is zero.
func parsePageToken(token string) sitePosition {
	if token == "" {
		return sitePosition{sortKey: math.MinInt64}
	}
	indexText, keyText, _ := strings.Cut(token, "_")
	index, _ := strconv.Atoi(indexText)
	sortKey, _ := strconv.ParseInt(keyText, 10, 64)
	return sitePosition{sortKey: sortKey, index: units.SiteIndex(index)}
}

// computeSortKey puts a site with an unknown charge last in either direction.
func (i *listSitesInput) computeSortKey(view *round.View, site units.SiteIndex) int64 {
	const keysPerPercent = 1e6
	if i.Sort == "" {
		return 0
	}
	level, isKnown := presenter.GetChargeLevel(view, site)
	if !isKnown {
		return math.MaxInt64
	}
	name, isDescending := strings.CutPrefix(i.Sort, "-")
	key := int64(level.Margin)
	if name == "charge" {
		key = int64(level.Percent * keysPerPercent)
	}
	if isDescending {
		return -key
	}
	return key
}

func (i *listSitesInput) matchesLevel(view *round.View, site units.SiteIndex) bool {
	if i.MaxChargePercent == noChargeLimit && i.MaxMargin == noMarginLimit {
		return true
	}
	level, isKnown := presenter.GetChargeLevel(view, site)
	return isKnown && level.Percent <= i.MaxChargePercent && level.Margin <= i.MaxMargin
}

// matchesSite applies the filters other than Region. Search must be in lower case.
func (i *listSitesInput) matchesSite(view *round.View, site units.SiteIndex) bool {
	row := &view.State.Ledger.Rows[site]
	return (i.Lease == "" && row.State != escrow.Retired || i.Lease == getLeaseState(view, site)) &&
		(i.Search == "" || strings.Contains(strings.ToLower(view.State.Sites[site].ID), i.Search)) &&
		(i.Condition == "" || presenter.ListSiteConditions(view, site, client.SiteCondition(i.Condition)) != nil) &&
		i.matchesLevel(view, site)
}

// lowestPositions selects the lowest count positions. It avoids a sort of the whole fleet.
type lowestPositions struct {
	count     int
	positions []sitePosition
	// isBounded is set once the first count positions are sorted.
	isBounded bool
}

func (l *lowestPositions) addPosition(position sitePosition) {
	if l.isBounded && position.compare(l.positions[l.count-1]) > 0 {
		return
	}
	l.positions = append(l.positions, position)
	if len(l.positions) == 2*l.count {
		l.positions, l.isBounded = l.listSorted(), true
	}
}

func (l *lowestPositions) listSorted() []sitePosition {
	slices.SortFunc(l.positions, sitePosition.compare)
	return l.positions[:min(l.count, len(l.positions))]
}

func (s *Server) listSites(ctx context.Context, input *listSitesInput) (client.SitePage, error) {
	input.Search = strings.ToLower(input.Search)
	first, permittedSites := parsePageToken(input.PageToken), s.listPermittedSites(ctx)
	return readFleetView(ctx, s.backend, func(view *round.View) (client.SitePage, error) {
		var page client.SitePage
		scope, err := findScope(view, input.Region)
		if err != nil {
			return page, err
		}
		matches := lowestPositions{count: (1+maxLaterPageCount)*input.Limit + 1}
		for site := range view.State.ListScopeSites(scope) {
			_, isListed := slices.BinarySearch(permittedSites, site)
			if permittedSites != nil && !isListed || !input.matchesSite(view, site) {
				continue
			}
			page.MatchCount++
			if position := (sitePosition{input.computeSortKey(view, site), site}); position.compare(first) >= 0 {
				matches.addPosition(position)
			}
		}
		page.Sites = make([]client.Site, 0, min(input.Limit, len(matches.positions)))
		for rank, position := range matches.listSorted() {
			switch {
			case rank < input.Limit:
				page.Sites = append(page.Sites, convertSite(view, position.index))
			case rank == input.Limit:
				page.NextPageToken = position.formatToken()
			case rank%input.Limit == 0:
				page.LaterPageTokens = append(page.LaterPageTokens, position.formatToken())
			}
		}
		return page, nil
	})
}
