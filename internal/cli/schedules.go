package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newSchedulesCommand() *cobra.Command {
	return newGroup("schedules", "Submit, amend, withdraw, list and show sold schedules",
		newSubmitScheduleCommand(), newAmendScheduleCommand(), newWithdrawScheduleCommand(),
		newListSchedulesCommand(), newShowScheduleCommand())
}

// addRegionFlag adds the flags for the scope of a trade.
func addRegionFlag(command *cobra.Command, path *string) {
	addPathFlags(command, path, "region or `group`, such as north/node-11; the whole fleet by default")
}

// scheduleFlags holds the flags that submitting and amending share.
type scheduleFlags struct {
	command *cobra.Command
	request client.ScheduleRequest
	file    client.ScheduleFile
	// fileRegion is the region that the rows of a CSV file name, or "". readRequest sets it.
	fileRegion string
}

func addScheduleFlags(command *cobra.Command) *scheduleFlags {
	values, flags := &scheduleFlags{command: command}, command.Flags()
	addTradePriceFlag(command, &values.request.PricePerMWh)
	addOfflineDurationFlag(command, &values.request.OfflineDurationMS)
	flags.StringVar(&values.file.TimeZone, "schedule-time-zone", "", "time `zone` of timestamps without a UTC offset")
	flags.StringVar(&values.file.Column, "schedule-column", "", "`name` or number of the column with the power")
	flags.StringVar(
		&values.file.TimeColumn,
		"schedule-time-column",
		"",
		"`name` or number of the column with the times",
	)
	flags.BoolVar(&values.file.IntervalEnding, "schedule-interval-ending", false, "the times are the ends of intervals")
	flags.StringVar(&values.file.Unit, "schedule-unit", "", "MW, kW, MWh or kWh; by default the file's")
	flags.StringVar(&values.file.DateOrder, "schedule-date-order", "", "mdy or dmy, for dates such as 01/02/2027")
	flags.StringVar(&values.file.DecimalSeparator, "schedule-decimal-separator", "",
		"point or comma, for numbers such as 1.250")
	return values
}

// scheduleFlagNames replaces the fields of client.ScheduleFile that a refusal names with their flags.
var scheduleFlagNames = strings.NewReplacer(
	"the field time_zone", "--schedule-time-zone", "the field column", "--schedule-column",
	"the field unit", "--schedule-unit", "the field date_order", "--schedule-date-order",
	"the field decimal_separator", "--schedule-decimal-separator",
	"the field time_column", "--schedule-time-column", "the field interval_ending", "--schedule-interval-ending")

// readRequest reads a file with the API's JSON body, or a CSV file. The flags override the file.
func (f *scheduleFlags) readRequest(
	ctx context.Context, api *client.Client, path string,
) (request client.ScheduleRequest, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return request, err
	}
	if text := bytes.TrimLeft(data, "\ufeff \t\r\n"); bytes.HasPrefix(text, []byte("{")) {
		err = json.Unmarshal(text, &request, json.RejectUnknownMembers(true))
	} else {
		var parsed client.ParsedSchedule
		f.file.CSV = data
		parsed, err = api.ParseScheduleFile(ctx, f.file)
		if failure, isAPIError := errors.AsType[*client.Error](err); isAPIError {
			failure.Reason = scheduleFlagNames.Replace(failure.Reason)
		}
		request.Intervals, f.fileRegion = parsed.Intervals, parsed.Region
		writeNotes(f.command, parsed.Notes)
	}
	if err != nil {
		return request, fmt.Errorf("%s: %w", path, err)
	}
	request.Reference = cmp.Or(f.request.Reference, request.Reference)
	request.Region = cmp.Or(f.request.Region, request.Region)
	request.PricePerMWh = cmp.Or(f.request.PricePerMWh, request.PricePerMWh)
	request.OfflineDurationMS = cmp.Or(f.request.OfflineDurationMS, request.OfflineDurationMS)
	return request, nil
}

func newSubmitScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "submit FILE", Short: "Sell the firm power of a CSV or JSON file, all or none", Args: cobra.ExactArgs(1),
		Example: "  zephra schedules submit day-ahead.csv --reference DA-0715 --schedule-time-zone America/Chicago",
	}
	flags := addScheduleFlags(command)
	command.Flags().StringVar(&flags.request.Reference, "reference", "",
		"the trade's `name`, unique among open schedules; required unless a JSON file has it")
	addRegionFlag(command, &flags.request.Region)
	submit := func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		request, err := flags.readRequest(ctx, api, arguments[0])
		if err != nil {
			return client.Change{}, err
		}
		if flags.fileRegion != "" && flags.fileRegion != request.Region {
			return client.Change{}, fmt.Errorf("%s names the region %q; set --region %[2]s, or remove that column",
				arguments[0], flags.fileRegion)
		}
		checkFit := func() (client.FitCheck, error) {
			check, err := api.CheckSchedule(ctx, 0, request)
			if err == nil && check.Fits && strings.TrimSpace(request.Reference) == "" {
				err = errors.New("the schedule fits now, but its reference is empty: set --reference")
			}
			return check, err
		}
		if err := checkIfDryRun(command, writeScheduleIntervals, request, checkFit); err != nil {
			return client.Change{}, err
		}
		return api.SubmitSchedule(ctx, request)
	}
	return bindFileChange(command, submit)
}

func newAmendScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "amend SCHEDULE FILE", Short: "Replace the rest of a schedule with a file", Args: cobra.ExactArgs(2),
	}
	flags := addScheduleFlags(command)
	amendSchedule := func(api *client.Client, ctx context.Context, scheduleID uint64) (client.Change, error) {
		request, err := flags.readRequest(ctx, api, command.Flags().Arg(1))
		if err != nil {
			return client.Change{}, err
		}
		if err := flags.checkAmendedRegion(ctx, api, scheduleID); err != nil {
			return client.Change{}, err
		}
		checkFit := func() (client.FitCheck, error) { return api.CheckSchedule(ctx, scheduleID, request) }
		if err := checkIfDryRun(command, writeScheduleIntervals, request, checkFit); err != nil {
			return client.Change{}, err
		}
		return api.AmendSchedule(ctx, scheduleID, request)
	}
	return bindFileChange(command, bindID("schedule", amendSchedule))
}

// checkAmendedRegion returns an error if f.fileRegion is set and differs from the region of schedule scheduleID.
func (f *scheduleFlags) checkAmendedRegion(ctx context.Context, api *client.Client, scheduleID uint64) error {
	if f.fileRegion == "" {
		return nil
	}
	schedule, err := api.GetSchedule(ctx, scheduleID)
	if err != nil || schedule.Region == f.fileRegion {
		return err
	}
	return fmt.Errorf("the file names the region %q, but schedule %d is for %s",
		f.fileRegion, scheduleID, cmp.Or(schedule.Region, "the whole fleet"))
}

func newWithdrawScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "withdraw SCHEDULE", Short: "Remove the rest of a schedule", Args: cobra.ExactArgs(1),
	}
	return bindChange(command, bindID("schedule", (*client.Client).WithdrawSchedule))
}

func newListSchedulesCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List open schedules and the newest ended ones", Args: cobra.NoArgs}
	endedCount := command.Flags().Int("ended", 10, "number of ended schedules to list")
	listSchedules := func(ctx context.Context, api *client.Client, _ []string) (client.ScheduleList, error) {
		return api.ListSchedules(ctx, *endedCount)
	}
	return bindQuery(command, writeSchedules, listSchedules)
}

func newShowScheduleCommand() *cobra.Command {
	command := &cobra.Command{Use: "show SCHEDULE", Short: "Show a schedule's intervals", Args: cobra.ExactArgs(1)}
	return bindQuery(command, writeSchedule, bindID("schedule", (*client.Client).GetSchedule))
}

func writeSchedule(output io.Writer, schedule client.Schedule) {
	writeSchedules(output, client.ScheduleList{Schedules: []client.Schedule{schedule}})
	fmt.Fprintln(output)
	writeScheduleIntervals(output, client.ScheduleRequest{Intervals: schedule.Intervals})
}

func writeScheduleIntervals(output io.Writer, request client.ScheduleRequest) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("START", "END", "POWER")
	for _, interval := range request.Intervals {
		table.addRow(interval.Start, interval.End, interval.Power)
	}
}

func writeSchedules(output io.Writer, list client.ScheduleList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("SCHEDULE", "REFERENCE", "SCOPE", "STATE", "START", "END", "DISCHARGE", "CHARGE", "PRICE PER MWH")
	for _, schedule := range list.Schedules {
		var start, end, price any = "-", "-", "-"
		if !schedule.Start.IsZero() {
			start, end = schedule.Start, schedule.End
		}
		if schedule.PricePerMWh != nil {
			price = formatAmount(*schedule.PricePerMWh)
		}
		table.addRow(schedule.ID, schedule.Reference, cmp.Or(schedule.Region, "(fleet)"), schedule.State, start, end,
			schedule.Discharge, schedule.Charge, price)
	}
	for _, schedule := range list.Schedules {
		if displaced := schedule.Displacements; len(displaced) > 0 {
			table.addRow(fmt.Sprintf("Schedule %d is displaced by %s, first by %s %d from %s", schedule.ID,
				formatValue(schedule.Displaced), displaced[0].Kind, displaced[0].ID, formatValue(displaced[0].Start)))
		}
		if schedule.OfflineDurationMS > 0 {
			table.addRow(fmt.Sprintf("Schedule %d continues for %s without contact",
				schedule.ID, convertMilliseconds(schedule.OfflineDurationMS)))
		}
		if sale := schedule.Withdrawn; sale != nil {
			table.addRow(fmt.Sprintf("Schedule %d had sold %s of discharge and %s of charge, from %s to %s",
				schedule.ID, formatValue(sale.Discharge), formatValue(sale.Charge),
				formatValue(sale.Start), formatValue(sale.End)))
		}
		if risk := schedule.Risk; risk != nil {
			table.addRow(fmt.Sprintf("Schedule %d is at risk: %s short from %s",
				schedule.ID, formatValue(risk.Shortfall), formatValue(risk.At)))
			if risk.WithheldForCallID != 0 {
				table.addRow(
					fmt.Sprintf("Schedule %d is withheld for standby call %d", schedule.ID, risk.WithheldForCallID),
				)
			}
		}
	}
}
