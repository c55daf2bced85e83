package tariff

import (
	"math"
	"time"

	"zephra.example/zephra/internal/importer/series"
)

// Usage is what the meter recorded in one calendar month, or in a part of it.
type Usage struct {
	Start, End           time.Time
	ImportKWh, ExportKWh []float64 // By energy period.
	PeriodPeakKW         []float64 // By demand period.
	PeakKW               float64
}

// Charges are the parts of a bill and their sum.
type Charges struct {
	Energy  float64 `json:"energy"`
	Demand  float64 `json:"demand"`
	Fixed   float64 `json:"fixed"`
	Minimum float64 `json:"minimum"` // The amount that raises the bill to the rate's minimum charge.
	Total   float64 `json:"total"`
}

func (c *Charges) add(other Charges) {
	*c = Charges{
		c.Energy + other.Energy,
		c.Demand + other.Demand,
		c.Fixed + other.Fixed,
		c.Minimum + other.Minimum,
		c.Total + other.Total,
	}
}

func (c *Charges) applyMinimum(minimum float64) {
	if minimum > 0 && c.Total < minimum {
		c.add(Charges{Minimum: minimum - c.Total, Total: minimum - c.Total})
	}
}

// MonthBill is the bill of one month.
type MonthBill struct {
	Month string `json:"month"` // As 2024-03.
	Charges
	// BillingDemandKW exceeds PeakKW if a ratchet applies.
	PeakKW          float64 `json:"peak_kw"`
	BillingDemandKW float64 `json:"billing_demand_kw"`
	// CreditKWh is the net metering credit that passes to the next month.
	CreditKWh float64 `json:"credit_kwh"`
}

// Bill is the bill of a whole series.
type Bill struct {
	Charges
	Months []MonthBill `json:"months"`
}

// MeasureMonths returns the usage of each month that gridKW touches. Positive power is import, and a gap
// counts as no energy. gridKW.Step must divide an hour.
func (t *Tariff) MeasureMonths(gridKW series.Series) []Usage {
	var months []Usage
	for index := 0; index < len(gridKW.Values); {
		start := gridKW.GetTime(index)
		remaining := GetMonthStart(start).AddDate(0, 1, 0).Sub(start)
		end := min(index+max(1, int((remaining+gridKW.Step-1)/gridKW.Step)), len(gridKW.Values))
		months = append(
			months,
			t.measureMonth(series.Series{Start: start, Step: gridKW.Step, Values: gridKW.Values[index:end]}),
		)
		index = end
	}
	return months
}

func (t *Tariff) measureMonth(gridKW series.Series) Usage {
	usage := Usage{
		Start: gridKW.Start, End: gridKW.End(), PeriodPeakKW: make([]float64, len(t.Demand)),
		ImportKWh: make([]float64, len(t.Energy)), ExportKWh: make([]float64, len(t.Energy)),
	}
	// Periods change on the hour only, so one lookup serves all intervals of an hour.
	intoHour := time.Duration(gridKW.Start.Minute()) * time.Minute
	periods := make([]Periods, (intoHour+usage.End.Sub(usage.Start))/time.Hour+1)
	for hour := range periods {
		periods[hour] = t.GetPeriods(gridKW.Start.Add(time.Duration(hour)*time.Hour - intoHour))
	}
	getHour := func(index int) time.Duration { return (intoHour + time.Duration(index)*gridKW.Step) / time.Hour }
	stepHours, netKWh := gridKW.Step.Hours(), 0.0
	for index, power := range gridKW.Values {
		if !math.IsNaN(power) {
			netKWh += power * stepHours
		}
		if !t.NetsHourly || index == len(gridKW.Values)-1 || getHour(index+1) != getHour(index) {
			period := periods[getHour(index)].Energy
			usage.ImportKWh[period] += max(netKWh, 0)
			usage.ExportKWh[period] += max(-netKWh, 0)
			netKWh = 0
		}
	}
	if gridKW.Step < t.DemandWindow {
		start := gridKW.Start.Add(-(intoHour % t.DemandWindow))
		intoHour -= intoHour % t.DemandWindow
		gridKW = gridKW.Resample(start, t.DemandWindow, int((usage.End.Sub(start)+t.DemandWindow-1)/t.DemandWindow))
	}
	for index, power := range gridKW.Values {
		period := periods[(intoHour+time.Duration(index)*gridKW.Step)/time.Hour].Demand
		if power > usage.PeriodPeakKW[period] {
			usage.PeriodPeakKW[period], usage.PeakKW = power, max(usage.PeakKW, power)
		}
	}
	return usage
}

