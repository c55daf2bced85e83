package telemetry_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// The times of a history are true seconds from historyStart.
const (
	historySeconds  = 1_500
	lastTradeSecond = 1_200
	ratedPower      = 300 * units.Kilowatt
)

var historyStart = fleet.UnixMilli(time.Date(2027, 7, 14, 23, 45, 0, 0, time.UTC).UnixMilli())

func convertSecond(second float64) fleet.UnixMilli {
	return historyStart + fleet.UnixMilli(math.Round(1000*second))
}

type timeSpan struct{ start, end float64 }

func (s timeSpan) contains(second float64) bool { return s.start <= second && second < s.end }

func (s timeSpan) getOverlap(other timeSpan) float64 {
	return max(min(s.end, other.end)-max(s.start, other.start), 0)
}

func containsSecond(spans []timeSpan, second float64) bool {
	return slices.ContainsFunc(spans, func(s timeSpan) bool { return s.contains(second) })
}

// deviceModel has the refresh periods in seconds, the resolution in Wh, and the highest offset of the power in W.
type deviceModel struct{ registerPeriod, resolution, powerPeriod, maxOffset float64 }

var deviceModels = []deviceModel{
	{0.001, 1, 0.001, 0}, {0.001, 1, 0.001, 0}, {1, 1, 1, 600}, {5, 1, 5, 0}, {8, 1, 8, 0},
	{1, 100, 1, 0}, {1, 1000, 1, 0}, {60, 1, 1, 0}, {600, 1, 1, 300}, {60, 1000, 1, 0},
}

// needsSamples reports whether the device's range rests on power samples that show every run.
func (d deviceModel) needsSamples() bool { return d.registerPeriod > 8 || d.resolution > 1 }

// powerRun is a time of constant battery power. An island takes all of it.
type powerRun struct {
	timeSpan
	power      float64
	isIslanded bool
}

// siteHistory is what happened at one site. Its runs do not overlap.
type siteHistory struct {
	deviceModel
	runs []powerRun
	// pauses and restarts have no readings, and the readings of cuts arrive after them. undated holds the cuts that end
	// with a reboot on a wrong clock.
	pauses, restarts, cuts, undated, invalid []timeSpan
	resets                                   []float64
}

func (s *siteHistory) hasFault() bool {
	return len(s.pauses)+len(s.restarts)+len(s.undated)+len(s.invalid)+len(s.resets) > 0 ||
		slices.ContainsFunc(s.runs, func(run powerRun) bool { return run.isIslanded })
}

func (s *siteHistory) sumEnergy(span timeSpan, getPower func(run powerRun) float64) (energyWh float64) {
	for _, run := range s.runs {
		energyWh += getPower(run) * run.getOverlap(span) / 3600
	}
	return energyWh
}

func (s *siteHistory) getGridEnergy(span timeSpan) float64 {
	return s.sumEnergy(span, func(run powerRun) float64 {
		if run.isIslanded {
			return 0
		}
		return run.power
	})
}

func (s *siteHistory) findRun(second float64) (run powerRun) {
	if index := slices.IndexFunc(s.runs, func(run powerRun) bool { return run.contains(second) }); index >= 0 {
		return s.runs[index]
	}
	return run
}

// fleetHistory has the trades of a seed, and what its sites did. Site 0 is in region 0, and the others in region 1.
type fleetHistory struct {
	random *rand.Rand
	trades []settlement.Trade
	sites  []siteHistory
	// Calendar time steps by step seconds at the true time stepAt. No trade runs across it.
	stepAt, step float64
}

func (h *fleetHistory) drawValue(values ...float64) float64 {
	return values[h.random.IntN(len(values))]
}

func (h *fleetHistory) drawSpans(percent int, durations ...float64) (spans []timeSpan) {
	for h.random.IntN(100) < percent {
		start := 60 + (lastTradeSecond-60)*h.random.Float64()
		spans = append(spans, timeSpan{start, start + h.drawValue(durations...)*(1+h.random.Float64())})
	}
	return spans
}

func (h *fleetHistory) getCalendarSecond(second float64) float64 {
	if second >= h.stepAt {
		return second + h.step
	}
	return second
}

// getGridEnergy returns a site's true energy in a period of calendar time, in both passes.
func (h *fleetHistory) getGridEnergy(site int, period settlement.Period) float64 {
	start, end := float64(period.Start-historyStart)/1000, float64(period.End-historyStart)/1000
	return h.sites[site].getGridEnergy(timeSpan{start, min(end, h.stepAt)}) +
		h.sites[site].getGridEnergy(timeSpan{max(start-h.step, h.stepAt), end - h.step})
}

