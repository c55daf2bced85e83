package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func newListSitesCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List and search sites", Args: cobra.NoArgs}
	var query client.SiteQuery
	command.Flags().StringVar(&query.Search, "search", "", "only sites whose ID contains this text")
	addPathFlags(command, &query.Region, "only sites of this region or `group`")
	command.Flags().StringVar(
		(*string)(&query.Lease),
		"lease",
		"",
		"only sites in this `state`: none, live, silent, expired or retired",
	)
	command.Flags().StringVar((*string)(&query.Condition), "condition", "",
		"only sites with this `condition`: any, below_floor, pending_floor, out_of_contact, fallback, "+
			"device_fault, battery_mismatch, islanded, draining or out_of_service")
	addOptionalFlag(command, &query.MaxChargePercent, parsePercent, "max-charge",
		"only sites with at most this `percentage` of charge")
	addOptionalFlag(command, &query.MaxMargin, parseEnergy, "max-margin",
		"only sites with at most this `energy` above the floor")
	command.Flags().StringVar(&query.Sort, "sort", "", "charge or margin; -charge or -margin puts the highest first")
	command.Flags().IntVar(&query.Limit, "limit", 100, "page size")
	command.Flags().StringVar(&query.PageToken, "page-token", "", "continue an earlier listing")
	listsAll := command.Flags().Bool("all", false, "list every matching site")
	command.MarkFlagsMutuallyExclusive("all", "limit")
	command.MarkFlagsMutuallyExclusive("all", "sort")
	return bindQuery(
		command,
		writeSites,
		func(ctx context.Context, api *client.Client, _ []string) (client.SitePage, error) {
			if *listsAll {
				return api.ListAllSites(ctx, query)
			}
			page, err := api.ListSites(ctx, query)
			page.LaterPageTokens = nil
			return page, err
		},
	)
}

// formatCharge hides a charge that the site marked as invalid.
func formatCharge(charge client.WattHours, flags []string) string {
	if slices.Contains(flags, "charge_invalid") {
		return "invalid"
	}
	return formatValue(charge)
}

// formatPower hides the power of a device that gave neither a charge nor a meter value.
func formatPower(power client.Watts, flags []string) string {
	if slices.Contains(flags, "charge_invalid") && slices.Contains(flags, "meter_invalid") {
		return "unknown"
	}
	return formatValue(power)
}

func formatConditions(site client.Site) string {
	return formatOptional(strings.Trim(fmt.Sprint(site.Conditions), "[]"))
}

func formatController(controller *client.SiteController) (softwareVersion, certificateExpiry string) {
	if controller == nil {
		return "unknown", "unknown"
	}
	return controller.SoftwareVersion, controller.CertificateExpiresAt.Format(time.DateOnly)
}

func writeSites(output io.Writer, page client.SitePage) {
	rows := [][]string{{
		"SITE", "REGION", "LEASE", "CLIENT RESERVE", "STATE", "SHARE", "FLOOR", "CHARGE", "POWER", "TIMESTAMP", "AGE",
		"LEVEL", "MARGIN", "SOFTWARE", "CERTIFICATE EXPIRY", "CONDITIONS",
	}}
	for _, site := range page.Sites {
		charge, power, timestamp, age := "-", "-", "-", "-"
		if reading := site.Reading; reading != nil {
			charge, power = formatCharge(reading.Charge, reading.Flags), formatPower(reading.Power, reading.Flags)
			timestamp, age = formatValue(reading.Timestamp), convertMilliseconds(reading.StalenessMS).String()
		}
		percent, margin := "-", "-"
		if reading := site.Reading; reading != nil && reading.Level != nil {
			percent, margin = fmt.Sprintf("%.1f%%", reading.Level.Percent), formatValue(reading.Level.Margin)
		}
		software, expiry := formatController(site.Controller)
		rows = append(rows, []string{
			site.ID, cmp.Or(site.Group, site.Region), string(site.Lease),
			formatValue(site.ClientReserve), string(site.ReserveState),
			formatValue(site.ConfirmedShare), formatValue(site.Floor), charge, power, timestamp, age,
			percent, margin, software, expiry, formatConditions(site),
		})
	}
	writeRows(output, rows)
	table := newTable(output)
	defer table.Flush()
	table.addRow(fmt.Sprintf("%d of %d matching sites", len(page.Sites), page.MatchCount))
	table.addNextPage(page.NextPageToken)
}

func newShowSiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show SITE",
		Short: "Show a site's floors, lease and newest reading",
		Args:  cobra.ExactArgs(1),
	}
	return bindQuery(
		command,
		writeSite,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Site, error) {
			return api.GetSite(ctx, arguments[0])
		},
	)
}

