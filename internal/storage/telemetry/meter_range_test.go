package telemetry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// requireRange takes a period in milliseconds after startUnixMilli. Its range must be final, contain energy, and be at
// most maxWidth wide.
func (s *testStore) requireRange(from, to int64, energy, maxWidth units.WattHours, isExact bool) {
	s.t.Helper()
	bounds := s.readRange(startUnixMilli+from, startUnixMilli+to)
	require.True(s.t, bounds.Low <= energy && energy <= bounds.High, "%+v, expected %d Wh", bounds, energy)
	require.LessOrEqual(s.t, bounds.High-bounds.Low, maxWidth, "%+v", bounds)
	require.Equal(s.t, []bool{isExact, false}, []bool{bounds.IsExact, bounds.LacksReadings}, "%+v", bounds)
}

// An order of 360 kW runs from 20.5 s to 21.5 s, between the readings at 20 s and 22 s.
func TestRunBetweenTwoReadingsIsWithinItsRange(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1
	s.applyReadings(0, Live, site.takeReadings(10, 0)...)
	site.Discharged += 100
	s.applyReadings(0, Live, site.takeReadings(20, 0)...)
	s.requireRange(20_500, 21_500, 100, 102, true)
	s.requireRange(24_000, 40_000, 0, 0, true)
}

func TestReadingOfAnEvictedRunIsListedOnce(t *testing.T) {
	s, readings := openMemoryStore(t), newScriptedSite().takeReadings(2*maxRunCount+2, 360_000)
	s.applyEntry(encodeAdjustmentStart(1))
	for index := 0; index < len(readings); index += 2 {
		s.applyReadings(0, Backlog, readings[index])
	}
	expected := s.getSiteSummary(0).Lifetime
	s.applyReadings(0, Backlog, readings[0])
	redated := readings[2]
	redated.CorrectedUnixMilli += 60_000
	s.applyReadings(0, Backlog, redated)
	require.EqualValues(t, maxRunCount+3, s.getSiteSummary(0).ReadingCount, "saved rows")
	for _, limit := range []int{1, 7, MaxPageSize} {
		stored := s.readAllPages(ReadingQuery{Range: allTime, Limit: limit})
		require.Equal(t, maxRunCount+1, len(stored), "limit %d", limit)
		require.Equal(t, []Reading{readings[0], readings[2], readings[4]}, stored[:3])
	}
	require.Equal(t, expected, s.getSiteSummary(0).Lifetime)
}

// An idle battery's register dips by 500 Wh in the first reading after a restart, and the site does not flag it.
func TestDipAfterARestartIsWithinTheRange(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1_001
	s.applyReadings(0, Live, site.takeReadings(20, 0)...)
	site.BootID, site.Sequence, site.Discharged = 2, 0, 501
	s.applyReadings(0, Live, site.takeReadings(1, 0)...)
	site.Discharged = 1_001
	s.applyReadings(0, Live, site.takeReadings(30, 0)...)
	for _, period := range [][2]int64{{30_000, 60_000}, {30_000, 42_500}, {42_000, 60_000}} {
		s.requireRange(period[0], period[1], 0, 1_002, false)
	}
	s.requireRange(5_000, 20_000, 0, 0, true)
	s.requireRange(50_000, 70_000, 0, 0, true)
	require.EqualValues(t, 500, s.getSiteSummary(0).Lifetime.Discharged, "the totals keep the error")
}

func TestEnergyAcrossAMeterResetIsWithinTheRange(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1
	s.applyReadings(0, Live, site.takeReadings(20, 360_000)...)
	site.MeterEpoch, site.Discharged = site.MeterEpoch+1, 1
	s.applyReadings(0, Live, site.takeReadings(20, 360_000)...)
	s.requireRange(20_000, 60_000, 4_000, 2_500, false)
	s.requireRange(46_000, 60_000, 1_400, 1_000, true)
	require.EqualValues(t, 7_600, s.getSiteSummary(0).Lifetime.Discharged, "the totals omit the 2 s of the reset")
}

// A new host starts a meter epoch at the update of a slow register, which shows 3 kWh.
func TestJumpAtTheStartOfAnEpochIsWithinTheRange(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1
	s.applyReadings(0, Live, site.takeReadings(30, 0)...)
	site.MeterEpoch, site.Discharged = site.MeterEpoch+1, 3_001
	s.applyReadings(0, Live, site.takeReadings(30, 0)...)
	for _, energy := range []units.WattHours{0, 3_000} {
		s.requireRange(30_000, 90_000, energy, 5_200, false)
	}
	s.requireRange(70_000, 90_000, 0, 0, true)
}

// Calendar time steps by 20 s, at 41 s, and a trade of 360 kW has a run of 11 s on each side.
func TestEnergyAroundAClockStepIsWithinTheRange(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1
	s.applyReadings(0, Live, site.takeReadings(20, 360_000)...)
	site.advanceTime(20 * time.Second)
	s.applyReadings(0, Live, site.takeReadings(20, 360_000)...)
	s.requireRange(30_000, 41_000, 1_100, 500, false)
	s.requireRange(61_000, 72_000, 1_100, 800, false)
	s.requireRange(66_000, 80_000, 1_400, 1_000, true)
}

