package backtest

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
)

func requireSolver(t *testing.T) {
	if _, err := exec.LookPath("glpsol"); err != nil {
		t.Skip("glpsol (Debian package glpk-utils) is not installed")
	}
}

// linearProgram is a maximization in CPLEX LP format. Variables are not negative.
type linearProgram struct{ objective, constraints, bounds bytes.Buffer }

func (p *linearProgram) addGain(coefficient float64, variable string, index int) {
	fmt.Fprintf(&p.objective, "%+.12g %s%d\n", coefficient, variable, index)
}

func (p *linearProgram) addConstraint(format string, arguments ...any) {
	fmt.Fprintf(&p.constraints, " "+format+"\n", arguments...)
}

var optimumPattern = regexp.MustCompile(`Status:\s+OPTIMAL\s+Objective:\s+\S+ = (\S+)`)

func (p *linearProgram) solve(directory string) (float64, error) {
	input, output := filepath.Join(directory, "site.lp"), filepath.Join(directory, "solution.txt")
	text := fmt.Appendf(nil, "Maximize\n%sSubject To\n%sBounds\n%sEnd\n", &p.objective, &p.constraints, &p.bounds)
	if err := os.WriteFile(input, text, 0o600); err != nil {
		return 0, err
	}
	log, err := exec.Command("glpsol", "--lp", input, "--output", output).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("glpsol: %w: %s", err, log)
	}
	solution, err := os.ReadFile(output)
	if err != nil {
		return 0, err
	}
	match := optimumPattern.FindSubmatch(solution)
	if match == nil {
		return 0, fmt.Errorf("glpsol found no optimum: %s", log)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// computeOptimalSaving returns the site's highest net saving, by linear programs that share no logic with
// the planner. The load is not negative.
//
// Each month is a program of its own. It sells its final charge at the price at which the next month buys
// its first, so the sum is an upper bound on the optimum of the whole period.
func computeOptimalSaving(s *Site, floorKWh float64, directory string) (float64, error) {
	calendar, loadKW := s.createSlots()
	months := s.Tariff.MeasureMonths(loadKW)
	boundaryPrices := make([]float64, len(months)+1)
	for index, usage := range months {
		period := s.Tariff.GetPeriods(usage.Start).Energy
		boundaryPrices[index] = measureRates(s.Tariff, usage).energy[period] / s.Efficiency
	}
	boundaryPrices[0] = 1e4 // The battery starts at its floor.
	var saving float64
	for index, usage := range months {
		from, to := int(usage.Start.Sub(loadKW.Start)/loadKW.Step), int(usage.End.Sub(loadKW.Start)/loadKW.Step)
		// Declining tiers make the bill the least of its tangent planes, so the optimum is the best of theirs.
		monthSaving, previousRate := math.Inf(-1), math.Inf(-1)
		for _, shavedKW := range []float64{0, s.RatedPower.KW() / 2, s.RatedPower.KW()} {
			tangent := usage
			tangent.PeakKW = max(usage.PeakKW-shavedKW, 0)
			rates := measureRates(s.Tariff, tangent)
			if math.Abs(rates.flatDemand-previousRate) < 1e-6 {
				continue
			}
			program, constant := createMonthProgram(
				s,
				floorKWh,
				tangent,
				calendar.Slice(from, to),
				loadKW.Values[from:to],
			)
			program.addGain(-boundaryPrices[index], "stored", 0)
			program.addGain(boundaryPrices[index+1], "stored", to-from)
			optimum, err := program.solve(directory)
			if err != nil {
				return 0, err
			}
			constant += s.Tariff.ComputeCharges(usage).Total - s.Tariff.ComputeCharges(tangent).Total
			monthSaving, previousRate = max(monthSaving, constant+optimum), rates.flatDemand
		}
		saving += monthSaving
	}
	return saving, nil
}

// marginalRates are the slopes of a month's bill, by period.
type marginalRates struct {
	energy, demand []float64
	flatDemand     float64
}

// measureRates differentiates the bill at usage, which selects the tiers.
func measureRates(rate *tariff.Tariff, usage tariff.Usage) marginalRates {
	usage.ImportKWh, usage.PeriodPeakKW = slices.Clone(usage.ImportKWh), slices.Clone(usage.PeriodPeakKW)
	measureSlope := func(quantity *float64) float64 {
		const increment = 1.0 / 64
		before := rate.ComputeCharges(usage).Total
		*quantity += increment
		after := rate.ComputeCharges(usage).Total
		*quantity -= increment
		return (after - before) / increment
	}
	rates := marginalRates{flatDemand: measureSlope(&usage.PeakKW)}
	for period := range usage.ImportKWh {
		rates.energy = append(rates.energy, measureSlope(&usage.ImportKWh[period]))
	}
	for period := range usage.PeriodPeakKW {
		rates.demand = append(rates.demand, measureSlope(&usage.PeriodPeakKW[period]))
	}
	return rates
}

// createMonthProgram returns a program whose optimum, plus constant, is the net saving relative to the bill of usage.
// A slot's discharge is either consumed, which lowers the bill, or sold.
func createMonthProgram(
	s *Site,
	floorKWh float64,
	usage tariff.Usage,
	calendar planner.Calendar,
	loadKW []float64,
) (p *linearProgram, constant float64) {
	p = &linearProgram{}
	rates, hours := measureRates(s.Tariff, usage), calendar.Step.Hours()
	constant = rates.flatDemand * usage.PeakKW
	p.addGain(-rates.flatDemand, "monthPeak", 0)
	for period, rate := range rates.demand {
		constant += rate * usage.PeriodPeakKW[period]
		p.addGain(-rate, "peak", period)
		p.addConstraint("peak%d - monthPeak0 <= 0", period)
	}
	fmt.Fprintf(&p.bounds, " stored0 <= %g\n", s.Capacity.KWh()-floorKWh)
	for slot, interval := range calendar.Intervals {
		periods := s.Tariff.GetPeriods(interval.Start)
		rate, price := rates.energy[periods.Energy], interval.PricePerKWh
		if !interval.HasPrice {
			price = s.Tariff.Energy[periods.Energy][0].Sell
		}
		p.addGain(-hours*rate, "charged", slot)
		p.addGain(hours*(rate-s.WearPerKWh), "consumed", slot)
		p.addGain(hours*(price-s.WearPerKWh), "sold", slot)
		p.addConstraint("stored%[2]d - stored%[1]d - %[3]g charged%[1]d + %[4]g consumed%[1]d + %[4]g sold%[1]d = 0",
			slot, slot+1, hours*s.Efficiency, hours/s.Efficiency)
		p.addConstraint("peak%[2]d - charged%[1]d + consumed%[1]d >= %[3]g", slot, periods.Demand, loadKW[slot])
		// This lets a slot be divided between charge and discharge, which a plan never does.
		p.addConstraint("charged%[1]d + consumed%[1]d + sold%[1]d <= %[2]g", slot, s.RatedPower.KW())
		if s.Export.IsSet {
			p.addConstraint("consumed%[1]d + sold%[1]d <= %[2]g", slot, loadKW[slot]+s.Export.Power.KW())
		}
		if s.Import.IsSet {
			p.addConstraint("charged%[1]d - consumed%[1]d - sold%[1]d <= %[2]g", slot, s.Import.Power.KW()-loadKW[slot])
		}
		fmt.Fprintf(
			&p.bounds,
			" charged%d <= %g\n consumed%d <= %g\n stored%d <= %g\n",
			slot,
			s.RatedPower.KW(),
			slot,
			loadKW[slot],
			slot+1,
			s.Capacity.KWh()-floorKWh,
		)
	}
	return p, constant
}
