package claimcheck

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// setupStepCount is the number of steps in which the sites and the settings are saved.
	setupStepCount = 20
	// Requests arrive in the requestPeriod after warmUpTime. Every claim has ended at runLength.
	warmUpTime    = 2 * time.Minute
	requestPeriod = 50 * time.Minute
	runLength     = 3 * time.Hour
	// Each request has its own slot. Claims last whole minutes, so none starts or ends between an offer and its sale.
	slotLength = 2*time.Minute + stepLength
	// callDuration is the contract's setting. Each battery can deliver its share in that time.
	callDuration   = 2 * time.Hour
	signalInterval = 20 * time.Second
	// These are the standard deviations of the logarithm of a site's capacity. A pool needs many sites that are
	// small beside their fleet. maxSizeExponent keeps the largest near 60 MWh.
	sizeSpread, largeFleetSizeSpread = 0.4, 1.5
	maxSizeExponent                  = 5
)

// action is a request that an operator sends at step. It may size the request by the center's answers.
type action struct {
	step        int
	buildChange func(*model) fleet.Change
}

// workload is all that a seed determines. No draw depends on an answer, so every planner gets the same one.
type workload struct {
	random      *rand.Rand
	sites       []siteSpec
	regionCount int
	commitment  units.WattHours
	actions     []action
}

// drawWorkload draws 4 to 9 sites if siteCount is zero.
func drawWorkload(seed uint64, siteCount int) *workload {
	w := &workload{random: rand.New(rand.NewPCG(seed, 0))}
	w.drawFleet(siteCount)
	// These descend by rank.
	addRequests := []func(step int){
		w.addCommitmentChange, w.addReserveChange, w.addRaise, w.addCall, w.addCall,
		w.addBlockSale, w.addSchedule, w.addBlockSale, w.addSchedule, w.addSignal, w.addOrder, w.addOrder, w.addOrder,
	}
	slots := w.random.Perm(int(requestPeriod / slotLength))[:2+w.random.IntN(7)]
	kinds := make([]int, len(slots))
	for index := range kinds {
		kinds[index] = w.random.IntN(len(addRequests))
	}
	if w.drawBool(0.6) { // No claim then follows a lower one, so none explains a shortfall.
		slices.Sort(slots)
		slices.Sort(kinds)
	}
	for index, slot := range slots {
		addRequests[kinds[index]](countSteps(warmUpTime + time.Duration(slot)*slotLength))
	}
	w.sortActions()
	return w
}

func (w *workload) sortActions() {
	slices.SortStableFunc(w.actions, func(x, y action) int { return cmp.Compare(x.step, y.step) })
}

func drawElement[Element any](w *workload, elements ...Element) Element {
	return elements[w.random.IntN(len(elements))]
}

func (w *workload) drawFloat(low, high float64) float64 { return low + (high-low)*w.random.Float64() }

func (w *workload) drawBool(probability float64) bool { return w.random.Float64() < probability }

func (w *workload) drawMinutes(low, high int) time.Duration {
	return time.Duration(low+w.random.IntN(high-low+1)) * time.Minute
}

// drawScope returns the fleet or a region, with its name in a request.
func (w *workload) drawScope() (scope int, name string) {
	if w.drawBool(0.55) {
		return dispatch.FleetRegion, ""
	}
	scope = w.random.IntN(w.regionCount)
	return scope, formatRegion(scope)
}

// drawPower returns a fraction of the rated power of scope.
func (w *workload) drawPower(scope int, lowFraction, highFraction float64) units.Watts {
	return units.Watts(float64(w.sumRatedPower(scope)) * w.drawFloat(lowFraction, highFraction))
}

func formatRegion(region int) string { return fmt.Sprint("region-", region) }

func (s *siteSpec) isInScope(scope int) bool {
	return scope == dispatch.FleetRegion || scope == s.region
}

func (w *workload) sumRatedPower(scope int) (power units.Watts) {
	for index := range w.sites {
		if w.sites[index].isInScope(scope) {
			power += w.sites[index].RatedPower
		}
	}
	return power
}

func (w *workload) sumCapacity() (capacity units.WattHours) {
	for index := range w.sites {
		capacity += w.sites[index].Capacity
	}
	return capacity
}

func (w *workload) addChange(step int, change fleet.Change) {
	w.actions = append(w.actions, action{step, func(*model) fleet.Change { return change }})
}

