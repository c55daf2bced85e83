package telemetry

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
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

func TestUsageVersionDetectsEachChangeOfAMonth(t *testing.T) {
	for _, offsetHours := range []int{-12, 0, 14} {
		monthEnd := time.Date(2027, time.August, 1, 0, 0, 0, 0, time.FixedZone("", offsetHours*3600))
		s, generator := openTestStore(t, vfs.NewMem(), "store", shortRetention), newReadingGenerator(1)
		generator.previous.CorrectedUnixMilli = monthEnd.Add(-10 * time.Minute).UnixMilli()
		readings := generator.generateReadings(600) // Half are before monthEnd.
		generator.previous.CorrectedUnixMilli += (72 * time.Hour).Milliseconds()
		readings = append(readings, generator.generateReadings(400)...)
		for _, step := range []struct {
			name        string
			change      func()
			isUnchanged bool
		}{
			{"first readings", func() { s.applyReadings(0, Live, readings[:100]...) }, false},
			{"duplicates", func() { s.applyReadings(0, Backlog, readings[:100]...) }, true},
			{"another site", func() { s.applyReadings(1, Live, readings[:100]...) }, true},
			{"last readings of the month", func() { s.applyReadings(0, Live, readings[200:400]...) }, false},
			{"next month", func() { s.applyReadings(0, Live, readings[400:650]...) }, true},
			{"backlog of the month", func() { s.applyReadings(0, Backlog, readings[100:200]...) }, false},
			{"gap in the next month", func() { s.applyReadings(0, Live, readings[900:]...) }, true},
			{"backlog of the next month", func() { s.applyReadings(0, Backlog, readings[650:900]...) }, true},
			{"checkpoint", s.writeCheckpoint, true},
			{"retention", func() { s.advanceAndCheckpoint(2 * shortRetention.Totals) }, false},
			{"snapshot", func() { s.installState(residentState{}) }, false},
			{"second snapshot", func() { s.installState(residentState{}) }, false},
		} {
			earlier := s.getUsageVersion(0, s.getRunIndex)
			step.change()
			require.Equal(
				t,
				step.isUnchanged,
				s.getUsageVersion(0, s.getRunIndex).IsUnchangedSince(earlier, monthEnd),
				"%s at offset %d h",
				step.name,
				offsetHours,
			)
		}
	}
}

// The battery gives its building 360 kW from 101 s to 501 s, and in one case the grid until 561 s.
func TestBlackoutWithoutReadingsIsNotSold(t *testing.T) {
	for _, downtime := range [][2]int64{{0, 0}, {200, 220}, {290, 310}, {400, 420}} {
		for end, expected := range map[int64]int64{501: 0, 561: 6_000} {
			s, site := openMemoryStore(t), newScriptedSite()
			s.applyEntry(encodeAdjustmentStart(1))
			for second := int64(0); second < 900; second += 2 {
				site.CorrectedUnixMilli, site.Power, site.Flags = startUnixMilli+1000*second, 0, 0
				site.Discharged = units.WattHours(100 * (min(max(second, 101), end) - 101))
				if 101 < second && second < end {
					site.Power = 360_000
				}
				if 101 < second && second < 501 {
					site.Flags = wire.FlagIslanded
				}
				if second < downtime[0] || second >= downtime[1] {
					site.Sequence++
					s.applyReadings(0, Live, site.Reading)
				}
			}
			energies := s.listGridEnergies(allTime)
			require.Zero(t, energies[0], "downtime %v s", downtime)
			require.InDelta(
				t,
				expected,
				int64(energies[1]),
				float64(expected/lagErrorDivisor),
				"downtime %v s",
				downtime,
			)
		}
	}
}

// openStoreWithSaleBetweenBlackouts has blackouts of 360 kW for 6 s from 11 s and from 501 s. The battery sells 6 kWh
// from saleStartSeconds, in 60 s whose readings lack the power and have saleFlags.
func openStoreWithSaleBetweenBlackouts(t *testing.T, saleStartSeconds int64, saleFlags wire.Flags) *testStore {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyEntry(encodeAdjustmentStart(1))
	for second := int64(0); second < 900; second += 2 {
		site.Sequence, site.CorrectedUnixMilli = site.Sequence+1, startUnixMilli+1000*second
		site.Power, site.Flags = 0, 0
		site.Discharged = units.WattHours(100 * units.LimitAmount(second-saleStartSeconds, 60))
		if saleStartSeconds < second && second < saleStartSeconds+60 {
			site.Flags = saleFlags
		}
		for _, start := range []int64{11, 501} {
			site.Discharged += units.WattHours(100 * units.LimitAmount(second-start, 6))
			if start < second && second < start+6 {
				site.Power, site.Flags = 360_000, wire.FlagIslanded
			}
		}
		s.applyReadings(0, Live, site.Reading)
	}
	return s
}

func TestSaleWithoutPowerSamplesBesideABlackoutIsSold(t *testing.T) {
	for _, saleStartSeconds := range []int64{101, 271} {
		energies := openStoreWithSaleBetweenBlackouts(
			t,
			saleStartSeconds,
			wire.FlagMeterInvalid,
		).listGridEnergies(
			allTime,
		)
		require.EqualValues(t, 6_000, energies[0]+energies[1], "sale from %d s", saleStartSeconds)
	}
}

func (s *testStore) expireReadings() {
	s.writeCheckpoint()
	s.advanceAndCheckpoint(9 * 24 * time.Hour)
	require.Empty(s.t, s.readAllReadings())
}

func TestSaleBesideABlackoutOutlastsCompleteReadings(t *testing.T) {
	s := openStoreWithSaleBetweenBlackouts(t, 101, 0)
	s.expireReadings()
	require.EqualValues(t, 6_000, s.listGridEnergies(allTime)[0])
}

