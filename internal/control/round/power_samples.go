package round

import "zephra.example/zephra/internal/control/fleet"

// planPowerSample returns the commands, none or one, that save the power of a planned dispatch round for the runs
// of the active orders. A round that is proposed saves its power itself. The sample is no dispatch round, so an
// order never waits for its commit.
func (l *leader) planPowerSample(view *View, planned *fleet.Command) []*fleet.Command {
	if !planned.IsEmpty() || view.Now < l.nextPowerSampleAt || len(l.State.GetTargets(planned.Time)) == 0 {
		return nil
	}
	l.nextPowerSampleAt = view.Now.Add(fleet.PowerSampleInterval)
	sample := newCommand(fleet.KindOperator, view)
	sample.RegionPower, sample.SilentCharging = planned.RegionPower, planned.SilentCharging
	return []*fleet.Command{sample}
}
