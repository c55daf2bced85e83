package claimcheck

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// deadlineTolerance is the time after the deadline of a raise or a refill at which the charge is checked.
const deadlineTolerance = 30 * time.Second

// sumUnusedCharge returns the Wh that a site could have stored beyond what it did, in the steps that satisfy isUsable.
func (r *run) sumUnusedCharge(index, first, end int, isUsable func(*sample) bool) (energyWh float64) {
	for step := first; step < end; step++ {
		if s := &r.samples[step]; isUsable(s) {
			energyWh += efficiency * convertToEnergy(s.sites[index].power-s.sites[index].equipment.Min)
		}
	}
	return min(energyWh, float64(r.sites[index].Capacity)-r.samples[end-1].sites[index].chargeWh)
}

// checkRaise requires each site to hold a raise in time, unless its power does not permit that. A floor outranks every
// trade, and may wait only for a call.
func (c *checker) checkRaise(accepted *request) {
	raise := accepted.change.StartRaise
	end := convertToStep(raise.ReadyBy.Add(deadlineTolerance))
	for index := range c.sites {
		spec := &c.sites[index]
		if raise.Region != "" && raise.Region != spec.Region {
			continue
		}
		missingWh := float64(spec.Capacity)*raise.Reserve.Percent/100 - c.samples[end-1].sites[index].chargeWh
		unusedWh := c.sumUnusedCharge(index, accepted.step+countSteps(forecastDelay), end, hasNoCall)
		toleranceWh := float64(spec.Capacity) / 100
		c.assertRule(
			"raise_late",
			min(missingWh, unusedWh) <= toleranceWh || c.hasCallBetween(accepted.step, end),
			"%s lacks %.0f Wh at %s, and left %.0f Wh of charging unused",
			spec.ID,
			missingWh,
			formatStep(end),
			unusedWh,
		)
	}
}

func hasNoCall(s *sample) bool {
	return !position.Position{Claims: s.claims}.Has(position.KindCall)
}

func (r *run) hasCallBetween(first, end int) bool {
	for step := first; step < end; step++ {
		if !hasNoCall(&r.samples[step]) {
			return true
		}
	}
	return false
}

// checkRefill requires the batteries to hold the commitment at a call's deadline, unless they have charged at their
// full power. It skips a refill whose amount or deadline another request has changed.
func (c *checker) checkRefill(call *request) {
	refillTime := call.change.PlaceCall.RefillTime
	_, first := getCallSteps(call)
	first += countSteps(forecastDelay)
	end := first + countSteps(refillTime+deadlineTolerance)
	if refillTime == 0 || end > len(c.samples) || c.hasCallBetween(first, end) ||
		c.hasRequest(setupStepCount, end, isReserveChange) {
		return
	}
	missingWh, unusedWh := float64(c.commitment), 0.0
	for index, state := range c.samples[end-1].sites {
		missingWh -= efficiency * (state.chargeWh - float64(state.floors.Base()))
		if !c.sites[index].Terms.Export.IsSet {
			unusedWh += efficiency * c.sumUnusedCharge(index, first, end, hasNoCall)
		}
	}
	// The second term covers the ramp of one minute.
	rampWh := float64(c.sumRatedPower(dispatch.FleetRegion).For(time.Minute))
	c.assertRule("refill_late", min(missingWh, unusedWh-rampWh) <= float64(c.commitment)/100,
		"the commitment lacks %.0f Wh at %s, and the sites left %.0f Wh of charging unused",
		missingWh, formatStep(end), unusedWh)
}

// checkDemandLimits requires that no site charges beyond its demand limit once every higher claim has ended.
func (c *checker) checkDemandLimits() {
	first := setupStepCount
	for step := range c.samples {
		if len(position.ComputeTargets(c.samples[step].claims)) > 0 {
			first = step
		}
	}
	for _, accepted := range c.listAccepted() {
		first = max(first, findChargingEnd(accepted))
	}
	for index := range c.sites {
		var excessWh float64
		for step := first + countSteps(2*replanInterval); step < len(c.samples); step++ {
			state := &c.samples[step].sites[index]
			if state.chargeWh > state.restLevelWh+float64(c.sites[index].Capacity)/100 {
				excessWh += convertToEnergy(max(min(state.peakSafePower, 0)-state.power, 0))
			}
		}
		if c.sites[index].Terms.Tariff != nil {
			c.assertRule("demand_limit_exceeded", excessWh <= float64(c.sites[index].RatedPower.For(time.Minute)),
				"%s charged %.0f Wh beyond its demand limit after %s", c.sites[index].ID, excessWh, formatStep(first))
		}
	}
}

// findChargingEnd returns the last step in which the request may need charging without a target.
func findChargingEnd(accepted *request) int {
	switch change := &accepted.change; {
	case change.StartRaise != nil:
		return convertToStep(change.StartRaise.Until)
	case change.PlaceCall != nil && change.PlaceCall.RefillTime != 0:
		_, end := getCallSteps(accepted)
		return end + countSteps(change.PlaceCall.RefillTime)
	case change.PlaceCall != nil || isReserveChange(change):
		return countSteps(fleet.DefaultRefillTime)
	}
	return accepted.step
}
