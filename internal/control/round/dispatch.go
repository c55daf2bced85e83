package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// sustainHorizon is the time for which a site should be able to hold its setpoint.
const sustainHorizon = time.Minute

// slowRoundTripMargin is the round trip, beyond twice the fleet's shortest, from which a site is slow.
// It grows with the fleet like the answer timeout, because a round trip includes the queues of a fan-out.
const slowRoundTripMargin = 250 * time.Millisecond

// outageGracePeriod is the mean time for which a site that is still without a session keeps its setpoint after an outage of the center.
const outageGracePeriod = 3 * time.Second

// dispatchBuffers are reused between rounds.
type dispatchBuffers struct {
	sites     []dispatch.Site
	setpoints []units.Watts
	// minRoundTrip is the shortest round trip of any responsive site in the previous round.
	minRoundTrip time.Duration
}

// planDispatch saves the queued orders together with their setpoints, or else corrects the setpoints
// for power that sites have not acknowledged or do not deliver.
func (l *leader) planDispatch(view *View) *fleet.Command {
	command := newCommand(fleet.KindDispatch, view)
	command.Requests, l.orders = l.orders, nil
	command.RegionPower = make([]units.Watts, len(l.State.Regions))
	transition := l.State.Orders.GetNextTransition()
	command.IssuesAllEnvelopes = transition != 0 && transition <= command.Time ||
		slices.ContainsFunc(command.Requests, func(request fleet.Request) bool { return l.State.Results.Find(request.Change.Key) == nil })

	siteCount := len(view.Records)
	sites := slices.Grow(l.dispatch.sites[:0], siteCount)[:siteCount]
	setpoints := slices.Grow(l.dispatch.setpoints[:0], siteCount)[:siteCount]
	slowRoundTrip := 2*l.dispatch.minRoundTrip + l.scaleBySiteCount(slowRoundTripMargin, answerTimeoutPerSite)
	l.dispatch = dispatchBuffers{sites: sites, setpoints: setpoints, minRoundTrip: lease.Duration}
	hasSchedules, targets := l.startSchedules(), l.State.ProjectTargets(command)
	hasFleetOrder := slices.ContainsFunc(targets, func(target dispatch.Target) bool { return target.Region == dispatch.FleetRegion })
	var reverted fleet.SiteValues[units.Watts]
	for index := range units.SiteIndex(siteCount) {
		row, record := &l.State.Ledger.Rows[index], &view.Records[index]
		power := record.Status.Power
		if row.State == escrow.Leased && record.Status.Mode == wire.ModeLeased && l.isResponsive(view, index) {
			sites[index] = describeResponsiveSite(view, index)
			l.dispatch.minRoundTrip = min(l.dispatch.minRoundTrip, record.GetRoundTrip())
			if site := &sites[index]; record.GetRoundTrip() > slowRoundTrip {
				// A slow site would delay the whole order, so it keeps its setpoint unless the others are exhausted.
				site.Sustained = lease.PowerRange{Min: site.Current, Max: site.Current}
			}
			if hasSchedules {
				l.applySchedule(view, index, command.Time, &sites[index])
			}
			l.preferCharging(index, hasFleetOrder, &sites[index])
		} else {
			var setpoint units.Watts
			power, setpoint = l.planSilentSite(view, index)
			fixed := lease.PowerRange{Min: power, Max: power}
			sites[index] = dispatch.Site{Region: row.Region, Available: fixed, Sustained: fixed, Current: power}
			reverted.Add(index, setpoint)
		}
		command.RegionPower[row.Region] += power
	}

	if command.IssuesAllEnvelopes || l.schedules.needsSplit || view.Now >= l.nextSplitAt {
		l.nextSplitAt = view.Now.Add(sustainHorizon)
		dispatch.Split(sites, targets, setpoints)
	} else {
		dispatch.Adjust(sites, targets, setpoints)
	}
	l.savePlans(targets, command)
	for _, setpoint := range reverted {
		setpoints[setpoint.Site] = setpoint.Value
	}
	for index := range units.SiteIndex(siteCount) {
		if setpoints[index] != l.State.Sites[index].Setpoint {
			command.Setpoints.Add(index, setpoints[index])
		}
	}
	return command
}

