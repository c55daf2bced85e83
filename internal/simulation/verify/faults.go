package verify

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// faultActions are the actions of a scenario that are no request of an operator.
var faultActions = []history.Action{
	history.IsolateSites, history.DelaySites, history.KillSites, history.PauseSites, history.StepClock,
	history.KillReplica, history.PauseReplica, history.SlowReplica, history.IsolateReplica, history.IsolateMinority,
	"blackout", "fail_batteries",
}

// A fault excuses the system during its outer interval, and obliges it only during its inner one.
func getOuterInterval(f *history.Fault) interval { return interval{f.Start, f.End} }
func getInnerInterval(f *history.Fault) interval { return interval{f.AppliedAt, f.UndoAt} }

// siteFaults are the faults of one site.
type siteFaults struct {
	faults []*history.Fault
	// possibleOutages are the times at which two-way contact may fail, start-up included.
	// During sureOutages it is impossible.
	possibleOutages, sureOutages intervalSet
	// stops are the times at which the controller may be killed or paused.
	stops intervalSet
}

// nodeFaults are the faults of the center.
type nodeFaults struct {
	// disruptions are the times at which a node may have no leader or may lose its sites.
	disruptions intervalSet
	// quorumLosses are the times at which the cluster may be unable to save.
	quorumLosses intervalSet
}

func (a *analysis) indexFaults(faults []*history.Fault) error {
	for index, fault := range faults {
		faults[index] = a.widenFault(*fault)
	}
	slices.SortStableFunc(faults, func(x, y *history.Fault) int { return cmp.Compare(x.Start, y.Start) })
	for _, fault := range faults {
		if slices.Contains(faultActions, fault.Action) {
			a.faultTimes = append(a.faultTimes, getOuterInterval(fault).export())
		}
		if !fault.Churn {
			a.events = append(a.events, fault)
		}
		if !a.preventsContact(fault) && fault.Action != history.DelaySites && fault.Action != history.IsolateMinority {
			continue
		}
		for _, id := range fault.Sites {
			s, err := a.findSite(id)
			if err != nil {
				return err
			}
			s.faults = append(s.faults, fault)
		}
	}
	for _, s := range a.sites {
		a.indexSiteFaults(s)
	}
	a.indexNodeFaults()
	return nil
}

// preventsContact reports whether the fault's sites can have no two-way contact with a leader.
func (a *analysis) preventsContact(fault *history.Fault) bool {
	return fault.Action == history.IsolateSites || stopsSites(fault) ||
		fault.Action == history.IsolateMinority && !a.breaksQuorum(fault.Nodes)
}

func stopsSites(fault *history.Fault) bool {
	return fault.Action == history.KillSites || fault.Action == history.PauseSites
}

func disablesNodes(fault *history.Fault) bool {
	return fault.Action == history.KillReplica || fault.Action == history.PauseReplica ||
		fault.Action == history.IsolateReplica || fault.Action == history.IsolateMinority
}

// breaksQuorum reports whether the voters outside nodes are no majority.
func (a *analysis) breaksQuorum(nodes []int) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(nodes)))
	voterCount, _ := slices.BinarySearch(distinct, a.run.ReplicaCount)
	return 2*voterCount >= a.run.ReplicaCount
}

func (a *analysis) indexSiteFaults(s *site) {
	s.possibleOutages = intervalSet{{0, min(s.findApplyTime(1, history.Version{}), a.run.Start.Add(recoveryTime))}}
	for _, fault := range s.faults {
		s.possibleOutages = append(s.possibleOutages, getOuterInterval(fault))
		if a.preventsContact(fault) {
			s.sureOutages = append(s.sureOutages, getInnerInterval(fault))
		}
		if stopsSites(fault) {
			s.stops = append(s.stops, getOuterInterval(fault))
		}
	}
	s.possibleOutages = mergeIntervals(s.possibleOutages)
	s.sureOutages = mergeIntervals(s.sureOutages)
	s.stops = mergeIntervals(s.stops)
}

// isDisturbed reports whether a fault other than excluded, or the reconnect after it, overlaps window.
func (s *site) isDisturbed(window interval, excluded *history.Fault) bool {
	return slices.ContainsFunc(s.faults, func(fault *history.Fault) bool {
		return fault != excluded && getOuterInterval(fault).overlaps(window.extendBack(reconnectTime))
	})
}

func (a *analysis) indexNodeFaults() {
	downtimes := make([]intervalSet, a.run.ReplicaCount)
	for _, fault := range a.events {
		if fault.Action == history.SlowReplica { // A slow node may lose its sites and its leadership, and still votes.
			a.disruptions = append(a.disruptions, getOuterInterval(fault))
		}
		if !disablesNodes(fault) {
			continue
		}
		if fault.Action == history.KillReplica {
			a.disruptions = append(
				a.disruptions,
				interval{fault.Start, fault.AppliedAt},
				interval{fault.UndoAt, fault.End},
			)
		} else {
			a.disruptions = append(a.disruptions, getOuterInterval(fault))
		}
		for _, node := range fault.Nodes {
			if node >= 0 && node < len(downtimes) {
				downtimes[node] = append(downtimes[node], interval{fault.Start, a.findRejoinTime(fault)})
			}
		}
	}
	var changes []step
	for _, downtime := range downtimes {
		changes = appendPulses(changes, extendIntervals(downtime, electionTime), 1)
	}
	a.quorumLosses = findExcess(changes, float64((a.run.ReplicaCount-1)/2))
	a.disruptions = mergeIntervals(append(a.disruptions, a.quorumLosses...))
}

// findRejoinTime returns when the nodes of fault can vote again. A voter that cannot prove that its disk is current
// waits for the peers that are still down (R2).
func (a *analysis) findRejoinTime(fault *history.Fault) units.Instant {
	rejoinAt := fault.End
	for _, other := range a.events {
		if !hasIntactDisk(fault) && disablesNodes(other) && other.Start <= rejoinAt.Add(electionTime) {
			rejoinAt = max(rejoinAt, other.End)
		}
	}
	return rejoinAt
}

func hasIntactDisk(fault *history.Fault) bool { return fault.Disk == "" || fault.Disk == "intact" }

// lacksQuorum reports whether no majority can have communicated at any time in window.
func (a *analysis) lacksQuorum(window interval) bool {
	var nodes []int
	for _, fault := range a.events {
		isConnectedMajority := fault.Action == history.IsolateMinority && a.breaksQuorum(fault.Nodes)
		if disablesNodes(fault) && !isConnectedMajority && getInnerInterval(fault).contains(window) {
			nodes = append(nodes, fault.Nodes...)
		}
	}
	return a.breaksQuorum(nodes)
}
