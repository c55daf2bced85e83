package telemetry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var testBattery = Battery{Capacity: 600_000, MaxPower: 360_000}

// sumUsage returns the energy of site 0 with its epoch gaps, and whether one of those has an unknown energy.
func (s *testStore) sumUsage() (sum Energy, hasUnknownGap bool) {
	intervals, err := s.listUsage(0, allTime, nil)
	require.NoError(s.t, err)
	for _, usage := range intervals {
		usage.AddEpochGaps(testBattery)
		sum, hasUnknownGap = sum.add(usage.Energy), hasUnknownGap || len(usage.EpochGaps) > 0
	}
	return sum, hasUnknownGap
}

func (s *scriptedSite) restartInNewEpoch(downtime time.Duration, change Energy) {
	s.advanceTime(downtime)
	s.BootID, s.Sequence, s.MeterEpoch = s.BootID+1, 0, s.MeterEpoch+1
	s.Charged, s.Discharged = s.Charged+change.Charged, s.Discharged+change.Discharged
}

func TestLongDowntimeKeepsTheEnergyOfARecharge(t *testing.T) {
	for name, test := range map[string]struct {
		change, expected Energy
		isUnknown        bool
	}{
		"recharge":               {Energy{30_000, 0}, Energy{30_000, 0}, false},
		"blackout":               {Energy{0, 50_000}, Energy{0, 50_000}, false},
		"idle battery":           {Energy{}, Energy{}, false},
		"reset":                  {Energy{-100, 50_000}, Energy{}, true},
		"more than one recharge": {Energy{40_000, 0}, Energy{}, true},
		"more than the power":    {Energy{0, 200_000}, Energy{}, true},
	} {
		s, site := openMemoryStore(t), newScriptedSite()
		site.Charged = 100
		s.applyReadings(0, Live, site.takeReadings(10, 0)...)
		site.restartInNewEpoch(10*time.Minute, test.change)
		s.applyReadings(0, Live, site.takeReadings(10, 0)...)
		for range 2 {
			sum, hasUnknownGap := s.sumUsage()
			require.Equal(t, test.expected, sum, name)
			require.Equal(t, test.isUnknown, hasUnknownGap, name)
			s.expireReadings()
		}
	}
}

func TestEnergyAcrossARestartIsUnknownAtASharedInverter(t *testing.T) {
	gap, battery := EpochGap{TimeRange{0, TotalInterval.Milliseconds()}, Energy{0, 1000}, true, Energy{}}, testBattery
	for isShared, expected := range map[bool]Energy{false: gap.registerChange, true: {}} {
		battery.IsShared = isShared
		energy, isContinuous := gap.EstimateEnergy(battery)
		require.Equal(t, expected, energy)
		require.Equal(t, !isShared, isContinuous)
	}
}

// A spare controller starts in its own epoch. The first one continues beside it, or resumes its epoch afterwards.
func TestEnergyBesideASpareControllerIsInNoEpochGap(t *testing.T) {
	for _, skipsReadings := range []bool{false, true} {
		s, site := openMemoryStore(t), newScriptedSite()
		readings := site.takeReadings(100, 360_000)
		spare := [2]Reading{readings[40], readings[41]}
		for index := range spare {
			spare[index].BootID, spare[index].Sequence, spare[index].MeterEpoch = 9, uint64(index+1), 9
		}
		if skipsReadings {
			readings = append(readings[:20], readings[60:]...)
		}
		s.applyReadings(0, Live, append(readings, spare[:]...)...)
		sum, _ := s.sumUsage()
		require.Equal(t, s.getSiteSummary(0).Lifetime, sum, "skipsReadings %v", skipsReadings)
	}
}

// Each history has six boots, whose readings arrive in random order. The battery runs in each downtime.
func TestEpochGapsRecoverTheEnergyOfRandomDowntimes(t *testing.T) {
	for seed := range uint64(400) {
		random, s, site := rand.New(rand.NewPCG(seed, 0)), openMemoryStore(t), newScriptedSite()
		site.Charged, site.Discharged = 1e6, 1e6
		var expected Energy
		var readings []Reading
		hasReset := false
		drawEnergy := func(seconds int) Energy {
			energy := units.WattHours(seconds * (random.IntN(201) - 100))
			return Energy{max(-energy, 0), max(energy, 0)}
		}
		for boot := range 6 {
			if seconds := 31 + random.IntN(260); boot > 0 {
				change := drawEnergy(seconds)
				site.restartInNewEpoch(time.Duration(seconds)*time.Second, change)
				expected = expected.add(change)
				if !hasReset && seed%2 == 1 && random.IntN(4) == 0 {
					site.Charged, site.Discharged, hasReset = 0, 0, true
				}
			}
			for index := range 2 + random.IntN(200) {
				if index > 0 {
					change := drawEnergy(2)
					site.Charged, site.Discharged = site.Charged+change.Charged, site.Discharged+change.Discharged
					expected = expected.add(change)
				}
				site.advanceTime(lease.ReportInterval)
				site.Sequence++
				readings = append(readings, site.Reading)
			}
		}
		random.Shuffle(len(readings), func(a, b int) { readings[a], readings[b] = readings[b], readings[a] })
		s.applyReadings(0, Backlog, readings...)
		sum, hasUnknownGap := s.sumUsage()
		require.Equal(t, hasReset, hasUnknownGap, "seed %d", seed)
		if hasReset {
			require.False(t, sum.exceeds(expected), "seed %d: counted %v of %v", seed, sum, expected)
		} else {
			require.Equal(t, expected, sum, "seed %d", seed)
		}
	}
}
