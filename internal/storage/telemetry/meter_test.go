package telemetry

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/recordstore"
)

const testRatedPower = 360 * units.Kilowatt

func (s *testStore) readRange(from, to int64) EnergyRange {
	ranges, err := s.readRanges(RangeQuery{RatedPower: testRatedPower, Periods: []TimeRange{{from, to}}})
	require.NoError(s.t, err)
	return ranges[0]
}

// readEnergy returns the difference of two MeterValues, and whether the period is exact and final.
func (s *testStore) readEnergy(from, to int64) (energy units.WattHours, isComplete bool) {
	values, err := s.readMeter(0, []int64{from, to})
	require.NoError(s.t, err)
	bounds := s.readRange(from, to)
	return values[1].Net - values[0].Net, bounds.IsExact && !bounds.LacksReadings && values[0].IsFinal &&
		values[1].IsFinal
}

func getNetRegister(reading Reading) units.WattHours { return reading.Discharged - reading.Charged }

// The readings cross a day boundary, and lie in several chunks and in memory.
func TestMeterEqualsTheRegistersAtEveryReading(t *testing.T) {
	s, readings := openMemoryStore(t), newReadingGenerator(1).generateReadings(900)
	for part := range slices.Chunk(readings, 130) {
		s.writeCheckpoint()
		s.applyReadings(0, Live, part...)
	}
	for _, reading := range readings[7:] {
		energy, isComplete := s.readEnergy(readings[7].CorrectedUnixMilli, reading.CorrectedUnixMilli)
		require.Equal(t, getNetRegister(reading)-getNetRegister(readings[7]), energy)
		require.True(t, isComplete)
	}
}

func TestMeterLocatesAStepBetweenReadings(t *testing.T) {
	const power = 360 * units.Kilowatt
	s, start, end := openMemoryStore(t), startUnixMilli+299_300, startUnixMilli+305_100
	for index := range int64(200) {
		reading := Reading{CorrectedUnixMilli: startUnixMilli + 2000*index}
		reading.Sequence = uint64(index + 1)
		reading.Discharged = units.WattHours(min(max(reading.CorrectedUnixMilli, start), end)-start) / 10
		if start <= reading.CorrectedUnixMilli && reading.CorrectedUnixMilli < end {
			reading.Power = power
		}
		s.applyReadings(0, Live, reading)
	}
	energy, _ := s.readEnergy(start, end)
	require.EqualValues(t, 580, energy)
}

// The battery gives 360 kW throughout. From 201 s to 341 s, across the end of an interval, it supplies an island.
func TestMeterLeavesOutAnIsland(t *testing.T) {
	s := openMemoryStore(t)
	for index := range int64(250) {
		reading := Reading{CorrectedUnixMilli: startUnixMilli + 2000*index}
		reading.Sequence, reading.Power = uint64(index+1), 360*units.Kilowatt
		reading.Discharged = units.WattHours(200 * index)
		if 100 < index && index <= 170 {
			reading.Flags = wire.FlagIslanded
		}
		s.applyReadings(0, Live, reading)
	}
	for period, expected := range map[[2]int64]units.WattHours{
		{100, 400}: 16_000, {100, 300}: 10_100, {300, 400}: 5_900, {220, 320}: 0, {360, 400}: 4_000,
	} {
		energy, isComplete := s.readEnergy(startUnixMilli+1000*period[0], startUnixMilli+1000*period[1])
		require.Equal(t, expected, energy, "from %d s to %d s", period[0], period[1])
		require.True(t, isComplete)
	}
	values, err := s.readMeter(0, []int64{startUnixMilli, startUnixMilli + 400_000, startUnixMilli + 600_000})
	require.NoError(t, err)
	require.Equal(t, []bool{true, true, false}, []bool{values[0].HasIsland, values[1].HasIsland, values[2].HasIsland})
}