// requireEstimate checks that the first interval of timeRange gives the grid expected, within an Estimated of uncertainty.
func (s *testStore) requireEstimate(timeRange TimeRange, expected, uncertainty units.WattHours) {
	intervals, err := s.listUsage(0, timeRange, nil)
	require.NoError(s.t, err)
	require.Equal(s.t, uncertainty, intervals[0].Estimated)
	require.InDelta(s.t, int64(expected), int64(intervals[0].GetNet()-intervals[0].Island), float64(uncertainty))
	require.Zero(s.t, intervals[len(intervals)-1].Estimated, "an interval without an island")
}

func TestSaleWithoutPowerSamplesBesideABlackoutIsUncertainOnceItsReadingsExpire(t *testing.T) {
	s := openStoreWithSaleBetweenBlackouts(t, 101, wire.FlagMeterInvalid)
	s.expireReadings()
	s.requireEstimate(allTime, 6_000, 6_600)
}

// openStoreWithBlackoutInGap lacks the readings of gap, in seconds. The battery gives its building 360 kW in blackout.
// If that lies within gap, the next reading is islanded. The battery then sells 6 kWh from 100 s after the gap.
func openStoreWithBlackoutInGap(t *testing.T, gap, blackout [2]int64) *testStore {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyEntry(encodeAdjustmentStart(1))
	for second := int64(0); second < gap[1]+600; second += 2 {
		site.Sequence, site.CorrectedUnixMilli, site.Power = site.Sequence+1, startUnixMilli+1000*second, 0
		site.Discharged, site.Flags = 0, 0
		for _, run := range [][2]int64{blackout, {gap[1] + 101, gap[1] + 161}} {
			site.Discharged += units.WattHours(100 * units.LimitAmount(second-run[0], run[1]-run[0]))
			if run[0] < second && second < run[1] {
				site.Power = 360_000
			}
		}
		if gap[0] <= second && second < gap[1] {
			site.Flags = wire.FlagMeterInvalid
		} else if blackout[0] < second && second < blackout[1] || second == gap[1] && gap[0] < blackout[0] {
			site.Flags = wire.FlagIslanded
		}
		s.applyReadings(0, Live, site.Reading)
	}
	return s
}

func (s *testStore) sumGridEnergy(timeRange TimeRange) (sum int64) {
	for _, energy := range s.listGridEnergies(timeRange) {
		sum += int64(energy)
	}
	return sum
}

func TestBlackoutInAGapIsNotSold(t *testing.T) {
	const tolerance = 6_000 / lagErrorDivisor
	for _, gap := range [][2]int64{{40, 100}, {270, 330}, {240, 300}, {270, 3_030}} {
		for _, offsets := range [][2]int64{{11, 11}, {-11, -11}, {11, -11}, {-11, 11}} {
			blackout := [2]int64{gap[0] + offsets[0], gap[1] + offsets[1]}
			s := openStoreWithBlackoutInGap(t, gap, blackout)
			require.InDelta(t, 6_000, s.sumGridEnergy(allTime), tolerance, "gap %v s, blackout %v s", gap, blackout)
			s.expireReadings()
			require.InDelta(t, 6_000, s.sumGridEnergy(allTime), tolerance,
				"gap %v s, blackout %v s, expired readings", gap, blackout)
		}
	}
}

// The month starts at 300 s, in a blackout whose controller is down from 290 s to 310 s.
func TestBlackoutGapAcrossTheStartOfAMonthIsNotSold(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyEntry(encodeAdjustmentStart(1))
	site.Flags = wire.FlagIslanded
	s.applyReadings(0, Live, site.takeReadings(145, 360_000)...)
	site.advanceTime(20 * time.Second)
	site.Discharged += 2_000
	s.applyReadings(0, Live, site.takeReadings(100, 360_000)...)
	energies := s.listGridEnergies(TimeRange{startUnixMilli + 300_000, allTime.ToUnixMilli})
	require.Zero(t, energies[0], "exported energy")
}

// The month starts at 300 s, and has no islanded reading.
func TestBlackoutThatEndsInAGapAcrossTheStartOfAMonthIsNotSold(t *testing.T) {
	for _, gapEnd := range []int64{330, 3_030, 90_030} {
		s := openStoreWithBlackoutInGap(t, [2]int64{270, gapEnd}, [2]int64{259, 319})
		month := TimeRange{startUnixMilli + 300_000, allTime.ToUnixMilli}
		require.EqualValues(t, 6_000, s.sumGridEnergy(month), "gap until %d s", gapEnd)
		intervals, err := s.listUsage(0, month, nil)
		require.NoError(t, err)
		require.Equal(t, Energy{Discharged: 5_100}, intervals[0].StoredGap, "gap until %d s", gapEnd)
	}
}

func TestBlackoutInAGapAddsNothingToASaleOfItsInterval(t *testing.T) {
	energy := openStoreWithBlackoutInGap(t, [2]int64{40, 100}, [2]int64{51, 89}).sumGridEnergy(allTime)
	require.InDelta(t, 6_000, energy, 200, "exported energy")
}

// The totals do not locate discharge without samples, so setIslands leaves a tenth of the sampled sale to the grid.
func TestBlackoutInAGapMakesASaleUncertainOnceItsReadingsExpire(t *testing.T) {
	s := openStoreWithBlackoutInGap(t, [2]int64{40, 100}, [2]int64{51, 89})
	s.expireReadings()
	s.requireEstimate(allTime, 6_000, 9_800)
	require.InDelta(t, 6_000, s.sumGridEnergy(allTime), 6_000/lagErrorDivisor, "exported energy")
}
