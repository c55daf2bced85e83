package verify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
	"zephra.example/zephra/internal/simulation/timing"
	"zephra.example/zephra/internal/simulation/tracking"
)

// traceRecords collects the input of package timing. It is safe for concurrent use.
type traceRecords struct {
	mutex        sync.Mutex
	processes    map[string]*timing.Process
	lateRenewals []timing.Gap
}

// sessionStart is a history.Session with its time.
type sessionStart struct {
	time                units.Instant
	nodeID              int
	authorityGeneration uint32
}

func getHostName(clockID string) string {
	name, _, _ := strings.Cut(clockID, "/")
	return name
}

func (t *traceRecords) addTrace(machine string, record *history.Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := fmt.Sprint(record.Trace.NodeID, record.Trace.Process)
	if t.processes == nil {
		t.processes = map[string]*timing.Process{}
	}
	if t.processes[key] == nil {
		t.processes[key] = timing.NewProcess(machine, record.Trace)
	}
	t.processes[key].AddTrace(record.Time, record.Trace)
}

func (s *site) setMachine(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine = name
}

// findSession returns the newest session of s at t. It is zero before the first.
func (s *site) findSession(t units.Instant) sessionStart {
	for _, session := range slices.Backward(s.sessions) {
		if session.time <= t {
			return session
		}
	}
	return sessionStart{}
}

func (a *analysis) recordLateRenewal(s *site, gap interval) {
	if len(s.states) == 0 || len(a.traces.processes) == 0 { // A cohort has no states.
		return
	}
	before, after := s.findSession(gap.start), s.findSession(gap.end)
	var events []string
	for _, session := range s.sessions {
		if session == before || gap.contains(interval{session.time, session.time}) {
			events = append(
				events,
				fmt.Sprintf("session with node %d at %.1f s", session.nodeID, a.getSeconds(session.time)),
			)
		}
	}
	for _, next := range s.states[s.findStateIndex(gap.start) : s.findStateIndex(gap.end)+1] {
		events = append(events, fmt.Sprintf("version %d with the anchor of %.1f s at %.1f s",
			next.Version[1], a.getSeconds(next.anchoredAt), a.getSeconds(next.start)))
	}
	renewal := timing.Gap{
		Site: s.id, Events: strings.Join(events, "; "), Machine: s.machine, EndS: a.getSeconds(gap.end),
		DurationS: gap.end.Sub(gap.start).Seconds(), StartNodeID: before.nodeID, EndNodeID: after.nodeID,
		HasReconnected: before != after,
	}
	a.traces.mutex.Lock()
	defer a.traces.mutex.Unlock()
	a.traces.lateRenewals = append(a.traces.lateRenewals, renewal)
}

// tracedOrder is a saved order. timed is nil if it has no settling time.
type tracedOrder struct {
	request
	timed *timing.Order
	// committedAt is set only by addCohortMoves.
	committedAt units.Instant
}

// measureTiming sets Report.Timing if the run was traced. changes are those of synthetic sites.
func (a *analysis) measureTiming(result *tracking.Result, changes []cohortChange) {
	if len(a.traces.processes) == 0 {
		return
	}
	run := &timing.Run{
		Start: a.run.Start, End: a.run.End, ReplicaCount: a.run.ReplicaCount,
		Processes: slices.Collect(maps.Values(a.traces.processes)), LateRenewals: a.traces.lateRenewals,
	}
	machines, maxNodeID := a.listSiteMachines(changes)
	orders := a.listTracedOrders(result)
	for _, order := range orders {
		if order.timed != nil {
			order.timed.Moves.Allocate(machines, maxNodeID)
			run.Orders = append(run.Orders, order.timed)
		}
	}
	parallel.MapParts(a.sites, func(sites []*site) struct{} {
		selector := orderSelector{orders, map[string][]tracedOrder{}}
		for _, s := range sites {
			s.addMoves(selector.listOrders(s.getPath()), slices.Index(machines, s.machine))
		}
		return struct{}{}
	})
	a.addCohortMoves(run, orders, changes)
	a.report.Timing = timing.Analyze(run)
}

