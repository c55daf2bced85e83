package timing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// repeatDelay separates the setpoints that needed a repetition or met a stall from the others. It counts from the
	// median of the sites of one node.
	repeatDelay = 100 * time.Millisecond
	// SlowOrder.Errors has at most maxErrorCount elements, which are a multiple of errorInterval apart.
	errorInterval = 25 * time.Millisecond
	maxErrorCount = 40
	// SlowOrder.LeaderSteps has the first maxLeaderStepCount of at least minLeaderStep.
	minLeaderStep      = 10 * time.Millisecond
	maxLeaderStepCount = 30
)

// SlowOrder holds the evidence of why one order was slow.
type SlowOrder struct {
	StartS     float64 `json:"start_s"`
	SettlingMS float64 `json:"settling_ms"`
	Region     string  `json:"region,omitempty"`
	HasFault   bool    `json:"has_fault,omitempty"`
	// Cause names the phase that exceeded its 10th percentile most, in this order or in one that it ran on into.
	Cause string `json:"cause"`
	// NextOrderMS is the start of the next order, if that came before this one had settled.
	NextOrderMS float64 `json:"next_order_ms,omitempty"`
	TargetMW    float64 `json:"target_mw"`
	StepMW      float64 `json:"step_mw"`
	ToleranceMW float64 `json:"tolerance_mw"`
	// SiteCount is the number of setpoints in the order's entry.
	SiteCount int `json:"site_count"`
	// MovedMW sums the magnitudes of the sites' steps. LateMW is the part that came repeatDelay after the median of its
	// node, and CorrectedMW the sum of later steps.
	MovedMW     float64 `json:"moved_mw"`
	LateMW      float64 `json:"late_mw"`
	CorrectedMW float64 `json:"corrected_mw"`
	// Figures holds those of Report.Milestones and Report.Durations.
	Figures map[string]float64 `json:"figures_ms"`
	// Errors is the true power less the target, in tolerances, every ErrorIntervalMS from the start.
	Errors          string  `json:"errors"`
	ErrorIntervalMS float64 `json:"error_interval_ms"`
	// LeaderSteps lists the long steps of the leader, with their starts.
	LeaderSteps []string `json:"leader_steps"`
	Leader      Usage    `json:"leader"`
	// Last has the machine that finished each phase last.
	Last []LastMachine `json:"last"`
}

// LastMachine has the Usage of a machine from the start of an order until it finished Phase.
type LastMachine struct {
	Phase string  `json:"phase"`
	MS    float64 `json:"ms"`
	Usage
}

// phases are consecutive. Each ends at its milestone.
var phases = []struct{ name, milestone string }{
	{"load generator", sent},
	{"request", arrived},
	{"leader's lock", admitted},
	{"previous round", planStarted},
	{"planning", proposed},
	{"commit", committed},
	{"apply", published},
	{"feed", nameSpread(fed)[1]},
	{"sending", nameSpread(written)[1]},
	{"sites", namePercentiles(setpointsMoved)[1]},
	{"tail", settled},
}

// minCauseMS is the excess below which a phase explains no run into the next order.
const minCauseMS = 100

// assignCauses takes Report.Milestones, and reorders paths. An order that runs on into its successor has the cause of
// whichever of the two was delayed more.
func assignCauses(paths []*path, milestones []Row) {
	slices.SortStableFunc(paths, func(x, y *path) int { return cmp.Compare(y.Start, x.Start) })
	successors := map[*tracking.Scope]*path{}
	for _, p := range paths {
		p.findLongestPhase(milestones)
		if next := successors[p.Scope]; p.runsIntoNextOrder() && next != nil && next.excessMS > p.excessMS {
			p.cause, p.excessMS = next.cause, next.excessMS
		}
		if p.runsIntoNextOrder() && p.excessMS < minCauseMS {
			p.cause = "burst of orders"
		}
		successors[p.Scope] = p
	}
}

