package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// ListOutdatedVoters returns the members that keep the cluster below this program's version: they run an older
// program, or have not been reachable since this node started. A cluster that has saved nothing waits for no member.
func (r *Engine) ListOutdatedVoters() []units.NodeID {
	if r.State.HasCurrentVersion() {
		return nil
	}
	return r.Contacts.ListVotersBelow(&r.Agreement, uint32(fleet.SupportedVersion))
}

// CanWriteEntries reports whether every member can decode the entries that this program writes (R4).
func (r *Engine) CanWriteEntries() bool {
	return r.State.ClusterVersion >= fleet.MinWritableVersion || len(r.ListOutdatedVoters()) == 0
}

// planWithVersion plans nothing that a member cannot decode, and raises the cluster version once all support it.
func (l *leader) planWithVersion(view *View) Proposal {
	if !l.CanWriteEntries() {
		return Proposal{}
	}
	if l.State.AwaitsTradeCancellation || l.State.Calendar.IsStepPending() {
		return l.planFirstEntry(view)
	}
	plan := l.plan(view)
	if l.State.ClusterVersion == fleet.SupportedVersion || len(l.ListOutdatedVoters()) > 0 {
		return plan
	}
	if len(plan.Commands) == 0 && l.State.ClusterVersion != 0 && !l.isInFlight[fleet.KindOperator] {
		l.isInFlight[fleet.KindOperator] = true
		plan.Commands = append(plan.Commands, newCommand(fleet.KindOperator, view))
	}
	for _, command := range plan.Commands {
		command.ClusterVersion = fleet.SupportedVersion
	}
	return plan
}

// getMaxChangeCount returns the number of changes in a timetable that every member can decode.
func (v *View) getMaxChangeCount() int {
	if !v.State.AllowsLongTimetables() {
		return lease.LegacyChangeCount
	}
	return lease.MaxChangeCount
}
