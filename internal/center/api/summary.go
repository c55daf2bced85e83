package api

import (
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// scopeSummary aggregates the sites of the fleet or of one region.
type scopeSummary struct {
	client.Totals
	// unconfirmedPower is the power that unreachable sites have stated, and unconfirmedRange what it may really be.
	unconfirmedPower units.Watts
	unconfirmedRange lease.PowerRange
	// releasableReserve is the part of the confirmed reserve that lies above the sites' own floors.
	releasableReserve units.WattHours
	// The remaining fields cover reachable sites only.
	oldestAge           time.Duration
	dispatchedPower     units.Watts
	available           lease.PowerRange
	unacknowledgedCount int
	countByLimit        [len(limitNames)]int
}

// fleetSummary is the result of one pass over all sites.
type fleetSummary struct {
	fleet   scopeSummary
	regions []scopeSummary
	calls   fleet.CallLog
	signals fleet.Signals
	// missingReserve is the share capacity that the installed batteries lack.
	missingReserve units.WattHours
}

func summarizeFleet(view *round.View) *fleetSummary {
	summary := &fleetSummary{regions: make([]scopeSummary, len(view.State.Regions)), calls: view.State.Calls}
	summary.signals = view.State.Signals
	for index := range units.SiteIndex(len(view.State.Sites)) {
		if row := &view.State.Ledger.Rows[index]; row.State != escrow.Retired {
			summary.missingReserve += view.GetMissingReserve(index, view.State.Ledger.Policy.Accounting)
			summary.fleet.addSite(view, index)
			summary.regions[row.Region].addSite(view, index)
		}
	}
	summary.fleet.setCoverage(view.Time)
	for index := range summary.regions {
		summary.regions[index].setCoverage(view.Time)
	}
	return summary
}

func (s *scopeSummary) addSite(view *round.View, index units.SiteIndex) {
	site, row, record := &view.State.Sites[index], &view.State.Ledger.Rows[index], &view.Records[index]
	status, hasLease := &record.Status, record.HasLease(view.Now)
	s.SiteCount++
	s.Capacity += view.GetCapacity(index)
	s.RatedPower += site.RatedPower
	s.GrantedReserve += row.Delivery.ComputeReserve(row.Granted)
	s.EnforcedReserve += row.GetReserve()
	if row.Counted {
		s.ConfirmedReserve += row.GetReserve()
		s.releasableReserve += row.GetReleasableReserve(view.State.Ledger.Policy.Accounting)
		s.LeasedReserve += view.GetLeasedShare(index)
	}
	if hasLease {
		s.LeasedCount++
	}
	if row.State == escrow.Expired {
		s.ExpiredCount++
	}
	if row.HasPendingBase() {
		s.PendingCount++
	}
	if !record.IsReachable(view.Now) {
		stated := view.GetStatedPower(index, 0)
		s.unconfirmedPower += stated.Expected
		s.unconfirmedRange.Min += stated.Range.Min
		s.unconfirmedRange.Max += stated.Range.Max
		return
	}
	s.ReachableCount++
	s.oldestAge = max(s.oldestAge, view.Now.Sub(record.SampledAt))
	s.Power += status.Power
	if status.Flags&wire.FlagChargeInvalid == 0 {
		s.Charge += status.Charge
		s.Tradable += max(status.Charge-view.State.GetFloors(index).Total(), 0)
	}
	s.dispatchedPower += site.Setpoint
	s.available.Min += status.Available.Min
	s.available.Max += status.Available.Max
	if status.Setpoint != site.Setpoint {
		s.unacknowledgedCount++
	}
	s.countByLimit[getLimitIndex(status.Limit)]++
}

func (s *scopeSummary) setCoverage(now time.Time) {
	s.Coverage = client.Coverage{ReportingCount: s.ReachableCount, SiteCount: s.SiteCount}
	if s.ReachableCount > 0 {
		s.Coverage.OldestTimestamp, s.Coverage.StalenessMS = describeAge(now, s.oldestAge)
	}
}
