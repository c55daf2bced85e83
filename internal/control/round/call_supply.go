package round

import (
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

// minReportedShortfall, at the call's power, exceeds the margin and the noise of the forecast.
const minReportedShortfall = 500 * time.Millisecond

// callSource is what one site in contact can give to a standby call. Its energies are after losses.
type callSource struct {
	// free is the energy above the site's floors, and capacity what its power delivers in the remaining time.
	free, capacity units.WattHours
	// share is the confirmed share, and spendable the part of it that lies above the base.
	share, spendable units.WattHours
	// releasable is the part of spendable that can be lowered now and fits into capacity.
	releasable units.WattHours
	// released is the part of share that releaseShares has taken.
	released units.WattHours
}

// callSupply compares the rest of the standby calls that run together with what the fleet can give.
type callSupply struct {
	view  *View
	calls fleet.CallLog
	// call is the one of calls for which shares are released next.
	call *fleet.Call
	now  fleet.UnixMilli
	// power is the sum of the calls' powers, and remainingTime the mean of their times, weighted by power.
	power         units.Watts
	remainingTime time.Duration
	// remainingEnergy is what the calls have yet to deliver, and missedEnergy what they have no time left for.
	remainingEnergy, missedEnergy units.WattHours
	// excess is the part of remainingEnergy that the commitment does not cover.
	excess units.WattHours
	// maxPower is the rated power of the sites in contact.
	maxPower units.Watts
	sites    []callSource
}

// computeCallSupply needs at least one call.
func (v *View) computeCallSupply(calls fleet.CallLog) *callSupply {
	now := fleet.UnixMilli(v.Time.UnixMilli())
	supply := &callSupply{view: v, calls: calls, call: &calls[0], now: now, sites: make([]callSource, len(v.Records))}
	var wattSeconds float64
	for index := range calls {
		call := &calls[index]
		supply.power += call.GetPower()
		supply.excess += v.State.GetCallExcess(call, now)
		wattSeconds += float64(call.GetPower()) * call.GetRemainingTime(now).Seconds()
		hasMoreBacking := v.State.GetCallBacking(call, now) > v.State.GetCallBacking(supply.call, now)
		if supply.call.HasSpent && (!call.HasSpent || hasMoreBacking) {
			supply.call = call
		}
	}
	supply.remainingTime = time.Duration(wattSeconds / float64(supply.power) * float64(time.Second))
	var fleetPower units.Watts
	for index := range units.SiteIndex(len(v.Records)) {
		if site := v.describeShare(index, false); site.State == allocator.Active && site.CanRaise {
			supply.sites[index] = v.describeCallSource(index, &site, supply.remainingTime)
			supply.maxPower += v.State.Sites[index].RatedPower
			fleetPower += v.Records[index].Status.Power
		}
	}
	for index := range calls {
		supply.addDemand(&calls[index], min(max(float64(fleetPower)/float64(supply.power), 0), 1))
	}
	return supply
}

// addDemand adds the energy that call lacks. It has got servedRatio of its power since its newest saved sample.
func (s *callSupply) addDemand(call *fleet.Call, servedRatio float64) {
	unsampledTime := min(max(s.now-max(call.Run.SampledUntil, call.Start), 0).GetOffset(), 2*fleet.PowerSampleInterval)
	undelivered := max(call.GetMissingEnergy()-units.Watts(servedRatio*float64(call.GetPower())).For(unsampledTime), 0)
	s.remainingEnergy += min(call.GetRemainingEnergy(s.now), undelivered)
	longestTime := (call.GetLatestEnd() - max(s.now, call.Start)).GetOffset()
	s.missedEnergy += max(undelivered-call.GetPower().For(longestTime), 0)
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
		free:      max(v.State.GetDelivery(index).SubtractLoss(record.Status.Charge-restLevel)-discharged, 0),
		capacity:  power.For(remaining),
		share:     site.Confirmed,
		spendable: max(site.Confirmed-site.Overlap, 0),
	}
	// An acknowledgement in flight could raise an unconfirmed share first, and the lowering would then release too much.
	if row.Confirmed == row.Granted {
		source.releasable = min(source.spendable, source.capacity)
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

// getReplacement returns the part of the deficit that the commitment owes, and that a release of shares would cover.
// Once the calls have released their energy, that is what the sites have since lost of it.
func (s *callSupply) getReplacement() units.WattHours {
	return min(max(s.getDeficit()-s.excess, 0), s.sumEnergy((*callSource).getUsefulRelease))
}

// getLedgerHeadroom returns the share that can be lowered without falling below the uncalled commitment (E3).
func (s *callSupply) getLedgerHeadroom() units.WattHours {
	state := s.view.State
	uncalled := state.Ledger.ActiveCommitment
	if state.Ledger.Policy.IsCalled {
		uncalled = state.Ledger.Policy.GetCommitment()
	}
	if !s.call.HasSpent {
		uncalled -= state.GetCallBacking(s.call, s.now)
	}
	return state.Ledger.Confirmed - uncalled
}

// getRelease returns the energy to release now: the called energy once, and from the contingency only what replaces
// lost energy. A call that has yet to spend its own energy is no reason for a replacement.
func (s *callSupply) getRelease() units.WattHours {
	energy := s.view.State.GetCallBacking(s.call, s.now)
	if s.call.HasSpent || len(s.calls) == 1 {
		energy = max(energy, s.getReplacement())
	}
	return max(min(energy, s.getLedgerHeadroom(), s.sumEnergy((*callSource).getReleasable)), 0)
}

// needsRelease reports whether a release is worth a contact check: it is the first, or lasts a tenth of a second.
func (s *callSupply) needsRelease() bool {
	return !s.call.HasSpent || s.getRelease() >= max(s.power.For(100*time.Millisecond), 1)
}

// releaseShares returns the lowered shares, and counts their energy as free. Sites that can deliver it come first.
func (s *callSupply) releaseShares() (shares fleet.SiteValues[units.WattHours]) {
	energy, amounts := s.getRelease(), make([]units.WattHours, len(s.sites))
	for _, getHeadroom := range []func(*callSource) units.WattHours{
		(*callSource).getUsefulRelease, (*callSource).getReleasable,
	} {
		for index := range s.sites {
			amounts[index] = getHeadroom(&s.sites[index])
		}
		energy -= units.ReduceProportionally(amounts, energy)
		for index, amount := range amounts {
			site := &s.sites[index]
			site.released, site.releasable, site.free = site.released+amount, site.releasable-amount, site.free+amount
		}
	}
	for index := range units.SiteIndex(len(s.sites)) {
		if site := &s.sites[index]; site.released > 0 {
			shares.Add(index, s.view.convertToShare(index, site.share-site.released))
		}
	}
	return shares
}

// canServeOrders reports whether the sites in contact cover the calls, and have the energy for the trades to discharge
// for a further margin. Suspended trades need twice that.
func (s *callSupply) canServeOrders(margin time.Duration) bool {
	if s.call.SuspendsOrders {
		margin *= 2
	}
	var tradedPower units.Watts
	for _, claim := range s.view.State.ListActiveClaims(s.now) {
		if claim.Kind != position.KindCall {
			tradedPower += max(claim.Power, 0)
		}
	}
	free := s.sumEnergy(func(site *callSource) units.WattHours { return site.free })
	return s.getDeficit() == 0 && free >= s.remainingEnergy+min(tradedPower, max(s.maxPower-s.power, 0)).For(margin)
}

func (s *callSupply) listSustainedPowers() []units.Watts {
	powers := make([]units.Watts, len(s.sites))
	for index := range s.sites {
		powers[index] = s.sites[index].free.Over(max(s.remainingTime, time.Second))
	}
	return powers
}

// CallForecast says what an open standby call will not deliver.
type CallForecast struct {
	// Shortfall is the called energy that the fleet will not deliver unless sites return.
	Shortfall units.WattHours
	// Spendable is the energy that the call has released, or can release at the sites in contact.
	Spendable units.WattHours
	// Obstacle says why the call can release no share now. It is empty if it can.
	Obstacle string
}

// ForecastCalls returns the forecast for each open call, by ID. Active calls share their shortfall by power.
// Of the scheduled calls only the next has a forecast, and only while none is active: the others follow a refill or a
// call, so the fleet's present charge says nothing about them.
func (v *View) ForecastCalls() map[fleet.CallID]CallForecast {
	open := v.State.Calls.ListOpen()
	if len(open) == 0 {
		return nil
	}
	calls := open.ListActive()
	if len(calls) == 0 {
		calls = open[:1]
	}
	supply, obstacle := v.computeCallSupply(calls), v.findReleaseObstacle()
	shortfall := supply.getDeficit() + supply.missedEnergy
	if obstacle == "" {
		shortfall -= min(supply.getRelease(), supply.getDeficit(), supply.sumEnergy((*callSource).getUsefulRelease))
	}
	if shortfall < supply.power.For(minReportedShortfall) {
		shortfall = 0
	}
	spendable := supply.sumEnergy(func(site *callSource) units.WattHours { return site.spendable })
	forecasts := map[fleet.CallID]CallForecast{}
	for _, call := range calls {
		part := units.WattHours(float64(shortfall) * (float64(call.GetPower()) / float64(supply.power)))
		forecasts[call.ID] = CallForecast{
			Shortfall: min(part, call.GetEnergy()), Obstacle: obstacle,
			Spendable: call.Released + min(v.State.GetCallBacking(&call, supply.now), spendable),
		}
	}
	return forecasts
}

func (v *View) findReleaseObstacle() string {
	if v.State.AwaitsCommitment {
		return "the cluster was recovered, and the commitment has not been set again"
	}
	if split := v.FindSplit(); split != "" && !v.State.Standby.AllowsCallInSplit {
		return "standby_call_in_split is off and the fleet is split: " + split
	}
	return ""
}
