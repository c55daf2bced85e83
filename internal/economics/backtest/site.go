// Package backtest replays recorded load and prices through the planner and the site's meter logic.
// See docs/planning.md.
package backtest

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

const (
	forecastReplanInterval = 15 * time.Minute
	forecastHorizon        = 24 * time.Hour
	// With perfect foresight, a plan reaches the end of every billing month in which it is used.
	foresightReplanInterval = 7 * 24 * time.Hour
	foresightHorizon        = foresightReplanInterval + 32*24*time.Hour

	maxQuantity = 1e9
)

// Site is one battery with its recorded inputs.
type Site struct {
	ID, Region string
	// Tariff is nil for a site whose energy settles only in the market.
	Tariff *tariff.Tariff
	// LoadKW has no gaps. It sets the period and the time zone.
	LoadKW series.Series
	// PricesPerMWh may be empty.
	PricesPerMWh series.Series

	Capacity   units.WattHours
	RatedPower units.Watts
	// Floors has no share.
	Floors                 lease.Floors
	Efficiency, WearPerKWh float64
	Import, Export         lease.MeterLimit

	past planner.PastLoad
}

// ImportHistory gives the planner and both bills the part of loadKW that precedes LoadKW, as a cluster saves it.
func (s *Site) ImportHistory(loadKW series.Series) (err error) {
	demandWindow := forecastReplanInterval
	if s.Tariff != nil {
		demandWindow = max(demandWindow, s.Tariff.DemandWindow)
	}
	s.past, err = planner.SummarizeLoad(loadKW, s.LoadKW.Start, demandWindow)
	return err
}

// Validate returns an error that names the first invalid field.
func (s *Site) Validate() error {
	for _, field := range []struct {
		name             string
		value, low, high float64
	}{
		{"capacity in kWh", s.Capacity.KWh(), 0.001, maxQuantity},
		{"power in kW", s.RatedPower.KW(), 0.001, maxQuantity},
		{"efficiency", s.Efficiency, 0.5, 1},
		{"wear cost", s.WearPerKWh, 0, maxQuantity},
		{"maker minimum in kWh", s.Floors.MakerMinimum.KWh(), 0, s.Capacity.KWh()},
		{"client reserve in kWh", s.Floors.ClientReserve.KWh(), 0, s.Capacity.KWh()},
		{"import limit in kW", s.Import.Power.KW(), 0, maxQuantity},
		{"export limit in kW", s.Export.Power.KW(), 0, maxQuantity},
	} {
		if !(field.value >= field.low && field.value <= field.high) {
			return fmt.Errorf("%s is %g, expected %g to %g", field.name, field.value, field.low, field.high)
		}
	}
	load, prices := s.LoadKW, s.PricesPerMWh
	switch {
	case len(load.Values) == 0:
		return fmt.Errorf("site %q has no load", s.ID)
	case s.Tariff == nil && len(prices.Values) == 0:
		return fmt.Errorf("site %q has neither a tariff nor prices", s.ID)
	case len(prices.Values) > 0 && (!prices.Start.Before(load.End()) || !load.Start.Before(prices.End())):
		return fmt.Errorf(
			"the prices (%s to %s) do not overlap the load (%s to %s)",
			prices.Start.Format(time.DateOnly),
			prices.End().Format(time.DateOnly),
			load.Start.Format(time.DateOnly),
			load.End().Format(time.DateOnly),
		)
	}
	return nil
}

// createSlots returns the site's calendar and the load of each slot. A slot lasts 15 minutes, or 5 if prices are finer.
func (s *Site) createSlots() (planner.Calendar, series.Series) {
	step := 15 * time.Minute
	if len(s.PricesPerMWh.Values) > 0 && s.PricesPerMWh.Step%step != 0 {
		step = 5 * time.Minute
	}
	start := s.LoadKW.Start.Truncate(step)
	loadKW := s.LoadKW.Resample(start, step, int((s.LoadKW.End().Sub(start)+step-1)/step))
	var getPrice func(time.Time) (float64, bool)
	if len(s.PricesPerMWh.Values) > 0 {
		prices := s.PricesPerMWh.Resample(start, step, len(loadKW.Values))
		getPrice = func(slotStart time.Time) (float64, bool) {
			perMWh, ok := prices.GetValue(slotStart)
			return perMWh / 1000, ok
		}
	}
	return planner.NewCalendar(s.Tariff, start, step, len(loadKW.Values), getPrice), loadKW
}

