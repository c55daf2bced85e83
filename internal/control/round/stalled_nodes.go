package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// A host withholds CPU time for 0.2 to 1 s, which is too short for its node's sites to count as silent. Meanwhile those
// sites keep their power, and the others take over the steps that the node has not sent. See journal/slow-gateways.md.

// stallSplitDelay is the time after a stall at which a new split starts, because its sites may run against the others.
const stallSplitDelay = 5 * time.Second

// StallMetrics describe what this node has done about late nodes while it led.
type StallMetrics struct {
	AvoidedNodeCount int
	// WithdrawnPower sums the magnitudes of the withdrawn steps. A step that its node did send is an overshoot.
	WithdrawnPower  units.Watts
	WithdrawalCount uint64
}

// stallState holds the stalled nodes of the newest round.
type stallState struct {
	nodes []contact.StalledNode
	// withdrawn lists those among them whose steps have been withdrawn.
	withdrawn []units.NodeID
}

func (s *stallState) containsNode(node units.NodeID) bool {
	return slices.ContainsFunc(s.nodes, func(stalled contact.StalledNode) bool { return stalled.Node == node })
}

// updateStalledNodes withdraws the steps of each node that has stalled alone, once. A round that overtakes a correction
// leaves that to the next, because it lacks the saved timetables. It reports whether it has withdrawn any.
func (l *leader) updateStalledNodes(view *View) (hasWithdrawn bool) {
	state, stalls := &l.dispatch, &l.dispatch.stalls
	stalls.nodes = l.Contacts.ExcuseStalledNodes(l.bypassesLateNodes())
	l.StallMetrics.AvoidedNodeCount = l.Contacts.CountAvoidedNodes()
	hasResumed := func(node units.NodeID) bool { return !stalls.containsNode(node) }
	stalls.withdrawn = slices.DeleteFunc(stalls.withdrawn, hasResumed)
	for _, stalled := range stalls.nodes {
		isDue := !slices.Contains(stalls.withdrawn, stalled.Node) && !stalled.HasCommonCause
		if isDue && !state.correction.isOvertaken {
			stalls.withdrawn = append(stalls.withdrawn, stalled.Node)
			if power := l.withdrawSteps(view, stalled); power > 0 {
				hasWithdrawn = true
				l.StallMetrics.WithdrawalCount++
				l.StallMetrics.WithdrawnPower += power
			}
		}
	}
	return hasWithdrawn
}

// withdrawSteps returns each site with a step that stalled has not sent to its power before that step. The round's
// correction then gives the difference to other sites. The result is the summed magnitude of those steps.
func (l *leader) withdrawSteps(view *View, stalled contact.StalledNode) (withdrawn units.Watts) {
	state, now, targets := &l.dispatch, l.dispatch.getNow(), l.dispatch.intervals[0].Targets
	for _, round := range l.recentRounds {
		if round.version.Index <= stalled.AppliedIndex {
			continue
		}
		for _, item := range round.command.Setpoints {
			input := &state.inputs[item.Site]
			if l.Contacts.GetNode(item.Site) != stalled.Node || !input.isResponsive || now >= input.fixedFrom ||
				!dispatch.HasTarget(targets, input.Region) {
				continue
			}
			power := input.Available.Clamp(l.estimateSentPower(view, item.Site, stalled.AppliedIndex))
			if step := input.timetable.GetPower(now) - power; step != 0 {
				withdrawn += step.Abs()
				state.shiftPower(item.Site, now, state.findTargetEnd(input.Region, 0), power, input.Available)
			}
		}
	}
	return withdrawn
}

// estimateSentPower returns the present power of a site whose node has sent the envelopes up to the entry at sentIndex.
func (l *leader) estimateSentPower(view *View, index units.SiteIndex, sentIndex uint64) units.Watts {
	for _, round := range slices.Backward(l.recentRounds) {
		if round.version.Index <= sentIndex && view.Records[index].Status.Version.Before(round.version) {
			if setpoints, exists := round.findSetpoints(index); exists {
				return setpoints.GetPower(l.dispatch.getNow())
			}
		}
	}
	return view.GetStatedPower(index, 0).Expected
}

// markStalledMembers sets IsStalled of the selected sites, unless a stall has probably ended by the offset at.
func (l *leader) markStalledMembers(at time.Duration) {
	state := &l.dispatch
	if len(state.stalls.nodes) == 0 || at > state.getNow()+anticipationHorizon {
		return
	}
	for member, index := range state.members {
		if state.stalls.containsNode(l.Contacts.GetNode(index)) {
			state.sites[member].IsAvoided, state.sites[member].IsStalled = true, true
		}
	}
}
