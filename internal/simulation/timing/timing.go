// Package timing divides the settling time of orders into phases, and shows what the machines did meanwhile.
// It performs no I/O and judges nothing. docs/tracing.md defines its figures.
package timing

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// Run is the input of Analyze. All of its times are on the reference clock.
type Run struct {
	Start, End   units.Instant
	ReplicaCount int
	Orders       []*Order
	Processes    []*Process
	LateRenewals []Gap
}

// Order is a saved order with a settling time.
type Order struct {
	tracking.Settling
	// SentAt follows Settling.Start by the delay of the load generator.
	SentAt units.Instant
	// Index is that of the order's log entry.
	Index uint64
	// HasFault is true if the figure "without a fault" leaves out the order.
	HasFault bool
	Moves    Moves
}

// Process holds the history.Trace records of one node, with its restarts, or of one site process.
type Process struct {
	Name, Machine string
	// NodeID is zero for a site process.
	NodeID  int
	samples []sample
	spans   map[history.SpanKind][]history.Span
}

type sample struct {
	start, end units.Instant
	usage      history.TraceUsage
}

// NewProcess returns an empty Process for the writer of trace, which runs on machine.
func NewProcess(machine string, trace *history.Trace) *Process {
	return &Process{
		Name: cmp.Or(trace.Process, formatNode(trace.NodeID)), Machine: machine, NodeID: trace.NodeID,
		spans: map[history.SpanKind][]history.Span{},
	}
}

func formatNode(id int) string { return fmt.Sprint("node-", id) }

// AddTrace adds a record with the time end.
func (p *Process) AddTrace(end units.Instant, trace *history.Trace) {
	p.samples = append(p.samples, sample{trace.Since, end, trace.Usage})
	for _, span := range trace.Spans {
		p.spans[span.Kind] = append(p.spans[span.Kind], span)
	}
}

func (p *Process) sortRecords() {
	slices.SortFunc(p.samples, func(x, y sample) int { return cmp.Compare(x.end, y.end) })
	for _, spans := range p.spans {
		slices.SortFunc(spans, func(x, y history.Span) int { return cmp.Compare(x.End, y.End) })
	}
}

// listSpans returns the spans of kind that overlap window. It requires that they do not overlap each other.
func (p *Process) listSpans(kind history.SpanKind, window tracking.Interval) []history.Span {
	spans := p.spans[kind]
	spans = spans[sort.Search(len(spans), func(index int) bool { return spans[index].End >= window.Start }):]
	return spans[:sort.Search(len(spans), func(index int) bool { return spans[index].Start > window.End })]
}

// findSpan returns the first span of kind in window that concerns the entry at index or a later one, or nil.
func (p *Process) findSpan(kind history.SpanKind, window tracking.Interval, index uint64) *history.Span {
	spans := p.listSpans(kind, window)
	if position := slices.IndexFunc(spans, func(s history.Span) bool { return s.Index >= index }); position >= 0 {
		return &spans[position]
	}
	return nil
}

// sumSpans returns the time in window that the spans of kind cover.
func (p *Process) sumSpans(kind history.SpanKind, window tracking.Interval) (sum time.Duration) {
	for _, span := range p.listSpans(kind, window) {
		sum += min(span.End, window.End).Sub(max(span.Start, window.Start))
	}
	return sum
}

// Report is the part "timing" of report.json.
type Report struct {
	// OrderCount counts the orders without a fault. SlowCount is that of their slowest 1%, rounded up.
	OrderCount int `json:"order_count"`
	SlowCount  int `json:"slow_count"`
	// Milestones are times from the scheduled send time of an order. Durations are those of single steps.
	Milestones []Row `json:"milestones_ms"`
	Durations  []Row `json:"durations_ms"`
	// Roles and Machines describe the time from each such order until 90% of its power had moved.
	Roles    []Usage `json:"roles"`
	Machines []Usage `json:"machines"`
	// Causes counts the orders without a fault that took longer than slowOrderTime, by SlowOrder.Cause.
	Causes map[string]int `json:"causes"`
	// SlowOrders has the slowest orders without a fault, and then the slowest of the others.
	SlowOrders []SlowOrder `json:"slow_orders"`
	// Stalls has the longest stalls, by time.
	Stalls       []Stall       `json:"stalls"`
	LateRenewals []LateRenewal `json:"late_renewals"`
}