// Outcome is the result of one replay, or a sum of them.
type Outcome struct {
	BillWithoutBattery tariff.Charges `json:"bill_without_battery"`
	BillWithBattery    tariff.Charges `json:"bill_with_battery"`
	TradingRevenue     float64        `json:"trading_revenue"`
	WearCost           float64        `json:"wear_cost"`
	// NetSaving is the decrease of the bill, plus TradingRevenue, less WearCost.
	NetSaving     float64 `json:"net_saving"`
	DischargedKWh float64 `json:"discharged_kwh"`
	SoldKWh       float64 `json:"sold_kwh"`

	// reserveCostPerKWhDay is the mean over one site's plans.
	reserveCostPerKWhDay float64
}

// replay runs the site over its period.
// The battery starts at its floor, and the planner with only the imported history.
func (s *Site) replay(floor units.WattHours, hasForesight bool) Outcome {
	calendar, loadKW := s.createSlots()
	battery := planner.Battery{
		CapacityKWh: s.Capacity.KWh(), FloorKWh: floor.KWh(), ChargeKWh: floor.KWh(), PowerKW: s.RatedPower.KW(),
		Efficiency: s.Efficiency, WearPerKWh: s.WearPerKWh, Import: s.Import, Export: s.Export,
	}
	var (
		sitePlanner planner.Planner
		history     planner.History
		plan        *planner.Plan
		planStart   int
		outcome     Outcome
	)
	history.ImportPast(s.past, loadKW.Start)
	batteryKW := make([]float64, len(loadKW.Values))
	for slot, actualKW := range loadKW.Values {
		switch {
		case !hasForesight && slot%int(forecastReplanInterval/calendar.Step) == 0:
			horizon := calendar.Slice(slot, slot+int(forecastHorizon/calendar.Step))
			plan, planStart = sitePlanner.PlanSite(horizon, &history, battery), slot
		case hasForesight && slot%int(foresightReplanInterval/calendar.Step) == 0:
			horizon := calendar.Slice(slot, slot+int(foresightHorizon/calendar.Step))
			knownLoadKW := loadKW.Values[slot:][:len(horizon.Intervals)]
			plan, planStart = sitePlanner.PlanKnownLoad(horizon, &history, battery, knownLoadKW), slot
		}
		batteryKW[slot] = runSlot(&battery, plan, slot-planStart, actualKW, calendar.Step.Hours())
		history.Observe(calendar, slot, actualKW, batteryKW[slot])
		outcome.DischargedKWh += max(batteryKW[slot], 0) * calendar.Step.Hours()
		outcome.reserveCostPerKWhDay += plan.ReserveCostPerKWhDay / float64(len(batteryKW))
	}

	settlement := planner.Settle(calendar, loadKW.Values, batteryKW)
	if s.Tariff != nil {
		earlier := tariff.Carryover{PeaksKW: s.past.ListPeaksKW(loadKW.Start, s.Tariff.GetLookbackMonthCount())}
		billedKW := series.Series{Start: loadKW.Start, Step: loadKW.Step, Values: settlement.BilledKW}
		outcome.BillWithoutBattery = s.Tariff.ComputeBillAfter(earlier, loadKW).Charges
		outcome.BillWithBattery = s.Tariff.ComputeBillAfter(earlier, billedKW).Charges
	}
	outcome.TradingRevenue, outcome.SoldKWh = settlement.Revenue, settlement.SoldKWh
	outcome.WearCost = outcome.DischargedKWh * s.WearPerKWh
	billSaving := outcome.BillWithoutBattery.Total - outcome.BillWithBattery.Total
	outcome.NetSaving = billSaving + outcome.TradingRevenue - outcome.WearCost
	return outcome
}

// runSlot returns the battery's mean power in a slot of plan under the actual load, and updates its charge.
func runSlot(battery *planner.Battery, plan *planner.Plan, slot int, loadKW, hours float64) float64 {
	sustainable := lease.PowerRange{
		Min: -units.ConvertKW(
			min(battery.PowerKW, max(battery.CapacityKWh-battery.ChargeKWh, 0)/(hours*battery.Efficiency)),
		),
		Max: units.ConvertKW(min(battery.PowerKW, max(battery.ChargeKWh-battery.FloorKWh, 0)*battery.Efficiency/hours)),
	}
	limits, setpoint := plan.GetMeterLimits(slot), plan.GetSetpoint(slot)
	powerKW := controller.ApplyMeterLimits(limits, sustainable, units.ConvertKW(loadKW), setpoint).KW()
	battery.ChargeKWh -= hours * max(powerKW/battery.Efficiency, powerKW*battery.Efficiency)
	return powerKW
}
