package dst

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// findPrice returns the price of a kilowatt-hour in region at the given time.
func (r *awardRun) findPrice(region string, at time.Time) (float64, bool) {
	for _, sent := range r.requests {
		if update := sent.change.Economics; update != nil && update.SetPrices != nil &&
			update.SetPrices.Region == region {
			return *update.SetPrices.PerMWh[at.Sub(update.SetPrices.Start.Time())/loadStep] / 1000, true
		}
	}
	return 0, false
}

// siteEarnings sums what sites have earned.
type siteEarnings struct {
	// savings and revenue follow the rules of the report on earnings.
	savings, revenue float64
	// marketValue prices all battery energy at the market, and peakKW sums the highest imports in a quarter hour.
	marketValue, peakKW float64
}

// measureEarnings runs for the time of the award, and settles the true power of the sites outside region.
func (r *awardRun) measureEarnings(t *testing.T, region string, hasAward bool) (sum siteEarnings) {
	t.Helper()
	const stepCount = telemetry.TotalInterval / awardValueInterval
	slotCount := int(*awardTime / telemetry.TotalInterval)
	batteriesKW := make([][]float64, len(r.sites))
	for index := range batteriesKW {
		batteriesKW[index] = make([]float64, slotCount)
	}
	for slot := range slotCount {
		for range stepCount {
			if hasAward {
				r.sendValue()
			}
			r.runFor(awardValueInterval)
			for index, h := range r.sites {
				batteriesKW[index][slot] += h.battery.ComputeState().Power.KW() / float64(stepCount)
			}
		}
	}
	for index, h := range r.sites {
		if h.definition.Region != region {
			r.settleSite(t, units.SiteIndex(index), batteriesKW[index], &sum)
		}
	}
	return sum
}

// settleSite adds the earnings of one site to sum. batteryKW has a power for each telemetry.TotalInterval of the award.
func (r *awardRun) settleSite(t *testing.T, index units.SiteIndex, batteryKW []float64, sum *siteEarnings) {
	t.Helper()
	const step, slotsPerPeak = telemetry.TotalInterval, int(loadStep / telemetry.TotalInterval)
	definition := &r.sites[index].definition
	rates, err := tariff.Parse(examples.Tariff, "")
	require.NoError(t, err)
	location, err := time.LoadLocation(*definition.Terms.TimeZone)
	require.NoError(t, err)
	start := r.start.Time().In(location)
	calendar := planner.NewCalendar(rates, start, step, len(batteryKW), func(at time.Time) (float64, bool) {
		return r.findPrice(definition.Region, at)
	})
	var loadKW []float64
	importsKW := make([]float64, len(batteryKW)/slotsPerPeak+1)
	for slot, interval := range calendar.Intervals {
		loadKW = append(loadKW, r.loads[index].GetLoad(interval.Start).KW())
		importsKW[slot/slotsPerPeak] += (loadKW[slot] - batteryKW[slot]) / float64(slotsPerPeak)
		sum.marketValue += batteryKW[slot] * step.Hours() * interval.PricePerKWh
	}
	computeBill := func(gridKW []float64) (cost float64) {
		for _, usage := range rates.MeasureMonths(series.Series{Start: start, Step: step, Values: gridKW}) {
			cost += rates.ComputeAccruedCost(tariff.Carryover{}, usage)
		}
		return cost
	}
	settled := planner.Settle(calendar, loadKW, batteryKW)
	sum.savings += computeBill(loadKW) - computeBill(settled.BilledKW)
	sum.revenue, sum.peakKW = sum.revenue+settled.Revenue, sum.peakKW+slices.Max(importsKW)
}

// Without the award, the same sites follow only their plans.
func TestSitesOutsideAnAwardKeepTheirSavings(t *testing.T) {
	t.Parallel()
	const region = "region-1"
	var earnings [2]siteEarnings
	for index, hasAward := range []bool{false, true} {
		_, err := runScript(Day, *firstSeed, nil, func(s *simulation) {
			earnings[index] = startAwardRun(t, s, region, hasAward).measureEarnings(t, region, hasAward)
		})
		require.NoError(t, err)
	}
	t.Logf("without and with the award: %+v", earnings)
	planned, kept := earnings[0], earnings[1]
	subtractPercent := func(value float64) float64 { return value - math.Abs(value)/100 }
	require.GreaterOrEqual(t, kept.savings+kept.revenue, subtractPercent(planned.savings+planned.revenue),
		"savings and revenue")
	require.GreaterOrEqual(t, kept.marketValue, subtractPercent(planned.marketValue), "market value")
	require.LessOrEqual(t, kept.peakKW, planned.peakKW*1.01, "summed peaks")
}
