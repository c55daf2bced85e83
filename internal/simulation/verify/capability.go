package verify

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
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
	// outageLapses are the times without a lease that began in an outage of the center, up to a fault of the site.
	outageLapses intervalSet
	efficiency   float64
}

func (a *analysis) newCapability(s *site) *capability {
	c := &capability{site: s, silences: mergeIntervals(slices.Concat(s.possibleOutages, a.quorumLosses))}
	c.efficiency, c.outageLapses = 1/a.addLosses(1), a.listOutageLapses(s)
	c.drains = s.listSuspensions()
	c.reachedShares = make([]units.WattHours, 0, len(s.states))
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
		// A proxy closes the connection of a running site too, so that close ends no offline part (F1).
		isEvident = isEvident && (!s.hasProxy || s.getOfflinePower(s.findState(fault.Start)) == tracking.PowerRange{})
		if silence, _ := c.silences.findOverlap(onset); stopsSites(fault) && !isEvident {
			end := min(silence.end, s.getTradeDeadline(s.findState(fault.AppliedAt)))
			c.hiddenStops = append(c.hiddenStops, interval{fault.Start, max(fault.Start, end)})
		}
	}
	c.hiddenStops = mergeIntervals(c.hiddenStops)
	a.delayCutSilences(c)
	return c
}

// getRestBand bounds the charge above its floor that a site cannot count: its guard band, and what one command at its
// rated power discharges (E1, S2).
func (s *site) getRestBand() float64 {
	return (guardFraction+deadbandFraction)*float64(s.Capacity) + float64(s.RatedPower.For(commandHorizon))
}

func (s *site) getCharge(t units.Instant) float64 { return s.battery.findSegment(t).getCharge(t) }

func (c *capability) getState(t units.Instant) tracking.SiteState {
	if t >= c.retiredAt && t >= c.getDepartureTime() {
		return tracking.SiteState{}
	}
	part, stateIndex, now := c.battery.findSegment(t), c.findStateIndex(t), interval{t, t}
	result := tracking.SiteState{
		Power: part.getGridPower(), IsLeased: c.leases.overlaps(now),
		IsStopped: c.stops.overlaps(now), HasLapsedInOutage: c.outageLapses.overlaps(now),
		Setpoint: c.states[stateIndex].Setpoint,
	}
	if stop, isHidden := c.hiddenStops.findOverlap(now); isHidden {
		result.HiddenStopAt = stop.start
	}
	if silence, isSilent := c.silences.findOverlap(now); isSilent {
		result.SilentSince = max(silence.start, 1)
		result.HasSlowLink = slices.ContainsFunc(c.faults, func(fault *history.Fault) bool {
			return fault.Action == history.DelaySites && getOuterInterval(fault).overlaps(interval{silence.start, t})
		})
		if last := c.findState(silence.start); t < c.getTradeDeadline(last) {
			result.OfflinePower = c.getOfflinePower(last)
			// A battery that fails after the site's last report has stopped without evidence.
			reportedAt := silence.start.Add(-reportInterval)
			if part.isOffGrid() && !c.battery.findSegment(reportedAt).isOffGrid() {
				result.HiddenStopAt = reportedAt
			}
		}
	}
	if part.isOffGrid() || c.drains.overlaps(now) || c.states[stateIndex].IsOperatorStop {
		result.MustCharge = result.Power < 0
		return result
	}
	current, charge := c.states[stateIndex], part.getCharge(t)
	if charge < current.getTotalFloor() {
		current.Share = c.reachedShares[stateIndex]
	}
	battery := current.describeBattery(c.Capacity, c.RatedPower, charge)
	result.Base = units.WattHours(current.getBase())
	result.MustCharge = battery.HeadroomWh < 0 && part.power < 0 && !c.isRaisedEarly(t)
	if !current.Overlapping {
		result.ShareWh, result.ShareLimitWh = c.efficiency*float64(
			current.Share,
		), c.efficiency*c.getShareLimit(
			&current,
		)
	}
	result.Range = c.applyAllowance(&current, t, battery.ComputeRange())
	result.DeliverableWh, result.FreeCapacityWh = c.efficiency*battery.HeadroomWh, battery.FreeCapacityWh
	if current.HasImportLimit && result.SilentSince != 0 {
		result.ShavedLoadRise = c.boundShavedLoadRise(
			interval{result.SilentSince, t},
			current.ImportLimit,
			result.Power,
		)
	}
	return result
}

