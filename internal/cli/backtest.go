package cli

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/economics/backtest"
	"zephra.example/zephra/internal/protocol/lease"
)

func newBacktestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backtest",
		Short: "Replay recorded load and prices through the planner; needs no cluster",
		Args:  cobra.NoArgs,
		Example: "  zephra backtest --tariff rate.json --load meter.csv --year 2026 --capacity 600kWh " +
			"--power 200kW --commitment 150kWh\n" +
			"  zephra backtest --fleet sites.csv --year 2026 --commitment 6MWh",
	}
	inputs := newBacktestInputs()
	command.Flags().AddFlagSet(inputs.flags)
	fleetPath := command.Flags().String(
		"fleet",
		"",
		"CSV `file` with a row for each site; a column overrides the site flag of its name",
	)
	options := backtest.Options{Policy: escrow.Policy{ChurnMarginPercent: escrow.DefaultChurnMarginPercent}}
	addFlag(
		command,
		&options.Policy.Commitment,
		parseEnergy,
		"commitment",
		"`energy` held for the utility (default 0kWh)",
	)
	addFlag(
		command,
		&options.Policy.Accounting,
		parseAccounting,
		"reserve-accounting",
		"`mode`: stacked (default) or overlapping",
	)
	addFlag(
		command,
		&options.Policy.Contingency,
		parseLedgerContingency,
		"contingency",
		"largest_region (default with --fleet), none or an `energy`",
	)
	command.Flags().BoolVar(
		&options.HasForesight,
		"perfect-foresight",
		false,
		"plan with the actual load instead of forecasts",
	)
	useJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.MarkFlagsOneRequired("load", "fleet")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *fleetPath == "" && !command.Flags().Changed("contingency") {
			options.Policy.Contingency.Kind = escrow.ContingencyNone
		}
		sites, err := inputs.readSites(*fleetPath)
		if err != nil {
			return err
		}
		bar := newProgressBar(command, options.CountReplays(len(sites)), "Replaying")
		options.ReportProgress = func() { _ = bar.Add(1) }
		report, err := backtest.Run(command.Context(), sites, options)
		report.Notes = append(report.Notes, slices.Compact(slices.Sorted(slices.Values(inputs.notes)))...)
		roundResult(&report.Result)
		for index := range report.Sites {
			roundResult(&report.Sites[index].Result)
		}
		return writeResult(invocation{output: command.OutOrStdout(), useJSON: *useJSON}, writeBacktest, report, err)
	}
	return command
}

func parseAccounting(text string) (lease.Accounting, error) {
	if index := slices.Index(lease.AccountingNames, text); index >= 0 {
		return lease.Accounting(index), nil
	}
	return 0, fmt.Errorf("%q is neither stacked nor overlapping", text)
}

func parseLedgerContingency(text string) (escrow.Contingency, error) {
	contingency, err := parseContingency(text)
	kinds := map[client.ContingencyMode]escrow.ContingencyKind{
		client.ContingencyLargestRegion: escrow.ContingencyLargestRegion,
		client.ContingencyNone:          escrow.ContingencyNone,
		client.ContingencyFixed:         escrow.ContingencyFixed,
	}
	return escrow.Contingency{Kind: kinds[contingency.Mode], Energy: contingency.Energy}, err
}

func roundResult(result *backtest.Result) {
	for _, amount := range result.ListAmounts() {
		*amount = math.Round(*amount*100) / 100
	}
}

func writeBacktest(output io.Writer, report backtest.Report) {
	table := newTable(output)
	defer table.Flush()
	table.addRow(
		"SITE",
		"BILL WITHOUT BATTERY",
		"BILL WITH BATTERY",
		"TRADING REVENUE",
		"WEAR",
		"NET SAVING",
		"SHARE KWH",
		"STANDBY COST",
	)
	rows := report.Sites
	if len(rows) > 1 {
		rows = append(rows, backtest.SiteResult{ID: "Total", Result: report.Result})
	}
	for _, row := range rows {
		table.addRow(
			row.ID,
			formatAmount(row.BillWithoutBattery.Total),
			formatAmount(row.BillWithBattery.Total),
			formatAmount(row.TradingRevenue),
			formatAmount(row.WearCost),
			formatAmount(row.NetSaving),
			formatAmount(row.ShareKWh),
			formatAmount(row.StandbyCost),
		)
	}
	for _, note := range report.Notes {
		table.addRow("Note: " + note)
	}
}
