package round

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// minReportedShortfall, at the call's power, exceeds the margin and the noise of the forecast.
const minReportedShortfall = 500 * time.Millisecond

// callSource is what one site in contact can give to a standby call. Its energies are after losses.
type callSource struct {
	// free is the energy above the site's floors, and capacity what its power delivers in the remaining time.
	free, capacity units.WattHours
	// share is the confirmed share. releasable is the part of it that lies above the base and fits into capacity.
	share, releasable units.WattHours
}

// callSupply compares the rest of a standby call with what the fleet can give.
type callSupply struct {
	view          *View
	call          *fleet.Call
	now           fleet.UnixMilli
	remainingTime time.Duration
	// remainingEnergy is what the call has yet to deliver, and missedEnergy what it has no time left for.
	remainingEnergy, missedEnergy units.WattHours
	sites                         []callSource
}

func (v *View) computeCallSupply(call *fleet.Call) *callSupply {
	now := fleet.UnixMilli(v.Time.UnixMilli())
	supply := &callSupply{view: v, call: call, now: now, sites: make([]callSource, len(v.Records))}
	supply.remainingTime = call.GetRemainingTime(now)
	var fleetPower units.Watts
	for index := range units.SiteIndex(len(v.Records)) {
		if site := v.describeShare(index, false); site.State == allocator.Active && site.CanRaise {
			supply.sites[index] = v.describeCallSource(index, &site, supply.remainingTime)
			fleetPower += v.Records[index].Status.Power
		}
	}
	// The call's run ends at its newest saved sample.
	unsampledTime := min(max(now-max(call.Run.SampledUntil, call.Start), 0).GetOffset(), 2*fleet.PowerSampleInterval)
	unsampled := min(max(fleetPower, 0), call.Power).For(unsampledTime)
	undelivered := max(call.GetMissingEnergy()-unsampled, 0)
	supply.remainingEnergy = min(call.GetRemainingEnergy(now), undelivered)
	longestTime := (call.GetLatestEnd() - max(now, call.Start)).GetOffset()
	supply.missedEnergy = max(undelivered-call.Power.For(longestTime), 0)
	return supply
}

func (v *View) describeCallSource(index units.SiteIndex, site *allocator.Site, remaining time.Duration) callSource {
	record, power := &v.Records[index], v.State.Sites[index].RatedPower
	if limit := v.State.Economics.GetTerms(index).Export; limit.IsSet {
		power = min(power, max(limit.Power+record.Status.Load, 0))
	}
	row, restLevel := &v.State.Ledger.Rows[index], record.Status.RestLevel
	if record.Status.Version.Before(row.FloorsVersion) {
		restLevel = v.State.GetFloors(index).Total() + row.Capacity/restMarginDivisor
	}
	discharged := max(record.Status.Power, 0).For(v.Now.Sub(record.SampledAt))
	source := callSource{
		free:     max(v.State.GetDelivery(index).SubtractLoss(record.Status.Charge-restLevel)-discharged, 0),
		capacity: power.For(remaining),
		share:    site.Confirmed,
	}
	// An acknowledgement in flight could raise an unconfirmed share first, and the lowering would then release too much.
	if row.Confirmed == row.Granted {
		source.releasable = min(max(site.Confirmed-site.Overlap, 0), source.capacity)
	}
	return source
}

// getUsable returns the free energy that the site can deliver before the call ends.
func (s *callSource) getUsable() units.WattHours { return min(s.free, s.capacity) }

// getUsefulRelease returns the part of releasable that would add to getUsable.
func (s *callSource) getUsefulRelease() units.WattHours {
	return min(s.releasable, s.capacity-s.getUsable())
}

func (s *callSource) getReleasable() units.WattHours { return s.releasable }

func (s *callSupply) sumEnergy(getEnergy func(*callSource) units.WattHours) (sum units.WattHours) {
	for index := range s.sites {
		sum += getEnergy(&s.sites[index])
	}
	return sum
}

// getDeficit returns the remaining energy that the free energy of the sites in contact does not cover.
func (s *callSupply) getDeficit() units.WattHours {
	return max(s.remainingEnergy-s.sumEnergy((*callSource).getUsable), 0)
}

// getReplacement returns the part of the deficit that a release of shares would cover.
func (s *callSupply) getReplacement() units.WattHours {
	return min(s.getDeficit(), s.sumEnergy((*callSource).getUsefulRelease))
}

