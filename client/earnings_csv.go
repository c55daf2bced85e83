package client

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// ListRows returns the CSV form of the report's sites, with a header. Names start with a letter or
// a digit, so a spreadsheet reads no cell as a formula.
func (r EarningsReport) ListRows() [][]string {
	rows := [][]string{
		{
			"month",
			"site_id",
			"region",
			"tariff",
			"bill_without_battery",
			"bill_with_battery",
			"savings",
			"revenue",
			"sold_kwh",
			"charged_kwh",
			"discharged_kwh",
			"metered_minutes",
			"period_minutes",
			"data",
			"uncertainty_kwh",
			"billed_kwh",
			"netted_kwh",
		},
	}
	for _, site := range r.Sites {
		row := []string{r.Month, site.SiteID, site.Region, site.Tariff}
		addAmount := func(text string) {
			if !site.HasReadings() {
				text = "unknown"
			}
			row = append(row, text)
		}
		addEnergies := func(energies ...WattHours) {
			for _, energy := range energies {
				addAmount(fmt.Sprintf("%.3f", energy.KWh()))
			}
		}
		for _, amount := range []float64{site.BillWithoutBattery, site.BillWithBattery, site.Savings, site.Revenue} {
			addAmount(units.FormatMoney(amount))
		}
		addEnergies(site.Sold, site.Charged, site.Discharged)
		for _, milliseconds := range []int64{site.MeteredMS, site.PeriodMS} {
			row = append(row, fmt.Sprintf("%.1f", (time.Duration(milliseconds)*time.Millisecond).Minutes()))
		}
		completeness := "incomplete"
		if site.IsComplete {
			completeness = "complete"
		} else if site.IsEstimated {
			completeness = "estimated"
		}
		row = append(row, completeness)
		addEnergies(site.Uncertainty, site.Billed, site.Netted)
		rows = append(rows, row)
	}
	return rows
}