func generateHistory(seed uint64) *fleetHistory {
	h := &fleetHistory{random: rand.New(rand.NewPCG(seed, 2)), sites: make([]siteHistory, 3), stepAt: math.Inf(1)}
	if h.random.IntN(4) == 0 {
		h.stepAt, h.step = 200+900*h.random.Float64(), h.drawValue(-100, -20, 20, 100)
	}
	var spans []timeSpan
	for start := 60 + 60*h.random.Float64(); start < lastTradeSecond; {
		span := timeSpan{start, min(start+h.drawValue(0.7, 4, 10, 60, 300)*(1+h.random.Float64()), lastTradeSecond)}
		if span.contains(h.stepAt) {
			span.end = h.stepAt - 0.001
		}
		h.addTrade(span)
		spans, start = append(spans, span), max(span.end+h.drawValue(0, 0, 20, 200)*h.random.Float64(), start+0.01)
	}
	for index := range h.sites {
		h.generateSite(&h.sites[index], spans)
	}
	return h
}

// addTrade adds an order, a call, or a schedule of several spans. A quarter of them overlap a signal.
func (h *fleetHistory) addTrade(span timeSpan) {
	period := settlement.Period{
		Start: convertSecond(h.getCalendarSecond(span.start)),
		End:   convertSecond(h.getCalendarSecond(span.start) + span.end - span.start),
	}
	middle := (period.Start + period.End) / 2
	if middle <= period.Start {
		return
	}
	trade := settlement.Trade{
		Kind:  []settlement.Kind{settlement.KindOrder, settlement.KindSchedule, settlement.KindCall}[h.random.IntN(3)],
		ID:    uint64(len(h.trades) + 1),
		Scope: dispatch.FleetRegion, Spans: []settlement.Span{{Period: period, Power: ratedPower}},
	}
	if trade.Kind != settlement.KindCall {
		trade.Scope = []int{dispatch.FleetRegion, 0, 1}[h.random.IntN(3)]
	}
	if trade.Kind == settlement.KindSchedule {
		trade.Spans[0].End = middle
		trade.Spans = append(
			trade.Spans,
			settlement.Span{Period: settlement.Period{Start: middle, End: period.End}, Power: -ratedPower},
		)
	}
	h.trades = append(h.trades, trade)
	if trade.Kind != settlement.KindCall && h.random.IntN(4) == 0 {
		h.trades = append(h.trades, settlement.Trade{
			Kind:  settlement.KindSchedule,
			ID:    uint64(len(h.trades) + 1),
			Scope: dispatch.FleetRegion,
			Spans: []settlement.Span{
				{Period: settlement.Period{Start: middle, End: period.End}, Power: ratedPower / 2},
			},
		})
	}
}

// generateSite gives the site a random power in each of spans, and random faults.
func (h *fleetHistory) generateSite(s *siteHistory, spans []timeSpan) {
	s.deviceModel, s.cuts = deviceModels[h.random.IntN(len(deviceModels))], h.drawSpans(40, 2, 20, 100)
	var islands []timeSpan
	if h.random.IntN(2) == 0 {
		s.pauses, s.restarts = h.drawSpans(30, 5, 20, 100), h.drawSpans(30, 3, 20, 100)
		s.invalid, s.undated, islands = h.drawSpans(20, 3, 20), h.drawSpans(15, 20, 100), h.drawSpans(30, 4, 30, 150)
		for _, span := range h.drawSpans(30, 0) {
			s.resets = append(s.resets, span.start)
		}
	}
	var runs []powerRun
	for _, span := range islands {
		runs = append(runs, powerRun{span, h.drawValue(0.1, 0.6) * float64(ratedPower), true})
	}
	for _, span := range spans {
		power := h.drawValue(0, 0.003, 0.05, 0.3, 1) * h.drawValue(-1, 1) * float64(ratedPower)
		runs = append(runs, powerRun{timeSpan: span, power: power})
	}
	s.flattenRuns(runs)
}

