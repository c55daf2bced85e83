package capability

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// testTime is a midnight.
var testTime = fleet.UnixMilli(time.Date(2027, time.July, 14, 0, 0, 0, 0, time.UTC).UnixMilli())

type testFleet struct {
	Fleet
	state *fleet.State
}

func newTestFleet(sites ...Site) *testFleet {
	f := &testFleet{state: fleet.NewState()}
	for index := range sites {
		sites[index].Index = units.SiteIndex(index)
	}
	f.state.Regions = []string{"north", "south"}
	f.Fleet = Fleet{Supply: NewSupply(sites, Reserve{}), Position: f.state.GetPosition(testTime)}
	return f
}

// newSite returns a site of 100 kW with an efficiency of 0.9, a floor of 100 kWh and a capacity of 500 kWh.
func newSite(chargeKWh units.WattHours) Site {
	return Site{
		Floor: 100_000, Charge: chargeKWh * units.KilowattHour, Capacity: 500_000, Efficiency: 0.9,
		Power: lease.PowerRange{Min: -100_000, Max: 100_000},
	}
}

func getHour(hour float64) fleet.UnixMilli {
	return testTime.Add(time.Duration(hour * float64(time.Hour)))
}

func newWindow(startHour, endHour float64, step time.Duration) Window {
	return Window{Scope: dispatch.FleetRegion, Start: getHour(startHour), End: getHour(endHour), Step: step}
}

// newRequest returns adjacent intervals of the given number of hours. A power of NaN leaves a gap.
func newRequest(startHour, hours float64, powersKW ...float64) (request Sale) {
	request.Scope = dispatch.FleetRegion
	for index, powerKW := range powersKW {
		if start := startHour + hours*float64(index); !math.IsNaN(powerKW) {
			request.Intervals = append(request.Intervals,
				fleet.ScheduleInterval{
					Start: getHour(start), End: getHour(start + hours), Power: units.ConvertKW(powerKW),
				})
		}
	}
	return request
}

func (f *testFleet) applyRequest(request fleet.Request) *fleet.Result {
	index := f.state.Version.Index + 1
	request.Change.Key = fmt.Sprint(index)
	command := &fleet.Command{Kind: fleet.KindDispatch, Time: testTime, Requests: []fleet.Request{request}}
	result := f.state.Apply(index, 1, command).Results[0]
	f.Fleet = Fleet{Supply: f.Supply, Position: f.state.GetPosition(testTime)}
	return result
}

func (f *testFleet) submitSchedule(sale Sale) *fleet.Result {
	request := fleet.ScheduleRequest{ID: sale.ID, Intervals: sale.Intervals}
	if sale.ID == 0 {
		request.Reference = fmt.Sprint("trade-", f.state.Version.Index)
	}
	if sale.Scope != dispatch.FleetRegion {
		request.Region = f.state.Regions[sale.Scope]
	}
	admission := f.AdmitSchedule(sale)
	admission.Revision = f.state.Schedules.Revision
	return f.applyRequest(fleet.Request{Change: fleet.Change{SetSchedule: &request}, Admission: &admission})
}

func (f *testFleet) placeOrder(startHour float64, duration time.Duration, powerKW float64) fleet.OrderID {
	order := &fleet.OrderRequest{Start: getHour(startHour), Duration: duration, Power: units.ConvertKW(powerKW)}
	return f.applyRequest(fleet.Request{Change: fleet.Change{PlaceOrder: order}}).Order
}

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

// drawFleet returns very unequal sites with a mean power of about 250 kW. Half may not export, a third have an import
// limit, and each has its own daily load curve.
func drawFleet(random *rand.Rand, siteCount int) *testFleet {
	sites := make([]Site, siteCount)
	for index := range sites {
		capacity := 300_000 * math.Exp(1.2*random.NormFloat64())
		rated := units.Watts(capacity / drawUniform(random, 1, 4))
		peakKW, peakSlot := rated.KW()*drawUniform(random, 0.5, 2.5), drawUniform(random, 40, 76)
		sites[index] = Site{
			Region: index % 2, Capacity: units.WattHours(capacity), Efficiency: drawUniform(random, 0.9, 0.97),
			Floor:  units.WattHours(capacity * drawUniform(random, 0.2, 0.6)),
			Charge: units.WattHours(capacity * drawUniform(random, 0.6, 1)),
			Power:  lease.PowerRange{Min: -rated, Max: rated},
			Export: lease.MeterLimit{IsSet: random.IntN(2) == 0},
			Import: lease.MeterLimit{IsSet: random.IntN(3) == 0, Power: units.ConvertKW(1.1 * peakKW)},
		}
		var slots OutlookSlots
		for slot := range slots {
			loadKW := peakKW * (0.65 + 0.35*math.Cos(2*math.Pi*(float64(slot)-peakSlot)/float64(OutlookSlotCount)))
			slots[slot] = OutlookSlot{LoadKW: float32(loadKW), DemandLimitKW: float32(peakKW)}
		}
		sites[index].Outlook = NewOutlook(0, &slots)
	}
	return newTestFleet(sites...)
}

// shapes return schedules whose highest power is about powerKW.
var shapes = []struct {
	name string
	draw func(random *rand.Rand, powerKW float64) Sale
}{
	{"discharge block", func(random *rand.Rand, powerKW float64) Sale {
		return newRequest(float64(random.IntN(18)), float64(1+random.IntN(6)), powerKW)
	}},
	{"charge block", func(random *rand.Rand, powerKW float64) Sale {
		return newRequest(float64(random.IntN(18)), float64(1+random.IntN(6)), -powerKW)
	}},
	{"uneven discharge", func(random *rand.Rand, powerKW float64) Sale {
		return newRequest(float64(random.IntN(16)), 0.25, drawPowers(random, 4+random.IntN(28), 0, powerKW)...)
	}},
	{"two peaks", func(random *rand.Rand, powerKW float64) Sale {
		first, second := drawPowers(random, 4, 0, powerKW), drawPowers(random, 4, 0, powerKW)
		gap := slices.Repeat([]float64{math.NaN()}, 1+random.IntN(4))
		return newRequest(float64(random.IntN(16)), 0.5, slices.Concat(first, gap, second)...)
	}},
	{"cycle", func(random *rand.Rand, powerKW float64) Sale {
		sale, purchase := drawPowers(random, 2, 0, powerKW), drawPowers(random, 3, -powerKW/2, 0)
		return newRequest(float64(random.IntN(16)), 1, slices.Concat(sale, purchase, []float64{0, powerKW})...)
	}},
	{"96 random intervals", func(random *rand.Rand, powerKW float64) Sale {
		return newRequest(1, 0.25, drawPowers(random, 96, -powerKW, powerKW)...)
	}},
}

func drawPowers(random *rand.Rand, count int, lowKW, highKW float64) (powersKW []float64) {
	for range count {
		powersKW = append(powersKW, drawUniform(random, lowKW, highKW))
	}
	return powersKW
}