func (a *analysis) listSiteMachines(changes []cohortChange) (machines []string, maxNodeID int) {
	names := map[string]bool{}
	for _, s := range a.sites {
		names[s.machine] = true
		for _, session := range s.sessions {
			maxNodeID = max(maxNodeID, session.nodeID)
		}
	}
	for _, change := range changes {
		maxNodeID = max(maxNodeID, change.NodeID)
	}
	return slices.Sorted(maps.Keys(names)), maxNodeID
}

// listTracedOrders returns the saved orders that start at once, by version.
func (a *analysis) listTracedOrders(result *tracking.Result) (orders []tracedOrder) {
	type key struct {
		region string
		start  units.Instant
	}
	settlings := map[key]tracking.Settling{}
	for _, settling := range result.ListSettlings() {
		settlings[key{settling.Scope.Region, settling.Start}] = settling
	}
	faults := a.listFaultWindows()
	for _, r := range a.requests {
		if r.Order == nil || r.Outcome != history.Saved || r.Order.Start != 0 {
			continue
		}
		order := tracedOrder{request: r}
		if settling, exists := settlings[key{r.Order.Region, r.ScheduledAt}]; exists {
			order.timed = &timing.Order{
				Settling: settling, SentAt: r.SentAt, Index: r.Version[1],
				HasFault: faults.overlaps(interval{r.ScheduledAt, r.ScheduledAt}),
			}
		}
		orders = append(orders, order)
	}
	slices.SortStableFunc(orders, func(x, y tracedOrder) int { return slices.Compare(x.Version[:], y.Version[:]) })
	return orders
}

// orderSelector caches the orders whose scope contains a path.
type orderSelector struct {
	orders []tracedOrder
	byPath map[string][]tracedOrder
}

func (s orderSelector) listOrders(path string) []tracedOrder {
	orders, exists := s.byPath[path]
	if !exists {
		orders = slices.DeleteFunc(slices.Clone(s.orders), func(order tracedOrder) bool {
			return !tracking.ContainsPath(order.Order.Region, path)
		})
		s.byPath[path] = orders
	}
	return orders
}

// addMoves gives each change of the site's setpoint to the newest of orders that its envelope includes.
func (s *site) addMoves(orders []tracedOrder, machineIndex int) {
	for index := 1; index < len(s.states); index++ {
		previous, current := &s.states[index-1], &s.states[index]
		step := current.Setpoint - previous.Setpoint
		if step == 0 {
			continue
		}
		count := sort.Search(len(orders), func(index int) bool { return current.Version.Before(orders[index].Version) })
		switch {
		case count == 0 || orders[count-1].timed == nil:
		case previous.Version.Before(orders[count-1].Version):
			order := orders[count-1].timed
			order.Moves.AddMove(current.start.Sub(order.Start), step, machineIndex, s.findSession(current.start).nodeID)
		default:
			orders[count-1].timed.Moves.AddCorrection(step)
		}
	}
}

// addCohortMoves gives each change of a cohort's setpoints to the newest order that had been committed. The sums do not
// show versions, so corrections count as moves.
func (a *analysis) addCohortMoves(run *timing.Run, orders []tracedOrder, changes []cohortChange) {
	run.SortRecords()
	for index, order := range orders {
		orders[index].committedAt = min(run.FindCommitTime(order.Version[1], order.SentAt), order.repliedAt)
	}
	slices.SortStableFunc(orders, func(x, y tracedOrder) int { return cmp.Compare(x.committedAt, y.committedAt) })
	selector := orderSelector{orders, map[string][]tracedOrder{}}
	for _, change := range changes {
		orders := selector.listOrders(a.run.Cohorts[change.Cohort].Region)
		count := sort.Search(len(orders), func(index int) bool { return orders[index].committedAt > change.time })
		if change.Setpoint != 0 && count > 0 && orders[count-1].timed != nil {
			order := orders[count-1].timed
			order.Moves.AddMove(change.time.Sub(order.Start), change.Setpoint, -1, change.NodeID)
		}
	}
}
