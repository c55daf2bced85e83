package timing

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// maxPathDuration bounds the search for the spans of an order.
const maxPathDuration = 30 * time.Second

// clockErrorMargin separates the arrival of an order from those of earlier orders in the same entry.
const clockErrorMargin = 5 * time.Millisecond

// Names of figures. Those of many machines get the suffixes of addSpread.
const (
	sent, arrived, admitted, planned, proposed = "sent", "at leader", "has lock", "planned", "proposed"
	committed, applied, published              = "committed", "applied", "published"
	fed, written, nodesDone, machinesDone      = "gateways fed", "nodes have sent", "sites by node", "site machines"
	planStarted                                = "plan starts"
	setpointsMoved, powerMoved, settled        = "setpoints", "true power", "settled"

	leaderSync, followerSync, replication = "leader's fsync", "first follower's fsync", "commit less that fsync"
	applyLock, feedStep, sendStep         = "apply waits for lock", "gateway's update", "node's sending"
)

var (
	milestoneNames = slices.Concat(
		[]string{sent, arrived, admitted, planStarted, planned, proposed, committed, applied, published},
		nameSpread(fed), nameSpread(written), nameSpread(nodesDone), nameSpread(machinesDone),
		namePercentiles(setpointsMoved), namePercentiles(powerMoved), []string{settled},
	)
	durationNames = []string{leaderSync, followerSync, replication, applyLock, feedStep, sendStep}
	// powerPercentiles are those of the moved power.
	powerPercentiles = []int{50, 90, 99}
)

func nameSpread(name string) []string { return []string{name + " 50%", name + " 90%", name + " last"} }

func namePercentiles(name string) (names []string) {
	for _, percent := range powerPercentiles {
		names = append(names, fmt.Sprintf("%s %d%%", name, percent))
	}
	return names
}

// path holds the figures of one order.
type path struct {
	*Order
	// leader is nil if no node has recorded the order.
	leader  *Process
	figures map[string]time.Duration
	// finishes holds the machines of each figure with a spread, the last one first.
	finishes map[string][]finish
	moves    *histogram
	// siteCount is the number of setpoints in the order's entry.
	siteCount int
	// cause is SlowOrder.Cause. excessMS is the time that its phase has added.
	cause    string
	excessMS float64
}

type finish struct {
	name  string
	delay time.Duration
}

func (r *Run) buildPath(order *Order) *path {
	p := &path{
		Order: order, figures: map[string]time.Duration{settled: order.Duration}, finishes: map[string][]finish{},
		moves: order.Moves.sumHistograms(),
	}
	p.addMilestone(sent, order.SentAt)
	var nodes []*Process
	for _, process := range r.Processes {
		if process.NodeID != 0 {
			nodes = append(nodes, process)
		}
	}
	p.addLeaderSteps(nodes)
	p.addFanOut(nodes)
	p.addMoves()
	p.addTruePower()
	return p
}

func (p *path) addMilestone(name string, t units.Instant) { p.figures[name] = t.Sub(p.Start) }

func (p *path) getWindow(duration time.Duration) tracking.Interval {
	return tracking.Interval{Start: p.Start, End: p.Start.Add(duration)}
}

func (p *path) addLeaderSteps(nodes []*Process) {
	for _, node := range nodes {
		for _, span := range node.spans[history.SpanAdmission] {
			if span.Index == p.Index && span.Start >= p.Start.Add(-clockErrorMargin) &&
				(p.leader == nil || span.Start.Sub(p.Start) < p.figures[arrived]) {
				p.leader = node
				p.addMilestone(arrived, span.Start)
				p.addMilestone(admitted, span.End)
			}
		}
	}
	if p.leader == nil {
		return
	}
	window := p.getWindow(maxPathDuration)
	findStep := func(kind history.SpanKind) *history.Span { return p.leader.findSpan(kind, window, p.Index) }
	decode, lock, apply := findStep(history.SpanDecode), findStep(history.SpanApplyLock), findStep(history.SpanApply)
	publish := findStep(history.SpanPublish)
	if decode == nil || lock == nil || apply == nil || publish == nil {
		return
	}
	p.addMilestone(committed, decode.Start)
	p.addMilestone(applied, apply.End)
	p.addMilestone(published, publish.End)
	p.figures[applyLock] = lock.GetDuration()
	for _, span := range p.leader.listSpans(history.SpanPropose, tracking.Interval{Start: p.Start, End: decode.Start}) {
		if span.EntryKind == apply.EntryKind && span.EntryTime == apply.EntryTime {
			p.addMilestone(planStarted, p.findPlanStart(span.Start))
			p.siteCount = span.Count
			p.addMilestone(planned, span.Start)
			p.addMilestone(proposed, span.End)
			p.addSyncs(nodes, decode.Start.Sub(span.End))
		}
	}
}

