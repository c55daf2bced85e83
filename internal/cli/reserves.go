package cli

import (
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func newSetReserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set [SITE...] AMOUNT",
		Short:   "Set the client reserve of sites, as an energy or a percentage of capacity",
		Args:    cobra.MinimumNArgs(1),
		Example: "  zephra reserve set north-0 180kWh\n  zephra reserve set --region north 30%",
	}
	region := new(string)
	addPathFlags(command, region, "every site of this region or `group`, instead of named sites")
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			siteIDs := arguments[:len(arguments)-1]
			if (len(siteIDs) == 0) == (*region == "") {
				return client.Change{}, errors.New("expected either SITE... AMOUNT or --region REGION AMOUNT")
			}
			amount, err := quantity.ParseFloor(arguments[len(siteIDs)])
			if err != nil {
				return client.Change{}, err
			}
			// An energy for one site needs no read, so a node without a quorum receives the change and audits its
			// refusal.
			if energy := amount.ResolveEnergy(0); energy > 0 && len(siteIDs) == 1 {
				return api.SetClientReserves(ctx, []client.ClientReserve{{SiteID: siteIDs[0], Reserve: energy}})
			}
			sites, err := selectSites(ctx, api, *region, siteIDs)
			if failure, ok := errors.AsType[*client.Error](err); ok {
				// Only a read was sent. No site or region is ever deleted, so an earlier run did not find it either.
				failure.Outcome, failure.Final = client.OutcomeRefused, failure.Code == client.CodeNotFound
			}
			if err != nil {
				return client.Change{}, err
			}
			reserves := make([]client.ClientReserve, len(sites.SiteIDs))
			for index, siteID := range sites.SiteIDs {
				reserves[index] = client.ClientReserve{
					SiteID:  siteID,
					Reserve: amount.ResolveEnergy(sites.Capacities[index]),
				}
			}
			return api.SetClientReserves(withInputs(ctx, *region, arguments), reserves)
		},
	)
}

func selectSites(
	ctx context.Context,
	api *client.Client,
	region string,
	siteIDs []string,
) (client.SiteSelection, error) {
	if region != "" {
		return api.SelectSites(ctx, region, false)
	}
	sites := client.SiteSelection{SiteIDs: siteIDs}
	for _, siteID := range siteIDs {
		site, err := api.GetSite(ctx, siteID)
		if err != nil {
			return sites, err
		}
		sites.Capacities = append(sites.Capacities, site.Capacity)
	}
	return sites, nil
}

func newSetCommitmentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set ENERGY",
		Short:   "Set the commitment",
		Example: "  zephra commitment set 600MWh",
		Args:    cobra.ExactArgs(1),
	}
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			commitment, err := parseEnergy(arguments[0])
			if err != nil {
				return client.Change{}, err
			}
			return api.UpdateSettings(ctx, client.SettingsUpdate{Commitment: &commitment})
		},
	)
}

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rebalance [SITE=WEIGHT...]",
		Short:   "Set allocation weights, if any, and move shares to their best placement",
		Example: "  zephra rebalance\n  zephra rebalance north-0=0 north-1=2.5",
	}
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (change client.Change, err error) {
			weights := make([]client.SiteWeight, len(arguments))
			for index, argument := range arguments {
				weights[index], err = parseWeight(argument)
				if err != nil {
					return change, err
				}
			}
			return api.Rebalance(ctx, weights)
		},
	)
}

func newSetSettingsCommand() *cobra.Command {
	command := &cobra.Command{Use: "set", Short: "Change the given settings, all or none", Args: cobra.NoArgs}
	var update client.SettingsUpdate
	command.Flags().Func("reserve-accounting", "`mode`: stacked or overlapping", func(mode string) error {
		update.ReserveAccounting = &mode
		return nil
	})
	addOptionalFlag(
		command,
		&update.Contingency,
		parseContingency,
		"contingency",
		"largest_region, none or an `energy`",
	)
	addOptionalFlag(
		command,
		&update.ChurnMarginPercent,
		parsePercent,
		"churn-margin",
		"extra reserve, in `percent` of the commitment",
	)
	addOptionalFlag(
		command,
		&update.SplitFleetPercent,
		parsePercent,
		"split-fleet",
		"`percent` of all sites out of contact above which the fleet is split",
	)
	addOptionalFlag(
		command,
		&update.SplitRegionPercent,
		parsePercent,
		"split-region",
		"`percent` of a region out of contact above which the fleet is split",
	)
	addOptionalFlag(command, &update.StandbyCallInSplit, strconv.ParseBool, "standby-call-in-split",
		"`true` lets a standby call in a split spend the shares of the sites in contact")
	var callDuration *time.Duration
	addOptionalFlag(command, &callDuration, quantity.ParseDuration, "call-duration",
		"`duration` within which each site must be able to deliver its share")
	return bindChange(command, func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
		if callDuration != nil {
			update.CallDurationMS = new(callDuration.Milliseconds())
		}
		return api.UpdateSettings(ctx, update)
	})
}

func newShowSettingsCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Show the fleet settings", Args: cobra.NoArgs}
	return bindQuery(
		command,
		writeSettings,
		func(ctx context.Context, api *client.Client, _ []string) (client.Settings, error) {
			status, err := api.GetFleetStatus(ctx)
			return status.Settings, err
		},
	)
}

func writeSettings(output io.Writer, settings client.Settings) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Commitment", settings.Commitment)
	table.addRow("Reserve accounting", settings.ReserveAccounting)
	table.addRow("Contingency", settings.Contingency)
	table.addField("Churn margin", "%v%%", settings.ChurnMarginPercent)
	table.addField(
		"Split threshold",
		"%v%% of the fleet, or %v%% of a region",
		settings.SplitFleetPercent,
		settings.SplitRegionPercent,
	)
	table.addRow("Standby call in split", strconv.FormatBool(settings.StandbyCallInSplit))
	table.addRow("Call duration", convertMilliseconds(settings.CallDurationMS))
}
