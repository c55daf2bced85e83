package round

import (
	"cmp"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// allowanceToleranceDivisor is the ratio of rated power to the power beyond allowances that causes a new split.
const allowanceToleranceDivisor = 2000

// listAllowances returns the limits that sold energy puts on the sites at the given time. A standby call outranks it.
func (l *leader) listAllowances(at fleet.UnixMilli) []capability.Allowance {
	if l.sales.escrow == nil || l.State.Calls.GetActive() != nil {
		return nil
	}
	return l.sales.escrow.ListAllowances(at)
}

// prepareAllowances completes describeSites. It reports whether the setpoints exceed the allowances of a new escrow.
func (l *leader) prepareAllowances(now fleet.UnixMilli) (needsSplit bool) {
	state := &l.dispatch
	var excess, ratedPower units.Watts
	for _, allowance := range l.listAllowances(now) {
		site, saved := &state.sites[allowance.Site], &l.State.Sites[allowance.Site]
		if state.isUnresponsive(allowance.Site) {
			continue
		}
		// Sold energy outranks a demand limit (D1). exceedDemandLimit would ignore a power of zero.
		if l.sales.escrow.OverridesDemandLimits && exceedDemandLimit(site, cmp.Or(allowance.Power.Max, -1)) {
			site.Preferred = site.Available.Min
		}
		setpoint := saved.GetSetpoint(now)
		excess += (setpoint - site.Available.Clamp(allowance.Power.Clamp(setpoint))).Abs()
		ratedPower += saved.RatedPower
	}
	if l.sales.escrow != nil {
		state.unrestricted = append(state.unrestricted[:0], state.sites...)
	}
	needsSplit = state.hasNewAllowances && excess > ratedPower/allowanceToleranceDivisor
	state.hasNewAllowances = false
	return needsSplit
}

// applyAllowances keeps each site's plan within its allowance at the given time, so that the site charges for sold
// energy and does not spend it (D4). A target exceeds an allowance only when all others are used up.
func (l *leader) applyAllowances(at fleet.UnixMilli) {
	if l.sales.escrow == nil {
		return
	}
	copy(l.dispatch.sites, l.dispatch.unrestricted)
	for _, allowance := range l.listAllowances(at) {
		site, power := &l.dispatch.sites[allowance.Site], allowance.Power
		site.Preferred = power.Clamp(site.Preferred)
		site.Sustained = power.ClampRange(site.Sustained)
		if site.Offer != nil && l.sales.escrow.OverridesDemandLimits {
			site.Offer.SustainedPeakHeadroom = min(site.Offer.PeakHeadroom, max(site.Available.Min-power.Min, 0))
		}
	}
}