func (w *workload) drawFleet(siteCount int) {
	w.regionCount = 2 + w.random.IntN(2)
	hasTariffs, hasMeterLimits, meanCharge := w.drawBool(0.4), w.drawBool(0.4), w.drawFloat(0.45, 0.85)
	for region := range w.regionCount {
		count, spread := 2+w.random.IntN(2), sizeSpread
		if siteCount > 0 {
			count, spread = (siteCount+region)/w.regionCount, largeFleetSizeSpread
		}
		for range count {
			w.sites = append(w.sites, w.drawSite(region, spread, meanCharge, hasTariffs, hasMeterLimits))
		}
	}
	w.commitment = units.WattHours(float64(w.sumCapacity()) * w.drawFloat(0.04, 0.22))
	contingency := drawElement(w,
		escrow.Contingency{Kind: escrow.ContingencyNone}, escrow.Contingency{Kind: escrow.ContingencyNone},
		escrow.Contingency{Kind: escrow.ContingencyLargestRegion},
		escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: w.commitment / 3})
	w.addSetup(contingency)
	for region := 0; hasTariffs && region < w.regionCount; region++ {
		prices := &commercial.PriceUpdate{Region: formatRegion(region), Start: convertToTime(0), Interval: loadStep}
		for range 2 * 24 * time.Hour / loadStep {
			// A spike makes every plan sell all that it may.
			prices.PerMWh = append(prices.PerMWh, new(w.drawFloat(20, drawElement(w, 60.0, 60, 60, 3000))))
		}
		w.addChange(8, fleet.Change{Economics: &commercial.Update{SetPrices: prices}})
	}
}

// addSetup saves the tariff, the sites and the settings.
func (w *workload) addSetup(contingency escrow.Contingency) {
	var definitions []fleet.SiteDefinition
	for index := range w.sites {
		definitions = append(definitions, w.sites[index].SiteDefinition)
	}
	w.addChange(1, fleet.Change{Economics: &commercial.Update{
		SetTariff: &commercial.Tariff{Name: "sample", Source: string(examples.Tariff)},
	}})
	w.addChange(2, fleet.Change{AddSites: definitions})
	w.addChange(4, fleet.Change{SetSettings: &fleet.SettingsUpdate{
		CallDuration: new(callDuration), Contingency: &contingency,
	}})
	w.addChange(7, fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(w.commitment)}})
}

func (w *workload) drawSite(region int, spread, meanCharge float64, hasTariff, hasMeterLimits bool) siteSpec {
	capacityWh := 400_000 * math.Exp(spread*min(w.random.NormFloat64(), maxSizeExponent/spread))
	rated := capacityWh / w.drawFloat(0.8, 2)
	spec := siteSpec{
		region: region, initialChargeWh: capacityWh * (meanCharge + w.drawFloat(-0.14, 0.14)),
		peakLoad: units.Watts(rated * w.drawFloat(0.7, 2)), peakHour: w.drawFloat(-8, 12),
	}
	terms := &commercial.TermsUpdate{Import: &lease.MeterLimit{}, Export: &lease.MeterLimit{}}
	if hasTariff {
		terms.Tariff, terms.TimeZone = new("sample"), new(drawElement(w, "Etc/GMT-3", "Etc/GMT-14"))
	}
	if hasMeterLimits && w.drawBool(0.4) {
		terms.Import = &lease.MeterLimit{IsSet: true, Power: spec.peakLoad + units.Watts(rated*w.drawFloat(0.1, 0.6))}
	}
	if hasMeterLimits && w.drawBool(0.3) {
		terms.Export = &lease.MeterLimit{IsSet: true, Power: units.Watts(rated * w.drawFloat(0, 0.5))}
	}
	spec.SiteDefinition = fleet.SiteDefinition{
		ID:       fmt.Sprint("site-", len(w.sites)),
		Region:   formatRegion(region),
		Capacity: units.WattHours(capacityWh),
		ClientReserve: units.WattHours(
			capacityWh * w.drawFloat(0.1, 0.3),
		),
		RatedPower: units.Watts(rated),
		Terms:      terms,
	}
	return spec
}

// addBlockSale sells a constant power, often all that the center offers.
func (w *workload) addBlockSale(step int) {
	scope, region := w.drawScope()
	start, duration := convertToTime(step).Add(w.drawMinutes(1, 60)), w.drawMinutes(5, 50)
	fraction, isCharge := drawElement(w, 0.995, 0.995, w.drawFloat(0.2, 0.95)), w.drawBool(0.2)
	w.actions = append(w.actions, action{step, func(m *model) fleet.Change {
		window := capability.Window{Scope: scope, Start: start, End: start.Add(duration), Step: duration}
		_, block := m.readCapability().ComputeOffers(window)
		offer := block.Up.Power
		if isCharge {
			offer = block.Down.Power
		}
		power := units.Watts(fraction * float64(offer))
		if power.Abs() < w.sumRatedPower(scope)/minSaleDivisor {
			return fleet.Change{}
		}
		return fleet.Change{SetSchedule: &fleet.ScheduleRequest{
			Reference: fmt.Sprint(offeredPrefix, step), Region: region,
			Intervals: []fleet.ScheduleInterval{{Start: window.Start, End: window.End, Power: power}},
		}}
	}})
}

