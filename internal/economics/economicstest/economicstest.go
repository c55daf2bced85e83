// Package economicstest builds inputs and telemetry for the tests of plans and earnings.
package economicstest

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Time is Wednesday 09:01 in the time zone of the examples.
var Time = time.Date(2027, time.July, 14, 16, 1, 0, 0, time.UTC)

// NewInputs returns equal sites under the tariff of the examples.
func NewInputs(siteCount int) *economics.Inputs {
	inputs := &economics.Inputs{Time: Time, Regions: []string{"north"}, FleetSize: siteCount}
	inputs.Saved.Tariffs = []commercial.Tariff{{Name: "sample", Source: string(examples.Tariff)}}
	for index := range units.SiteIndex(siteCount) {
		inputs.Saved.Terms = append(inputs.Saved.Terms, commercial.Terms{
			Tariff: "sample", TimeZone: examples.TimeZone, Efficiency: 0.95, WearPerKWh: 0.02,
		})
		inputs.Sites = append(inputs.Sites, economics.Site{
			Index: index, ID: fmt.Sprint(index), Capacity: 600_000, Floor: 100_000, Charge: 400_000,
			RatedPower: 200_000, Load: 100_000, HasStatus: true,
		})
	}
	return inputs
}

// SetPrices gives the day of Time a price of base, and spike in the 5 minutes from 16:05 UTC.
func SetPrices(inputs *economics.Inputs, base, spike float64) {
	day := commercial.PriceDay{Day: Time.Unix() / 86400, PerMWh: slices.Repeat([]float64{base}, 288)}
	day.PerMWh[16*12+1] = spike
	inputs.Saved.Prices = []commercial.PriceBook{{day}}
}

// NewReader returns complete intervals up to inputs.Time, with the powers of getKW. A negative load is a gap.
func NewReader(inputs *economics.Inputs, getKW func(time.Time) (load, battery int64)) telemetry.UsageReader {
	return func(_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) (intervals []telemetry.IntervalUsage, _ error) {
		for start := period.FromUnixMilli; start < min(period.ToUnixMilli, inputs.Time.UnixMilli()); start += 300_000 {
			if load, battery := getKW(time.UnixMilli(start).UTC()); load >= 0 {
				usage := telemetry.IntervalUsage{
					Load: telemetry.LoadSamples{Sum: units.Watts(load * 150_000), Count: 150},
				}
				usage.StartUnixMilli, usage.Discharged = start, units.WattHours(battery*1000/12)
				intervals = append(intervals, usage)
			}
		}
		return intervals, nil
	}
}
