package round

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
)

// planPowerSample returns the commands, none or one, that save the power of a planned dispatch round for the runs
// of the active orders. A round that is proposed saves its power itself. The sample is no dispatch round, so an
// order never waits for its commit.
func (l *leader) planPowerSample(view *View, planned *fleet.Command) []*fleet.Command {
	// A sample stands for the time since the previous one. Some sites are early at a known change, so the sample
	// at that change must stand for little.
	var nearChange fleet.UnixMilli
	if intervals := l.dispatch.intervals; len(intervals) > 1 {
		if remaining := (intervals[1].Start - planned.Time).GetOffset(); remaining > intervalGuard {
			l.dispatch.wakeAt = min(l.dispatch.wakeAt, view.Now.Add(remaining-intervalGuard))
		} else if intervals[1].Start != l.sampledChange {
			nearChange, l.sampledChange = intervals[1].Start, intervals[1].Start
		}
	}
	isDue := view.Now >= l.nextPowerSampleAt || nearChange != 0
	if !planned.IsEmpty() || !isDue || len(l.State.GetTargets(planned.Time)) == 0 {
		return nil
	}
	l.nextPowerSampleAt = view.Now.Add(fleet.PowerSampleInterval)
	sample := newCommand(fleet.KindOperator, view)
	sample.RegionPower, sample.GroupPower = planned.RegionPower, planned.GroupPower
	sample.SilentCharging = planned.SilentCharging
	return []*fleet.Command{sample}
}

// hasCallEndedInSampleGap reports whether one of active has ended since the newest sample, as in an outage, beside one
// that still runs and has had its power. A sample at now would divide the power of the second between both.
func hasCallEndedInSampleGap(active fleet.CallLog, now fleet.UnixMilli) bool {
	hasEnded := func(call fleet.Call) bool {
		return call.End.Add(intervalGuard) < now && call.Run.SampledUntil.Add(lease.ReportInterval) < now
	}
	isServed := func(call fleet.Call) bool {
		return now < call.End && call.Power.For(call.Run.Observed-lease.ReportInterval) <= call.Run.GetEnergy()
	}
	return slices.ContainsFunc(active, hasEnded) && slices.ContainsFunc(active, isServed)
}
