package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestProbeIntervalDependsOnRequesterAndSiteCount(t *testing.T) {
	for _, test := range []struct {
		name                      string
		siteCount, loweringCount  int
		isProbeRequested, hasCall bool
		expected                  time.Duration
	}{
		{"operator in a small fleet", 4_000, 1, true, false, 150 * time.Millisecond},
		{"operator in a large fleet", 40_000, 1, true, false, 1200 * time.Millisecond},
		{"allocator in a large fleet", 40_000, 0, true, false, 1200 * time.Millisecond},
		{"standby call in a large fleet", 40_000, 0, true, true, 400 * time.Millisecond},
		{"repetition in a large fleet", 40_000, 1, false, false, 1200 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			probedAt := units.Instant(time.Hour)
			l := newLeader(&Engine{State: &fleet.State{Sites: make([]fleet.Site, test.siteCount)}}, 1, 0, probedAt)
			l.checks = contactChecks{
				token:            7,
				probedAt:         probedAt,
				isProbeRequested: test.isProbeRequested,
				lowerings:        make([]pendingLowering, test.loweringCount),
			}
			if test.hasCall {
				l.allocation.call.id = 1
			}
			expectedAt := probedAt.Add(test.expected)
			if token, dueAt := l.planProbe(&View{Now: expectedAt - 1}); token != 0 || dueAt != expectedAt {
				t.Errorf(
					"before the interval ends: token %d, due after %v; expected token 0, due after %v",
					token,
					dueAt.Sub(probedAt),
					test.expected,
				)
			}
			if token, _ := l.planProbe(&View{Now: expectedAt}); token != 8 {
				t.Errorf("after %v: token %d, expected 8", test.expected, token)
			}
		})
	}
}

func TestVeryLargeFleetIsNotProbedWhileReportsShowNoSplit(t *testing.T) {
	now := units.Instant(time.Hour)
	l := newLeader(&Engine{State: &fleet.State{Sites: make([]fleet.Site, 100_000)}}, 1, 0, now)
	l.checks.lowerings = []pendingLowering{{Lowering: fleet.Lowering{Sites: []units.SiteIndex{0}}}}
	l.checks.lowerings[0].check = l.startUrgentCheck(now)
	token, _ := l.planProbe(&View{Now: now})
	require.Zero(t, token, "at the request")

	view := &View{Now: now.Add(reportCycle), Records: []contact.StatusRecord{{Node: 1, ContactAt: now}}}
	l.decideLowerings(view, splitVerdict{at: view.Now, count: 1, passedCount: 1})
	require.Len(t, l.checks.lowerings, 1)
	token, _ = l.planProbe(&View{Now: now.Add(contact.Timeout)})
	require.Zero(t, token, "while only the lowered site has yet to answer")
}

func TestReportIsEvidenceOnlyIfItEchoesRecentMessageAfterRequest(t *testing.T) {
	var checks contactChecks
	start := units.Instant(time.Hour)
	check := checks.startCheck(start)
	earlier := &contact.StatusRecord{ContactAt: start - 1, ReceivedAt: start.Add(time.Second)}
	require.False(t, checks.hasAnswered(check, earlier, start.Add(time.Second)))
	later := &contact.StatusRecord{ContactAt: start + 1, ReceivedAt: start.Add(2 * time.Second)}
	require.True(t, checks.hasAnswered(check, later, start.Add(4*time.Second)))
	require.False(t, checks.hasAnswered(check, later, start.Add(4500*time.Millisecond)))
}

func TestContinualAllocatorLoweringsNeedNoProbe(t *testing.T) {
	f := newTestFleet(t)
	f.leader.allocation.checkedAt = f.now
	initial := f.sumGranted()
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}}, "")
	operatorToken := f.leader.checks.token
	f.advanceTime(5 * time.Second)
	require.InEpsilon(t, int64(initial/2), int64(f.sumGranted()), 0.01)
	require.Equal(t, operatorToken, f.leader.checks.token)
}

func TestLoweringIsAbandonedAndNotRefusedWhileRecordsAreLate(t *testing.T) {
	f := newTestFleet(t)
	change := fleet.Change{Key: "late", SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}}
	f.submitChange(change)
	f.setCut(len(f.sites), true)
	f.Contacts.SetWatermark(f.now) // The node of all sites stops reading.
	f.advanceTime(abandonTimeout + time.Second)
	require.Nil(t, f.State.Results.Find(change.Key), "result")
	require.Empty(t, f.GetView(f.getTime()).FindSplit())
	require.Equal(t, []AbandonedChange{{Change: change}}, f.TakeAbandonedChanges())

	f.setCut(len(f.sites), false)
	f.advanceTime(3 * time.Second)
	require.Nil(t, f.State.Results.Find(change.Key), "result without a repetition")
	f.assertOutcome(change, "")
}

func TestVeryLargeFleetIsProbedIfReportsDoNotDecideALowering(t *testing.T) {
	now := units.Instant(time.Hour)
	l := newLeader(&Engine{State: &fleet.State{Sites: make([]fleet.Site, 100_000)}}, 1, 0, now)
	l.checks.lowerings = []pendingLowering{{check: l.checks.startCheck(now)}}
	token, dueAt := l.planProbe(&View{Now: now})
	require.Zero(t, token)
	require.Equal(t, now.Add(reportTimeout), dueAt)
	token, _ = l.planProbe(&View{Now: dueAt})
	require.Equal(t, uint64(1), token)
}

func TestVerdictOnManyLoweringsEqualsTheirSeparateChecks(t *testing.T) {
	f, random, passedCounts := newTestFleet(t), rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	view := f.GetView(f.getTime())
	for range 500 {
		checks := contactChecks{token: 4}
		for index := range 8 {
			check := contactCheck{startedAt: f.now.Add(time.Duration(index-8) * time.Second / 2)}
			check.firstToken = uint64(index/2 + 2)
			checks.lowerings = append(checks.lowerings, pendingLowering{check: check})
		}
		maxAge := 1 + random.Int64N(int64(5*time.Second))
		for site := range view.Records {
			view.Records[site].ContactAt = f.now.Add(-time.Duration(random.Int64N(maxAge)))
			view.Records[site].Status.ProbeToken = random.Uint64N(6)
		}
		separate, expected := checks, 0
		for expected < len(checks.lowerings) && separate.findSplit(checks.lowerings[expected].check, view) == "" {
			expected++
		}
		require.Equal(t, expected, checks.countPassedLowerings(view, 0))
		require.Equal(t, separate.minConfirmed, checks.minConfirmed)
		passedCounts[expected] = true
	}
	require.Len(t, passedCounts, 9)
}
