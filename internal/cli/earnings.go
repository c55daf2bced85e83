package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newEarningsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "earnings [SITE]",
		Short:   "Show a month's bill savings and trading revenue, from metered energy",
		Args:    cobra.MaximumNArgs(1),
		Example: "  zephra earnings north-0\n  zephra earnings --month 2027-07 --csv > july.csv",
	}
	var query client.EarningsQuery
	command.Flags().StringVar(&query.Month, "month", "", "`month` such as 2027-07; the present one by default")
	command.Flags().BoolVar(&query.IncludeSites, "sites", false, "add a row for each site")
	useCSV := command.Flags().Bool("csv", false, "print CSV with a row for each site")
	getReport := func(ctx context.Context, api *client.Client, arguments []string) (client.EarningsReport, error) {
		query.IncludeSites = query.IncludeSites || *useCSV
		if len(arguments) > 0 {
			query.SiteID = arguments[0]
		}
		return api.GetEarnings(ctx, query)
	}
	return bindReport(command, useCSV, writeEarnings, writeCSVRows, getReport)
}

func writeEarnings(output io.Writer, report client.EarningsReport) {
	table := newTable(output)
	defer table.Flush()
	if report.Coverage.SiteCount == 0 {
		table.addRow("No tariff or prices apply. See `zephra terms set` and `zephra prices set`.")
		return
	}
	table.addRow("Month", report.Month)
	table.addClosure(report.Closure)
	if report.Coverage.ReportingCount == 0 {
		table.addRow("Earnings", "unknown, because no site has readings in this month")
		return
	}
	table.addRow("Bill without battery", formatAmount(report.BillWithoutBattery))
	table.addRow("Bill with battery", formatAmount(report.BillWithBattery))
	table.addRow("Savings", formatAmount(report.Savings))
	table.addField("Revenue", "%v for %v sold", formatAmount(report.Revenue), report.Sold)
	table.addField("Metered", "%v charged, %v discharged", report.Charged, report.Discharged)
	if report.Billed+report.Netted > 0 {
		table.addField("Not sold", "%v counted in savings, %v offset by charging in the same 5 minutes",
			report.Billed, report.Netted)
	}
	if report.IsEstimated {
		table.addField("Estimated", "some sites are not complete, and up to %v are uncertain", report.Uncertainty)
	}
	table.addRow("Readings", report.Coverage)
	if len(report.Sites) > 0 {
		table.addRow()
		_ = table.Flush()
		rows := report.ListRows()
		for index, row := range rows {
			rows[index] = row[1:] // The month is printed above.
		}
		writeRows(output, rows)
	}
}