// Row describes one figure of the orders without a fault.
type Row struct {
	Name string  `json:"name"`
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	// Slowest is the mean over the slowest 1% of the orders, or nil if none of them has the figure.
	Slowest *float64 `json:"slowest"`
	// p10 is the time of an undisturbed order.
	p10 float64
}

const (
	// slowOrderTime is the target of the p99.
	slowOrderTime = 500 * time.Millisecond
	// These limit Report.SlowOrders.
	maxSlowOrderCount, maxFaultOrderCount = 25, 10
)

// Analyze returns the report of run, and reorders its slices.
func Analyze(run *Run) *Report {
	run.SortRecords()
	slices.SortStableFunc(run.Orders, func(x, y *Order) int { return cmp.Compare(y.Duration, x.Duration) })
	var faultFree, others []*path
	for _, order := range run.Orders {
		if order.HasFault {
			others = append(others, run.buildPath(order))
		} else {
			faultFree = append(faultFree, run.buildPath(order))
		}
	}
	report := &Report{
		OrderCount: len(faultFree), SlowCount: (len(faultFree) + 99) / 100, Causes: map[string]int{},
		Stalls: run.listStalls(), LateRenewals: groupLateRenewals(run.LateRenewals),
	}
	report.Milestones = summarizeFigures(faultFree, milestoneNames, report.SlowCount)
	report.Durations = summarizeFigures(faultFree, durationNames, report.SlowCount)
	report.Roles, report.Machines = run.summarizeUsage(faultFree)
	assignCauses(slices.Concat(faultFree, others), report.Milestones)
	for index, p := range faultFree {
		if p.Duration > slowOrderTime {
			report.Causes[p.cause]++
		}
		if index < maxSlowOrderCount {
			report.SlowOrders = append(report.SlowOrders, run.describeOrder(p))
		}
	}
	for _, p := range others[:min(len(others), maxFaultOrderCount)] {
		report.SlowOrders = append(report.SlowOrders, run.describeOrder(p))
	}
	return report
}

// summarizeFigures takes paths by descending settling time. It omits a figure that no order has.
func summarizeFigures(paths []*path, names []string, slowCount int) (rows []Row) {
	for _, name := range names {
		var values []time.Duration
		var slowSum, slowValueCount time.Duration
		for index, p := range paths {
			if value, exists := p.figures[name]; exists {
				values = append(values, value)
				if index < slowCount {
					slowSum, slowValueCount = slowSum+value, slowValueCount+1
				}
			}
		}
		if len(values) == 0 {
			continue
		}
		slices.Sort(values)
		getMS := func(percent int) float64 { return convertToMS(selectPercentile(values, percent)) }
		row := Row{Name: name, p10: getMS(10), P50: getMS(50), P90: getMS(90)}
		if slowValueCount > 0 {
			row.Slowest = new(convertToMS(slowSum / slowValueCount))
		}
		rows = append(rows, row)
	}
	return rows
}

// selectPercentile returns the nearest-rank percentile of sorted, which is not empty.
func selectPercentile[T any](sorted []T, percent int) T {
	return sorted[(len(sorted)*percent+99)/100-1]
}

func convertToMS(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond).Microseconds()) / 1000
}

func (r *Run) getSeconds(t units.Instant) float64 {
	return float64(t.Sub(r.Start).Milliseconds()) / 1000
}

// FindCommitTime returns the first time at which a voter of r started to apply the entry at index, which was proposed
// after start. It returns tracking.Never if none has recorded that.
func (r *Run) FindCommitTime(index uint64, start units.Instant) units.Instant {
	first := tracking.Never
	for _, process := range r.Processes {
		window := tracking.Interval{Start: start, End: start.Add(maxPathDuration)}
		if span := process.findSpan(history.SpanDecode, window, index); span != nil {
			first = min(first, span.Start)
		}
	}
	return first
}

// SortRecords must follow the last Process.AddTrace, and precede FindCommitTime.
func (r *Run) SortRecords() {
	slices.SortFunc(r.Processes, func(x, y *Process) int {
		return cmp.Or(cmp.Compare(x.NodeID, y.NodeID), cmp.Compare(x.Name, y.Name))
	})
	for _, process := range r.Processes {
		process.sortRecords()
	}
}
