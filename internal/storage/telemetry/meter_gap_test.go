package telemetry

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// scriptedSite takes a reading every 2 s. At 360 kW it discharges 100 Wh a second.
type scriptedSite struct{ Reading }

func newScriptedSite() *scriptedSite {
	site := &scriptedSite{Reading{CorrectedUnixMilli: startUnixMilli}}
	site.BootID = 1
	return site
}

func (s *scriptedSite) takeReadings(count int, power units.Watts) (readings []Reading) {
	for range count {
		s.advanceTime(lease.ReportInterval)
		s.Sequence, s.Power, s.Discharged = s.Sequence+1, power, s.Discharged+power.For(lease.ReportInterval)
		readings = append(readings, s.Reading)
	}
	return readings
}

func (s *scriptedSite) advanceTime(step time.Duration) { s.CorrectedUnixMilli += step.Milliseconds() }

func (s *testStore) readValue(offset time.Duration) MeterValue {
	values, err := s.readMeter(0, []int64{startUnixMilli + offset.Milliseconds()})
	require.NoError(s.t, err)
	return values[0]
}

func TestIdleOutageOfDaysIsKnownOnceTheSiteReturns(t *testing.T) {
	s, site := openTestStore(t, vfs.NewMem(), "store", shortRetention), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	require.Equal(t, MeterValue{Net: 1_800}, s.readValue(time.Minute))
	s.writeCheckpoint()
	site.advanceTime(72 * time.Hour)
	site.BootID, site.Sequence = 2, 0
	s.applyReadings(0, Live, site.takeReadings(10, 0)...)
	for range 2 {
		energy, isComplete := s.readEnergy(startUnixMilli+30*3_600_000, startUnixMilli+31*3_600_000)
		require.Zero(t, energy)
		require.True(t, isComplete)
		s.now = s.now.Add(shortRetention.Readings + time.Hour)
		s.writeCheckpoint() // The readings before the outage expire.
	}
}

func TestRegistersBoundAGapWithoutReadings(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	site.advanceTime(20 * time.Minute)
	site.Discharged += 500
	site.BootID, site.Sequence = 2, 0
	readings := site.takeReadings(10, 0)
	s.applyReadings(0, Live, readings[1:]...)
	require.False(t, s.readValue(10*time.Minute).IsFinal, "the spool may hold readings of the earlier boot")
	s.applyReadings(0, Backlog, readings[0])
	value := s.readValue(10 * time.Minute)
	require.Equal(t, []bool{false, true}, []bool{value.IsKnown, value.IsFinal})
	s.requireRange(60_000, 600_000, 500, 1_600, false) // The last command may have run for 8 s more.
	energy, _ := s.readEnergy(startUnixMilli+20_000, startUnixMilli+600_000)
	require.EqualValues(t, 500, energy)
}

func TestTimeBeforeTheFirstReadingIsKnownOnlyWithTheStartOfABoot(t *testing.T) {
	s, site := openTestStore(t, vfs.NewMem(), "store", shortRetention), newScriptedSite()
	readings := site.takeReadings(100, 360_000)
	s.applyReadings(0, Live, readings[20:50]...)
	require.False(t, s.readValue(time.Second).IsKnown)
	s.applyReadings(0, Backlog, readings[:20]...)
	require.True(t, s.readValue(time.Second).IsKnown)
	s.writeCheckpoint()
	s.now = s.now.Add(shortRetention.Readings + time.Hour)
	s.applyReadings(0, Live, readings[50:]...)
	s.writeCheckpoint()
	value := s.readValue(time.Minute)
	require.Equal(t, []bool{false, true}, []bool{value.IsKnown, value.IsExpired})
}

