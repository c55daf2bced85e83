package telemetry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// openSlowRegisterStore has 20 minutes of readings. The battery reports power from 221 s to 251 s and from 541 s to
// 661 s, and its register counts meteredPerSecond then, which it shows once in each updateSeconds.
func openSlowRegisterStore(t *testing.T, power units.Watts, meteredPerSecond, updateSeconds int64,
	edits ...func(second int64, reading *Reading),
) *testStore {
	s := openMemoryStore(t)
	for second := int64(0); second < 1200; second += 2 {
		reading, updatedAt := Reading{CorrectedUnixMilli: startUnixMilli + 1000*second}, second-second%updateSeconds
		reading.Sequence = uint64(second/2 + 1)
		for _, run := range [][2]int64{{221, 251}, {541, 661}} {
			reading.Discharged += units.WattHours((min(max(updatedAt, run[0]), run[1]) - run[0]) * meteredPerSecond)
			if run[0] <= second && second < run[1] {
				reading.Power = power
			}
		}
		if power < 0 {
			reading.Charged, reading.Discharged = reading.Discharged, 0
		}
		for _, edit := range edits {
			edit(second, &reading)
		}
		s.applyReadings(0, Live, reading)
	}
	return s
}

func TestSlowRegisterIsSettledAtTheTimeOfItsPower(t *testing.T) {
	for _, updateSeconds := range []int64{2, 10, 60, 180, 360, 840} {
		for _, sign := range []int64{-1, 1} {
			s := openSlowRegisterStore(t, units.Watts(sign*360_000), 100, updateSeconds)
			for period, expected := range map[[2]int64]int64{
				{221, 251}: 3_000, {260, 300}: 0, {300, 400}: 0, {541, 600}: 5_900, {600, 661}: 6_100,
				{541, 661}: 12_000, {670, 899}: 0, {10, 1100}: 15_000,
			} {
				values, err := s.readMeter(0, []int64{startUnixMilli + 1000*period[0], startUnixMilli + 1000*period[1]})
				require.NoError(t, err)
				start, end := values[0], values[1]
				require.EqualValues(
					t,
					sign*expected,
					end.Net-start.Net,
					"%v s, updated every %d s",
					period,
					updateSeconds,
				)
				require.True(t, start.IsFinal && end.IsFinal)
				bounds := s.readRange(startUnixMilli+1000*period[0], startUnixMilli+1000*period[1])
				require.True(t, int64(bounds.Low) <= sign*expected && sign*expected <= int64(bounds.High),
					"%+v in %v s, updated every %d s", bounds, period, updateSeconds)
			}
			_, isComplete := s.readEnergy(startUnixMilli+221_000, startUnixMilli+251_000)
			require.Equal(t, updateSeconds <= 10, isComplete, "updated every %d s", updateSeconds)
		}
	}
}

func TestReportedPowerAddsNothingToTheUpdateOfASlowRegister(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 50, 360)
	energy, _ := s.readEnergy(startUnixMilli+200_000, startUnixMilli+280_000)
	require.EqualValues(t, 1_500, energy)
}

// requireEnergies takes the expected energy by its period, in seconds.
func (s *testStore) requireEnergies(expected map[[2]int64]int) {
	s.t.Helper()
	for period, expectedEnergy := range expected {
		energy, _ := s.readEnergy(startUnixMilli+1000*period[0], startUnixMilli+1000*period[1])
		require.EqualValues(s.t, expectedEnergy, energy, "%v s", period)
	}
}

func TestUpdateAfterARebootIsSettledOnce(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 100, 360, func(second int64, reading *Reading) {
		if second >= 320 {
			reading.BootID, reading.MeterEpoch, reading.Sequence = 2, 2, reading.Sequence-160
		}
	})
	s.requireEnergies(map[[2]int64]int{{221, 251}: 3_000, {260, 300}: 0, {350, 370}: 0})
}

// The interval from 300 s to 600 s has neither power nor an update.
func TestPendingUpdateOutlastsAnIdleInterval(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 100, 720, func(second int64, reading *Reading) {
		if second > 500 {
			reading.Power, reading.Discharged = 0, min(reading.Discharged, 3_000)
		}
	})
	s.requireEnergies(map[[2]int64]int{{221, 251}: 3_000, {260, 300}: 0, {300, 600}: 0, {600, 900}: 0})
}

func TestUpdateAfterABlackoutLeavesOutTheIsland(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 100, 90, func(second int64, reading *Reading) {
		if 221 < second && second < 251 {
			reading.Flags = wire.FlagIslanded
		}
	})
	s.requireEnergies(map[[2]int64]int{{200, 260}: 0, {260, 280}: 0, {0, 300}: 0})
}

func TestShortRunBetweenTwoUpdatesIsSettled(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 100, 60, func(second int64, reading *Reading) {
		if second > 225 {
			reading.Power, reading.Discharged = 0, min(reading.Discharged, 400)
		}
	})
	s.requireEnergies(map[[2]int64]int{{221, 225}: 400, {230, 250}: 0})
}

