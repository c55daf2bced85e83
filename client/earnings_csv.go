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
		},
	}
	for _, site := range r.Sites {
		row := []string{r.Month, site.SiteID, site.Region, site.Tariff}
		labelCount := len(row)
		for _, amount := range []float64{site.BillWithoutBattery, site.BillWithBattery, site.Savings, site.Revenue} {
			row = append(row, units.FormatMoney(amount))
		}
		for _, energy := range []WattHours{site.Sold, site.Charged, site.Discharged} {
			row = append(row, fmt.Sprintf("%.3f", energy.KWh()))
		}
		if !site.HasReadings() {
			for index := labelCount; index < len(row); index++ {
				row[index] = "unknown"
			}
		}
		for _, milliseconds := range []int64{site.MeteredMS, site.PeriodMS} {
			row = append(row, fmt.Sprintf("%.1f", (time.Duration(milliseconds)*time.Millisecond).Minutes()))
		}
		completeness := "incomplete"
		if site.IsComplete {
			completeness = "complete"
		}
		rows = append(rows, append(row, completeness))
	}
	return rows
}
