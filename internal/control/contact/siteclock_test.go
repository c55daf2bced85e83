package contact

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestPeriodicReportsDateASiteClockDespiteJitter(t *testing.T) {
	var table Table
	random := rand.New(rand.NewPCG(1, 2))
	drawDelay := func() time.Duration { return time.Duration(50+random.IntN(25)) * time.Millisecond }
	for sequence := range uint64(60) {
		sampledAt := testSampleTime.Add(time.Duration(sequence) * lease.ReportInterval)
		receiptAt := sampledAt.Add(120*time.Millisecond - lease.ReportInterval)
		status := wire.Status{
			Sequence: sequence + 1, SampledAt: sampledAt.Add(siteClockLead),
			Echo: lease.Echo{Stamp: receiptAt.Add(-drawDelay()), ReceivedAt: receiptAt.Add(siteClockLead)},
		}
		table.Store([]StatusRecord{NewStatusRecord(0, 1, &status, sampledAt.Add(drawDelay()))})
		if sequence >= 10 {
			estimate := table.Records[0].ConvertSiteInstant(status.SampledAt)
			require.Less(t, estimate.Sub(sampledAt).Abs(), 7*time.Millisecond, "report %d", sequence)
		}
	}
}
