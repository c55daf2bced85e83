package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/scopetree"
)

func newLimitsCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the limits", Args: cobra.NoArgs}
	show := &cobra.Command{
		Use:   "show NAME",
		Short: "Show a limit's steps, and the sites whose allowances cannot move",
		Args:  cobra.ExactArgs(1),
	}
	remove := &cobra.Command{Use: "remove NAME", Short: "End a limit", Args: cobra.ExactArgs(1)}
	release := &cobra.Command{
		Use: "release SITE", Short: "Drop a site that is disconnected from the grid from limits and stops",
		Args: cobra.ExactArgs(1),
	}
	listLimits := func(ctx context.Context, api *client.Client, _ []string) (client.LimitList, error) {
		return api.ListLimits(ctx)
	}
	return newGroup("limits", "Limit the summed power of the fleet, a region, a group or a site",
		newSetLimitCommand(), bindQuery(list, writeLimits, listLimits),
		bindQuery(show, writeLimitWithSteps, bindName((*client.Client).GetLimit)),
		bindChange(remove, bindName((*client.Client).RemoveLimit)),
		bindChange(release, bindName((*client.Client).ReleaseAllowance)))
}

// bindName returns the action that calls method with the first argument.
func bindName[Result any](method func(*client.Client, context.Context, string) (Result, error)) action[Result] {
	return func(ctx context.Context, api *client.Client, arguments []string) (Result, error) {
		return method(api, ctx, arguments[0])
	}
}

func newSetLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set NAME [FILE]", Short: "Create or replace a limit, with constants or the steps of a CSV file",
		Args: cobra.RangeArgs(1, 2),
		Example: `  zephra limits set feeder-7 --scope north/feeder-7 --discharge 2MW --charge 1.5MW
  zephra limits set feeder-7 steps.csv --scope north/feeder-7 --default-discharge 500kW`,
	}
	var scope scopetree.Scope
	var request client.LimitRequest
	var file client.LimitFile
	addScopeFlag(command, &scope)
	command.Flags().Lookup("scope").Usage = "`scope`: fleet, REGION, REGION/GROUP or site:ID"
	requireFlags(command, "scope")
	addFreeSitesFlag(command, &request.FreesSites)
	addOptionalFlag(command, &request.Discharge, parsePower, "discharge", "constant `power`; no limit by default")
	addOptionalFlag(command, &request.Charge, parsePower, "charge", "constant `power`; no limit by default")
	const defaultUsage = "`power` for sites without contact, and outside the steps; the constant by default"
	addOptionalFlag(command, &request.Default.Discharge, parsePower, "default-discharge", defaultUsage)
	addOptionalFlag(command, &request.Default.Charge, parsePower, "default-charge", defaultUsage)
	flags := command.Flags()
	flags.StringVar(&file.DischargeColumn, "file-discharge-column", "", "`name` or number of that column")
	flags.StringVar(&file.ChargeColumn, "file-charge-column", "", "`name` or number of that column")
	flags.StringVar(&file.TimeColumn, "file-time-column", "", "`name` or number of the column with the times")
	flags.StringVar(&file.TimeZone, "file-time-zone", "", "time `zone` of timestamps without a UTC offset")
	flags.BoolVar(&file.IntervalEnding, "file-interval-ending", false, "the times are the ends of steps")
	flags.StringVar(&file.Unit, "file-unit", "", "MW or kW; by default the file's")
	flags.StringVar(&file.DateOrder, "file-date-order", "", "mdy or dmy, for dates such as 01/02/2027")
	flags.StringVar(&file.DecimalSeparator, "file-decimal-separator", "", "point or comma, for numbers such as 1.250")
	bindFileChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (_ client.Change, err error) {
			if request.Scope = scope.String(); len(arguments) > 1 {
				request.Steps, err = readLimitSteps(ctx, command, api, arguments[1], request.Scope, file)
				if err != nil {
					return client.Change{}, err
				}
			}
			if err := previewIfDryRun(command, writeLimitRequest, request); err != nil {
				return client.Change{}, err
			}
			return api.SetLimit(ctx, arguments[0], request)
		},
	)
	return command
}

// fileFieldPattern matches a field of client.LimitFile that a refusal names.
var fileFieldPattern = regexp.MustCompile(`the field [a-z_]+`)

