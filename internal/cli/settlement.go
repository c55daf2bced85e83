package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newSettlementCommand() *cobra.Command {
	return newGroup("settlement", "Compare trades with metered energy, and close months",
		newShowSettlementCommand(), newCloseMonthCommand(), newListClosedMonthsCommand())
}

func newShowSettlementCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show [TRADE]", Short: "Show the requested and metered energy of trades, and their revenue",
		Args: cobra.MaximumNArgs(1),
		Example: "  zephra settlement show --month 2027-07\n  zephra settlement show schedule-3 --by interval\n" +
			"  zephra settlement show order-12 --by site --csv > sites.csv",
	}
	var query client.SettlementQuery
	flags := command.Flags()
	flags.StringVar(&query.Month, "month", "", "`month` in UTC, such as 2027-07")
	addFlag(command, &query.From, parseTime, "from", "start `time`; the trade's start, or 24 hours ago, by default")
	addFlag(command, &query.To, parseTime, "to", "end `time`; the trade's end, or now, by default")
	flags.StringVar((*string)(&query.By), "by", "trade", "one row for each `trade`, interval or site")
	flags.IntVar(&query.IntervalMinutes, "interval-minutes", 15, "length of an interval: 5, 10, 15, 30 or 60")
	addPathFlags(command, &query.Scope, "only the trades in this region or `group`")
	useCSV := flags.Bool("csv", false, "print CSV")
	getReport := func(ctx context.Context, api *client.Client, arguments []string) (client.SettlementReport, error) {
		if len(arguments) > 0 {
			query.Trade = arguments[0]
		}
		return api.GetSettlement(ctx, query)
	}
	return bindReport(command, useCSV, writeSettlement, writeCSVRows, getReport)
}

func writeSettlement(output io.Writer, report client.SettlementReport) {
	table := newTable(output)
	table.addField("Period", "%v to %v, metered until %v", report.From, report.To, report.MeteredUntil)
	table.addClosure(report.Closure)
	table.addField("Energy", "%v requested, %v metered", report.Requested, report.Metered)
	table.addRow("Revenue", formatAmount(report.Revenue))
	table.addRow()
	table.addRow(
		"TRADE",
		"REFERENCE",
		"SCOPE",
		"START",
		"END",
		"REQUESTED",
		"METERED",
		"RANGE",
		"DISPLACED",
		"REVENUE",
		"STATUS",
	)
	for _, row := range report.Rows {
		status := string(row.Status)
		if row.MissingSiteCount > 0 {
			status += fmt.Sprintf(", sites without readings: %d", row.MissingSiteCount)
		}
		if row.Status == client.SettlementEstimated {
			status += " within " + formatValue(row.Uncertainty)
		}
		if row.LacksPrice {
			status += ", lacks a price"
		}
		table.addRow(
			row.Trade,
			cmp.Or(row.Reference, "-"),
			cmp.Or(row.Region, "(fleet)"),
			row.Start,
			row.End,
			row.Requested,
			row.Metered,
			formatMeteredRange(row.MeteredRange),
			row.Displaced,
			formatAmount(row.Revenue),
			status,
		)
	}
	_ = table.Flush()
	if len(report.Sites) > 0 {
		fmt.Fprintln(output)
		writeRows(output, report.ListRows())
	}
}

func formatMeteredRange(bounds client.MeteredRange) string {
	if bounds.MeteredLow == nil || bounds.MeteredHigh == nil {
		return "-"
	}
	return formatValue(*bounds.MeteredLow) + " to " + formatValue(*bounds.MeteredHigh)
}

// addClosure adds nothing for an open month.
func (t table) addClosure(closure *client.ClosedMonth) {
	if closure != nil {
		t.addField("Closed", "%v by %v", closure.ClosedAt, closure.Actor)
	}
}

func newCloseMonthCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "close MONTH", Short: "Freeze a month's settlement and earnings; this cannot be undone",
		Args: cobra.ExactArgs(1), Example: "  zephra settlement close 2027-07",
	}
	allowsIncomplete := command.Flags().Bool("allow-incomplete", false, "close although readings or prices are missing")
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			return api.CloseMonth(
				ctx,
				client.CloseMonthRequest{Month: arguments[0], AllowsIncomplete: *allowsIncomplete},
			)
		},
	)
}

func newListClosedMonthsCommand() *cobra.Command {
	command := &cobra.Command{Use: "months", Short: "List the closed months", Args: cobra.NoArgs}
	listMonths := func(ctx context.Context, api *client.Client, _ []string) (client.ClosedMonthList, error) {
		return api.ListClosedMonths(ctx)
	}
	return bindQuery(command, writeClosedMonths, listMonths)
}

func writeClosedMonths(output io.Writer, list client.ClosedMonthList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("MONTH", "CLOSED", "ACTOR", "SHA-256")
	for _, month := range list.Months {
		table.addRow(month.Month, month.ClosedAt, month.Actor, month.Digest)
	}
}
