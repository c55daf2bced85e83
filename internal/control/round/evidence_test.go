package round

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestProbeIntervalDependsOnRequesterAndSiteCount(t *testing.T) {
	for _, test := range []struct {
		name                            string
		siteCount, loweringCount        int
		isProbeRequested, isRebalancing bool
		expected                        time.Duration
	}{
		{"operator in a small fleet", 4_000, 1, true, false, 150 * time.Millisecond},
		{"operator in a large fleet", 40_000, 1, true, false, 400 * time.Millisecond},
		{"allocator in a large fleet", 40_000, 0, true, false, 1200 * time.Millisecond},
		{"rebalance in a large fleet", 40_000, 0, true, true, 400 * time.Millisecond},
		{"repetition in a large fleet", 40_000, 1, false, false, 1200 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			probedAt := units.Instant(time.Hour)
			l := newLeader(&Replica{State: &fleet.State{Sites: make([]fleet.Site, test.siteCount)}}, 1, 0, probedAt)
			l.checks = contactChecks{token: 7, probedAt: probedAt, isProbeRequested: test.isProbeRequested, lowerings: make([]pendingLowering, test.loweringCount)}
			l.State.Rebalance.Running = test.isRebalancing
			expectedAt := probedAt.Add(test.expected)
			if token, dueAt := l.planProbe(&View{Now: expectedAt - 1}); token != 0 || dueAt != expectedAt {
				t.Errorf("before the interval ends: token %d, due after %v; expected token 0, due after %v", token, dueAt.Sub(probedAt), test.expected)
			}
			if token, _ := l.planProbe(&View{Now: expectedAt}); token != 8 {
				t.Errorf("after %v: token %d, expected 8", test.expected, token)
			}
		})
	}
}