func describeResponsiveSite(view *View, index units.SiteIndex) dispatch.Site {
	row, site, status := &view.State.Ledger.Rows[index], &view.State.Sites[index], &view.Records[index].Status
	rated := lease.PowerRange{Min: -site.RatedPower, Max: site.RatedPower}
	available := lease.PowerRange{Min: rated.Clamp(status.Available.Min), Max: rated.Clamp(status.Available.Max)}
	headroom := max(status.Charge-max(view.State.GetFloors(index).Total(), status.RestLevel), 0)
	// A site at its floor adds no power to a peak order, so dispatch keeps or restores the 1% of capacity that shares leave free.
	buffer := row.Capacity - escrow.GetUsableCapacity(row.Capacity)
	chargeRoom := max(row.Capacity-status.Charge, 0)
	sustained := lease.PowerRange{
		Min: available.Clamp(-chargeRoom.Over(sustainHorizon)),
		Max: available.Clamp(max(headroom-buffer, -chargeRoom).Over(sustainHorizon)),
	}
	return dispatch.Site{Region: row.Region, Available: available, Sustained: sustained, Current: site.Setpoint}
}

// planSilentSite returns the expected power of a site that takes no new setpoint, and the setpoint to save for it.
// That is the last acknowledged one, so the site behaves as predicted whether or not envelopes still reach it.
// It is zero once the site has surely suspended it, so the site returns without power that others have taken over.
func (l *leader) planSilentSite(view *View, index units.SiteIndex) (power, setpoint units.Watts) {
	record, saved := &view.Records[index], l.State.Sites[index].Setpoint
	switch {
	case saved != 0 && l.followsOutage(view, record) && l.State.Ledger.Rows[index].State == escrow.Leased && view.Now < lease.ComputeEnd(l.anchorAppliedAt[index], lease.Duration):
		return saved, saved
	case !record.IsKnown():
		return 0, 0
	case record.HasLease(view.Now) && view.Now.Sub(record.ReportedAt) < contact.Timeout:
		setpoint = record.Status.Setpoint
	}
	return view.PredictPower(index), setpoint
}

// followsOutage reports whether this leader is new, and no earlier leader was active after the site's report was due.
// The center was then down, so the site has kept its setpoint past its timeout.
func (l *leader) followsOutage(view *View, record *contact.Record) bool {
	electedAt := l.allocation.electedAt
	if record.ReportedAt.Add(lease.SetpointTimeout) >= electedAt || view.Now.Sub(electedAt) >= outageGracePeriod {
		return false
	}
	overdueAt := record.ReportedAt.Add(lease.ReportInterval + minAnswerTimeout)
	return !record.IsKnown() || int64(l.plannedAt) < view.Time.Add(overdueAt.Sub(view.Now)).UnixMilli()
}

// PredictPower extrapolates the power of a site from its last status, which must be known.
func (v *View) PredictPower(index units.SiteIndex) units.Watts {
	row, record := &v.State.Ledger.Rows[index], &v.Records[index]
	status, age := &record.Status, v.Now.Sub(record.SampledAt)
	headroom, freeCapacity := status.Charge-status.RestLevel, row.Capacity-status.Charge // Floors that were saved since have not reached the site.
	power := status.Power
	if v.Now.Sub(record.ReportedAt) >= lease.SetpointTimeout || !record.HasLease(v.Now) {
		power = status.Available.Clamp(0)
	}
	if power < 0 && power == status.Available.Max && headroom < 0 { // The site recharges to its rest level in every mode (S2).
		if float64(-power)*v.State.Economics.GetTerms(index).Efficiency < float64(min(-headroom, freeCapacity).Over(age)) {
			return power
		}
		return 0
	}
	switch {
	case !record.HasLease(v.Now):
		return v.predictFallbackPower(index, status, max(headroom, 0).Over(age))
	case power > max(headroom, 0).Over(age), -power > freeCapacity.Over(age):
		return 0
	default:
		return power
	}
}
