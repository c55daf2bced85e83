package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
)

// movedEnergyDelay is the time by which fleet.AwardLog.Moved lags the signal.
const movedEnergyDelay = time.Second

// markExhaustedAwards sets Capacity.IsExhausted in the awards of active, so that the bands keep their signals from the
// energy of calls, sales and other awards.
func (l *leader) markExhaustedAwards(active []position.Claim) {
	if l.sales.reservation == nil {
		return
	}
	for index := range active {
		claim := &active[index]
		limits, exists := l.sales.reservation.MovedRanges[fleet.AwardID(claim.ID)]
		if claim.Kind != position.KindAward || !exists {
			continue
		}
		award, signal := l.State.Awards.Find(fleet.AwardID(claim.ID)), claim.Capacity.Signal
		moved := (award.Moved.Discharged - award.Moved.Charged).GetEnergy() + signal.For(movedEnergyDelay)
		claim.Capacity.IsExhausted = signal > 0 && moved >= limits.Max || signal < 0 && moved <= limits.Min
	}
}

// limitTakingSignals subjects the signals of active that take sold energy to the bands, while an award is open. It records
// the targets with which widenForTakingSignals returns the energy of the schedules to them.
func (l *leader) limitTakingSignals(active []position.Claim, at fleet.UnixMilli) {
	isTaking := func(claim position.Claim) bool { return claim.Kind == position.KindSignal && claim.IsFirm() }
	if len(l.State.Awards.Open) == 0 || !slices.ContainsFunc(active, isTaking) {
		return
	}
	if l.awards.takingTargets == nil {
		l.awards.takingTargets = map[fleet.UnixMilli][]dispatch.Target{}
	}
	l.awards.takingTargets[at] = position.ComputeTargets(active)
	for index := range active {
		if isTaking(active[index]) {
			active[index].TakesSoldEnergy = false
		}
	}
}

// widenForTakingSignals widens the unsold ranges of interval as far as the signals that take sold energy need, and as the
// energy of the awards allows.
func (l *leader) widenForTakingSignals(view *View, interval fleet.TargetInterval, ranges []lease.PowerRange) {
	state, targets, held := &l.dispatch, l.awards.takingTargets[interval.Start], l.sales.reservation.WithoutSales
	if targets == nil || held == nil {
		return
	}
	limits := l.listUnsoldRanges(view, held, interval.Start, nil)
	swapLimits := func() {
		for index := range limits {
			state.sites[index].Available, limits[index] = limits[index], state.sites[index].Available
		}
	}
	for index := range ranges {
		ranges[index] = limits[index].ClampRange(ranges[index])
	}
	swapLimits()
	state.widenForFirmPower(targets, ranges, l.State.Calls.GetActive() != nil, nil)
	swapLimits()
}