// The site discharges from 100 s to 120 s. At 200 s, calendar time steps back by 151 s.
func TestRepeatedTimeKeepsTheEnergyOfItsFirstPass(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(50, 0)...)
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	s.applyReadings(0, Live, site.takeReadings(40, 0)...)
	site.advanceTime(-151 * time.Second)
	s.applyReadings(0, Live, site.takeReadings(200, 0)...)
	for period, expected := range map[[2]int64]units.WattHours{{60, 100}: 0, {100, 111}: 1_100, {90, 130}: 2_000} {
		energy, isComplete := s.readEnergy(startUnixMilli+1000*period[0], startUnixMilli+1000*period[1])
		require.Equal(t, expected, energy, "from %d s to %d s", period[0], period[1])
		require.False(t, isComplete)
		bounds := s.readRange(startUnixMilli+1000*period[0], startUnixMilli+1000*period[1])
		require.True(t, bounds.Low <= expected && expected <= bounds.High, "%+v", bounds)
	}
}

func TestUsageSeparatesGapsAndIslands(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyEntry(encodeAdjustmentStart(1))
	readings := site.takeReadings(460, 360_000)
	for index := 10; index < 15; index++ {
		readings[index].Flags = wire.FlagIslanded
	}
	listAdjustments := func() (adjustments []units.WattHours) {
		usage, err := s.listUsage(0, allTime, nil)
		require.NoError(t, err)
		return []units.WattHours{usage[0].Island, usage[len(usage)-1].Gap.Discharged}
	}
	s.applyReadings(0, Live, slices.Concat(readings[:100], readings[455:])...)
	for range 2 {
		require.Equal(t, []units.WattHours{1_000, 71_200}, listAdjustments())
		s.writeCheckpoint()
	}
	s.applyReadings(0, Backlog, readings[100:455]...)
	require.Equal(t, []units.WattHours{1_000, 0}, listAdjustments())
}

func TestReadingsOfEvictedRunsAddNoEnergyAgain(t *testing.T) {
	fs, site := vfs.NewMem(), newScriptedSite()
	s, readings := openTestStore(t, fs, "store", Retention{}), site.takeReadings(3*(maxRunCount+50), 360_000)
	s.applyEntry(encodeAdjustmentStart(1))
	for index := range readings {
		if index%3 != 1 { // Each gap ends a run.
			s.applyReadings(0, Backlog, readings[index])
		}
	}
	s.writeCheckpoint()
	expected := s.getSiteSummary(0).Lifetime
	_, err := s.Load()
	require.NoError(t, err)
	s.applyReadings(0, Backlog, readings...)
	require.Equal(t, expected, s.getSiteSummary(0).Lifetime)
	require.Equal(t, readings[len(readings)-1].Discharged-readings[0].Discharged, expected.Discharged)
}

func TestExtentShowsAnOutstandingBacklog(t *testing.T) {
	s, readings := openMemoryStore(t), newScriptedSite().takeReadings(760, 0)
	s.applyReadings(0, Live, slices.Concat(readings[:200], readings[455:460])...)
	older := TimeRange{startUnixMilli + 300_000, startUnixMilli + 1_200_000}
	require.Equal(t, []TimeRange{older}, s.getUsageVersion(0, s.getRunIndex).Extent.Backlogs)
	s.applyReadings(0, Live, readings[755:]...)
	newer := TimeRange{startUnixMilli + 900_000, startUnixMilli + 1_800_000}
	require.Equal(t, []TimeRange{older, newer}, s.getUsageVersion(0, s.getRunIndex).Extent.Backlogs)
	s.applyReadings(0, Backlog, readings[200:455]...)
	s.applyReadings(0, Backlog, readings[460:755]...)
	require.Empty(t, s.getUsageVersion(0, s.getRunIndex).Extent.Backlogs)
}

// The site discharges 100 Wh a second, and takes no reading from 60 s to 540 s.
func TestPauseBetweenAdjacentIntervalsIsAGap(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyEntry(encodeAdjustmentStart(1))
	before := site.takeReadings(30, 360_000)
	site.advanceTime(480 * time.Second)
	site.Discharged += 48_000
	after := site.takeReadings(100, 360_000)
	s.applyReadings(0, Live, slices.Concat(before, after)...)
	s.applyReadings(1, Live, slices.Concat(before, after[3:])...)
	s.applyReadings(1, Backlog, after[:3]...)
	for site := range units.SiteIndex(2) {
		usage, err := s.listUsage(site, allTime, nil)
		require.NoError(t, err)
		require.LessOrEqual(t, int(usage[1].Discharged-usage[1].Gap.Discharged), 30_000)
		require.Equal(t, []Energy{{}, {Discharged: 48_200}, {}}, []Energy{usage[0].Gap, usage[1].Gap, usage[2].Gap})
	}
}

