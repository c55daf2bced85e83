package cli

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newImportSitesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import FILE", Short: "Add the sites of a CSV file, all or none", Args: cobra.ExactArgs(1),
		Long: "Add the sites of a CSV file, all or none. These columns are required:\n\n" +
			"  site_id,region,capacity_kwh,rated_power_kw,maker_minimum_kwh,client_reserve_percent\n" +
			"  clinic-7,north,600,250,30,40\n\n" +
			"Optional: group, tariff, time_zone, import_limit_kw, export_limit_kw, efficiency and wear_per_kwh.\n" +
			"A warning names each other column.",
	}
	isDryRun := command.Flags().Bool(
		"dry-run",
		false,
		"check the file against the fleet, print its totals and save nothing",
	)
	givenKey := addKeyFlag(command)
	return bindClient(command, func(ctx context.Context, call invocation) error {
		csv, err := readSiteFile(call.arguments[0])
		if err != nil {
			return err
		}
		if *isDryRun {
			preview, err := call.api.PreviewImport(ctx, csv)
			return writeResult(call, writePreview, preview, err)
		}
		// There is no wait for enforcement, because the sites have yet to enroll.
		return runChange(
			ctx,
			call,
			*givenKey,
			0,
			func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
				return api.ImportSites(ctx, csv)
			},
		)
	})
}

func writePreview(output io.Writer, preview client.ImportPreview) {
	var total client.SiteSpec
	regions, groupedCount := map[string]bool{}, 0
	for _, site := range preview.Sites {
		regions[site.Region] = true
		if site.Group != "" {
			groupedCount++
		}
		total.Capacity += site.Capacity
		total.RatedPower += site.RatedPower
		total.MakerMinimum += site.MakerMinimum
		total.ClientReserve += site.ClientReserve
	}
	table := newTable(output)
	defer table.Flush()
	table.addRow("Sites", len(preview.Sites))
	table.addRow("Regions", slices.Sorted(maps.Keys(regions)))
	if groupedCount > 0 {
		table.addRow("Sites in groups", groupedCount)
	}
	table.addField("Batteries", "%v, %v", total.Capacity, total.RatedPower)
	table.addRow("Maker minimums", total.MakerMinimum)
	table.addRow("Client reserves", total.ClientReserve)
	table.addRow("Sites with terms", len(preview.Terms))
	for _, warning := range preview.Warnings {
		table.addRow("Warning", warning)
	}
	table.addRow("The file is valid. Nothing was saved.")
}