// addSchedule sells several intervals. After a refusal, the run submits the part that the answer says would fit.
func (w *workload) addSchedule(step int) {
	scope, region := w.drawScope()
	request := &fleet.ScheduleRequest{Reference: fmt.Sprint("schedule-", step), Region: region}
	start, length := convertToTime(step).Add(w.drawMinutes(1, 30)), w.drawMinutes(4, 10)
	bounds := drawElement(w, [2]float64{0.1, 0.5}, [2]float64{0.5, 1}, [2]float64{-1, 1}, [2]float64{-0.9, -0.2})
	for range 2 + w.random.IntN(4) {
		power := w.drawPower(scope, bounds[0], bounds[1])
		request.Intervals = append(request.Intervals,
			fleet.ScheduleInterval{Start: start, End: start.Add(length), Power: power})
		start = start.Add(length * drawElement[time.Duration](w, 1, 1, 2))
	}
	w.addChange(step, fleet.Change{SetSchedule: request})
}

func (w *workload) addOrder(step int) {
	scope, region := w.drawScope()
	order := &fleet.OrderRequest{
		Region: region, Power: w.drawPower(scope, 0.05, 0.9) * drawElement[units.Watts](w, 1, 1, 1, -1),
		Duration: w.drawMinutes(5, 70), TakesSoldEnergy: w.drawBool(0.05),
	}
	if w.drawBool(0.25) {
		order.Start = convertToTime(step).Add(w.drawMinutes(2, 40))
	}
	w.addChange(step, fleet.Change{PlaceOrder: order})
}

func (w *workload) addSignal(step int) {
	scope, region := w.drawScope()
	bias, end := w.drawFloat(-0.2, 0.4), step+countSteps(w.drawMinutes(3, 15))
	for ; step < end; step += countSteps(signalInterval) {
		w.addChange(step, fleet.Change{SetSignal: &fleet.SignalValue{
			Region: region, Power: w.drawPower(scope, bias-0.3, bias+0.3), Timeout: signalInterval + 2*stepLength,
		}})
	}
}

func (w *workload) addCall(step int) {
	call := &fleet.CallRequest{Reference: fmt.Sprint("call-", step), Duration: w.drawMinutes(10, 35)}
	energy := units.WattHours(float64(w.commitment) * drawElement(w, w.drawFloat(0.2, 1), 1, w.drawFloat(1, 2.5)))
	call.Power = min(energy.Over(call.Duration), w.drawPower(dispatch.FleetRegion, 0.6, 0.9))
	if w.drawBool(0.55) {
		call.Start = convertToTime(step).Add(w.drawMinutes(2, 40))
	}
	if w.drawBool(0.6) {
		call.RefillTime = w.drawMinutes(15, 50)
	}
	w.addChange(step, fleet.Change{PlaceCall: call})
}

func (w *workload) addRaise(step int) {
	_, region := w.drawScope()
	readyBy := convertToTime(step).Add(w.drawMinutes(5, 70))
	w.addChange(step, fleet.Change{StartRaise: &fleet.RaiseRequest{
		Region: region, Reserve: fleet.Amount{Percent: math.Round(w.drawFloat(40, 88))},
		ReadyBy: readyBy, Until: readyBy.Add(w.drawMinutes(5, 45)),
	}})
}

func (w *workload) addReserveChange(step int) {
	var updates []fleet.ReserveUpdate
	for _, index := range w.random.Perm(len(w.sites))[:1+w.random.IntN(3)] {
		reserve := &fleet.Amount{Percent: math.Round(w.drawFloat(5, 65))}
		updates = append(updates, fleet.ReserveUpdate{Site: w.sites[index].ID, ClientReserve: reserve})
	}
	w.addChange(step, fleet.Change{SetReserves: updates})
}

func (w *workload) addCommitmentChange(step int) {
	commitment := units.WattHours(float64(w.commitment) * w.drawFloat(0.4, 2.2))
	w.addChange(step, fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: &commitment}})
}
