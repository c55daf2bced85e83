package api

import (
	"fmt"
	"slices"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
)

// checkEconomics warns if a change of a tariff or a time zone reprices earnings. Terms have no history, so a change
// applies to every month that is not closed.
func checkEconomics(view *round.View, change *fleet.Change) ([]string, error) {
	if _, err := checkDuringUpgrade(view, change); err != nil {
		return nil, err
	}
	siteCount := countRepricedSites(view.State, change.Economics)
	if siteCount == 0 {
		return nil, nil
	}
	now := view.Time.UTC()
	months := now.Format(settlement.MonthLayout)
	if previous := now.AddDate(
		0,
		0,
		-now.Day(),
	).Format(
		settlement.MonthLayout,
	); view.State.ClosedMonths.Find(
		previous,
	) == nil {
		months += ", " + previous
	}
	return []string{fmt.Sprintf(
		"the change reprices the past earnings of %d of the sites in %s and each earlier month that is not closed",
		siteCount, months)}, nil
}

// countRepricedSites returns the number of sites with earnings whose tariff or time zone update changes.
func countRepricedSites(state *fleet.State, update *commercial.Update) (count int) {
	saved := &state.Economics
	var isChanged func(site units.SiteIndex, terms commercial.Terms) bool
	switch {
	case update.SetTariff != nil && !slices.Contains(saved.Tariffs, *update.SetTariff):
		isChanged = func(_ units.SiteIndex, terms commercial.Terms) bool { return terms.Tariff == update.SetTariff.Name }
	case update.SetTerms != nil && (update.SetTerms.Tariff != nil || update.SetTerms.TimeZone != nil):
		isNamed, selected := map[string]bool{}, scopetree.Scope{Path: update.SetTerms.Region}
		for _, siteID := range update.SetTerms.Sites {
			isNamed[siteID] = true
		}
		isChanged = func(site units.SiteIndex, terms commercial.Terms) bool {
			row, changed := &state.Ledger.Rows[site], update.SetTerms.Apply(terms)
			isSelected := isNamed[state.Sites[site].ID] ||
				update.SetTerms.Region != "" && selected.ContainsPath(state.GetPath(site)) &&
					row.State != escrow.Retired
			return isSelected && (changed.Tariff != terms.Tariff || changed.TimeZone != terms.TimeZone)
		}
	default:
		return 0
	}
	for site := range units.SiteIndex(len(state.Sites)) {
		row, terms := &state.Ledger.Rows[site], saved.GetTerms(site)
		hasEarnings := row.State != escrow.NeverLeased &&
			(terms.Tariff != "" || saved.HasPrices(state.GetSiteScope(site)))
		if hasEarnings && isChanged(site, terms) {
			count++
		}
	}
	return count
}