// findPlanStart returns the start of the last plan from the admission until proposedAt. A short plan has no span.
func (p *path) findPlanStart(proposedAt units.Instant) units.Instant {
	admittedAt := p.Start.Add(p.figures[admitted])
	plans := p.leader.listSpans(history.SpanPlan, tracking.Interval{Start: admittedAt, End: proposedAt})
	if len(plans) == 0 {
		return proposedAt
	}
	return max(plans[len(plans)-1].Start, admittedAt)
}

func (p *path) addSyncs(nodes []*Process, commitTime time.Duration) {
	var first *history.Span
	for _, node := range nodes {
		switch span := node.findSpan(history.SpanSync, p.getWindow(maxPathDuration), p.Index); {
		case span == nil:
		case node == p.leader:
			p.figures[leaderSync] = span.GetDuration()
		case first == nil || span.End < first.End:
			first = span
		}
	}
	if first != nil {
		p.figures[followerSync], p.figures[replication] = first.GetDuration(), commitTime-first.GetDuration()
	}
}

// findUpdate returns a span over all parts of the first update with the entry at index, or nil.
func (p *Process) findUpdate(window tracking.Interval, index uint64) (update *history.Span) {
	for _, span := range p.listSpans(history.SpanFeed, window) {
		switch {
		case span.Index < index:
		case update == nil:
			update = &span
		case span.Index == update.Index:
			update.End = span.End
		default:
			return update
		}
	}
	return update
}

func (p *path) addFanOut(nodes []*Process) {
	var updates, writes []finish
	var updateTimes, writeTimes []time.Duration
	window := p.getWindow(maxPathDuration)
	for _, node := range nodes {
		update := node.findUpdate(window, p.Index)
		if update != nil {
			updates = append(updates, finish{node.Name, update.Start.Sub(p.Start)})
			updateTimes = append(updateTimes, update.GetDuration())
		} else if update = node.findSpan(history.SpanPublish, window, p.Index); update == nil {
			continue
		}
		sends := node.listSpans(history.SpanSend, tracking.Interval{Start: update.Start, End: update.End})
		if len(sends) > 0 {
			end := sends[len(sends)-1].End
			writes = append(writes, finish{node.Name, end.Sub(p.Start)})
			writeTimes = append(writeTimes, max(end.Sub(update.End), 0))
		}
	}
	p.addSpread(fed, updates)
	p.addSpread(written, writes)
	for name, durations := range map[string][]time.Duration{feedStep: updateTimes, sendStep: writeTimes} {
		if slices.Sort(durations); len(durations) > 0 {
			p.figures[name] = selectPercentile(durations, 50)
		}
	}
}

// addSpread adds the times at which half of the machines, 90% of them and the last one had finished.
func (p *path) addSpread(name string, finishes []finish) {
	if len(finishes) == 0 {
		return
	}
	slices.SortStableFunc(finishes, func(x, y finish) int { return cmp.Compare(x.delay, y.delay) })
	for index, percent := range []int{50, 90, 100} {
		p.figures[nameSpread(name)[index]] = selectPercentile(finishes, percent).delay
	}
	slices.Reverse(finishes)
	p.finishes[name] = finishes
}

// finishedPercent is the part of its moved power after which a node or a site machine counts as finished.
const finishedPercent = 90

func (p *path) addMoves() {
	if p.moves.sumFrom(0) == 0 {
		return
	}
	for index, name := range namePercentiles(setpointsMoved) {
		p.figures[name] = p.moves.findPercentile(powerPercentiles[index])
	}
	listFinishes := func(groups []atomic.Pointer[histogram], getName func(int) string) (finishes []finish) {
		for index := range groups {
			if moves := groups[index].Load(); moves != nil {
				finishes = append(finishes, finish{getName(index), moves.findPercentile(finishedPercent)})
			}
		}
		return finishes
	}
	p.addSpread(nodesDone, listFinishes(p.Moves.byNode, formatNode))
	p.addSpread(
		machinesDone,
		listFinishes(p.Moves.byMachine, func(index int) string { return p.Moves.machineNames[index] }),
	)
}

func (p *path) getPower(delay time.Duration) units.Watts {
	for _, power := range p.Scope.IteratePower(tracking.Interval{Start: p.Start.Add(delay), End: tracking.Never}) {
		return power
	}
	return 0
}

// addTruePower adds the times at which the batteries had first covered each part of the distance to the target.
func (p *path) addTruePower() {
	step, remaining := p.Target-p.getPower(0), powerPercentiles
	names := namePercentiles(powerMoved)
	for part, power := range p.Scope.IteratePower(p.getWindow(p.Duration + time.Second)) {
		for step != 0 && len(remaining) > 0 && float64(p.Target-power)/float64(step) <= 1-float64(remaining[0])/100 {
			p.addMilestone(names[0], part.Start)
			names, remaining = names[1:], remaining[1:]
		}
		if len(remaining) == 0 || part.Start > p.NextAt.Add(p.figures[published]) {
			return
		}
	}
}
