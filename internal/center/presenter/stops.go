package presenter

import (
	"fmt"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// ListStops returns the stops that are in force. Other readers of view may share the result.
func ListStops(view *round.View) client.StopList {
	return round.Memoize(view, func(view *round.View) client.StopList {
		stops := make([]client.Stop, len(view.State.Stops.Open))
		for index := range stops {
			stops[index] = convertStop(view, &view.State.Stops.Open[index])
		}
		return client.StopList{Stops: stops}
	})
}

func convertStop(view *round.View, stop *fleet.Stop) client.Stop {
	converted := client.Stop{
		StopRequest: client.StopRequest{Scope: stop.Scope.String(), Reason: stop.Reason},
		ID:          uint64(stop.ID), Actor: stop.Actor, SavedAt: stop.SavedAt.Time(),
	}
	for site := range view.State.ListPossibleSites(stop.Scope) {
		row, mayRun := &view.State.Ledger.Rows[site], view.GetRunningCause(site) != ""
		isStopped := row.State != escrow.Retired && view.State.GetPresence(site, stop.Scope) != fleet.PresenceDeparted
		if mayRun {
			converted.RunningCount++
		}
		if isStopped {
			converted.Undeliverable += row.GetReserve()
		}
		if isStopped || mayRun {
			converted.SiteCount++
		}
	}
	return converted
}

// ReportStop returns nil unless the stop is in force.
func ReportStop(view *round.View, id fleet.StopID) *client.StopReport {
	stop := view.State.Stops.Find(id)
	if stop == nil {
		return nil
	}
	report := &client.StopReport{
		Stop: convertStop(
			view,
			stop,
		),
		Time:   ConvertUnixMilli(view.Time.UnixMilli()),
		Trades: listStopTrades(view, stop),
	}
	report.RunningSites = make([]client.RunningSite, 0, report.RunningCount)
	for site := range view.State.ListPossibleSites(stop.Scope) {
		if cause := view.GetRunningCause(site); cause != "" {
			report.RunningSites = append(report.RunningSites, convertRunningSite(view, stop, site, cause))
		}
	}
	return report
}

func convertRunningSite(
	view *round.View, stop *fleet.Stop, site units.SiteIndex, cause round.RunningCause,
) client.RunningSite {
	saved, record, terms := &view.State.Sites[site], &view.Records[site], view.State.Economics.GetTerms(site)
	converted := client.RunningSite{
		SiteID: saved.ID, Region: view.State.Regions[view.State.Ledger.Rows[site].Region], Cause: string(cause),
		RatedPower: saved.RatedPower,
	}
	if record.IsKnown() {
		converted.LastContact = &client.Contact{}
		converted.LastContact.Timestamp, converted.LastContact.StalenessMS = describeAge(
			view.Time, view.Now.Sub(record.ContactAt))
	}
	switch cause {
	case round.RunningLost:
		converted.RatedPower, converted.ShavesPeaks = 0, true
		converted.Activity = "stands for a site that the recovered data lacks, which may run in any scope; " +
			"add that site again, and then release this one"
	case round.RunningNotAtRest:
		converted.Activity = "has the stop, but has confirmed no rest; may run until its inverter obeys"
	case round.RunningBlackout:
		converted.Activity = "has the stop, but supplies its building until the blackout ends"
	case round.RunningOldRelease:
		converted.ShavesPeaks = view.State.Economics.GetImportLimit(site).IsSet || terms.Export.IsSet
		converted.Activity = "may run for an import or export limit, and recharge to its floors, until it is upgraded"
	default:
		// The terms may have changed since its last envelope, or a recovery may have lost them.
		converted.ShavesPeaks = terms.NeedsMeter() || terms.Export.IsSet ||
			view.State.Economics.GetImportLimit(site).IsSet ||
			view.State.GetPlan(site).FallbackDemand.IsSet ||
			!record.IsKnown() ||
			record.Status.Load != 0
		converted.Activity = "may recharge to its floors"
		if converted.ShavesPeaks {
			converted.Activity = "may shave peaks and recharge to its floors"
		}
		switch {
		case cause == round.RunningRetired:
			converted.Activity += ", because no stop reaches a retired site; release it once it is disconnected"
		case view.State.GetPresence(site, stop.Scope) == fleet.PresenceDeparted:
			converted.Activity += " until it confirms its move out of the scope"
		default:
			converted.Activity += " until the stop arrives"
		}
		if end := view.GetLatestTradeEnd(site); end.Time().After(view.Time) {
			converted.TradesUntil = end.Time()
			converted.Activity = fmt.Sprintf("may follow its setpoints until %s, and %s",
				end.Add(maxRounding).FormatRFC3339(), converted.Activity)
		}
	}
	return converted
}

// maxRounding makes a time that is formatted in whole seconds no earlier than the exact one.
const maxRounding = 999 * time.Millisecond

// listStopTrades merges the intervals of each schedule and of each award.
func listStopTrades(view *round.View, stop *fleet.Stop) []client.StopTrade {
	type tradeKey struct {
		kind position.Kind
		id   uint64
	}
	trades, indexes := []client.StopTrade{}, map[tradeKey]int{}
	for _, claim := range view.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli())).Claims {
		trade := client.StopTrade{Claim: ConvertClaim(claim, view.State.GetScopeNames()), Effect: "reassigned"}
		// The claims of KindAward end with the award's fixed base, and those of KindCapacity with the award.
		isTrade := claim.Kind.HasPower() && claim.Kind != position.KindAward || claim.Kind == position.KindCapacity
		if !isTrade || !view.State.Overlaps(stop.Scope, trade.Region) {
			continue
		}
		if stop.Scope.ContainsPath(trade.Region) {
			trade.Effect = "suspended"
		}
		if claim.Kind == position.KindSchedule || claim.Kind == position.KindCapacity {
			key := tradeKey{claim.Kind, claim.ID}
			if index, exists := indexes[key]; exists {
				trades[index].End = trade.End
				continue
			}
			indexes[key] = len(trades)
			trade.Power, trade.Up, trade.Down = 0, 0, 0
		}
		trades = append(trades, trade)
	}
	return trades
}
