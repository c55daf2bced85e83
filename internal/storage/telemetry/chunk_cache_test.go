package telemetry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestChunkCacheFollowsCheckpointsAndItsSizeLimit(t *testing.T) {
	s, sites := openMemoryStore(t), []units.SiteIndex{0, 5, sitePageLength - 1, sitePageLength, 3}
	histories := generateHistories(len(sites), 90)
	var curve meterCurve
	for end := 30; end <= 90; end += 30 {
		for index, site := range sites {
			s.applyReadings(site, Live, histories[index][end-30:end]...)
		}
		s.generation.byteCount, s.now = fullGenerationBytes, s.now+1
		s.writeCheckpoint()
		for index, site := range sites {
			if index == 1 { // The cache is full, and lacks the partitions.
				curve.cache.data = make([]byte, maxCachedChunkBytes)
				clear(curve.cache.partitions)
			}
			curve.points = nil
			window := TimeRange{histories[index][10].CorrectedUnixMilli, startUnixMilli + chunkPeriod.Milliseconds()}
			require.NoError(t, s.loadPoints(&curve, site, window, nil))
			require.Len(t, curve.points, end-10)
			for offset, point := range curve.points {
				expected := &histories[index][10+offset]
				require.Equal(t, Energy{expected.Charged, expected.Discharged}, point.registers)
				require.Equal(t, expected.CorrectedUnixMilli, point.time)
			}
		}
	}
}