func writeSite(output io.Writer, site client.Site) {
	table := newTable(output)
	defer table.Flush()
	table.addField("Site", "%v in region %v", site.ID, site.Region)
	if site.Group != "" || site.NextGroup != nil {
		table.addRow("Group", formatGroup(site))
	}
	table.addRow("Battery", describeBattery(site))
	software, expiry := formatController(site.Controller)
	table.addRow("Software", software)
	table.addRow("Certificate", site.Credential.State)
	table.addRow("Certificate expiry", expiry)
	if expiresAt := site.Credential.TokenExpiresAt; !expiresAt.IsZero() {
		table.addField("Enrollment token", "unused, valid until %v", expiresAt)
	}
	table.addField("Lease", "%v, saved version %v", site.Lease, site.Version)
	table.addRow("Service", formatService(site))
	table.addRow("Conditions", formatConditions(site))
	table.addRow("Maker minimum", site.MakerMinimum)
	table.addField("Client reserve", "%v, %v", site.ClientReserve, site.ReserveState)
	if site.RegularReserve != site.ClientReserve {
		table.addField("Regular reserve", "%v, after the temporary raise", site.RegularReserve)
	}
	table.addField(
		"Fleet share",
		"%v granted, %v confirmed, weight %v",
		site.GrantedShare,
		site.ConfirmedShare,
		site.Weight,
	)
	table.addRow("Total floor", site.Floor)
	table.addRow("Setpoint", site.Setpoint)
	reading := site.Reading
	if reading == nil {
		table.addRow("Reading", "none yet on this node; see `zephra sites history`")
		return
	}
	table.addField(
		"Reading",
		"%v (age %v; site clock %v)",
		reading.Timestamp,
		convertMilliseconds(reading.StalenessMS),
		reading.SiteTimestamp,
	)
	table.addRow("  Charge", formatCharge(reading.Charge, reading.Flags))
	table.addField("  Power", "%v, limit: %v", formatPower(reading.Power, reading.Flags), reading.Limit)
	for _, row := range listEquipmentRows(reading) {
		table.addRow("  "+row[0], row[1])
	}
	table.addField("  Mode", "%v, applied version %v", reading.Mode, reading.Applied)
	if len(reading.Flags) > 0 {
		table.addRow("  Flags", reading.Flags)
	}
}

func newAddSiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add SITE",
		Short: "Add a site",
		Args:  cobra.ExactArgs(1),
		Example: "  zephra sites add clinic-7 --region north --capacity 600kWh --power 250kW " +
			"--maker-minimum 5% --client-reserve 20%",
	}
	var site client.SiteSpec
	var makerMinimum, clientReserve quantity.Floor
	command.Flags().StringVar(&site.Region, "region", "", "region, which is created if it is new")
	command.Flags().StringVar(&site.Group, "group", "", "`group` inside the region, such as node-11/feeder-17")
	addFlag(command, &site.Capacity, parseEnergy, "capacity", "battery capacity, an `energy` such as 600kWh")
	addFlag(command, &site.RatedPower, parsePower, "power", "rated `power` such as 250kW")
	addFlag(command, &makerMinimum, quantity.ParseFloor, "maker-minimum",
		"maker's minimum charge, an `amount` such as 30kWh or 5%")
	addFlag(command, &clientReserve, quantity.ParseFloor, "client-reserve",
		"client's backup reserve, an `amount` such as 120kWh or 20%")
	requireFlags(command, "region", "capacity", "power", "maker-minimum", "client-reserve")
	// There is no default wait for enforcement, because the site has yet to enroll.
	return bindChangeWithWait(
		command,
		0,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			site.ID = arguments[0]
			site.MakerMinimum = makerMinimum.ResolveEnergy(site.Capacity)
			site.ClientReserve = clientReserve.ResolveEnergy(site.Capacity)
			return api.AddSites(ctx, []client.SiteSpec{site})
		},
	)
}

func newRetireSiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire SITE",
		Short: "Remove a site from every total, permanently; it keeps its floors",
		Long: "Remove a site from every total, permanently. It keeps its floors. Readings that it has yet to send are\n" +
			"refused, so let a site that was cut off reconnect first. Otherwise the trades of that time stay estimated.",
		Args: cobra.ExactArgs(1),
	}
	return bindChange(
		command,
		recordKeyChange(command, func(ctx context.Context, api *client.Client, sites []string) (client.Change, error) {
			return api.RetireSite(ctx, sites[0])
		}),
	)
}
