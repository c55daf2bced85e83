package cli

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newCapabilityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "capability", Short: "Show the firm power that can be sold in a future window", Args: cobra.NoArgs,
		Example: "  zephra capability --from +20h --to +24h --power 5MW",
	}
	query := addWindowFlags(command)
	addFlag(command, &query.Power, parsePower, "power", "also show how long this `power` can be sold")
	getCapability := func(ctx context.Context, api *client.Client, _ []string) (client.Capability, error) {
		return api.GetCapability(ctx, *query)
	}
	return bindQuery(command, writeCapability, getCapability)
}

// addWindowFlags adds the flags that select a future window of a scope, and returns the query that they set.
func addWindowFlags(command *cobra.Command) *client.CapabilityQuery {
	query := &client.CapabilityQuery{}
	addFlag(command, &query.From, parseTime, "from",
		"start `time`, in RFC 3339 or relative such as +1h; the next interval by default")
	addFlag(command, &query.To, parseTime, "to", "end `time`; 24 hours after --from by default")
	addRegionFlag(command, &query.Region)
	command.Flags().IntVar(&query.IntervalMinutes, "interval-minutes", 15, "length of each interval")
	return query
}

func addSoldEnergyFlag(command *cobra.Command, value *bool) {
	command.Flags().BoolVar(value, "take-sold-energy", false, "also spend the energy that open schedules need")
}

func writeCapability(output io.Writer, capability client.Capability) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Scope", cmp.Or(capability.Region, "(fleet)"))
	table.addRow("Readings", capability.Coverage)
	table.addField("Margin", "%v%%", capability.MarginPercent)
	if duration := capability.LongestDurationMS; duration != nil {
		table.addRow("Longest duration", convertMilliseconds(*duration))
	}
	addPeriod := func(label any, period client.CapabilityPeriod) {
		up, down := period.Up, period.Down
		table.addRow(label, up.Power, up.PeakSafePower, formatAmount(up.Cost), up.Limit,
			down.Power, down.PeakSafePower, formatAmount(down.Cost), down.Limit)
	}
	table.addRow()
	table.addRow("SOLD ALONE", "UP", "PEAK-SAFE", "COST", "LIMIT", "DOWN", "PEAK-SAFE", "COST", "LIMIT")
	addPeriod("whole window", capability.Block)
	for _, interval := range capability.Intervals {
		addPeriod(interval.Start, interval)
	}
}

func newSitePlanCommand() *cobra.Command {
	command := &cobra.Command{Use: "plan SITE", Short: "Show a site's plan for 24 hours", Args: cobra.ExactArgs(1)}
	getPlan := func(ctx context.Context, api *client.Client, arguments []string) (client.SitePlan, error) {
		return api.GetSitePlan(ctx, arguments[0])
	}
	return bindQuery(command, writeSitePlan, getPlan)
}

func writeSitePlan(output io.Writer, plan client.SitePlan) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Planned at " + formatValue(plan.PlannedAt))
	table.addRow("START", "LOAD", "POWER", "SOLD", "CHARGE AT END", "NEEDED FOR SALES", "DEMAND LIMIT")
	for _, interval := range plan.Intervals {
		var isSold, minCharge, limit any = "-", "-", "-"
		if interval.IsSold {
			isSold = "yes"
		}
		if interval.MinCharge != 0 {
			minCharge = interval.MinCharge
		}
		if interval.DemandLimit != nil {
			limit = *interval.DemandLimit
		}
		table.addRow(interval.Start, interval.Load, interval.Power, isSold, interval.Charge, minCharge, limit)
	}
}
