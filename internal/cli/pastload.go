package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/importer/series"
)

func newImportHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import-history SITE FILE", Args: cobra.ExactArgs(2),
		Short:   "Start a new site's forecasts and demand ratchet from a load file; replaces an earlier import",
		Example: "  zephra terms import-history north-0 last-year.csv",
	}
	var options series.LoadOptions
	AddLoadFlags(command.Flags(), &options)
	command.Flags().Lookup("time-zone").Usage = "time `zone` of the file's timestamps; by default the site's"
	window := command.Flags().Duration(
		"demand-window",
		15*time.Minute,
		"interval over which the tariff averages demand",
	)
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			if *window < time.Minute || time.Hour%*window != 0 {
				return client.Change{}, fmt.Errorf(
					"--demand-window is %s, expected a divisor of 1h of at least 1m",
					*window,
				)
			}
			load, err := readSiteLoad(ctx, api, arguments[0], arguments[1], options)
			if err != nil {
				return client.Change{}, err
			}
			past, err := planner.SummarizeLoad(load.Series, time.Now(), *window)
			if err != nil {
				return client.Change{}, err
			}
			writeNotes(
				command,
				append(load.Notes, fmt.Sprintf("importing the %d days up to %s, and the peaks of %d months",
					len(past.Hourly)/24, past.End.Format(time.RFC3339), len(past.MonthPeaks))),
			)
			ctx = withInputs(ctx, arguments[0], *window, fmt.Sprint(load.Series)) // The summary depends on the clock.
			return api.SetPastLoad(ctx, arguments[0], client.PastLoad(past))
		},
	)
}

// readSiteLoad returns the load file at path in the time zone of the site.
func readSiteLoad(ctx context.Context, api *client.Client, siteID, path string, options series.LoadOptions,
) (series.File, error) {
	terms, err := api.GetSiteTerms(ctx, siteID)
	if err != nil {
		return series.File{}, err
	}
	if terms.TimeZone == "" {
		return series.File{}, fmt.Errorf("site %q has no time zone; set one with zephra terms set --time-zone", siteID)
	}
	location, err := time.LoadLocation(terms.TimeZone)
	if err != nil {
		return series.File{}, err
	}
	if options.Location == nil {
		options.Location = location
	}
	load, err := series.ReadLoadFile(path, options)
	load.Start = load.Start.In(location)
	return load, err
}