// The site discharges across the end of a day. Only its later day is written again.
func TestTotalsOutliveTheirReadings(t *testing.T) {
	s, site := openTestStore(t, vfs.NewMem(), "store", Retention{Totals: time.Minute}), newScriptedSite()
	midnight := (startUnixMilli/totalsPeriod.Milliseconds() + 1) * totalsPeriod.Milliseconds()
	site.CorrectedUnixMilli = midnight - 400_000
	s.applyReadings(0, Live, site.takeReadings(400, 360_000)...)
	for range 3 {
		s.advanceAndCheckpoint(time.Hour)
		energy, isComplete := s.readEnergy(midnight-350_000, midnight+10_000)
		require.EqualValues(t, 36_000, energy)
		require.True(t, isComplete)
	}
}

func TestValuesAreExpiredOnceTheTotalsHaveExpiredToo(t *testing.T) {
	s, site := openTestStore(t, vfs.NewMem(), "store", shortRetention), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(400, 360_000)...)
	s.writeCheckpoint()
	s.advanceAndCheckpoint(shortRetention.Totals + time.Hour)
	for _, offset := range []time.Duration{time.Minute, 7 * time.Minute} {
		require.True(t, s.readValue(offset).IsExpired, "at %v", offset)
	}
}

// A voter of an earlier release applies every entry before the first of adjustmentVersion, and replays start anywhere.
func TestAdjustmentsStartAtTheSameEntryOnEveryVoter(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Flags = wire.FlagIslanded
	readings := site.takeReadings(3*(maxRunCount+50), 360_000)
	s.applyReadings(0, Live, readings[:10]...)
	for index := 0; index < len(readings); index += 3 {
		s.applyReadings(1, Backlog, readings[index])
	}
	require.Empty(t, s.sites.findValue(1).countedUntil)
	s.applyEntry(encodeAdjustmentStart(1))
	s.writeCheckpoint()
	_, err := s.Load()
	require.NoError(t, err)
	s.applyReadings(0, Live, readings[10:15]...)
	require.Equal(t, LoadSamples{Sum: 5 * 360_000, Count: 5}, s.open.findValue(0).adjustments[0].load)
	var stored totalList
	require.NoError(t, s.sumTotals(&stored, getAdjustmentIndex(0), allTime, nil))
	require.Empty(t, stored)
	usage, err := s.listUsage(1, allTime, nil)
	require.NoError(t, err)
	require.Zero(t, usage[0].Gap)
}

// Calendar time steps back from 700 s to 250 s, and the site is cut off 10 s later.
func TestRepeatedTimeAwaitsTheBacklogOfItsSecondPass(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(350, 0)...)
	site.advanceTime(-450 * time.Second)
	readings := site.takeReadings(300, 360_000)
	for index, part := range [][]Reading{readings[:5], readings[290:], readings[5:290]} {
		s.applyReadings(0, Backlog, part...)
		require.True(t, s.readValue(255*time.Second).IsKnown)
		for _, offset := range []time.Duration{280 * time.Second, 500 * time.Second} {
			value, isComplete := s.readValue(offset), index == 2
			require.Equal(t, isComplete, value.IsKnown, "at %v after part %d", offset, index)
			require.Equal(t, isComplete, value.IsFinal, "at %v after part %d", offset, index)
		}
	}
}

func TestRebootEndsTheWaitForASecondPass(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(100, 0)...)
	site.advanceTime(-150 * time.Second)
	s.applyReadings(0, Live, site.takeReadings(5, 0)...)
	require.False(t, s.readValue(100*time.Second).IsFinal)
	site.advanceTime(time.Hour)
	site.BootID, site.Sequence = 2, 0
	s.applyReadings(0, Live, site.takeReadings(5, 0)...)
	require.True(t, s.readValue(100*time.Second).IsFinal)
}
