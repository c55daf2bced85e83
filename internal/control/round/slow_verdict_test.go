package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

func TestSlowVerdictOfAnUnprobedFleetNeedsYoungerEvidence(t *testing.T) {
	const slowAge = maxTaskAge + slowVerdictMargin
	for _, test := range []struct {
		name                    string
		margin, contactAge, age time.Duration
		isDecided               bool
	}{
		{"a prompt verdict", 0, maxEvidenceAge - time.Millisecond, maxTaskAge, true},
		{"an unexpectedly slow verdict", 0, 0, maxTaskAge + 1, false},
		{"a slow verdict on a probe", slowVerdictMargin, time.Second, slowAge, true},
		{"a slow verdict on old reports", slowVerdictMargin, maxEvidenceAge - slowVerdictMargin, slowAge, false},
		{"a verdict beyond its margin", slowVerdictMargin, 0, slowAge + 1, false},
	} {
		l, view := newUnprobedFleet(70_000)
		l.checks.lowerings = []pendingLowering{{check: l.checks.startCheck(view.Now.Add(-minReportWait))}}
		view.Now = view.Now.Add(test.contactAge)
		l.tasks.finished = &ReserveTask{
			kind: taskLowerings, worker: l, plannedAt: view.Now,
			verdictMargin: test.margin, verdict: l.findVerdict(view, test.margin),
		}
		view.Now = view.Now.Add(test.age)
		l.adoptReserveTask(view)
		require.Equal(t, test.isDecided, len(l.requests) == 1, test.name)
		require.Equal(t, test.age > maxTaskAge, l.tasks.verdictMargin == slowVerdictMargin, test.name)
	}
}

// BenchmarkVerdict times one verdict on the lowerings of the mixed load, 22 a second, from periodic reports alone.
func BenchmarkVerdict(b *testing.B) {
	l, view := newUnprobedFleet(benchmarkSiteCount)
	for index := range view.Records {
		view.Records[index].ContactAt = view.Now.Add(-lease.ReportInterval - rand.N(lease.ReportInterval))
	}
	for age := reportCycle; age > 0; age -= time.Second / 22 {
		l.checks.lowerings = append(l.checks.lowerings, pendingLowering{check: l.checks.startCheck(view.Now.Add(-age))})
	}
	for b.Loop() {
		require.Equal(b, 5, l.findVerdict(view, 0).passedCount)
	}
}
