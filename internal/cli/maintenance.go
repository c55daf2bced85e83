package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newEditSiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "edit SITE", Short: "Change a site's capacity, power, region or group", Args: cobra.ExactArgs(1),
		Example: "  zephra sites edit clinic-7 --capacity 800kWh --power 300kW",
	}
	var edit client.SiteEdit
	flags := command.Flags()
	flags.StringVar(&edit.Region, "region", "", "new region, which is created if necessary")
	addFlag(command, &edit.Capacity, parseEnergy, "capacity", "new capacity, an `energy` such as 800kWh")
	addFlag(command, &edit.RatedPower, parsePower, "power", "new rated `power` such as 300kW")
	addOptionalFlag(command, &edit.Group, parseGroup, "group", "new `group`, such as node-11/feeder-17, or - for none")
	addFreeSitesFlag(command, &edit.FreesSites)
	command.MarkFlagsOneRequired("region", "group", "capacity", "power")
	submit := func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		if flags.Changed("capacity") && edit.Capacity == 0 || flags.Changed("power") && edit.RatedPower == 0 {
			return client.Change{}, errors.New("--capacity and --power must be above 0")
		}
		return api.EditSite(ctx, arguments[0], edit)
	}
	return bindChange(command, submit)
}

var drainExplanations = map[client.DrainCause]string{
	client.DrainHoldsShare: "its share has yet to move",
	client.DrainNoContact:  "it is out of contact, so its battery may be running",
	client.DrainOldRelease: "its controller or a voter runs an earlier release, so its battery may start",
	client.DrainNotAtRest:  "its controller has not confirmed a measured rest",
}

func formatService(site client.Site) string {
	if site.DrainCause == "" {
		return string(site.Service)
	}
	return fmt.Sprintf("%s: %s", site.Service, drainExplanations[site.DrainCause])
}

func newSetServiceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-service SITE in|out", Short: "Take a site out of service, which stops its battery, or return it",
		Args: cobra.ExactArgs(2), Example: "  zephra sites set-service clinic-7 out --wait 1m",
	}
	submit := func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		state := arguments[1]
		if state != "in" && state != "out" {
			return client.Change{}, fmt.Errorf("the service state is %q, expected in or out", state)
		}
		return api.SetSiteService(ctx, arguments[0], state == "in")
	}
	return bindCheckedChange(command, enforcementTimeout, submit, func(ctx context.Context, call invocation) error {
		if call.arguments[1] == "in" || !command.Flags().Changed("wait") {
			return nil
		}
		return checkOutOfService(ctx, call.api, call.arguments[0])
	})
}

// checkOutOfService reads the site, because the state of an earlier change does not show a later loss of contact.
func checkOutOfService(ctx context.Context, api *client.Client, siteID string) error {
	site, err := api.GetSite(ctx, siteID)
	if err != nil {
		return fmt.Errorf("the change is saved, but the state of site %s is unknown: %w", siteID, err)
	}
	if site.Service != client.ServiceOut {
		return fmt.Errorf("the change is saved, but after --wait site %s is %s", siteID, formatService(site))
	}
	return nil
}
