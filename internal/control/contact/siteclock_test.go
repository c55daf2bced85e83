package contact

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// storeReports stores 60 periodic reports of a site whose clock gains drift, over a link with 25 ms of jitter. After each
// from firstChecked on, it calls check with the true time of the sample.
func storeReports(drift float64, firstChecked uint64, check func(record *StatusRecord, sampledAt units.Instant)) {
	var table Table
	readSiteClock := func(at units.Instant) units.Instant {
		return at.Add(siteClockLead + time.Duration(drift*float64(at.Sub(testSampleTime))))
	}
	random := rand.New(rand.NewPCG(1, 2))
	drawDelay := func() time.Duration { return time.Duration(50+random.IntN(25)) * time.Millisecond }
	for sequence := range uint64(60) {
		sampledAt := testSampleTime.Add(time.Duration(sequence) * lease.ReportInterval)
		receiptAt := sampledAt.Add(120*time.Millisecond - lease.ReportInterval)
		status := wire.Status{
			Sequence: sequence + 1, SampledAt: readSiteClock(sampledAt),
			Echo: lease.Echo{Stamp: receiptAt.Add(-drawDelay()), ReceivedAt: readSiteClock(receiptAt)},
		}
		table.Store([]StatusRecord{NewStatusRecord(0, 1, &status, sampledAt.Add(drawDelay()))})
		if sequence >= firstChecked {
			check(&table.Records[0], sampledAt)
		}
	}
}

func TestPeriodicReportsDateASiteClockDespiteJitter(t *testing.T) {
	storeReports(0, 10, func(record *StatusRecord, sampledAt units.Instant) {
		estimate := record.ConvertSiteInstant(record.Status.SampledAt)
		require.Less(t, estimate.Sub(sampledAt).Abs(), 7*time.Millisecond, "report %d", record.Status.Sequence)
	})
}

func TestAnchorTimeAllowsForTheDriftOfASiteClock(t *testing.T) {
	// The drift in delay is 90 ms. The tolerance is the jitter, plus half of the drift since the echoed receipt.
	const delay, tolerance = 10 * time.Second, 34 * time.Millisecond
	for _, drift := range []float64{-0.009, 0, 0.009} {
		storeReports(drift, 30, func(record *StatusRecord, sampledAt units.Instant) {
			usedAt := sampledAt.Add(delay)
			offset := usedAt.Sub(record.EstimateAnchorTime(usedAt))
			require.InDelta(t, delay, float64(offset)/(1+drift), float64(tolerance), "drift %v", drift)
		})
	}
}
