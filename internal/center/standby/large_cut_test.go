package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// newCutFixture returns a fleet in which the leases of cutCount sites have ended, and all were visited.
func newCutFixture(siteCount, cutCount int) *fixture {
	f := newFixture(siteCount)
	for site := range cutCount {
		f.view.Records[site].Status.LeaseEnd = 0
	}
	f.observeRepeatedly(1, round.SweepPeriod)
	return f
}

func TestLeasedReserveOfALargeCutIsSampled(t *testing.T) {
	const siteCount, interval = 2 * minPacedSiteCount, minPacedSiteCount * sumIntervalPerSite
	f := newCutFixture(siteCount, minPacedSiteCount)
	expected := units.WattHours(100 * (siteCount - minPacedSiteCount))
	require.Equal(t, expected, f.Spans[0].MinLeased)

	f.view.State.Ledger.Rows[0].Counted = false // An expiry subtracts no share twice.
	f.view.State.Ledger.Confirmed -= 100
	f.observeRepeatedly(1, interval/2)
	require.Equal(t, expected, f.Spans[0].MinLeased)

	f.view.State.Ledger.Rows[siteCount-1].Counted = false
	f.view.State.Ledger.Confirmed -= 100
	f.observeRepeatedly(1, interval/2)
	require.Equal(t, expected-100, f.Spans[0].MinLeased)
}

// BenchmarkObserveLargeCut times the observation after one of 30 entries a second.
func BenchmarkObserveLargeCut(b *testing.B) {
	f := newCutFixture(250_000, 75_000)
	for b.Loop() {
		f.observeRepeatedly(1, time.Second/30)
	}
}