// getMinRelease returns the least energy that is worth a contact check: a tenth of a second of the call.
func (s *callSupply) getMinRelease() units.WattHours {
	return max(s.call.Power.For(100*time.Millisecond), 1)
}

// getLedgerHeadroom returns the share that can be lowered without falling below the uncalled commitment (E3).
func (s *callSupply) getLedgerHeadroom() units.WattHours {
	ledger := &s.view.State.Ledger
	if s.call.HasSpent {
		return ledger.Confirmed - ledger.Policy.GetCommitment()
	}
	return ledger.Confirmed - max(ledger.ActiveCommitment-s.call.GetReleasableEnergy(s.now), 0)
}

func (s *callSupply) needsRelease() bool {
	earmarked := min(s.call.GetReleasableEnergy(s.now), s.sumEnergy((*callSource).getReleasable))
	return !s.call.HasSpent || min(max(earmarked, s.getReplacement()), s.getLedgerHeadroom()) >= s.getMinRelease()
}

// releaseShares returns the lowered shares, and counts their energy as free. It releases the called energy once.
// Beyond that it takes from the contingency only what replaces released energy that was lost with its site.
func (s *callSupply) releaseShares() (shares fleet.SiteValues[units.WattHours]) {
	energy := min(max(s.call.GetReleasableEnergy(s.now), s.getReplacement()), s.getLedgerHeadroom())
	isLowered := make([]bool, len(s.sites))
	for _, getHeadroom := range []func(*callSource) units.WattHours{
		(*callSource).getUsefulRelease, (*callSource).getReleasable,
	} {
		headroomSum := s.sumEnergy(getHeadroom)
		for index := 0; energy > 0 && headroomSum > 0; index++ {
			site := &s.sites[index]
			headroom := getHeadroom(site)
			amount := min(headroom, units.WattHours(math.Round(float64(headroom)*(float64(energy)/float64(headroomSum)))))
			energy, headroomSum = energy-amount, headroomSum-headroom
			site.share, site.releasable, site.free = site.share-amount, site.releasable-amount, site.free+amount
			isLowered[index] = isLowered[index] || amount > 0
		}
	}
	for index := range units.SiteIndex(len(s.sites)) {
		if isLowered[index] {
			shares.Add(index, s.view.convertToShare(index, s.sites[index].share))
		}
	}
	return shares
}

// canServeOrders reports whether the sites that no regional order occupies cover the call with a margin.
func (s *callSupply) canServeOrders() bool {
	state, margin := s.view.State, orderSuspendMargin
	if s.call.SuspendsOrders {
		margin = orderResumeMargin
	}
	isOccupied := make([]bool, len(state.Regions))
	for _, target := range state.GetTradingTargets(s.now) {
		if target.Region != dispatch.FleetRegion {
			isOccupied[target.Region] = target.Power >= 0
		}
	}
	var energy units.WattHours
	for index, site := range s.sites {
		if !isOccupied[state.Ledger.Rows[index].Region] {
			site.free -= state.Sites[index].RatedPower.For(margin)
			energy += max(site.getUsable(), 0)
		}
	}
	return float64(energy) >= float64(s.call.Power)*s.remainingTime.Hours()
}

func (s *callSupply) listSustainedPowers() []units.Watts {
	powers := make([]units.Watts, len(s.sites))
	for index := range s.sites {
		powers[index] = s.sites[index].free.Over(max(s.remainingTime, time.Second))
	}
	return powers
}

// CallForecast says what an active standby call will not deliver.
type CallForecast struct {
	// Shortfall is the called energy that the fleet will not deliver unless sites return.
	Shortfall units.WattHours
	// Obstacle says why the call can release no share now. It is empty if it can.
	Obstacle string
}

// ForecastCall returns the forecast for an open call.
func (v *View) ForecastCall(call *fleet.Call) (forecast CallForecast) {
	supply := v.computeCallSupply(call)
	deficit := supply.getDeficit()
	switch split := v.FindSplit(); {
	case v.State.AwaitsCommitment:
		forecast.Obstacle = "the cluster was recovered, and the commitment has not been set again"
	case split != "" && !v.State.Standby.AllowsCallInSplit:
		forecast.Obstacle = "standby_call_in_split is off and the fleet is split: " + split
	default:
		deficit -= max(min(supply.sumEnergy((*callSource).getUsefulRelease), supply.getLedgerHeadroom(), deficit), 0)
	}
	if shortfall := deficit + supply.missedEnergy; shortfall >= call.Power.For(minReportedShortfall) {
		forecast.Shortfall = shortfall
	}
	return forecast
}
