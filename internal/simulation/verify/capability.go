package verify

import (
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// commandHorizon is the time for which a site must be able to sustain a power to offer it (S2):
	// the command timeout of 4 s, and an allowance for losses.
	commandHorizon = 4500 * time.Millisecond
	// guardFraction, of capacity, is the band above its floor that a site cannot discharge (S2).
	guardFraction = 1.0 / 2000
	// deadbandFraction, of capacity, is the charge above that band within which a site raises no discharge.
	deadbandFraction = guardFraction / 8
	// reportInterval is the longest time from a device fault to the site's report of it.
	reportInterval = 2 * time.Second
	// deliverableFraction is the least part of a battery's charge that reaches the grid (E8).
	deliverableFraction = 0.92
)

// capability says what one site could have delivered at any time.
type capability struct {
	*site
	// reachedShares holds, for each state, the newest share that the charge had covered by its start.
	reachedShares []units.WattHours
	// silences are the times at which the run's faults keep new setpoints from the site.
	silences intervalSet
	// hiddenStops last from a stop that leaves no evidence until contact returns or the lease ends.
	hiddenStops intervalSet
	// drains are the times at which the site may follow no target.
	drains intervalSet
	// receiptTime bounds the time from a report to its receipt, and onsetError that from the start of a silence until
	// it takes effect.
	receiptTime, onsetError time.Duration
}

func (a *analysis) newCapability(s *site) *capability {
	c := &capability{site: s, silences: mergeIntervals(slices.Concat(s.possibleOutages, a.quorumLosses))}
	c.receiptTime, c.onsetError = processingTime+a.run.RoundTrip, schedulingSlack+2*time.Duration(a.getFaultMargin())
	c.drains = s.listDrains()
	var reached units.WattHours
	for index := range s.states {
		current := &s.states[index]
		updateReached := func(t units.Instant) {
			if current.Share < reached || s.getCharge(t) >= current.getTotalFloor() {
				reached = current.Share
			}
		}
		updateReached(current.start)
		c.reachedShares = append(c.reachedShares, reached)
		updateReached(s.getStateEnd(index))
	}
	for _, fault := range s.faults {
		// A kill closes the site's connection, which is evidence if it can reach a quorum. A pause looks like a cut.
		onset := interval{fault.Start, fault.AppliedAt}
		isEvident := fault.Action == history.KillSites && !s.isDisturbed(onset, fault) &&
			!a.quorumLosses.overlaps(onset)
		if silence, _ := c.silences.findOverlap(onset); stopsSites(fault) && !isEvident {
			end := min(silence.end, s.findState(fault.AppliedAt).getDeadline())
			c.hiddenStops = append(c.hiddenStops, interval{fault.Start, max(fault.Start, end)})
		}
	}
	c.hiddenStops = mergeIntervals(c.hiddenStops)
	return c
}

func (s *site) getCharge(t units.Instant) float64 { return s.battery.findSegment(t).getCharge(t) }

func (c *capability) getState(t units.Instant) tracking.SiteState {
	if t >= c.retiredAt && t >= c.getDepartureTime() {
		return tracking.SiteState{}
	}
	part, stateIndex, now := c.battery.findSegment(t), c.findStateIndex(t), interval{t, t}
	result := tracking.SiteState{
		Power: part.getGridPower(), IsLeased: c.leases.overlaps(now),
		IsStopped: c.stops.overlaps(now),
	}
	if stop, isHidden := c.hiddenStops.findOverlap(now); isHidden {
		result.HiddenStopAt = stop.start
	}
	if silence, isSilent := c.silences.findOverlap(now); isSilent {
		result.SilentSince = max(silence.start, 1)
		if t < c.findState(silence.start).getDeadline() {
			result.StepInDoubt = c.findStepInDoubt(silence.start)
			// A battery that fails after the site's last report has stopped without evidence.
			reportedAt := silence.start.Add(-reportInterval)
			if part.isOffGrid() && !c.battery.findSegment(reportedAt).isOffGrid() {
				result.HiddenStopAt = reportedAt
			}
		}
	}
	if part.isOffGrid() || c.drains.overlaps(now) {
		result.MustCharge = result.Power < 0
		return result
	}
	current, charge, capacity := c.states[stateIndex], part.getCharge(t), float64(c.Capacity)
	if charge < current.getTotalFloor() {
		current.Share = c.reachedShares[stateIndex]
	}
	battery := tracking.Battery{
		RatedPower: c.RatedPower, HeadroomWh: charge - current.getTotalFloor() - guardFraction*capacity,
		FreeCapacityWh: capacity - charge, DeadbandWh: deadbandFraction * capacity, Horizon: commandHorizon,
	}
	result.Base = units.WattHours(current.getBase())
	result.MustCharge = battery.HeadroomWh < 0 && part.power < 0
	result.Range = battery.ComputeRange()
	if current.HasImportLimit {
		result.Range = result.Range.LimitImport(c.findHighestLoad(t), current.ImportLimit)
	}
	return result
}

// findStepInDoubt returns the change of power between the site's last two reports before silentSince, if the receipt of
// the last one can have been in transit then. No protocol lets the center know whether that receipt arrived.
func (c *capability) findStepInDoubt(silentSince units.Instant) units.Watts {
	isLater := func(index int) bool { return c.readings[index].producedAt > silentSince.Add(c.onsetError) }
	last := sort.Search(len(c.readings), isLater) - 1
	if last < 1 || silentSince.Sub(c.readings[last].producedAt) > c.receiptTime {
		return 0
	}
	getReportedPower := func(index int) units.Watts {
		return c.battery.findSegment(c.readings[index].producedAt - 1).power
	}
	return (getReportedPower(last) - getReportedPower(last-1)).Abs()
}

// lacksReserve reports whether all charge above the bases, at the sites that hold a lease or could get one, is less
// than the commitment. After an outage of the center, sites first have one lease period to return (D1).
func (a *analysis) lacksReserve(t units.Instant) bool {
	now := interval{t, t}
	var availableWh float64
	hasAbsentSite := false
	for _, s := range a.sites {
		if !s.leases.overlaps(now) && s.possibleOutages.overlaps(now) {
			hasAbsentSite = true
		} else if current := s.findState(t); !s.battery.findSegment(t).isOffGrid() && !s.mayBeDrained(now) {
			availableWh += max(0, s.getCharge(t)-current.getShareOffset(current.getBase()))
		}
	}
	if slices.ContainsFunc(a.calls, func(c call) bool { return c.getSureRun().contains(now) }) {
		return false // A standby call is running, and has lowered the commitment.
	}
	if hasAbsentSite && a.quorumLosses.overlaps(now.extendBack(leaseDuration-electionTime)) {
		return false
	}
	_, commitment := a.commitment.getRange(now, nil)
	return deliverableFraction*availableWh < float64(commitment)
}
