package dst

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	edgeSiteCount = 12
	// pastLoadLength is the time before a run for which the planner has readings.
	pastLoadLength = 10 * 24 * time.Hour
	loadStep       = 15 * time.Minute
	// maxEdgeError is the permitted result of measureEdgeError (D4).
	maxEdgeError = 0.01
)

var edgeProfile = Profile{Name: "market", MaxChargeTime: 2 * time.Hour}

var (
	edgeSeedCount    = flag.Uint64("edge-seeds", 4, "number of seeds of TestSchedulesAtTheEdgeAreDelivered")
	edgeChurnPercent = flag.Float64("edge-churn", 0, "percentage of the time for which each of its sites is cut off")
)

// marketRun is a fleet with tariffs, noisy loads and prices, whose leader runs the production planner.
type marketRun struct {
	*simulation
	loads       []*siteconfig.LoadProfile
	replanner   economics.Replanner
	plannedTerm uint64
}

func startMarketRun(s *simulation) *marketRun {
	r := &marketRun{simulation: s}
	s.regionCount = 3
	s.submitChange(fleet.Change{Economics: &commercial.Update{
		SetTariff: &commercial.Tariff{Name: "sample", Source: string(examples.Tariff)},
	}})
	s.runFor(5 * time.Second)
	startHour := s.random.IntN(24) - 11
	var definitions []fleet.SiteDefinition
	for range edgeSiteCount {
		definitions = append(definitions, r.createBuilding(startHour))
	}
	s.submitChange(fleet.Change{AddSites: definitions})
	s.runFor(10 * time.Second)
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
		Commitment: new(s.drawEnergy(s.sumCapacity(), 0.05, 0.2)), Contingency: s.drawContingency(),
	}})
	for _, region := range s.findLeader().control.State.Regions {
		prices := &commercial.PriceUpdate{
			Region: region, Start: fleet.UnixMilli(calendarOrigin.UnixMilli()), Interval: loadStep,
		}
		for range 2 * 96 {
			// A spike makes every plan sell all that it may.
			prices.PerMWh = append(prices.PerMWh, new(s.drawFloat(20, drawElement(s.random, 60.0, 60, 60, 3000))))
		}
		s.submitChange(fleet.Change{Economics: &commercial.Update{SetPrices: prices}})
	}
	s.scheduleAfter(nil, 5*time.Second, r.replanSites)
	s.runFor(time.Minute + s.drawDuration(10*time.Minute))
	return r
}

// createBuilding starts a site in whose time zone the run starts at startHour.
func (r *marketRun) createBuilding(startHour int) fleet.SiteDefinition {
	h := r.drawSiteHost()
	peak, peakHour := float64(h.definition.RatedPower)*r.drawFloat(0.7, 2.5), r.drawFloat(11, 18)
	load := &siteconfig.LoadProfile{Start: calendarOrigin.Add(-pastLoadLength), StepSeconds: uint32(loadStep.Seconds())}
	var noise float64
	for elapsed := time.Duration(0); elapsed < pastLoadLength+24*time.Hour; elapsed += loadStep {
		noise = 0.9*noise + 0.03*r.random.NormFloat64()
		shape := 0.65 + 0.35*math.Cos(2*math.Pi*(elapsed.Hours()+float64(startHour)-peakHour)/24)
		load.Loads = append(load.Loads, units.Watts(peak*shape*(1+noise)))
	}
	h.load = slices.Max(load.Loads)
	h.definition.Terms = &commercial.TermsUpdate{
		Tariff: new("sample"), TimeZone: new(fmt.Sprintf("Etc/GMT%+d", -startHour)),
		Import: &lease.MeterLimit{IsSet: r.drawBool(0.3), Power: h.load},
		Export: &lease.MeterLimit{IsSet: r.drawBool(0.3)},
	}
	r.startSite(h, siteconfig.Battery{
		LoadProfile: load, InitialCharge: r.drawEnergy(h.definition.Capacity, 0.6, 1),
		Efficiency: r.drawFloat(0.94, 0.96),
	})
	r.loads = append(r.loads, load)
	return h.definition
}

func (r *marketRun) getTime() fleet.UnixMilli {
	return fleet.UnixMilli(calendarOrigin.Add(time.Duration(r.now)).UnixMilli())
}

// readUsage returns the true past load of a site, as if its battery had been idle.
func (r *marketRun) readUsage(
	site units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
) (intervals []telemetry.IntervalUsage, _ error) {
	const count = int64(telemetry.TotalInterval / lease.ReportInterval)
	first := max(period.FromUnixMilli, r.loads[site].Start.UnixMilli())
	for start := first; start < period.ToUnixMilli; start += telemetry.TotalInterval.Milliseconds() {
		load := r.loads[site].GetLoad(time.UnixMilli(start))
		usage := telemetry.IntervalUsage{Load: telemetry.LoadSamples{Sum: load * units.Watts(count), Count: count}}
		usage.StartUnixMilli = start
		intervals = append(intervals, usage)
	}
	return intervals, nil
}

