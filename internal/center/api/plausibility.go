package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/importer/siteimport"
	"zephra.example/zephra/internal/protocol/units"
)

// minPlausibleDischarge is a time in which no stationary battery empties at its rated power.
const minPlausibleDischarge = 6 * time.Minute

// plausibilityCheck compares a change with the state before it, and warns of what its sender may not intend.
type plausibilityCheck func(*round.View) (warnings []string, _ error)

func (s *Server) checkPlausibility(change *fleet.Change) (warnings []string, err error) {
	if check := selectPlausibilityCheck(change); check != nil { // An order does not wait for the view.
		s.backend.ReadApplied(func(view *round.View) { warnings, err = check(view) })
	}
	return warnings, err
}

// selectPlausibilityCheck returns nil for a kind of change that has no check.
func selectPlausibilityCheck(change *fleet.Change) plausibilityCheck {
	switch {
	case change.HasExpectedValue():
		return bindCheck(checkExpectedValueSupport, change)
	case change.Tokens != nil && change.Tokens.Create != nil:
		return bindCheck(checkNewToken, change.Tokens.Create)
	case change.Stop != nil || change.Resume != 0:
		return bindCheck(checkStopSupport, change)
	case change.SetLimit != nil || change.RemoveLimit != "" || change.ReleaseAllowance != "":
		return bindCheck(checkLimitChange, change)
	case change.SetOpenADR != nil:
		return bindCheck(checkMappingScopes, change)
	case change.AddSites != nil:
		return bindCheck(checkNewSites, change.AddSites)
	case change.SetGroups != nil:
		return bindCheck(checkGroupUpdates, change.SetGroups)
	case change.EditSite != nil:
		return bindCheck(checkSiteEdit, change)
	case change.Economics != nil:
		return bindCheck(checkEconomics, change)
	case change.SetAward != nil || change.WithdrawAward != "" || change.SetSignal != nil && change.SetSignal.Award != "":
		return bindCheck(checkAwardSupport, change)
	case change.SetSignal != nil:
		return bindCheck(checkSignalPower, change.SetSignal)
	case change.StartRaise != nil:
		return bindCheck(checkRaiseDeadline, change.StartRaise)
	case change.SetSchedule != nil:
		return bindCheck(checkRemovedSales, change.SetSchedule)
	case change.RetireSite != "":
		return bindCheck(checkRetirement, change)
	case change.SetSettings != nil || change.AcceptClockStep != nil:
		return bindCheck(checkDuringUpgrade, change)
	default:
		return nil
	}
}

// checkRetirement warns for every site that has had a lease, because even one in contact may hold a backlog.
func checkRetirement(view *round.View, change *fleet.Change) (warnings []string, _ error) {
	if index, exists := view.State.FindSite(change.RetireSite); exists {
		if state := view.State.Ledger.Rows[index].State; state != escrow.NeverLeased && state != escrow.Retired {
			warnings = append(warnings, fmt.Sprintf(
				"any backlog of readings that site %q still holds is refused for good, and the trades of that time "+
					"stay estimated", change.RetireSite))
		}
	}
	_, err := checkDuringUpgrade(view, change)
	return warnings, err
}

func checkDuringUpgrade(view *round.View, change *fleet.Change) ([]string, error) {
	if refusal := view.State.CheckDuringUpgrade(change, fleet.UnixMilli(view.Time.UnixMilli())); refusal != nil {
		return nil, newFinalRefusal(client.Code(refusal.Code), "%s", refusal.Reason)
	}
	return nil, nil
}

func checkExpectedValueSupport(view *round.View, change *fleet.Change) ([]string, error) {
	if !view.State.ChecksExpectedValues() {
		return nil, newFinalRefusal(
			client.CodeConflict,
			"a change with an expected value is refused until every voter "+
				"is upgraded; omit that value, as the command line does",
		)
	}
	return nil, nil
}

