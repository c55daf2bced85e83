package round

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// callCheckpointInterval is the period at which a leader saves the registers during a call. A new leader has that long
// to hear from the sites, and cannot know what those that stay silent have delivered since.
const callCheckpointInterval = 30 * time.Second

// inheritCheckpoint continues the comparison of an earlier leader. command holds this leader's first sample, which
// stands for the time without a leader.
func (m *callMeters) inheritCheckpoint(view *View, command *fleet.Command) {
	m.inherited, m.checkpointAt = view.State.CallCheckpoint, view.Now.Add(callCheckpointInterval)
	m.inherited.Samples.Shortfall = max(m.inherited.Samples.Shortfall, m.samples.Shortfall)
	m.imports.open = float64(m.inherited.OpenImport + view.State.Calls.ComputeCallImport(command))
	m.inherited.Samples.AddCommand(command, view.State.Calls.ListActive())
	m.unclaimed = float64(view.State.ComputeUnclaimedEnergy(command))
	m.gapCharge = sumStatedCharge(view.State, command.Time.Add(-m.gap), command.Time)
	m.samples.Shortfall, m.samples.Surplus = m.inherited.Samples.Shortfall, m.inherited.Samples.Surplus
}

// sumStatedCharge returns the watt-seconds that the saved statements of silent sites charge from start to end.
func sumStatedCharge(state *fleet.State, start, end fleet.UnixMilli) (energy float64) {
	for index := range state.Sites {
		if saved := state.Sites[index].Statement; saved != nil {
			_, charge := sumStatement(saved, start, end)
			energy += charge
		}
	}
	return energy
}

// sumStatement returns the watt-seconds of a statement's net discharge from start to end, and those of its charge.
func sumStatement(saved *fleet.SavedStatement, start, end fleet.UnixMilli) (net, charge float64) {
	timetable, duration := lease.NewTimetable(saved.Power, saved.Changes, start.GetOffset()), (end - start).GetOffset()
	for offset := time.Duration(0); offset < duration; offset = timetable.GetNextChange(offset) {
		elapsed := min(timetable.GetNextChange(offset), duration) - offset
		energy := float64(timetable.GetPower(offset)) * elapsed.Seconds()
		net, charge = net+energy, charge+max(-energy, 0)
	}
	return net, charge
}

// measureInheritedExcess returns the energy beyond the calls' samples that the registers prove for the time from the
// inherited checkpoint to startedAt. It is negative if they prove that the samples were too high. It sets
// callDoubt.meteredTime.
func (m *callMeters) measureInheritedExcess(view *View) float64 {
	samples, saved := &m.inherited.Samples, m.inherited.Registers
	seconds := (samples.Duration + contact.MaxClockStep).Seconds() // Calendar time can lose that much in an outage.
	var excess, unknownCharge, unknownDischarge float64
	for index := range units.SiteIndex(len(m.sites)) {
		site, limit := &m.sites[index], float64(view.State.Sites[index].RatedPower)*seconds
		register, isSaved := findSiteValue(saved, index)
		switch state := view.State.Ledger.Rows[index].State; {
		case site.isInherited:
		case isSaved && site.hasOffset && site.epoch == register.Epoch:
			excess += min(max(site.offset-float64(register.WattSeconds), -limit), limit)
		case state != escrow.NeverLeased:
			unknownCharge += float64(max(-view.GetStatedPower(index, 0).Expected, 0)) * seconds
			unknownDischarge += limit
		}
	}
	excess -= float64(samples.Sampled)
	if unknownDischarge > 0 {
		unknownCharge = max(unknownCharge, float64(samples.SilentCharged)+m.gapCharge)
	}
	unknownSeconds := min(unknownDischarge/float64(view.State.Calls.GetActivePower()), m.gap.Seconds())
	m.doubt.meteredTime = m.gap - time.Duration(unknownSeconds*float64(time.Second))
	if gain := excess - unknownCharge + m.unclaimed; gain > 0 {
		return gain
	}
	return min(0, excess+unknownDischarge)
}

// needsCheckpoint reports whether the saved checkpoint is old, or wrong by more than the error of a sample.
func (m *callMeters) needsCheckpoint(view *View) bool {
	tolerance := float64(view.State.Calls.GetActivePower()) * fleet.MaxCallSampleError.Seconds()
	return view.Now >= m.checkpointAt || math.Abs(m.checkpointError) > tolerance
}

// takeCheckpoint returns the registers at readAt. Those of silent sites include the energy at which they were counted.
func (m *callMeters) takeCheckpoint() (registers fleet.SiteValues[fleet.Register]) {
	m.inherited, m.checkpointAt = fleet.CallCheckpoint{}, m.readAt.Add(callCheckpointInterval)
	m.checkpointError = 0
	for index := range units.SiteIndex(len(m.sites)) {
		if site := &m.sites[index]; site.hasOffset {
			registers.Add(index, fleet.Register{Epoch: site.epoch, WattSeconds: int64(site.offset + site.energy)})
		}
	}
	return registers
}