// An order of 90 kW runs from 225 s to 229 s, between two refreshes of both the power and the registers.
func TestRunBetweenTwoRefreshesOfThePowerIsWithinItsRange(t *testing.T) {
	s := openSlowRegisterStore(t, 0, 0, 2, func(second int64, reading *Reading) {
		if reading.Discharged = 1; second >= 232 {
			reading.Discharged = 101
		}
	})
	s.requireRange(225_000, 229_000, 100, 102, true)
}

// The registers are exact, and the idle power cycles through 0, 200, 400 and 600 W.
func TestVaryingPowerOffsetLeavesASaleExact(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 100, 2, func(second int64, reading *Reading) {
		reading.Power, reading.Charged = reading.Power+units.Watts(second%8*100), 1
	})
	s.requireRange(221_000, 251_000, 3_000, 700, true)
	require.InDelta(t, 3_000, int64(s.readRange(startUnixMilli+221_000, startUnixMilli+251_000).Estimate), 1)
}

// The site discharges 600 Wh in a gap of 10 s. Its readings do not show whether the grid or the building got them.
func TestDischargeInAGapMayBeABlackout(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1
	s.applyReadings(0, Live, site.takeReadings(30, 0)...)
	site.advanceTime(8 * time.Second)
	site.Discharged += 600
	s.applyReadings(0, Live, site.takeReadings(30, 0)...)
	for _, energy := range []units.WattHours{0, 600} {
		s.requireRange(30_000, 90_000, energy, 602, false)
	}
}

// The site discharges from 60 s to 80 s. Its own clock, which is 10 s behind, dates the readings from 66 s to 100 s.
func TestReadingsWithAnEstimatedTimeBoundNoPeriod(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1
	readings := slices.Concat(site.takeReadings(30, 0), site.takeReadings(10, 360_000), site.takeReadings(10, 0))
	for index := 32; index < len(readings); index++ {
		readings[index].Flags = wire.FlagTimeEstimated
		readings[index].CorrectedUnixMilli -= 10_000
	}
	site.BootID, site.Sequence = 2, 0
	s.applyReadings(0, Backlog, slices.Concat(readings, site.takeReadings(30, 0))...)
	s.requireRange(74_000, 80_000, 600, 700, false)
	s.requireRange(60_000, 80_000, 2_000, 2_002, false)
	s.requireRange(20_000, 45_000, 0, 0, true)
	s.requireRange(105_000, 130_000, 0, 0, true)
}

// The site's last reading is at 40 s, and it is retired at 50 s.
func TestInactiveSiteMayHaveRunUntilItsRetirement(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(20, 0)...)
	ranges, err := s.readRanges(RangeQuery{
		RatedPower: testRatedPower, IsInactive: true, InactiveFromUnixMilli: startUnixMilli + 50_000,
		Periods: []TimeRange{
			{startUnixMilli + 45_000, startUnixMilli + 90_000}, {startUnixMilli + 50_000, startUnixMilli + 90_000},
		},
	})
	require.NoError(t, err)
	require.Equal(t, []EnergyRange{{Low: -550, High: 550, LacksReadings: true}, {IsExact: true}}, ranges)
}

// A battery of 5 kW has exact registers. Its readings at 40 s and 42 s are equal because of a pause between them. A new
// connection dates the extra reading after 60 s before that one.
func TestEqualReadingsOfARunningBatteryLeaveItsPeriodsExact(t *testing.T) {
	const power units.Watts = 5_400
	s, site := openMemoryStore(t), newScriptedSite()
	readings := site.takeReadings(20, power)
	site.Discharged -= power.For(2 * time.Second)
	readings = append(readings, site.takeReadings(10, power)...)
	site.Sequence++
	extra := site.Reading
	extra.CorrectedUnixMilli -= 400
	s.applyReadings(0, Live, slices.Concat(readings, []Reading{extra}, site.takeReadings(30, power))...)
	for period, expected := range map[TimeRange]units.WattHours{{20_000, 40_000}: 30, {44_000, 60_000}: 24, {60_000, 80_000}: 30} {
		period = TimeRange{startUnixMilli + period.FromUnixMilli, startUnixMilli + period.ToUnixMilli}
		ranges, err := s.readRanges(RangeQuery{RatedPower: 30 * units.Kilowatt, Periods: []TimeRange{period}})
		require.NoError(t, err)
		require.True(t, ranges[0].IsExact, "%+v", ranges[0])
		require.True(t, ranges[0].Low <= expected && expected <= ranges[0].High, "%+v", ranges[0])
		// The pause has the readings of a register that begins to lag by 2 s.
		require.InDelta(t, int64(expected), int64(ranges[0].Estimate), float64(power.For(2*time.Second)))
	}
}
