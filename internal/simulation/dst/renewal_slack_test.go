package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// renewalMeter measures the longest time for which any site has applied no newer anchor.
type renewalMeter struct {
	*simulation
	anchors   map[*siteHost]lease.Anchor
	renewedAt map[*siteHost]units.Instant
	maxGap    time.Duration
}

func (m *renewalMeter) measureFor(duration time.Duration) {
	const step = 20 * time.Millisecond
	for range duration / step {
		m.runFor(step)
		for _, h := range m.sites {
			if anchor := h.controller.logic.GetEnvelope().Anchor; anchor != m.anchors[h] {
				m.anchors[h], m.renewedAt[h] = anchor, m.now
			}
			m.maxGap = max(m.maxGap, m.now.Sub(m.renewedAt[h]))
		}
	}
}

// measureRenewalGap returns the longest gap of several fleets that run as large ones, in which script runs eight times.
func measureRenewalGap(t *testing.T, script func(r *deliveryRun, meter *renewalMeter)) (maxGap time.Duration) {
	runWatchedFleet(t, func(r *deliveryRun, _ map[*siteHost]*connection) {
		for _, v := range r.voters {
			v.node.control.ScanLimits = round.ScanLimits{SiteCount: 2, RoutineInterval: time.Second}
		}
		r.runFor(3 * lease.RenewalInterval)
		meter := &renewalMeter{r.simulation, map[*siteHost]lease.Anchor{}, map[*siteHost]units.Instant{}, 0}
		for range 8 {
			script(r, meter)
		}
		maxGap = max(maxGap, meter.maxGap)
	})
	return maxGap
}

func TestRenewalsFollowEachOtherWithinTheirInterval(t *testing.T) {
	power := units.Watts(0)
	gap := measureRenewalGap(t, func(r *deliveryRun, meter *renewalMeter) {
		power = r.sites[0].definition.RatedPower - power
		r.setOrder(power)
		meter.measureFor(9100 * time.Millisecond)
	})
	require.Less(t, gap, lease.RenewalInterval)
}

func TestStallOfFiveSecondsMakesNoRenewalLate(t *testing.T) {
	const stallDuration = 5 * time.Second
	gap := measureRenewalGap(t, func(r *deliveryRun, meter *renewalMeter) {
		meter.measureFor(10300 * time.Millisecond)
		for _, h := range r.sites {
			h.controller.isPaused = true
		}
		meter.measureFor(stallDuration)
		for _, h := range r.sites {
			h.controller.resumeEvents()
		}
	})
	require.Less(t, gap, 9500*time.Millisecond, "the limit of the history checker")
}
