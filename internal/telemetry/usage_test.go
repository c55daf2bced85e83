package telemetry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/units"
)

func TestUsageCountsEachLoadOnce(t *testing.T) {
	s, readings := openMemoryStore(t), newReadingGenerator(1).generateReadings(400)
	expected := map[int64]LoadSamples{}
	for index := range readings {
		readings[index].Load = units.Watts(index)
		start := computePeriod(readings[index].CorrectedUnixMilli, TotalInterval) * TotalInterval.Milliseconds()
		expected[start] = LoadSamples{expected[start].Sum + units.Watts(index), expected[start].Count + 1}
	}
	s.applyReadings(0, Live, readings[200:]...)
	s.writeCheckpoint()
	s.applyReadings(0, Backlog, readings[:300]...)
	intervals, err := s.listUsage(0, allTime, nil)
	require.NoError(t, err)
	requireEqual(t, "interval count", len(expected), len(intervals))
	for _, usage := range intervals {
		requireEqual(t, "load", expected[usage.StartUnixMilli], usage.Load)
	}
}
