package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newTermsCommand() *cobra.Command {
	show := &cobra.Command{Use: "show SITE", Short: "Show a site's terms and present plan", Args: cobra.ExactArgs(1)}
	return newGroup(
		"terms",
		"Show and set the tariff, time zone and meter limits of sites",
		newSetTermsCommand(),
		newImportHistoryCommand(),
		bindQuery(
			show,
			writeTerms,
			func(ctx context.Context, api *client.Client, arguments []string) (client.SiteTerms, error) {
				return api.GetSiteTerms(ctx, arguments[0])
			},
		),
	)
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
		Use:   "set [SITE...]",
		Short: "Change the given terms of sites",
		Long: "Change the given terms of sites. An invalid term or site changes nothing.\n\n" +
			"A lower export limit is checked for each site: it is refused where the commitment needs that site's share, " +
			"and the other sites are saved. The command then names the refused sites, and fails.",
		Example: "  zephra terms set --region north --tariff commercial --time-zone America/Los_Angeles\n" +
			"  zephra terms set north-0 --export-limit 0kW",
	}
	var update client.TermsUpdate
	parseText := func(text string) (string, error) { return text, nil }
	parseNumber := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	addPathFlags(command, &update.Region, "every present site of this region or `group`, instead of named sites")
	addOptionalFlag(command, &update.Tariff, parseText, "tariff", "`name` of a saved tariff; empty for none")
	addOptionalFlag(command, &update.TimeZone, parseText, "time-zone", "IANA time `zone`; required with a tariff")
	addOptionalFlag(command, &update.ImportLimit, parseLimit, "import-limit", "highest `power` from the grid, or none")
	addOptionalFlag(command, &update.ExportLimit, parseLimit, "export-limit", "highest `power` into the grid, or none")
	addOptionalFlag(
		command,
		&update.Efficiency,
		parseNumber,
		"efficiency",
		"one-way efficiency that plans assume, a `fraction` from 0.5 to 1",
	)
	addOptionalFlag(command, &update.WearPerKWh, parseNumber, "wear-per-kwh", "`cost` of each discharged kWh")
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			update.SiteIDs = arguments
			return api.UpdateTerms(ctx, update)
		},
	)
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