// describeBattery returns the limits of a battery with chargeWh under the floors of s.
func (s *state) describeBattery(capacity units.WattHours, ratedPower units.Watts, chargeWh float64) tracking.Battery {
	capacityWh := float64(capacity)
	return tracking.Battery{
		RatedPower: ratedPower, HeadroomWh: chargeWh - s.getTotalFloor() - guardFraction*capacityWh,
		FreeCapacityWh: capacityWh - chargeWh, DeadbandWh: deadbandFraction * capacityWh, Horizon: commandHorizon,
	}
}

// boundShavedLoadRise bounds the part of power, at the end of silence, that holds limit against a load which the center
// has not seen. For every load that it has seen, an order outranks a demand limit (D1).
func (s *site) boundShavedLoadRise(silence interval, limit, power units.Watts) units.Watts {
	load := s.findHighestLoad(silence.end)
	reportedLoad := min(s.findLastLoad(silence.start), s.findLastLoad(silence.start.Add(-reportInterval)))
	unusedImport := max(0, limit-(load-power))
	powerAtReportedLoad := reportedLoad - limit // Only the power above it answers the rise.
	return max(0, min(load-reportedLoad-unusedImport, power-powerAtReportedLoad))
}

func (a *analysis) listOutageLapses(s *site) (lapses intervalSet) {
	for index, lease := range s.leases {
		// The site was last renewed at the start of window.
		window := interval{lease.end, lease.end}.extendBack(leaseDuration)
		lapse := interval{lease.end, endOfTime}
		if index+1 < len(s.leases) {
			lapse.end = s.leases[index+1].start
		}
		if outage, exists := s.possibleOutages.findOverlap(interval{lapse.start, lapse.end}); exists {
			lapse.end = outage.start
		}
		if lapse.start < lapse.end && a.quorumLosses.overlaps(window) {
			lapses = append(lapses, lapse)
		}
	}
	return lapses
}

// freeCharge is the charge above the bases at the sites that hold a lease or could get one.
type freeCharge struct {
	energyWh      float64
	hasAbsentSite bool
}

// freeCharges caches the fleet's freeCharge by time.
type freeCharges = parallel.Sums[*site, units.Instant, freeCharge]

func (f *freeCharge) add(other *freeCharge) {
	f.energyWh, f.hasAbsentSite = f.energyWh+other.energyWh, f.hasAbsentSite || other.hasAbsentSite
}

func (f *freeCharge) addSite(s *site, t units.Instant) {
	now := interval{t, t}
	if s.possibleOutages.overlaps(now) && !s.leases.overlaps(now) {
		f.hasAbsentSite = true
	} else if current, part := s.findState(t), s.battery.findSegment(t); !part.isOffGrid() && !s.mayBeDrained(now) {
		freeWh := part.getCharge(t) - current.getShareOffset(current.getBase()) - s.getRestBand()
		f.energyWh += min(max(0, freeWh), s.getDeliverableShare(now))
	}
}

// computeSpareEnergy returns how much of the charge above the bases, at the sites that hold a lease or could get one,
// the commitment does not need. After an outage of the center, sites first have one lease period to return (D1).
func (a *analysis) computeSpareEnergy(t units.Instant) float64 {
	now := interval{t, t}
	free := a.freeCharges.GetSum(t)
	if free.hasAbsentSite && a.quorumLosses.overlaps(now.extendBack(leaseDuration-electionTime)) {
		return math.Inf(1)
	}
	_, commitment := a.commitment.getRange(now, nil)
	requiredWh := float64(commitment)
	for _, c := range a.calls {
		if c.getSureRun().contains(now) {
			requiredWh -= c.getEnergy()
		}
	}
	return free.energyWh/a.addLosses(1) - max(requiredWh, 0)
}