func readLimitSteps(
	ctx context.Context, command *cobra.Command, api *client.Client, path, scope string, file client.LimitFile,
) (_ []client.LimitStep, err error) {
	if file.CSV, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	parsed, err := api.ParseLimitFile(ctx, file)
	if failure, isAPIError := errors.AsType[*client.Error](err); isAPIError {
		failure.Reason = fileFieldPattern.ReplaceAllStringFunc(failure.Reason,
			strings.NewReplacer("the field ", "--file-", "_", "-").Replace)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if siteID, isSite := strings.CutPrefix(scope, "site:"); isSite && parsed.Scope != "" && parsed.Scope != scope {
		site, err := api.GetSite(ctx, siteID)
		if err != nil {
			return nil, err
		}
		scope = cmp.Or(site.Group, site.Region)
	}
	if parsed.Scope != "" && !strings.HasPrefix(scope+"/", parsed.Scope+"/") {
		return nil, fmt.Errorf("%s names the scope %q; set --scope %[2]s, or remove that column", path, parsed.Scope)
	}
	writeNotes(command, parsed.Notes)
	return parsed.Steps, nil
}

// formatLimitPowers returns the discharge and the charge, with "-" for an absent one.
func formatLimitPowers(powers client.LimitPowers) string {
	texts := []string{"-", "-"}
	for direction, power := range []*client.Watts{powers.Discharge, powers.Charge} {
		if power != nil {
			texts[direction] = formatValue(*power)
		}
	}
	return strings.Join(texts, " / ")
}

// formatLimitedPower returns the measured power under limit, and says which part is unknown.
func formatLimitedPower(limit client.Limit) string {
	if limit.UnmeasuredCount == 0 {
		return formatValue(limit.Power)
	}
	text := "unknown"
	if limit.UnmeasuredCount < limit.SiteCount || limit.Power != 0 {
		text = fmt.Sprintf("%s, and unknown at %d sites", formatValue(limit.Power), limit.UnmeasuredCount)
	}
	if !limit.UnmeasuredSince.IsZero() {
		text += " since " + formatValue(limit.UnmeasuredSince)
	}
	return text
}

func writeLimits(output io.Writer, list client.LimitList) {
	table := newTable(output)
	defer table.Flush()
	if len(list.Limits) == 0 {
		table.addRow("No limit is in force.")
		return
	}
	table.addRow("LIMIT", "SCOPE", "STATE", "DISCHARGE / CHARGE", "EXCESS", "POWER", "SITES", "HELD", "UNDELIVERABLE")
	for _, limit := range list.Limits {
		table.addRow(limit.Name, limit.Scope, limit.State, formatLimitPowers(limit.Present),
			formatLimitPowers(limit.Excess), formatLimitedPower(limit),
			limit.SiteCount, limit.HeldCount, limit.Undeliverable)
	}
}

func writeLimitReport(output io.Writer, report client.LimitReport) {
	writeLimits(output, client.LimitList{Limits: []client.Limit{report.Limit}})
	table := newTable(output)
	defer table.Flush()
	table.addRow()
	table.addRow("Default", formatLimitPowers(report.Default))
	table.addRow("Allowances", formatLimitPowers(report.Counted))
	table.addField("Set", "%v by %v", report.SavedAt, report.Actor)
	if report.StepCount > 0 {
		table.addField("Steps", "%v, until %v", report.StepCount, report.StepsEnd)
	}
	if !report.Deadline.IsZero() {
		table.addField("Deadline", "%v, when the leases of the silent sites have expired", report.Deadline)
	} else if report.State == client.StatePending {
		table.addRow("Deadline", "none; the excess lasts until the held sites confirm, or are released")
	}
	if len(report.HeldSites) > 0 {
		table.addRow()
		table.addRow("HELD SITE", "CAUSE", "DISCHARGE / CHARGE", "AFTER ITS LEASE")
	}
	for _, site := range report.HeldSites {
		table.addRow(site.SiteID, site.Cause, formatLimitPowers(site.Counted), formatLimitPowers(site.Fallback))
	}
}

func writeLimitWithSteps(output io.Writer, report client.LimitReport) {
	writeLimitReport(output, report)
	writeLimitSteps(output, report.Steps)
}

func writeLimitRequest(output io.Writer, request client.LimitRequest) {
	table := newTable(output)
	table.addRow("SCOPE", "CONSTANT DISCHARGE / CHARGE", "DEFAULT")
	table.addRow(request.Scope, formatLimitPowers(request.LimitPowers), formatLimitPowers(request.Default))
	table.Flush()
	writeLimitSteps(output, request.Steps)
}

// writeLimitSteps writes nothing without steps.
func writeLimitSteps(output io.Writer, steps []client.LimitStep) {
	if len(steps) == 0 {
		return
	}
	table := newTable(output)
	defer table.Flush()
	table.addRow()
	table.addRow("START", "END", "DISCHARGE / CHARGE")
	for _, step := range steps {
		table.addRow(step.Start, step.End, formatLimitPowers(step.LimitPowers))
	}
}
