package earnings

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

func listEarnings(
	inputs *economics.Inputs,
	readUsage telemetry.UsageReader,
	busyTime *atomic.Int64,
) ([]Earnings, error) {
	sites := make([]Earnings, len(inputs.Sites))
	storeResult := func(position int, result Earnings) { sites[position] = result }
	return sites, computeEarnings(inputs, economicstest.Time, nil, readUsage, busyTime, storeResult)
}

func TestEnergyEarnsSavingsOrRevenueButNotBoth(t *testing.T) {
	inputs := economicstest.NewInputs(1)
	inputs.Time = economicstest.Time.Add(time.Hour)
	readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
		return 200, map[string]int64{"07-14 16:05": 120}[start.Format("01-02 15:04")]
	})
	for _, test := range []struct{ price, savings, revenue float64 }{{50, 10 * 0.09, 0}, {900, 0, 10 * 0.9}} {
		economicstest.SetPrices(inputs, 10, test.price)
		sites, err := listEarnings(inputs, readUsage, new(atomic.Int64))
		require.NoError(t, err)
		require.Equal(t, 10*units.KilowattHour, sites[0].Energy.Discharged)
		require.InDelta(t, test.savings, sites[0].BillWithoutBattery-sites[0].BillWithBattery, 1e-6)
		require.InDelta(t, test.revenue, sites[0].Revenue, 1e-6)
	}
}

func TestEnergyOfAGapSetsNoDemandPeak(t *testing.T) {
	inputs := economicstest.NewInputs(1)
	readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
		if start.Day() == 12 {
			return -1, 0
		}
		// The first reading after the gap brings the 300 kWh that the 200 kW battery charged during it.
		return 100, map[string]int64{"07-13 00:00": -3600}[start.Format("01-02 15:04")]
	})
	sites, err := listEarnings(inputs, readUsage, new(atomic.Int64))
	require.NoError(t, err)
	require.Equal(t, 300*units.KilowattHour, sites[0].Energy.Charged-sites[0].Energy.Discharged)
	require.InDelta(t, sites[0].BillWithoutBattery, sites[0].BillWithBattery, 1e-6)
}

func TestDischargeThatIsNotSoldIsBilledOrNetted(t *testing.T) {
	f := newSiteFixture(t)
	f.inputs.Saved.Terms[0].Tariff, f.inputs.Saved.Prices[0] = "sample", buildPriceBook(1)
	usage := f.addUsage(july, july.Add(5*time.Minute), 10_000)
	usage.Charged, usage.Load.Sum = 3_000, 150*60_000
	site := f.updateReport()
	require.Equal(t, []units.WattHours{2_000, 5_000, 3_000}, []units.WattHours{site.Sold, site.Billed, site.Netted})
}
