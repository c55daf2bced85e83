package earnings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// editFunc changes the reading at second, and returns false if the site does not take it.
type editFunc func(second int64, reading *telemetry.Reading) (isTaken bool)

// settleReadings settles a site of 360 kW with readings from 300 s before to 1,200 s after the start of July. It sells
// 6 kWh from 401 s. The report is that of 1,210 s.
func settleReadings(t *testing.T, editReading editFunc) (_ Earnings, uncertainty units.WattHours, isCertain bool) {
	var readings []telemetry.Reading
	var previous telemetry.Reading
	for second := int64(-300); second < 1200; second += 2 {
		reading := telemetry.Reading{CorrectedUnixMilli: july.UnixMilli() + 1000*second}
		addDischarge(&reading, second, 401, 461, 0)
		if editReading(second, &reading) {
			if reading.Sequence = 1; reading.BootID == previous.BootID {
				reading.Sequence += previous.Sequence
			}
			readings, previous = append(readings, reading), reading
		}
	}
	f := newSiteFixture(t)
	f.inputs.Sites[0].RatedPower, f.inputs.Time = 360_000, july.Add(1210*time.Second)
	f.usage = storeReadings(t, readings)
	site := f.updateReport()
	uncertainty, isCertain = site.GetUncertainty(f.report.ListCompleteness()[0])
	return site, uncertainty, isCertain
}

// addDischarge adds a run of 360 kW from startSecond to endSecond to the reading at second.
func addDischarge(reading *telemetry.Reading, second, startSecond, endSecond int64, flags wire.Flags) {
	reading.Discharged += units.WattHours(100 * units.LimitAmount(second-startSecond, endSecond-startSecond))
	if startSecond < second && second < endSecond {
		reading.Power, reading.Flags = 360_000, flags
	}
}

func TestTrueSaleLiesWithinTheUncertainty(t *testing.T) {
	for name, test := range map[string]struct {
		editReading                       editFunc
		expectedSold, expectedUncertainty units.WattHours
	}{
		"blackout in a gap within an interval": {func(second int64, reading *telemetry.Reading) bool {
			addDischarge(reading, second, 510, 516, 0)
			return second < 500 || second >= 520
		}, 6_000, 2_000},
		"blackout in a gap across intervals": {func(second int64, reading *telemetry.Reading) bool {
			addDischarge(reading, second, 890, 910, 0)
			return second < 880 || second >= 920
		}, 6_000, 2_000},
		"blackout in the interval of the sale": {func(second int64, reading *telemetry.Reading) bool {
			addDischarge(reading, second, 501, 511, wire.FlagIslanded)
			return true
		}, 6_000, 7_000},
		"update of a blackout before the month": {func(second int64, reading *telemetry.Reading) bool {
			if second >= 10 {
				reading.Discharged += 3_000
			}
			return true
		}, 6_000, 3_000},
		"slow register": {func(second int64, reading *telemetry.Reading) bool {
			if second < 700 {
				reading.Discharged = 0
			}
			return true
		}, 6_000, 6_000},
		"invalid readings of a shared inverter": {func(second int64, reading *telemetry.Reading) bool {
			if second >= 420 {
				reading.Flags = wire.FlagMeterInvalid
			}
			return true
		}, 6_000, 79_000},
		"reset in a gap": {func(second int64, reading *telemetry.Reading) bool {
			if second >= 480 {
				reading.BootID, reading.MeterEpoch, reading.Discharged = 1, 1, 0
			}
			return second < 420 || second >= 480
		}, 6_000, 7_700},
	} {
		site, uncertainty, isCertain := settleReadings(t, test.editReading)
		require.False(t, isCertain, name)
		require.Equal(t, test.expectedUncertainty, uncertainty, name)
		require.InDelta(t, int64(test.expectedSold), int64(site.Sold), float64(uncertainty), name)
	}
}

func TestEarningsAreCertainOnlyWithAllReadings(t *testing.T) {
	for missingSeconds, expected := range map[int64]bool{0: true, 2: true, 40: false} {
		site, uncertainty, isCertain := settleReadings(t, func(second int64, _ *telemetry.Reading) bool {
			return second < 700 || second >= 700+missingSeconds
		})
		require.Equal(t, expected, isCertain, "%d s are missing", missingSeconds)
		require.Zero(t, uncertainty, "the battery is idle in the gap")
		require.EqualValues(t, 6_000, site.Sold)
	}
}

func TestHoursWithoutReadingsMakeAMonthAnEstimate(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(time.Hour), 0)
	f.addUsage(july.Add(8*time.Hour), august, 0)
	site := f.updateReport()
	completeness := f.report.ListCompleteness()[0]
	_, isCertain := site.GetUncertainty(completeness)
	require.True(t, completeness.IsSufficient())
	require.False(t, isCertain)
}

// The controller is down from 700 s to 1,000 s. Its battery charges 5 kWh, and gives its building 2 kWh.
func TestEnergyAcrossARestartIsBoughtAndNotSold(t *testing.T) {
	site, uncertainty, _ := settleReadings(t, func(second int64, reading *telemetry.Reading) bool {
		if second >= 1000 {
			reading.BootID, reading.MeterEpoch, reading.Charged = 1, 1, 5_000
			reading.Discharged += 2_000
		}
		return second < 700 || second >= 1000
	})
	require.Equal(t, telemetry.Energy{Charged: 5_000, Discharged: 8_000}, site.Energy)
	require.EqualValues(t, 6_000, site.Sold)
	require.InDelta(t, 0.1, site.Revenue, 1e-9)
	require.EqualValues(t, 7_000+11_000, uncertainty, "the gap, and the 110 s that the newest interval lacks")
}

// The fleet's only site has readings from 40 s to 58 s, and the report is that of 120 s.
func TestSiteThatFallsSilentInItsFirstIntervalIsUncertain(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(5*time.Minute), 0).Load.Count = 10
	f.version.Extent.NewestUnixMilli = july.Add(58 * time.Second).UnixMilli()
	f.fleetStart, f.inputs.Time = july, july.Add(2*time.Minute)
	site := f.updateReport()
	uncertainty, _ := site.GetUncertainty(f.report.ListCompleteness()[0])
	require.Equal(t, f.inputs.Sites[0].RatedPower.For(time.Minute), uncertainty)
}
