package timing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

// Usage describes the time of some processes in a set of intervals.
type Usage struct {
	Name string `json:"name"`
	// These are means for one process, in percent of one core. Stalled is in percent of the time.
	User     float64 `json:"user"`
	System   float64 `json:"system"`
	RunQueue float64 `json:"run_queue"`
	GC       float64 `json:"gc"`
	Sync     float64 `json:"fsync"`
	Stalled  float64 `json:"stalled"`
	// These are in percent of the cores on which the processes may run, whichever process used them.
	CoreUser   float64 `json:"core_user"`
	CoreKernel float64 `json:"core_kernel"`
	CoreIOWait float64 `json:"core_iowait"`
	CoreSteal  float64 `json:"core_steal"`
	CoreIdle   float64 `json:"core_idle"`
}

// usageSum holds microseconds.
type usageSum struct {
	resources               [history.ResourceCount]float64
	duration, sync, stalled float64
}

// addProcess adds the samples of process in proportion to their overlap with window.
func (s *usageSum) addProcess(process *Process, window tracking.Interval) {
	samples := process.samples
	first := sort.Search(len(samples), func(index int) bool { return samples[index].end > window.Start })
	for _, next := range samples[first:] {
		if next.start >= window.End {
			break
		}
		overlap := float64(min(next.end, window.End) - max(next.start, window.Start))
		s.duration += overlap / 1000
		for resource, value := range next.usage {
			s.resources[resource] += float64(value) * overlap / float64(max(next.end-next.start, 1))
		}
	}
	s.sync += float64(process.sumSpans(history.SpanSync, window).Microseconds())
	s.stalled += float64(process.sumSpans(history.SpanStall, window).Microseconds())
}

func (s *usageSum) convertToUsage(name string) Usage {
	var coreTime float64
	for _, value := range s.resources[history.CoreUser:] {
		coreTime += value
	}
	getPercent := func(part, whole float64) float64 { return math.Round(1000*part/max(whole, 1)) / 10 }
	r := &s.resources
	return Usage{
		Name: name, User: getPercent(r[history.ProcessUser], s.duration),
		System: getPercent(r[history.ProcessSystem], s.duration), GC: getPercent(r[history.ProcessGC], s.duration),
		RunQueue: getPercent(r[history.ProcessRunQueue], s.duration), Sync: getPercent(s.sync, s.duration),
		Stalled: getPercent(s.stalled, s.duration), CoreUser: getPercent(r[history.CoreUser], coreTime),
		CoreKernel: getPercent(r[history.CoreSystem]+r[history.CoreInterrupt], coreTime),
		CoreIOWait: getPercent(r[history.CoreIOWait], coreTime), CoreSteal: getPercent(r[history.CoreSteal], coreTime),
		CoreIdle: getPercent(r[history.CoreIdle], coreTime),
	}
}

// getGroupName returns the name under which a process has its Usage: that of a node, or of a site process's machine.
func (p *Process) getGroupName() string {
	if p.NodeID == 0 {
		return p.Machine
	}
	return p.Name
}

// measureUsage returns the Usage of the processes with the group name in window.
func (r *Run) measureUsage(name string, window tracking.Interval) Usage {
	var sum usageSum
	for _, process := range r.Processes {
		if process.getGroupName() == name {
			sum.addProcess(process, window)
		}
	}
	return sum.convertToUsage(name)
}

var roleNames = []string{"leader", "followers", "gateways", "site processes"}

func (r *Run) getRole(process *Process, p *path) string {
	switch {
	case process == p.leader:
		return roleNames[0]
	case process.NodeID == 0:
		return roleNames[3]
	case process.NodeID <= r.ReplicaCount:
		return roleNames[1]
	}
	return roleNames[2]
}

func (r *Run) summarizeUsage(paths []*path) (roles, machines []Usage) {
	roleSums, machineSums := map[string]*usageSum{}, map[string]*usageSum{}
	getSum := func(sums map[string]*usageSum, name string) *usageSum {
		if sums[name] == nil {
			sums[name] = new(usageSum)
		}
		return sums[name]
	}
	for _, p := range paths {
		window := p.getWindow(cmp.Or(p.figures[namePercentiles(powerMoved)[1]], p.Duration))
		for _, process := range r.Processes {
			getSum(roleSums, r.getRole(process, p)).addProcess(process, window)
			getSum(machineSums, process.getGroupName()).addProcess(process, window)
		}
	}
	for _, name := range roleNames {
		if sum := roleSums[name]; sum != nil {
			roles = append(roles, sum.convertToUsage(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(machineSums)) {
		machines = append(machines, machineSums[name].convertToUsage(name))
	}
	return roles, machines
}

const (
	minListedStall = 100 * time.Millisecond
	maxStallCount  = 100
)

// Stall is a time in which processes of one machine ran their timers late. Usage is that of the longest.
type Stall struct {
	StartS       float64 `json:"start_s"`
	DurationMS   float64 `json:"duration_ms"`
	Machine      string  `json:"machine"`
	ProcessCount int     `json:"process_count"`
	Usage        Usage   `json:"usage"`
}

// listStalls merges the overlapping stalls of the site processes of one machine.
func (r *Run) listStalls() (stalls []Stall) {
	type processStall struct {
		history.Span
		process *Process
	}
	byGroup := map[string][]processStall{}
	for _, process := range r.Processes {
		for _, span := range process.listSpans(history.SpanStall, tracking.Interval{Start: r.Start, End: r.End}) {
			if name := process.getGroupName(); span.GetDuration() >= minListedStall {
				byGroup[name] = append(byGroup[name], processStall{span, process})
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byGroup)) {
		spans := byGroup[name]
		slices.SortStableFunc(spans, func(x, y processStall) int { return cmp.Compare(x.Start, y.Start) })
		for len(spans) > 0 {
			longest, processes := spans[0], map[*Process]bool{}
			for ; len(spans) > 0 && spans[0].Start <= longest.End; spans = spans[1:] {
				if processes[spans[0].process] = true; spans[0].GetDuration() > longest.GetDuration() {
					longest = spans[0]
				}
			}
			var sum usageSum
			sum.addProcess(longest.process, tracking.Interval{Start: longest.Start, End: longest.End})
			stalls = append(stalls, Stall{
				StartS:       r.getSeconds(longest.Start),
				DurationMS:   convertToMS(longest.GetDuration()),
				Machine:      longest.process.Machine,
				ProcessCount: len(processes),
				Usage:        sum.convertToUsage(longest.process.Name),
			})
		}
	}
	slices.SortStableFunc(stalls, func(x, y Stall) int { return cmp.Compare(y.DurationMS, x.DurationMS) })
	stalls = stalls[:min(len(stalls), maxStallCount)]
	slices.SortStableFunc(stalls, func(x, y Stall) int { return cmp.Compare(x.StartS, y.StartS) })
	return stalls
}