func bindCheck[Request any](check func(*round.View, Request) ([]string, error), request Request) plausibilityCheck {
	return func(view *round.View) ([]string, error) { return check(view, request) }
}

// checkNewSites warns of one site at most, which is enough to show a wrong unit in a whole file.
func checkNewSites(view *round.View, sites []fleet.SiteDefinition) (warnings []string, _ error) {
	if err := checkGroupSpellings(view.State, sites); err != nil {
		return nil, err
	}
	paths := map[string]bool{}
	for _, site := range sites {
		err := cmp.Or(checkRegionSpelling(view.State, site.Region), checkGroupSupport(view.State, site.Group != ""))
		if err != nil {
			return nil, err
		}
		if _, exists := view.State.FindSite(site.ID); !exists {
			path, _ := fleet.ResolveGroupPath(site.Group, site.Region, view.State.Regions)
			paths[path] = true
		}
		if len(warnings) == 0 {
			warnings = presenter.AppendText(nil, describeImplausiblePower(site.ID, site.Capacity, site.RatedPower))
		}
	}
	return append(warnings, listRaiseWarnings(view.State, func(raise *fleet.Raise) bool {
		for path := range paths {
			if scopetree.ContainsPath(raise.Region, path) {
				return raise.Region != "" || coversFirstSites(raise)
			}
		}
		return false
	})...), nil
}

// coversFirstSites reports whether raise has every site up to its last, as a raise of the whole fleet does.
func coversFirstSites(raise *fleet.Raise) bool {
	return len(raise.Sites) > 0 && int(raise.Sites[len(raise.Sites)-1]) == len(raise.Sites)-1
}

// listRaiseWarnings names the open raises whose scope a site joins. A raise keeps the sites of its start.
func listRaiseWarnings(state *fleet.State, isJoined func(*fleet.Raise) bool) (warnings []string) {
	for _, raise := range state.Raises.Open {
		if !raise.HasEnded && isJoined(&raise) {
			warnings = append(warnings, presenter.DescribeLateJoin(raise.ID))
		}
	}
	return warnings
}

func checkSiteEdit(view *round.View, change *fleet.Change) ([]string, error) {
	_, err := checkDuringUpgrade(view, change)
	edit := change.EditSite
	warnings := listEditWarnings(view, edit)
	if edit.Group != nil && edit.Region == "" {
		groupWarnings, groupErr := checkGroupUpdates(view, []fleet.GroupUpdate{{Site: edit.Site, Group: *edit.Group}})
		warnings, err = append(warnings, groupWarnings...), cmp.Or(err, groupErr)
	} else if edit.Group != nil {
		site := fleet.SiteDefinition{ID: edit.Site, Region: edit.Region, Group: *edit.Group}
		err = cmp.Or(err, checkGroupSpellings(view.State, []fleet.SiteDefinition{site}))
	}
	return warnings, cmp.Or(
		checkRegionSpelling(view.State, edit.Region), checkGroupSupport(view.State, edit.Group != nil), err)
}

func checkRaiseDeadline(view *round.View, request *fleet.RaiseRequest) ([]string, error) {
	if request.ReadyBy.Time().After(view.Time) {
		return nil, nil
	}
	return []string{fmt.Sprintf("ready_by %s has passed, so the sites charge at once, at full power",
		request.ReadyBy.FormatRFC3339())}, nil
}

// checkRegionSpelling refuses a new region that is another spelling of an existing one. No region can be deleted.
func checkRegionSpelling(state *fleet.State, region string) error {
	if slices.Contains(state.Regions, region) {
		return nil
	}
	for _, existing := range state.Regions {
		if siteimport.NormalizeRegion(existing) == siteimport.NormalizeRegion(region) {
			return newFinalRefusal(client.CodeInvalid,
				"region %q differs from the existing region %q only in case or trailing punctuation", region, existing)
		}
	}
	return nil
}

