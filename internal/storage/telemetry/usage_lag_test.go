package telemetry

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// listGridEnergies returns, for each interval in timeRange, the net energy outside islands.
func (s *testStore) listGridEnergies(timeRange TimeRange) (energies []units.WattHours) {
	intervals, err := s.listUsage(0, timeRange, nil)
	require.NoError(s.t, err)
	for _, usage := range intervals {
		energies = append(energies, usage.GetNet()-usage.Island)
	}
	return energies
}

// openBlackoutStore has a blackout that ends at 251 s, and a register that shows its energy in the next interval.
func openBlackoutStore(t *testing.T) *testStore {
	return openRegisterStore(t, func(second int64, reading *Reading) {
		if 221 < second && second < 251 {
			reading.Power, reading.Flags = 360_000, wire.FlagIslanded
		}
		if second >= 310 {
			reading.Discharged = 3_000
		}
	})
}

func TestUpdateAfterABlackoutIsNotSold(t *testing.T) {
	require.Equal(t, make([]units.WattHours, 8), openBlackoutStore(t).listGridEnergies(allTime))
}

// The month starts at 300 s, between the blackout and its update.
func TestUpdateAfterTheStartOfAMonthIsUnsampled(t *testing.T) {
	intervals, err := openBlackoutStore(t).listUsage(0, TimeRange{startUnixMilli + 300_000, allTime.ToUnixMilli}, nil)
	require.NoError(t, err)
	require.Equal(t, Energy{Discharged: 3_000}, intervals[0].Energy)
	require.Equal(t, intervals[0].Energy, intervals[0].Unsampled)
}

// The battery runs at 360 kW from 420 s to 1,320 s, and reports 5% more.
func TestUsageOfASlowRegisterFollowsThePower(t *testing.T) {
	for _, updateSeconds := range []int64{10, 60, 290, 600, 840} {
		for _, direction := range registerDirections {
			s := openRegisterStore(t, func(second int64, reading *Reading) {
				if 420 <= second && second < 1320 {
					reading.Power = 378_000 * units.Watts(direction)
				}
				var registers Energy
				runSeconds := min(max(second-second%updateSeconds, 420), 1320) - 420
				*direction.selectRegister(&registers) = units.WattHours(100 * runSeconds)
				reading.Charged, reading.Discharged = registers.Charged, registers.Discharged
			})
			sign := units.WattHours(direction)
			expected := []units.WattHours{0, sign * 18_000, sign * 30_000, sign * 30_000, sign * 12_000, 0, 0, 0}
			for range 2 {
				require.Equal(t, expected, s.listGridEnergies(allTime), "updates every %d s", updateSeconds)
				s.writeCheckpoint()
			}
		}
	}
}

func TestTotalsKeepAnUpdateInTheIntervalOfItsReading(t *testing.T) {
	totals, err := openBlackoutStore(t).listTotals(0, allTime)
	require.NoError(t, err)
	require.Equal(t, []IntervalTotal{{startUnixMilli + 300_000, Energy{Discharged: 3_000}}}, totals)
}

func TestUsageOfACurrentRegisterIgnoresThePower(t *testing.T) {
	s := openRegisterStore(t, func(second int64, reading *Reading) {
		reading.Power, reading.Discharged = units.Watts(1000*(second+1)), units.WattHours(10*(second-second%5))
	})
	require.Equal(t, []units.WattHours{2_950, 3_000, 3_000, 3_000, 3_000, 3_000, 3_000, 3_000},
		s.listGridEnergies(allTime))
}

// The battery runs at 360 kW for 30 minutes, with an update every minute. The site takes no reading from 600 s to 1,200 s.
func TestGapOfASlowRegisterKeepsItsEnergy(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyEntry(encodeAdjustmentStart(1))
	for second := int64(0); second < 2100; second += 2 {
		if second < 600 || second >= 1200 {
			site.Sequence, site.CorrectedUnixMilli = site.Sequence+1, startUnixMilli+1000*second
			site.Power, site.Discharged = 0, units.WattHours(100*min(second-second%60, 1800))
			if second < 1800 {
				site.Power = 360_000
			}
			s.applyReadings(0, Live, site.Reading)
		}
	}
	usage, err := s.listUsage(0, allTime, nil)
	require.NoError(t, err)
	for _, interval := range usage {
		require.LessOrEqual(t, interval.Discharged-interval.Gap.Discharged, units.WattHours(30_000))
	}
	require.InDelta(t, 60_000, int64(usage[2].Gap.Discharged), 0)
}

func TestRedistributionKeepsTheSumOfEachRegister(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawEnergy := func(limit units.WattHours) units.WattHours {
		return units.WattHours(random.Int64N(2) * random.Int64N(int64(limit)+1))
	}
	sumEnergy := func(usage []IntervalUsage) (sum Energy) {
		for _, interval := range usage {
			sum = sum.add(interval.Energy)
			require.False(t, interval.Gap.exceeds(interval.Energy))
		}
		return sum
	}
	for range 2000 {
		var usage []IntervalUsage
		var samples totalList
		for interval := int64(0); interval < 30; interval += 1 + int64(drawEnergy(3)) {
			energy := Energy{drawEnergy(5000), drawEnergy(5000)}
			usage = append(usage, IntervalUsage{
				IntervalTotal: IntervalTotal{getIntervalRange(interval).FromUnixMilli, energy},
				Gap:           Energy{drawEnergy(energy.Charged), drawEnergy(energy.Discharged)},
			})
			for range drawEnergy(150) {
				samples.addPowerSample(interval, units.Watts(drawEnergy(300_000)-50_000), random.IntN(3) == 0)
			}
		}
		expectedSum, expectedGap := sumEnergy(usage), usage[0].Gap
		redistributeUpdates(usage, samples)
		require.Equal(t, expectedSum, sumEnergy(usage))
		require.Equal(t, expectedGap, usage[0].Gap)
	}
}
