package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

// callDemand is the rest of the standby calls that run together.
type callDemand struct {
	// claims are the calls' claims in the position, from now on. The Energy of each is what it has yet to deliver.
	claims []position.Claim
	// power is the sum over claims, and longestTime the time until the last has ended.
	power       units.Watts
	longestTime time.Duration
	// missedEnergy is what the calls have no time left for.
	missedEnergy units.WattHours
	// excess sums Call.Excess, and unspent is the commitment that the calls have left.
	excess, unspent units.WattHours
	// uncertainty is the part of their energy that may be a margin or an error of the samples.
	uncertainty units.WattHours
}

// newCallDemand returns the demand of calls, which have got fleetPower since their newest saved sample.
func newCallDemand(state *fleet.State, calls fleet.CallLog, now fleet.UnixMilli, fleetPower units.Watts) callDemand {
	demand := callDemand{unspent: state.GetUnspentCommitment()}
	for _, call := range calls {
		demand.power += call.GetPower()
	}
	servedRatio := min(max(float64(fleetPower)/float64(demand.power), 0), 1)
	for index := range calls {
		call := &calls[index]
		claim := state.GetCallClaim(call)
		claim.Start = max(claim.Start, now)
		unsampledTime := min(max(now-max(call.Run.SampledUntil, call.Start), 0).GetOffset(), fleet.MaxCallSampleError)
		undelivered := max(call.GetMissingEnergy()-units.Watts(servedRatio*float64(claim.Power)).For(unsampledTime), 0)
		claim.Energy = min(call.GetRemainingEnergy(now), undelivered)
		demand.claims = append(demand.claims, claim)
		demand.longestTime = max(demand.longestTime, call.GetRemainingTime(now))
		demand.missedEnergy += max(undelivered-claim.Power.For((call.GetLatestEnd()-claim.Start).GetOffset()), 0)
		demand.excess += call.Excess
	}
	if demand.excess > 0 { // Such calls run until the sites are empty, so their power falls all the way.
		servedRatio = 0
	}
	demand.uncertainty = demand.power.For(fleet.CallEnergyMargin) +
		units.Watts((1-servedRatio)*float64(demand.power)).For(fleet.MaxCallSampleError)
	for _, call := range state.Calls.ListPredecessors() { // What they delivered beyond their energy is no loss.
		demand.uncertainty += max(call.Run.GetEnergy()-call.GetEnergy(), 0)
	}
	return demand
}

// getEnergyWithin returns the energy that is due within horizon.
func (d *callDemand) getEnergyWithin(horizon time.Duration) (energy units.WattHours) {
	for _, claim := range d.claims {
		energy += min(claim.Energy, claim.Power.For(horizon))
	}
	return energy
}

// listHorizons returns longestTime and the durations of claims, in ascending order and without duplicates.
func (d *callDemand) listHorizons() []time.Duration {
	horizons := []time.Duration{d.longestTime}
	for _, claim := range d.claims {
		horizons = append(horizons, getClaimDuration(claim))
	}
	slices.Sort(horizons)
	return slices.Compact(horizons)
}

// getMeanTime returns the mean of the calls' remaining times, weighted by power.
func (d *callDemand) getMeanTime() (mean time.Duration) {
	for _, claim := range d.claims {
		mean += time.Duration(float64(getClaimDuration(claim)) * (float64(claim.Power) / float64(d.power)))
	}
	return mean
}

func getClaimDuration(claim position.Claim) time.Duration {
	return max(claim.End-claim.Start, 0).GetOffset()
}