// requireBoundedRun runs a battery at 200 kW for runSeconds from startSeconds. Its register has the given resolution,
// starts with a remainder, and is updated once in each updateSeconds. It returns the error of the run's energy.
func requireBoundedRun(t *testing.T, startSeconds, runSeconds, updateSeconds, remainder, resolution int64) int64 {
	const power = 200 * units.Kilowatt
	s, site := openMemoryStore(t), newScriptedSite()
	var readings []Reading
	for second := int64(0); second < 280; second += 2 {
		site.Sequence, site.CorrectedUnixMilli, site.Power = site.Sequence+1, startUnixMilli+1000*second, 0
		if startSeconds < second && second < startSeconds+runSeconds {
			site.Power = power
		}
		elapsed := units.LimitAmount(second-second%updateSeconds-startSeconds, runSeconds)
		energy := remainder + int64(power.For(time.Duration(elapsed)*time.Second))
		site.Discharged = units.WattHours(energy - energy%resolution)
		readings = append(readings, site.Reading)
	}
	s.applyReadings(0, Live, readings...)
	start := startUnixMilli + 1000*startSeconds
	values, err := s.readMeter(0, []int64{start, start + 1000*runSeconds})
	require.NoError(t, err)
	expected, bounds := power.For(time.Duration(runSeconds)*time.Second), s.readRange(start, start+1000*runSeconds)
	require.True(t, bounds.Low <= expected && expected <= bounds.High,
		"%+v for %d s from %d s, updated every %d s, remainder of %d Wh",
		bounds, runSeconds, startSeconds, updateSeconds, remainder)
	energyError := int64(values[1].Net - values[0].Net - expected)
	if bounds.IsExact {
		energyError = int64(bounds.Estimate - expected)
	}
	return energyError
}

func TestRegisterThatLagsBySecondsIsSettledWithoutBias(t *testing.T) {
	for _, updateSeconds := range []int64{3, 5, 7} {
		var errorSum, runCount int64
		for start := int64(21); start < 35; start++ {
			for _, runSeconds := range []int64{9, 30} {
				errorSum, runCount = errorSum+requireBoundedRun(t, start, runSeconds, updateSeconds, 0, 1), runCount+1
			}
		}
		require.InDelta(t, 0, errorSum/runCount, 55, "mean error with an update every %d s", updateSeconds)
	}
}

func TestCoarseAndSlowRegisterIsSettledWithinItsUncertainty(t *testing.T) {
	require.InDelta(t, 0, requireBoundedRun(t, 21, 34, 60, 0, 1000), 60)
	for start := int64(21); start < 81; start += 12 {
		for _, remainder := range []int64{0, 500, 990} {
			for _, runSeconds := range []int64{12, 34, 130} {
				requireBoundedRun(t, start, runSeconds, 60, remainder, 1000)
			}
		}
	}
}

// readRun runs a battery at power from 221 s to endSeconds. It reports idlePower otherwise, which its registers
// omit. They are updated once in each updateSeconds. It requires that the returned range contains the run's energy.
func readRun(t *testing.T, power, idlePower units.Watts, endSeconds, updateSeconds int64) EnergyRange {
	s := openSlowRegisterStore(t, 0, 0, 2, func(second int64, reading *Reading) {
		reading.Power = idlePower
		if 221 < second && second < endSeconds {
			reading.Power = power
		}
		elapsed := time.Duration(units.LimitAmount(second-second%updateSeconds-221, endSeconds-221)) * time.Second
		reading.Charged, reading.Discharged = max(-power, 0).For(elapsed), max(power, 0).For(elapsed)
	})
	bounds := s.readRange(startUnixMilli+221_000, startUnixMilli+1000*endSeconds)
	energy := power.For(time.Duration(endSeconds-221) * time.Second)
	require.True(
		t,
		bounds.Low <= energy && energy <= bounds.High,
		"%+v at %d W, idle at %d W",
		bounds,
		power,
		idlePower,
	)
	return bounds
}

func TestLowPowerBetweenTwoUpdatesIsWithinItsRange(t *testing.T) {
	for _, idlePower := range []units.Watts{0, -60} {
		for _, power := range []units.Watts{-900, 900} {
			bounds := readRun(t, power, idlePower, 281, 180)
			require.Less(t, int64(bounds.High-bounds.Low), int64(20))
		}
	}
}

func TestRunWithOneReadingBetweenTwoUpdatesIsSettled(t *testing.T) {
	for _, power := range []units.Watts{-360_000, 360_000} {
		require.Equal(t, power.For(2*time.Second), readRun(t, power, 0, 223, 60).Estimate)
	}
}

func TestPowerOffsetLeavesAFastRegisterExact(t *testing.T) {
	for _, power := range []units.Watts{-360_000, -200_000, -900, 900, 200_000, 360_000} {
		for _, offset := range []units.Watts{-300, 100, 200, 500} {
			bounds := readRun(t, power, offset, 281, 2)
			require.True(t, bounds.IsExact, "%d W, idle at %d W", power, offset)
			require.InDelta(t, int64(power/60), int64(bounds.Estimate), 1, "%d W, idle at %d W", power, offset)
		}
	}
}

// The battery runs at power from 181 s to 191 s, and at 900 W from 191 s to 221 s. Its registers are updated once 20 Wh
// are pending, so they omit the last run. With an idle power of 900 W, the readings equal those of a power offset.
func TestLowDischargeThatNoRegisterShowsIsWithinItsRange(t *testing.T) {
	for _, power := range []units.Watts{-200_000, 200_000} {
		for _, idlePower := range []units.Watts{-300, 0, 200, 900} {
			s := openSlowRegisterStore(t, 0, 0, 2, func(second int64, reading *Reading) {
				switch {
				case second < 181 || second > 221:
					reading.Power = idlePower
				case second < 191:
					reading.Power = power
				default:
					reading.Power = 900
				}
				elapsed := time.Duration(units.LimitAmount(second-181, 10)) * time.Second
				reading.Charged, reading.Discharged = max(-power, 0).For(elapsed), max(power, 0).For(elapsed)
			})
			s.requireRange(193_000, 221_000, 7, 12, true)
		}
	}
}
