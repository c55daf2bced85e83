package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/series"
	"zephra.example/zephra/internal/tariff"
)

func newTariffsCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the saved tariffs, and the charges that they cannot bill", Args: cobra.NoArgs}
	remove := &cobra.Command{Use: "delete NAME", Short: "Delete a tariff that no site has", Args: cobra.ExactArgs(1)}
	return newGroup("tariffs", "Save, list and delete utility tariffs", newSetTariffCommand(),
		bindQuery(list, writeTariffs, func(ctx context.Context, api *client.Client, _ []string) (client.TariffList, error) {
			return api.ListTariffs(ctx)
		}),
		bindChange(remove, func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			return api.DeleteTariff(ctx, arguments[0])
		}))
}

func writeNotes(command *cobra.Command, notes []string) {
	for _, note := range notes {
		command.PrintErrln("Note:", note)
	}
}

func newSetTariffCommand() *cobra.Command {
	command := &cobra.Command{Use: "set NAME FILE", Short: "Save or replace a tariff from OpenEI URDB JSON", Args: cobra.ExactArgs(2)}
	label := command.Flags().String("rate", "", rateFlagUsage)
	return bindChange(command, func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		rate, err := tariff.ReadFile(arguments[1], *label)
		if err != nil {
			return client.Change{}, err
		}
		writeNotes(command, rate.Unbilled)
		return api.SetTariff(ctx, arguments[0], json.RawMessage(rate.Source))
	})
}

func writeTariffs(output io.Writer, list client.TariffList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("TARIFF", "SITES", "UTILITY", "RATE")
	for _, entry := range list.Tariffs {
		table.addRow(entry.Name, entry.SiteCount, fmt.Sprintf("%q", entry.Utility), fmt.Sprintf("%q", entry.RateName))
	}
	for _, entry := range list.Tariffs {
		for _, note := range entry.Unbilled {
			table.addRow(entry.Name + ": " + note)
		}
	}
}

func newTermsCommand() *cobra.Command {
	show := &cobra.Command{Use: "show SITE", Short: "Show a site's terms and present plan", Args: cobra.ExactArgs(1)}
	return newGroup("terms", "Show and set the tariff, time zone and meter limits of sites", newSetTermsCommand(),
		bindQuery(show, writeTerms, func(ctx context.Context, api *client.Client, arguments []string) (client.SiteTerms, error) {
			return api.GetSiteTerms(ctx, arguments[0])
		}))
}

func parseLimit(text string) (client.Watts, error) {
	if text == "none" {
		return client.NoLimit, nil
	}
	power, err := parsePower(text)
	if power < 0 {
		return 0, fmt.Errorf("%q is negative; expected a power or none", text)
	}
	return power, err
}

func formatLimit(power client.Watts) string {
	if power == client.NoLimit {
		return "none"
	}
	return formatValue(power)
}

func newSetTermsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set [SITE...]", Short: "Change the given terms of sites, all or none",
		Example: "  zephra terms set --region north --tariff commercial --time-zone America/Los_Angeles\n  zephra terms set north-0 --export-limit 0kW",
	}
	var update client.TermsUpdate
	parseText := func(text string) (string, error) { return text, nil }
	parseNumber := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	command.Flags().StringVar(&update.Region, "region", "", "every present site of this region, instead of named sites")
	addOptionalFlag(command, &update.Tariff, parseText, "tariff", "`name` of a saved tariff; empty for none")
	addOptionalFlag(command, &update.TimeZone, parseText, "time-zone", "IANA time `zone`; required with a tariff")
	addOptionalFlag(command, &update.ImportLimit, parseLimit, "import-limit", "highest `power` from the grid, or none")
	addOptionalFlag(command, &update.ExportLimit, parseLimit, "export-limit", "highest `power` into the grid, or none")
	addOptionalFlag(command, &update.Efficiency, parseNumber, "efficiency", "one-way efficiency that plans assume, a `fraction` from 0.5 to 1")
	addOptionalFlag(command, &update.WearPerKWh, parseNumber, "wear-per-kwh", "`cost` of each discharged kWh")
	return bindChange(command, func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		update.SiteIDs = arguments
		return api.UpdateTerms(ctx, update)
	})
}

func writeTerms(output io.Writer, terms client.SiteTerms) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Tariff", cmp.Or(terms.Tariff, "none"))
	table.addRow("Time zone", cmp.Or(terms.TimeZone, "none"))
	table.addRow("Import limit", formatLimit(terms.ImportLimit))
	table.addRow("Export limit", formatLimit(terms.ExportLimit))
	table.addRow("Efficiency", terms.Efficiency)
	table.addRow("Wear per kWh", terms.WearPerKWh)
	table.addRow("Planned setpoint", terms.PlannedPower)
	table.addRow("Demand limit", formatLimit(terms.DemandLimit))
	if terms.IsOverridden {
		table.addRow("An order that cannot be met otherwise suspends the demand limit.")
	}
}

func newPricesCommand() *cobra.Command {
	return newGroup("prices", "Save and show the wholesale prices of regions", newSetPricesCommand(), newShowPricesCommand())
}

// ConvertPrices returns the API form of prices per MWh.
func ConvertPrices(source series.Series) client.Prices {
	prices := client.Prices{Start: source.Start, IntervalMinutes: int(source.Step.Minutes()), PerMWh: make([]*float64, len(source.Values))}
	for index, price := range source.Values {
		if !math.IsNaN(price) {
			prices.PerMWh[index] = &price
		}
	}
	return prices
}

func newSetPricesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set REGION FILE", Short: "Save prices from a market's CSV; they replace saved prices of the same intervals", Args: cobra.ExactArgs(2),
		Example: "  zephra prices set north day-ahead.csv --zone HB_NORTH",
	}
	var options series.Options
	AddPriceFlags(command.Flags(), &options)
	return bindChange(command, func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		file, err := series.ReadPriceFile(arguments[1], options)
		if err != nil {
			return client.Change{}, err
		}
		summary := fmt.Sprintf("read %d intervals of %s from %s to %s", len(file.Values), file.Step, file.Start.Format(time.RFC3339), file.End().Format(time.RFC3339))
		writeNotes(command, append(file.Notes, summary))
		return api.SetPrices(ctx, arguments[0], ConvertPrices(file.Series))
	})
}

func newShowPricesCommand() *cobra.Command {
	command := &cobra.Command{Use: "show REGION", Short: "Show saved prices, one row for each change", Args: cobra.ExactArgs(1)}
	var from, to time.Time
	addFlag(command, &from, parseTime, "from", "start `time`, in RFC 3339 or relative such as -1h; now by default")
	addFlag(command, &to, parseTime, "to", "end `time`; 24 hours after --from by default")
	return bindQuery(command, writePrices, func(ctx context.Context, api *client.Client, arguments []string) (client.Prices, error) {
		return api.GetPrices(ctx, arguments[0], from, to)
	})
}

func writePrices(output io.Writer, prices client.Prices) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("START", "PRICE PER MWH")
	texts := slices.Repeat([]string{"none"}, len(prices.PerMWh))
	for index, price := range prices.PerMWh {
		if price != nil {
			texts[index] = formatAmount(*price)
		}
		if index == 0 || texts[index] != texts[index-1] {
			table.addRow(prices.Start.Add(time.Duration(index*prices.IntervalMinutes)*time.Minute), texts[index])
		}
	}
}
