package telemetry

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// OpenSyntheticUsage returns the reader of a store on disk in which siteCount sites have noisy totals throughout timeRange.
func OpenSyntheticUsage(b *testing.B, siteCount int, timeRange TimeRange) UsageReader {
	s, random := openTestStore(b, vfs.Default, b.TempDir(), Retention{}), rand.New(rand.NewPCG(1, 1))
	for day := computePeriod(timeRange.FromUnixMilli, totalsPeriod); day <= computePeriod(timeRange.ToUnixMilli-1, totalsPeriod); day++ {
		builder := checkpointBuilder{batch: s.db.NewBatch(), partitions: map[partition]bool{}}
		totals := make(totalList, intervalsPerPeriod)
		for site := range units.SiteIndex(siteCount + 1) {
			for index := range intervalsPerPeriod {
				energy, load := units.WattHours(random.Int64N(20_000)-10_000), units.Watts(200_000+500*index+random.Int64N(50_000))
				totals[index] = intervalEnergy{day*intervalsPerPeriod + index, Energy{max(-energy, 0), max(energy, 0)}, LoadSamples{150 * load, 150}}
			}
			require.NoError(b, builder.addTotals(site-1, totals)) // The first index wraps around to fleetIndex.
		}
		require.NoError(b, s.applyRetention(builder.batch, builder.partitions, 0))
		require.NoError(b, builder.batch.Commit(pebble.NoSync))
	}
	require.NoError(b, s.db.Flush())
	return s.listUsage
}