// findLongestPhase sets cause and excessMS from the order's own phases.
func (p *path) findLongestPhase(milestones []Row) {
	var previousLag float64
	p.excessMS = math.Inf(-1)
	for _, phase := range phases {
		end, exists := p.figures[phase.milestone]
		position := slices.IndexFunc(milestones, func(row Row) bool { return row.Name == phase.milestone })
		if !exists || position < 0 {
			continue
		}
		if phase.milestone == settled {
			end = min(end, p.NextAt.Sub(p.Start))
		}
		lag := convertToMS(end) - milestones[position].p10
		if lag-previousLag > p.excessMS {
			p.cause, p.excessMS = phase.name, lag-previousLag
		}
		previousLag = lag
	}
}

func (p *path) runsIntoNextOrder() bool { return p.NextAt < p.Start.Add(p.Duration) }

func roundMW(power units.Watts) float64 { return math.Round(power.MW()*1000) / 1000 }

func (r *Run) describeOrder(p *path) SlowOrder {
	order := SlowOrder{
		StartS: r.getSeconds(
			p.Start,
		),
		SettlingMS:  convertToMS(p.Duration),
		Region:      p.Scope.Region,
		HasFault:    p.HasFault,
		Cause:       p.cause,
		TargetMW:    roundMW(p.Target),
		StepMW:      roundMW(p.Target - p.getPower(0)),
		ToleranceMW: roundMW(p.Tolerance),
		MovedMW:     roundMW(units.Watts(p.moves.sumFrom(0))),
		LateMW:      roundMW(p.sumLatePower()),
		CorrectedMW: roundMW(units.Watts(p.Moves.corrections.Load())),
		Figures:     map[string]float64{},
		SiteCount:   p.siteCount,
	}
	if p.runsIntoNextOrder() {
		order.NextOrderMS = convertToMS(p.NextAt.Sub(p.Start))
	}
	for name, value := range p.figures {
		order.Figures[name] = convertToMS(value)
	}
	interval := (p.Duration/(maxErrorCount*errorInterval) + 1) * errorInterval
	order.ErrorIntervalMS = convertToMS(interval)
	var errors []float64
	for delay := time.Duration(0); delay < p.Duration+interval; delay += interval {
		errors = append(errors, float64(p.getPower(delay)-p.Target)/float64(max(p.Tolerance, 1)))
	}
	order.Errors = fmt.Sprintf("%.1f", errors)
	if p.leader != nil {
		order.LeaderSteps = p.describeLeaderSteps()
		order.Leader = r.measureUsage(p.leader.Name, p.getWindow(cmp.Or(p.figures[published], p.Duration)))
	}
	for _, phase := range []string{fed, written, nodesDone, machinesDone} {
		if finishes := p.finishes[phase]; len(finishes) > 0 {
			last := finishes[0]
			usage := r.measureUsage(last.name, p.getWindow(last.delay))
			order.Last = append(order.Last, LastMachine{phase, convertToMS(last.delay), usage})
		}
	}
	return order
}

func (p *path) sumLatePower() (sum units.Watts) {
	for index := range p.Moves.byNode {
		if moves := p.Moves.byNode[index].Load(); moves != nil {
			sum += units.Watts(moves.sumFrom(moves.findPercentile(50) + repeatDelay))
		}
	}
	return sum
}

func (p *path) describeLeaderSteps() (steps []string) {
	var spans []history.Span
	for kind := range p.leader.spans {
		for _, span := range p.leader.listSpans(kind, tracking.Interval{Start: p.Start, End: p.Start.Add(p.Duration)}) {
			if kind != history.SpanAdmission && span.GetDuration() >= minLeaderStep {
				spans = append(spans, span)
			}
		}
	}
	slices.SortFunc(spans, func(x, y history.Span) int {
		return cmp.Or(cmp.Compare(x.Start, y.Start), cmp.Compare(x.Kind, y.Kind))
	})
	for _, span := range spans[:min(len(spans), maxLeaderStepCount)] {
		step := fmt.Sprintf("%d ms: %s for %d ms", span.Start.Sub(p.Start).Milliseconds(), span.Kind,
			span.GetDuration().Milliseconds())
		if span.EntryKind != 0 {
			step += fmt.Sprintf(", entry kind %d, %d sites", span.EntryKind, span.Count)
		}
		steps = append(steps, step)
	}
	return steps
}