func (r *marketRun) replanSites() {
	r.scheduleAfter(nil, time.Minute, r.replanSites)
	leader := r.findLeader()
	if leader == nil {
		return
	}
	if leader.status.Term != r.plannedTerm {
		r.replanner, r.plannedTerm = economics.Replanner{}, leader.status.Term
	}
	inputs := economics.CopyInputs(leader.control.GetPresentView(), 0, edgeSiteCount)
	plans, err := r.replanner.ComputePlans(context.Background(), inputs, r.readUsage)
	requireNoError(err)
	leader.control.SetSitePlans(r.plannedTerm, plans)
}

// submitSchedule returns the refusal of request, or nil.
func (r *marketRun) submitSchedule(request fleet.ScheduleRequest) *fleet.Refusal {
	request.Intervals = slices.Clone(request.Intervals)
	r.submitChange(fleet.Change{SetSchedule: &request})
	submitted := r.requests[len(r.requests)-1]
	for submitted.result == nil {
		r.runFor(100 * time.Millisecond)
	}
	return submitted.result.Refusal
}

// sellAtTheEdge offers far too much, and then what each refusal says would fit. It returns nil if that is nothing.
func (r *marketRun) sellAtTheEdge() []fleet.ScheduleInterval {
	request := fleet.ScheduleRequest{Reference: "edge"}
	start, length := r.drawFutureTime(45*time.Minute).Add(20*time.Second),
		drawElement(r.random, 5*time.Minute, loadStep)
	bounds := drawElement(r.random, [2]float64{0.2, 1}, [2]float64{0.8, 1}, [2]float64{-1, 1}, [2]float64{-1, -0.2})
	for range 2 + r.random.IntN(6) {
		power := r.drawEnergy(4*r.sumCapacity(), bounds[0], bounds[1]).Over(r.profile.MaxChargeTime / 2)
		request.Intervals = append(request.Intervals,
			fleet.ScheduleInterval{Start: start, End: start.Add(length), Power: power})
		start = start.Add(length * drawElement[time.Duration](r.random, 1, 1, 1, 1, 2))
	}
	for refusal := r.submitSchedule(request); refusal != nil; refusal = r.submitSchedule(request) {
		if refusal.Fit.Percent == 0 {
			return nil
		}
		for index, interval := range request.Intervals {
			request.Intervals[index].Power = units.Watts(float64(interval.Power) * min(refusal.Fit.Percent, 99.9) / 100)
		}
	}
	return request.Intervals
}

// scheduleFaults crashes the leader once before end, and cuts each site off for 5 to 90 s at a time.
func (r *marketRun) scheduleFaults(end fleet.UnixMilli) {
	duration := (end - r.getTime()).GetOffset()
	r.scheduleAfter(nil, r.drawDuration(duration), func() {
		if leader := r.findLeader(); leader != nil {
			r.stopNode(leader, false)
			r.scheduleAfter(nil, 20*time.Second, func() { r.startNode(leader.voter) })
		}
	})
	for range int(duration.Seconds() * edgeSiteCount * *edgeChurnPercent / 100 / 47.5) {
		r.scheduleAfter(nil, r.drawDuration(duration), func() {
			r.drawSite().cutFromVoters(5*time.Second + r.drawDuration(85*time.Second))
		})
	}
}

// readMeters returns the net energy that the batteries have discharged by the given time of the leader's calendar.
func (r *marketRun) readMeters(at fleet.UnixMilli) (energyWh float64) {
	now := r.getTime().Time()
	if leader := r.findLeader(); leader != nil {
		now = leader.control.GetPresentView().Time
	}
	r.runFor(max(at.Time().Sub(now), 0))
	for _, h := range r.sites {
		energyWh += h.battery.ComputeState().DischargedWh - h.battery.ComputeState().ChargedWh
	}
	return energyWh
}

// measureEdgeError returns the summed energy error of the intervals of one schedule, as a fraction of its energy.
func measureEdgeError(s *simulation) float64 {
	r := startMarketRun(s)
	intervals := r.sellAtTheEdge()
	for ; intervals == nil; intervals = r.sellAtTheEdge() {
		s.counts["nothing to sell"]++
		r.runFor(time.Minute)
	}
	r.scheduleFaults(intervals[len(intervals)-1].End)
	var errorWh, soldWh float64
	for _, interval := range intervals {
		startWh, expectedWh := r.readMeters(interval.Start), float64(interval.GetEnergy())
		actualWh := r.readMeters(interval.End) - startWh
		errorWh, soldWh = errorWh+math.Abs(actualWh-expectedWh), soldWh+math.Abs(expectedWh)
	}
	return errorWh / soldWh
}

func TestSchedulesAtTheEdgeAreDelivered(t *testing.T) {
	t.Parallel()
	errorFractions := make([]float64, *edgeSeedCount)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range *edgeSeedCount {
		runs.Go(func() error {
			seed := *firstSeed + offset
			_, err := runScript(edgeProfile, seed, nil, func(s *simulation) {
				errorFractions[offset] = measureEdgeError(s)
			})
			if fraction := errorFractions[offset]; err != nil || fraction > maxEdgeError {
				t.Errorf("seed %d: %v", seed, cmp.Or(err, fmt.Errorf("D4: the energy error is %.2f%%", 100*fraction)))
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	slices.Sort(errorFractions)
	count := len(errorFractions)
	t.Logf("energy error of %d schedules: median %.3f%%, p99 %.3f%%, highest %.3f%%",
		count, 100*errorFractions[count/2], 100*errorFractions[count*99/100], 100*errorFractions[count-1])
}