func describeImplausiblePower(siteID string, capacity units.WattHours, power units.Watts) string {
	if power.KW()*minPlausibleDischarge.Hours() <= capacity.KWh() {
		return ""
	}
	return fmt.Sprintf("site %q: a rated power of %g kW is implausible for a capacity of %g kWh; check the units",
		siteID, power.KW(), capacity.KWh())
}

func listEditWarnings(view *round.View, edit *fleet.SiteEdit) (warnings []string) {
	site, exists := view.State.FindSite(edit.Site)
	if !exists {
		return nil
	}
	if edit.Region != "" && !slices.Contains(view.State.Regions, edit.Region) {
		warnings = append(warnings, fmt.Sprintf("region %q is new, and has no other site", edit.Region))
	}
	warnings = append(warnings, listRaiseWarnings(view.State, func(raise *fleet.Raise) bool {
		return edit.Region != "" && raise.Region == edit.Region && !slices.Contains(raise.Sites, site)
	})...)
	status := &view.Records[site].Status
	if edit.Capacity != 0 && presenter.IsMismatch(status.Capacity, edit.Capacity) {
		warnings = append(
			warnings,
			fmt.Sprintf(
				"the battery reports a capacity of %g kWh, not %g kWh",
				status.Capacity.KWh(),
				edit.Capacity.KWh(),
			),
		)
	}
	if edit.RatedPower != 0 && presenter.IsMismatch(status.RatedPower, edit.RatedPower) {
		return append(
			warnings,
			fmt.Sprintf(
				"the battery reports a power of %g kW, not %g kW",
				status.RatedPower.KW(),
				edit.RatedPower.KW(),
			),
		)
	}
	capacity := cmp.Or(edit.Capacity, view.State.Ledger.Rows[site].Capacity)
	power := cmp.Or(edit.RatedPower, view.State.Sites[site].RatedPower)
	return presenter.AppendText(warnings, describeImplausiblePower(edit.Site, capacity, power))
}

func checkSignalPower(view *round.View, value *fleet.SignalValue) ([]string, error) {
	state := view.State
	scope, refusal := state.FindScope(value.Region)
	var ratedPower units.Watts
	for site := range state.ListScopeSites(scope) {
		if ratedPower >= value.Power.Abs() {
			break
		}
		if state.Ledger.Rows[site].State != escrow.Retired {
			ratedPower += state.Sites[site].RatedPower
		}
	}
	if refusal != nil || value.Power.Abs() <= ratedPower {
		return nil, nil
	}
	return []string{fmt.Sprintf("the signal of %g MW exceeds its scope's rated power of %g MW",
		value.Power.MW(), ratedPower.MW())}, nil
}

// checkRemovedSales names the sold time that an amendment leaves without an interval.
func checkRemovedSales(view *round.View, request *fleet.ScheduleRequest) ([]string, error) {
	if !view.State.Schedules.IsOpen(request.ID) {
		return nil, nil
	}
	var removed []fleet.ScheduleInterval
	now, kept := fleet.UnixMilli(view.Time.UnixMilli()), request.Intervals
	for _, sold := range view.State.Schedules.Find(request.ID).Intervals {
		for sold.Start = max(sold.Start, now); sold.Power != 0 && sold.Start < sold.End; {
			switch {
			case len(kept) > 0 && kept[0].End <= sold.Start:
				kept = kept[1:]
			case len(kept) > 0 && kept[0].Start <= sold.Start:
				sold.Start = kept[0].End
			default:
				gap := sold
				if len(kept) > 0 {
					gap.End = min(gap.End, kept[0].Start)
				}
				removed, sold.Start = append(removed, gap), gap.End
			}
		}
	}
	if len(removed) == 0 {
		return nil, nil
	}
	var energy units.WattHours
	for _, interval := range removed {
		energy += max(interval.GetEnergy(), -interval.GetEnergy())
	}
	return []string{fmt.Sprintf("the amendment omits %g kWh sold between %s and %s, which will not be delivered",
		energy.KWh(), removed[0].Start.FormatRFC3339(), removed[len(removed)-1].End.FormatRFC3339())}, nil
}