// ComputeBill returns the bill of a new account for gridKW, as MeasureMonths reads it. In a partial month, fixed
// and minimum charges are prorated and demand charges are not.
func (t *Tariff) ComputeBill(gridKW series.Series) Bill {
	return t.ComputeBillAfter(Carryover{}, gridKW)
}

// ComputeBillAfter is ComputeBill for an account with earlier months.
func (t *Tariff) ComputeBillAfter(earlier Carryover, gridKW series.Series) Bill {
	var bill Bill
	yearFraction := 0.0
	for _, usage := range t.MeasureMonths(gridKW) {
		month := MonthBill{
			Month: usage.Start.Format("2006-01"), Charges: t.computeCharges(earlier, usage, 1),
			PeakKW: usage.PeakKW, BillingDemandKW: t.getBillingDemandKW(earlier, usage),
		}
		earlier = t.CarryForward(earlier, usage)
		for _, creditKWh := range earlier.CreditKWh {
			month.CreditKWh += creditKWh
		}
		bill.add(month.Charges)
		bill.Months = append(bill.Months, month)
		yearFraction += usage.getMonthFraction() / 12
	}
	bill.applyMinimum(t.AnnualMinimum * yearFraction)
	return bill
}

func (u Usage) getMonthFraction() float64 {
	start := GetMonthStart(u.Start)
	return float64(u.End.Sub(u.Start)) / float64(start.AddDate(0, 1, 0).Sub(start))
}

// MeasureBillingMonth returns all of gridKW as usage of the month that begins at monthStart. Beside a month that was
// closed in another time zone, gridKW includes hours of that calendar month.
func (t *Tariff) MeasureBillingMonth(monthStart time.Time, gridKW series.Series) Usage {
	usage := t.measureMonth(gridKW)
	usage.Start, usage.End = monthStart, monthStart.Add(usage.End.Sub(usage.Start))
	return usage
}

// ComputeAccruedCost returns the bill of one month, with demand charges prorated in a partial month too.
func (t *Tariff) ComputeAccruedCost(earlier Carryover, usage Usage) float64 {
	return t.computeCharges(earlier, usage, usage.getMonthFraction()).Total
}

// ComputeCharges returns the bill of a new account for one month.
func (t *Tariff) ComputeCharges(usage Usage) Charges { return t.computeCharges(Carryover{}, usage, 1) }

func (t *Tariff) getBillingDemandKW(earlier Carryover, usage Usage) float64 {
	return max(usage.PeakKW, t.GetDemandFloorKW(usage.Start.Month(), earlier.PeaksKW))
}

// computeCharges returns the bill of one month, with demandFraction of its demand charges.
func (t *Tariff) computeCharges(earlier Carryover, usage Usage, demandFraction float64) Charges {
	monthFraction := usage.getMonthFraction()
	dayCount := monthFraction * countMonthDays(usage.Start)
	charges := Charges{
		Energy: t.computeEnergyCharge(earlier, usage, dayCount),
		Demand: t.FlatDemand[t.GetPeriods(usage.Start).FlatDemand].ComputeCost(t.getBillingDemandKW(earlier, usage)),
		Fixed:  t.Fixed.PerDay*dayCount + t.Fixed.PerMonth*monthFraction,
	}
	for period, peakKW := range usage.PeriodPeakKW {
		charges.Demand += t.Demand[period].ComputeCost(peakKW)
	}
	charges.Demand *= demandFraction
	charges.Total = charges.Energy + charges.Demand + charges.Fixed
	charges.applyMinimum(t.Minimum.PerDay*dayCount + t.Minimum.PerMonth*monthFraction)
	return charges
}

// computeEnergyCharge applies tier limits to the month's total, and gives each period its share of every tier.
func (t *Tariff) computeEnergyCharge(earlier Carryover, usage Usage, dayCount float64) float64 {
	charge, totalKWh, billedKWh := 0.0, 0.0, make([]float64, len(t.Energy))
	for period, tiers := range t.Energy {
		var surplusKWh float64
		billedKWh[period], surplusKWh = t.netEnergy(earlier, usage, period)
		totalKWh += billedKWh[period]
		if !t.carriesCredit(usage.Start.Month()) {
			charge -= surplusKWh * tiers[0].Sell
		}
	}
	demandKW := t.getBillingDemandKW(earlier, usage)
	for period, tiers := range t.Energy {
		if billedKWh[period] > 0 {
			charge += tiers.resolveLimits(dayCount, demandKW).ComputeCost(totalKWh) * billedKWh[period] / totalKWh
		}
	}
	return charge + totalKWh*t.FuelAdjustments[usage.Start.Month()-1]
}