func TestMeterFlagsEachEstimate(t *testing.T) {
	s, generator := openTestStore(t, vfs.NewMem(), "store", shortRetention), newReadingGenerator(1)
	readings := generator.generateReadings(400)
	generator.resetMeter()
	readings = append(readings, generator.generateReadings(50)...)
	isComplete := func(first, last int) bool {
		_, isComplete := s.readEnergy(readings[first].CorrectedUnixMilli, readings[last].CorrectedUnixMilli)
		return isComplete
	}
	require.False(t, isComplete(10, 200), "a site whose first readings have yet to arrive")
	s.applyReadings(0, Live, readings[:100]...)
	require.False(t, isComplete(10, 200), "a silent site")
	s.applyReadings(0, Live, readings[300:]...)
	require.False(t, isComplete(10, 200), "an end inside a gap")
	require.False(t, isComplete(10, 350), "the backlog of a gap may show an island")
	s.applyReadings(0, Backlog, readings[100:300]...)
	require.True(t, isComplete(10, 200), "after the backlog")
	require.False(t, isComplete(350, 420), "a meter reset")
	s.writeCheckpoint()
	s.advanceAndCheckpoint(shortRetention.Readings + time.Hour)
	require.False(t, isComplete(10, 200), "after retention")
}

func TestMonthRecordsOutliveRetention(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), "store", shortRetention)
	for _, kind := range recordstore.Kinds {
		key := buildStoreKey(kind, recordstore.NewKey(0, 0, 0, 0))
		entry, err := json.Marshal(recordBatch{Records: []storedRecord{{Key: key}}})
		require.NoError(t, err)
		s.applyEntry(append([]byte(recordEntryPrefix), entry...))
	}
	s.writeCheckpoint()
	listKindsAfterRetention := func() (kinds []recordstore.Kind) {
		s.advanceAndCheckpoint(2 * shortRetention.Totals)
		require.NoError(t, scanRange(s.db, allKeys, func(key, _ []byte) error {
			if len(key) == recordKeySize {
				kinds = append(kinds, recordstore.Kind(key[0]))
			}
			return nil
		}))
		return kinds
	}
	require.Equal(t, []recordstore.Kind{recordstore.Settlement, recordstore.MonthRecord}, listKindsAfterRetention(),
		"the month is open")
	s.getHold = func() RetentionHold { return RetentionHold{ClosedMonths: []TimeRange{{0, 1}}} }
	require.Equal(t, []recordstore.Kind{recordstore.MonthRecord}, listKindsAfterRetention())
}

func TestFleetUsageChangesWithTheReadingAfterAnInterval(t *testing.T) {
	s, readings := openMemoryStore(t), newReadingGenerator(1).generateReadings(160)
	interval := TimeRange{startUnixMilli, startUnixMilli + TotalInterval.Milliseconds()}
	insideCount := slices.IndexFunc(readings, func(r Reading) bool { return !interval.contains(r.CorrectedUnixMilli) })
	for _, count := range []int{insideCount, insideCount + 1} {
		s.applyReadings(0, Backlog, readings[:count]...)
		usage, err := s.listUsage(fleetIndex, interval, nil)
		require.NoError(t, err)
		require.EqualValues(t, count, usage[0].Load.Count)
	}
}

// Between the readings at 20 s and 22 s, a run of 360 kW ends or starts at 21 s. The battery charges 300 Wh in the
// other second.
func TestChargeBetweenTwoReadingsIsNotSettledInADischarge(t *testing.T) {
	for _, powers := range [][2]units.Watts{{360_000, 0}, {0, 360_000}} {
		s, site := openMemoryStore(t), newScriptedSite()
		s.applyReadings(0, Live, site.takeReadings(10, powers[0])...)
		site.Charged, site.Discharged = 300, site.Discharged+(powers[0]-powers[1]).For(time.Second)
		s.applyReadings(0, Live, site.takeReadings(10, powers[1])...)
		if powers[0] > 0 {
			s.requireEnergies(map[[2]int64]int{{11, 21}: 1_000, {21, 31}: -300})
		} else {
			s.requireEnergies(map[[2]int64]int{{11, 21}: -300, {21, 31}: 1_000})
		}
	}
}
