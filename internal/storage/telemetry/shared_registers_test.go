package telemetry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEnergyAcrossARestartIsUnknownIfAnotherSiteHasReportedItsRegisters(t *testing.T) {
	gapEnergy := Energy{0, 1800}
	for name, test := range map[string]struct {
		// registers and delay start the run of the other site, which reports gapEnergy.
		registers Energy
		delay     time.Duration
		isShared  bool
	}{
		"same inverter":            {Energy{100, 5000}, time.Minute, true},
		"other charge register":    {Energy{101, 5000}, time.Minute, false},
		"lower charge register":    {Energy{99, 5000}, time.Minute, false},
		"lower discharge register": {Energy{100, 4999}, time.Minute, false},
		"other discharge register": {Energy{100, 5001}, time.Minute, false},
		"later run":                {Energy{100, 5000}, time.Hour, false},
		"earlier run":              {Energy{100, 5000}, -time.Hour, false},
	} {
		s, site, other := openMemoryStore(t), newScriptedSite(), newScriptedSite()
		site.Charged, site.Discharged = 100, 5000
		s.applyReadings(0, Live, site.takeReadings(10, 0)...)
		site.restartInNewEpoch(10*time.Minute, gapEnergy)
		s.applyReadings(0, Live, site.takeReadings(10, 0)...)
		sum, _ := s.sumUsage()
		require.Equal(t, gapEnergy, sum, name)

		earlier := s.getUsageVersion(0, s.getRunIndex)
		other.Charged, other.Discharged = test.registers.Charged, test.registers.Discharged
		other.advanceTime(test.delay)
		s.applyReadings(1, Live, append(other.takeReadings(1, 0), other.takeReadings(9, 360_000)...)...)
		sum, hasUnknownGap := s.sumUsage()
		require.Equal(t, test.isShared, hasUnknownGap, name)
		require.Equal(t, test.isShared, sum == Energy{}, name)
		end := time.UnixMilli(site.CorrectedUnixMilli).AddDate(0, 1, 0)
		require.Equal(
			t,
			test.isShared,
			!s.getUsageVersion(0, s.getRunIndex).IsUnchangedSince(earlier, end),
			"version: %s",
			name,
		)
	}
}
