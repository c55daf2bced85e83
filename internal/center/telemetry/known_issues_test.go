package telemetry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// An order of 360 kW runs from 20.5 s to 21.5 s, between the readings at 20 s and 22 s.
func TestKnownIssueTwoStepsBetweenReadingsShiftEnergy(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(10, 0)...)
	site.Discharged += 100
	s.applyReadings(0, Live, site.takeReadings(10, 0)...)
	energy, _ := s.readEnergy(startUnixMilli+20_500, startUnixMilli+21_500)
	expectedfailure.Run(t, "energy of the order", func(t require.TestingT) {
		require.EqualValues(t, 100, energy, "energy of the order")
	})
}

func TestKnownIssueReadingOfAnEvictedRunIsListedTwice(t *testing.T) {
	s, readings := openMemoryStore(t), newScriptedSite().takeReadings(2*maxRunCount+2, 0)
	for index := 0; index < len(readings); index += 2 {
		s.applyReadings(0, Backlog, readings[index])
	}
	s.applyReadings(0, Backlog, readings[0])
	stored := s.readAllPages(ReadingQuery{Range: allTime, Limit: MaxPageSize})
	expectedfailure.Run(t, "count of stored readings", func(t require.TestingT) {
		require.Equal(t, maxRunCount+1, len(stored), "count of stored readings")
	})
}

// The register dips by 500 Wh in the first reading after a restart, and the site does not flag it.
func TestKnownIssueDipAtTheEdgeOfAGapStaysInTheTotals(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	site.Discharged = 1_000
	s.applyReadings(0, Live, site.takeReadings(10, 0)...)
	site.BootID, site.Sequence, site.Discharged = 2, 0, 500
	s.applyReadings(0, Live, site.takeReadings(1, 0)...)
	site.Discharged = 1_000
	s.applyReadings(0, Live, site.takeReadings(10, 0)...)
	expectedfailure.Run(t, "energy of an idle battery", func(t require.TestingT) {
		require.Zero(t, s.getSiteSummary(0).Lifetime, "energy of an idle battery")
	})
}

func TestKnownIssueEnergyAcrossAMeterResetIsNotCounted(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	site.MeterEpoch, site.Discharged = site.MeterEpoch+1, 0
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	expectedfailure.Run(t, "energy of 38 s", func(t require.TestingT) {
		require.EqualValues(t, 3_800, s.getSiteSummary(0).Lifetime.Discharged, "energy of 38 s")
	})
}

// Calendar time steps by 20 s, at 21 s, and a trade of 360 kW has a run of 11 s on each side.
func TestKnownIssueEnergyAroundAClockStepLiesInSkippedTime(t *testing.T) {
	s, site := openMemoryStore(t), newScriptedSite()
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	site.advanceTime(20 * time.Second)
	s.applyReadings(0, Live, site.takeReadings(10, 360_000)...)
	before, _ := s.readEnergy(startUnixMilli+10_000, startUnixMilli+21_000)
	after, _ := s.readEnergy(startUnixMilli+41_000, startUnixMilli+52_000)
	expectedfailure.Run(t, "energy of both runs", func(t require.TestingT) {
		require.EqualValues(t, 2_200, before+after, "energy of both runs")
	})
}

// An order of 90 kW runs from 225 s to 229 s, between two refreshes of both the power and the registers. At a site of
// 360 kW, its update is that of a run of 1 s just before 232 s.
func TestKnownIssueTradeBetweenTwoRefreshesOfThePowerIsSettledAtZero(t *testing.T) {
	s := openSlowRegisterStore(t, 0, 0, 2, func(second int64, reading *Reading) {
		if second >= 232 {
			reading.Discharged = 100
		}
	})
	energy, isComplete := s.readEnergy(startUnixMilli+225_000, startUnixMilli+229_000)
	expectedfailure.Run(t, "energy of the order", func(t require.TestingT) {
		require.True(t, energy == 100 || !isComplete, "energy of the order")
	})
}

// The readings equal those of a battery that discharges 200 W at a slow discharge register.
func TestKnownIssuePowerOffsetMakesAChargeEstimated(t *testing.T) {
	_, uncertainty := readRunEnergy(t, -200_000, 200, 281, 2)
	expectedfailure.Run(t, "uncertainty of exact registers", func(t require.TestingT) {
		require.Zero(t, uncertainty, "uncertainty of exact registers")
	})
}

// The battery never rests, so the readings equal those of an exact register and a power offset of 900 W.
func TestKnownIssueUninterruptedLowDischargeIsTakenForAPowerOffset(t *testing.T) {
	energy, isComplete := readLowDischarge(t, 200_000, 900)
	expectedfailure.Run(t, "energy of the low discharge", func(t require.TestingT) {
		require.True(t, energy >= 6 || !isComplete, "energy of the low discharge")
	})
}

// The registers are exact, and the idle power cycles through 0, 200, 400 and 600 W.
func TestKnownIssueVaryingPowerOffsetMakesASaleEstimated(t *testing.T) {
	s := openSlowRegisterStore(t, 360_000, 100, 2, func(second int64, reading *Reading) {
		reading.Power += units.Watts(second % 8 * 100)
	})
	energy, isComplete := s.readEnergy(startUnixMilli+221_000, startUnixMilli+251_000)
	require.InDelta(t, 3_000, int64(energy), 100)
	expectedfailure.Run(t, "sale at exact registers", func(t require.TestingT) {
		require.True(t, isComplete, "sale at exact registers")
	})
}
