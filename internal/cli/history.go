package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/cli/export"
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
	useCSV := command.Flags().Bool("csv", false, "print the whole period as CSV")
	writeCSV := func(page client.ReadingPage, output io.Writer) error {
		return writeReadingsCSV(output, command.Flags().Arg(0), page.Readings)
	}
	return bindReport(
		command,
		useCSV,
		writeReadings,
		writeCSV,
		func(ctx context.Context, api *client.Client, arguments []string) (client.ReadingPage, error) {
			query.From, query.To = getPeriod()
			if query.PageToken != "" {
				// A relative start has advanced since the previous page, and would skip readings.
				query.From = time.Time{}
			}
			page, err := api.ListReadings(ctx, arguments[0], query)
			for *useCSV && err == nil && page.NextPageToken != "" { // A CSV file has no place for the token.
				earlier := page.Readings
				query.PageToken = page.NextPageToken
				page, err = api.ListReadings(ctx, arguments[0], query)
				page.Readings = append(earlier, page.Readings...)
			}
			return page, err
		},
	)
}

func writeReadingsCSV(output io.Writer, siteID string, readings []client.Reading) error {
	rows := make([]client.ExportedReading, len(readings))
	for index, reading := range readings {
		rows[index] = client.ExportedReading{
			SiteID:        siteID,
			UnixMilli:     reading.Timestamp.UnixMilli(),
			SiteUnixMilli: reading.SiteTimestamp.UnixMilli(),
			BootID:        reading.BootID,
			Sequence:      reading.Sequence,
			MeterEpoch:    reading.MeterEpoch,
			Charge:        int64(reading.Charge),
			Power:         int64(reading.Power),
			Load:          int64(reading.Load),
			Charged: int64(
				reading.Charged,
			),
			Discharged: int64(reading.Discharged),
			Flags:      strings.Join(reading.Flags, " "),
		}
	}
	writer := export.NewCSVWriter(output)
	_, err := writer.Write(rows)
	return errors.Join(err, writer.Close())
}

func writeEnergyCSV(history client.EnergyHistory, output io.Writer) error {
	rows := [][]string{{"start", "charged_wh", "discharged_wh", "gap_charged_wh", "gap_discharged_wh"}}
	for _, interval := range history.Intervals {
		row := []string{export.FormatTime(interval.Start)}
		for _, energy := range []client.WattHours{
			interval.Charged, interval.Discharged, interval.Gap.Charged, interval.Gap.Discharged,
		} {
			row = append(row, strconv.FormatInt(int64(energy), 10))
		}
		rows = append(rows, row)
	}
	if history.Lifetime == nil { // The fleet's totals do not name their gaps.
		for index := range rows {
			rows[index] = rows[index][:3]
		}
	}
	return csv.NewWriter(output).WriteAll(rows)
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
	return bindReport(
		command,
		command.Flags().Bool("csv", false, "print CSV"),
		writeEnergy,
		writeEnergyCSV,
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
