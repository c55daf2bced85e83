package settlement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
)

// sumRuns returns the spans of all runs of one trade.
func sumRuns(runs []Trade) []Span {
	var sum Line
	for _, run := range runs {
		run.Spans = slices.DeleteFunc(run.Spans, Span.isEmpty)
		sum = sumPasses(sum, Line{Trade: run})
	}
	return sum.Spans
}

// repeatedSpan is the time that a trade of 1 W passes twice after a step of -10 s at 120 s.
var repeatedSpan = Span{Period: Period{110_000, 120_000}, Power: 2}

// The call runs for 61 s from 100 s on, and calendar time steps at 120 s.
func TestCallIsSettledOnBothSidesOfAClockStep(t *testing.T) {
	newSpan := func(startSeconds, endSeconds fleet.UnixMilli, isOverrun bool) Span {
		return Span{Period: Period{startSeconds * 1000, endSeconds * 1000}, Power: 1, IsOverrun: isOverrun}
	}
	for step, expected := range map[time.Duration][]Span{
		time.Hour:         {newSpan(100, 120, false), newSpan(3720, 3760, false), newSpan(3760, 3761, true)},
		-10 * time.Second: {newSpan(100, 110, false), repeatedSpan, newSpan(120, 150, false), newSpan(150, 151, true)},
		-90 * time.Second: {newSpan(30, 70, false), newSpan(70, 71, true), newSpan(100, 120, false)},
	} {
		start := fleet.UnixMilli(100_000).Add(step)
		call := fleet.Call{
			CallRequest: fleet.CallRequest{Power: 1, Duration: time.Minute, Start: start},
			End:         start.Add(61 * time.Second), EarlierRuns: []fleet.RunPeriod{{Start: 100_000, End: 120_000}},
		}
		require.Equal(t, expected, sumRuns(convertCall(&call)), "step %s", step)
	}
}

// The order runs for 60 s from 100 s on, and calendar time steps at 120 s.
func TestOrderIsSettledOnBothSidesOfAStepBack(t *testing.T) {
	for step, expected := range map[time.Duration][]Span{
		-10 * time.Second: {
			{Period: Period{100_000, 110_000}, Power: 1}, repeatedSpan, {Period: Period{120_000, 150_000}, Power: 1},
		},
		-90 * time.Second: {{Period: Period{30_000, 70_000}, Power: 1}, {Period: Period{100_000, 120_000}, Power: 1}},
	} {
		order := fleet.Order{
			OrderRequest: fleet.OrderRequest{
				Power:    1,
				Duration: time.Minute,
				Start:    fleet.UnixMilli(100_000).Add(step),
			},
			EarlierRuns: fleet.EarlierRuns{{Start: 100_000, End: 120_000}},
		}
		require.Equal(t, expected, sumRuns(convertOrder(&order)), "step %s", step)
	}
}
