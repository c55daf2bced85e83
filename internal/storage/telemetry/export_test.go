package telemetry

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// OpenSyntheticUsage returns the reader of a store on disk in which siteCount sites have noisy totals throughout
// timeRange.
func OpenSyntheticUsage(b *testing.B, siteCount int, timeRange TimeRange) UsageReader {
	s, random := openTestStore(b, vfs.Default, b.TempDir(), Retention{}), rand.New(rand.NewPCG(1, 1))
	lastDay := computePeriod(timeRange.ToUnixMilli-1, totalsPeriod)
	for day := computePeriod(timeRange.FromUnixMilli, totalsPeriod); day <= lastDay; day++ {
		builder := s.newCheckpointBuilder(0)
		totals := make(totalList, intervalsPerPeriod)
		for site := range units.SiteIndex(siteCount + 1) {
			for index := range intervalsPerPeriod {
				energy := units.WattHours(random.Int64N(20_000) - 10_000)
				load := units.Watts(200_000 + 500*index + random.Int64N(50_000))
				totals[index] = intervalEnergy{
					day*intervalsPerPeriod + index,
					Energy{max(-energy, 0), max(energy, 0)},
					LoadSamples{150 * load, 150},
				}
			}
			if int(site) == siteCount {
				site = fleetIndex
			}
			require.NoError(b, builder.addTotals(site, totals))
		}
		require.NoError(b, errors.Join(builder.applyRetention(0), builder.finishTables()))
		require.NoError(b, s.db.Ingest(b.Context(), builder.paths))
	}
	return s.listUsage
}