// flattenRuns sets s.runs to the first of runs at each time, within the assumptions of docs/settlement.md.
func (s *siteHistory) flattenRuns(runs []powerRun) {
	gaps := slices.Concat(s.pauses, s.restarts, s.invalid, s.undated)
	var edges []float64
	for _, run := range runs {
		edges = append(edges, run.start, run.end)
	}
	for _, gap := range gaps {
		edges = append(edges, gap.start, gap.end)
	}
	slices.Sort(edges)
	source := siteHistory{runs: runs}
	for index := 1; index < len(edges); index++ {
		run := source.findRun(edges[index-1])
		run.timeSpan = timeSpan{edges[index-1], edges[index]}
		if s.needsSamples() && containsSecond(gaps, run.start) {
			continue
		}
		last := len(s.runs) - 1
		if last >= 0 && s.runs[last].end == run.start && s.runs[last].power == run.power &&
			!run.isIslanded == !s.runs[last].isIslanded {
			s.runs[last].end = run.end
		} else if run.power != 0 {
			s.runs = append(s.runs, run)
		}
	}
	s.runs = slices.DeleteFunc(s.runs, func(run powerRun) bool {
		return (s.needsSamples() || run.isIslanded) && run.end-run.start < s.powerPeriod+2.1
	})
}

// sentReading is a reading with the true second at which the center saves it.
type sentReading struct {
	telemetry.Reading
	site     units.SiteIndex
	savedAt  float64
	priority telemetry.Priority
}

// listReadings returns the readings of a site. Its backlogs arrive oldest first.
func (h *fleetHistory) listReadings(site int) (readings []sentReading) {
	s, phase, datingError := &h.sites[site], h.random.Float64(), h.drawValue(0.01, 0.05, 0.9)
	initial := [2]float64{1e6 * h.random.Float64(), 1e6 * h.random.Float64()}
	getRefresh := func(second, period float64) float64 { return (math.Floor(second/period-phase) + phase) * period }
	reading, countedFrom, previous, backlogAt := wire.Reading{BootID: 1, MeterEpoch: 1}, 0.0, 0.0, 0.0
	for second := 2 * h.random.Float64(); second < historySeconds; second += 2 {
		if containsSecond(s.pauses, second) || containsSecond(s.restarts, second) {
			continue
		}
		passed := timeSpan{previous, second}
		if slices.ContainsFunc(
			slices.Concat(s.restarts, s.undated),
			func(gap timeSpan) bool { return passed.contains(gap.end) },
		) {
			reading.BootID, reading.Sequence = reading.BootID+1, 0
			reading.MeterEpoch += uint64(h.random.IntN(2)) * uint64(min(int(second-previous)/30, 1))
		}
		if index := slices.IndexFunc(s.resets, passed.contains); index >= 0 {
			reading.MeterEpoch, countedFrom, initial = reading.MeterEpoch+1, s.resets[index], [2]float64{}
		}
		getRegister := func(sign, initial float64) units.WattHours {
			counted := timeSpan{countedFrom, getRefresh(second, s.registerPeriod)}
			energyWh := initial + s.sumEnergy(counted, func(run powerRun) float64 { return max(sign*run.power, 0) })
			return units.WattHours(math.Floor(energyWh/s.resolution) * s.resolution)
		}
		previous, reading.Flags, reading.Sequence = second, 0, reading.Sequence+1
		reading.Charged, reading.Discharged = getRegister(-1, initial[0]), getRegister(1, initial[1])
		reading.Power = units.Watts(s.findRun(getRefresh(second, s.powerPeriod)).power)
		if reading.Power == 0 {
			reading.Power = units.Watts(s.maxOffset * h.random.Float64())
		}
		dated := h.getCalendarSecond(second) - datingError*h.random.Float64()
		if s.findRun(second).isIslanded {
			reading.Flags |= wire.FlagIslanded
		}
		if containsSecond(s.invalid, second) {
			reading.Flags |= wire.FlagMeterInvalid
		}
		if containsSecond(s.undated, second) {
			reading.Flags, dated = reading.Flags|wire.FlagTimeEstimated, dated-80*phase
		}
		sent := sentReading{site: units.SiteIndex(site), savedAt: second}
		sent.Reading = telemetry.Reading{Reading: reading, CorrectedUnixMilli: int64(convertSecond(dated))}
		for _, cut := range slices.Concat(s.cuts, s.undated) {
			if cut.contains(second) {
				backlogAt, sent.priority = max(backlogAt, cut.end+40*phase), telemetry.Backlog
			}
		}
		if sent.priority == telemetry.Backlog || reading.Sequence == 1 {
			sent.savedAt, sent.priority = max(second, backlogAt), telemetry.Backlog
		}
		readings = append(readings, sent)
	}
	return readings
}
