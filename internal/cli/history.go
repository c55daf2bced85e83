package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

// addPeriodFlags adds --from and --to. The result returns their values; to is zero if it is absent.
func addPeriodFlags(command *cobra.Command, defaultLength time.Duration) func() (from, to time.Time) {
	var from, to time.Time
	addFlag(
		command,
		&from,
		parseTime,
		"from",
		"start `time`, in RFC 3339 or relative such as -1h; by default "+defaultLength.String()+" before --to",
	)
	addFlag(command, &to, parseTime, "to", "end `time`; now by default")
	return func() (time.Time, time.Time) {
		switch {
		case !from.IsZero():
			return from, to
		case to.IsZero():
			return time.Now().Add(-defaultLength), to
		default:
			return to.Add(-defaultLength), to
		}
	}
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history SITE",
		Short: "List a site's stored readings, oldest first",
		Args:  cobra.ExactArgs(1),
	}
	var query client.ReadingQuery
	getPeriod := addPeriodFlags(command, 5*time.Minute)
	command.Flags().IntVar(&query.Limit, "limit", 1000, "page size, at most 50000")
	command.Flags().StringVar(&query.PageToken, "page-token", "", "continue an earlier listing")
	return bindQuery(
		command,
		writeReadings,
		func(ctx context.Context, api *client.Client, arguments []string) (client.ReadingPage, error) {
			query.From, query.To = getPeriod()
			if query.PageToken != "" {
				// A relative start has advanced since the previous page, and would skip readings.
				query.From = time.Time{}
			}
			return api.ListReadings(ctx, arguments[0], query)
		},
	)
}

func writeReadings(output io.Writer, page client.ReadingPage) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("TIMESTAMP", "AGE", "CHARGE", "POWER", "LOAD", "METER CHARGED", "METER DISCHARGED", "FLAGS")
	for _, reading := range page.Readings {
		table.addRow(
			reading.Timestamp,
			formatStaleness(reading.StalenessMS),
			formatCharge(reading.Charge, reading.Flags),
			formatPower(reading.Power, reading.Flags),
			formatLoad(reading.Load, reading.Flags),
			reading.Charged,
			reading.Discharged,
			reading.Flags,
		)
	}
	if len(page.Readings) == 0 {
		table.addRow("No readings in this period. --from selects an earlier start.")
	}
	table.addNextPage(page.NextPageToken)
}

func newEnergyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "energy [SITE]",
		Short: "List 5-minute metered energy of the fleet or of a site",
		Args:  cobra.MaximumNArgs(1),
	}
	getPeriod := addPeriodFlags(command, time.Hour)
	return bindQuery(
		command,
		writeEnergy,
		func(ctx context.Context, api *client.Client, arguments []string) (client.EnergyHistory, error) {
			from, to := getPeriod()
			if len(arguments) == 0 {
				return api.GetFleetEnergy(ctx, from, to)
			}
			return api.GetSiteEnergy(ctx, arguments[0], from, to)
		},
	)
}

func writeEnergy(output io.Writer, history client.EnergyHistory) {
	table := newTable(output)
	defer table.Flush()
	addEnergyRow := func(label any, energy, part client.Energy, partName string) {
		cells := []any{label, energy.Charged, energy.Discharged}
		if part != (client.Energy{}) {
			cells = append(cells, fmt.Sprintf("of which %s charged and %s discharged %s",
				formatValue(part.Charged), formatValue(part.Discharged), partName))
		}
		table.addRow(cells...)
	}
	table.addRow("START", "CHARGED", "DISCHARGED")
	for _, interval := range history.Intervals {
		addEnergyRow(interval.Start, interval.Energy, interval.Gap, "in a gap since earlier readings")
	}
	if history.Lifetime != nil {
		addEnergyRow("Lifetime", *history.Lifetime, history.AcrossRestarts, "estimated across restarts")
	} else if history.AcrossRestarts != (client.Energy{}) {
		addEnergyRow("Of which estimated across restarts", history.AcrossRestarts, client.Energy{}, "")
	}
	table.addRow("Readings: " + formatValue(history.Coverage))
}
