package telemetry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// openRegisterStore has 40 minutes of idle readings, to each of which it applies edit.
func openRegisterStore(t *testing.T, edit func(second int64, reading *Reading)) *testStore {
	s := openMemoryStore(t)
	s.applyEntry(encodeAdjustmentStart(1))
	for second := int64(0); second < 2400; second += 2 {
		reading := Reading{CorrectedUnixMilli: startUnixMilli + 1000*second}
		reading.Sequence = uint64(second/2 + 1)
		edit(second, &reading)
		s.applyReadings(0, Live, reading)
	}
	return s
}

// The battery runs from 21 s to 51 s, time steps back at 100 s, and the register is updated at 180 s.
func TestUpdateAfterAStepBackIsSettledOnce(t *testing.T) {
	s := openRegisterStore(t, func(second int64, reading *Reading) {
		if 21 < second && second < 51 {
			reading.Power = 360_000
		}
		if second >= 100 {
			reading.CorrectedUnixMilli -= 15_000
		}
		if second >= 180 {
			reading.Discharged = 3_000
		}
	})
	s.requireEnergies(map[[2]int64]int{{21, 51}: 3_000, {60, 90}: 0, {90, 150}: 0, {150, 200}: 0, {10, 2000}: 3_000})
}

// openCoarseRegisterStore has a register that counts whole kWh. Each of two runs, 30 minutes apart, discharges 800 Wh.
func openCoarseRegisterStore(t *testing.T) *testStore {
	var discharged units.WattHours
	return openRegisterStore(t, func(second int64, reading *Reading) {
		if offset := second % 1800; 21 < offset && offset < 101 {
			reading.Power, discharged = 36_000, discharged+20
		}
		reading.Discharged = discharged - discharged%units.KilowattHour
	})
}

func TestRemainderOfACoarseRegisterIsSettledOnce(t *testing.T) {
	s := openCoarseRegisterStore(t)
	s.requireEnergies(map[[2]int64]int{
		{10, 110}: 800, {1810, 1910}: 800, {800, 1000}: 0, {1100, 1300}: 0, {1400, 1810}: 0,
	})
	energy, _ := s.readEnergy(startUnixMilli+10_000, startUnixMilli+1_910_000)
	require.InDelta(t, 1_600, int64(energy), 20, "energy of both runs, to within that of one reading")
}

// The period's last run, of 800 Wh, starts after 30 minutes. The register has a remainder of 800 Wh by then, of which
// a run at earlierStart, in seconds, gives 400 Wh. The period starts at 10 s.
func TestRemainderBeforeALongIdleStartIsSettledOnce(t *testing.T) {
	for earlierStart, expected := range map[int64]int{-100: 800, 21: 1_200, 621: 1_200, 1521: 1_200} {
		discharged := units.WattHours(400)
		if earlierStart < 0 {
			discharged = 800
		}
		s := openRegisterStore(t, func(second int64, reading *Reading) {
			if earlierStart < second && second < earlierStart+40 || 1821 < second && second < 1901 {
				reading.Power, discharged = 36_000, discharged+20
			}
			reading.Discharged = discharged - discharged%units.KilowattHour
		})
		energy, _ := s.readEnergy(startUnixMilli+10_000, startUnixMilli+1_910_000)
		require.EqualValues(t, expected, energy, "energy with an earlier run at %d s", earlierStart)
	}
}
