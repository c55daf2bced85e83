package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newAlarmsCommand() *cobra.Command {
	command := &cobra.Command{Use: "alarms", Short: "List the active alarms", Args: cobra.NoArgs}
	return bindQuery(command, writeAlarms, func(ctx context.Context, api *client.Client, _ []string) (client.AlarmList, error) {
		return api.ListAlarms(ctx)
	})
}

func writeAlarms(output io.Writer, list client.AlarmList) {
	table := newTable(output)
	defer table.Flush()
	if len(list.Alarms) == 0 {
		table.addRow("No active alarms.")
	} else {
		table.addRow("SEVERITY", "ALARM", "MESSAGE", "SITES")
	}
	for _, alarm := range list.Alarms {
		table.addRow(alarm.Severity, alarm.Name, alarm.Message, alarm.SiteIDs)
	}
	table.addRow("Readings: " + formatValue(list.Coverage))
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List saved and refused changes, newest first", Args: cobra.NoArgs}
	var query client.AuditQuery
	addFlag(command, &query.From, parseTime, "from", "start `time`, in RFC 3339 or relative such as -1h")
	addFlag(command, &query.To, parseTime, "to", "end `time`")
	flags := command.Flags()
	flags.StringVar(&query.Actor, "actor", "", "only changes with this token `name`")
	flags.StringVar(&query.SiteID, "site", "", "only changes that name this site")
	flags.StringVar((*string)(&query.Outcome), "outcome", "", "only saved, refused or unknown changes")
	flags.IntVar(&query.Limit, "limit", 50, "page size, at most 10000")
	flags.StringVar(&query.PageToken, "page-token", "", "continue an earlier listing")
	return bindQuery(command, writeAuditRecords, func(ctx context.Context, api *client.Client, _ []string) (client.AuditPage, error) {
		return api.ListAuditRecords(ctx, query)
	})
}

func writeAuditRecords(output io.Writer, page client.AuditPage) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("TIME", "ACTOR", "OPERATION", "SITE", "OUTCOME", "DETAIL")
	for _, record := range page.Records {
		if record.Previous != "" {
			record.Detail += " (was " + record.Previous + ")"
		}
		if record.Code != "" {
			record.Detail = strings.TrimSpace(record.Detail + " [" + string(record.Code) + ": " + record.Reason + "]")
		}
		table.addRow(record.Time, record.Actor, record.Operation, record.SiteID, record.Outcome, record.Detail)
	}
	table.addNextPage(page.NextPageToken)
}

func newStandbyReportCommand() *cobra.Command {
	command := &cobra.Command{Use: "standby-report", Short: "List the lowest enforced and leased reserve in each interval", Args: cobra.NoArgs}
	getPeriod := addPeriodFlags(command, 24*time.Hour)
	intervalMinutes := command.Flags().Int("interval-minutes", 15, "interval length: 1, 5, 10, 15, 30 or 60")
	useCSV := command.Flags().Bool("csv", false, "print CSV instead of a table")
	bindClient(command, func(ctx context.Context, call invocation) error {
		from, to := getPeriod()
		report, err := call.api.GetStandbyReport(ctx, from, to, *intervalMinutes)
		if err == nil && *useCSV {
			return report.WriteCSV(call.output)
		}
		return writeResult(call, writeStandbyReport, report, err)
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func writeStandbyReport(output io.Writer, report client.StandbyReport) {
	table := newTable(output)
	defer table.Flush()
	if report.Note != "" {
		table.addRow(report.Note)
		return
	}
	table.addRow("START", "UNOBSERVED", "COMMITMENT", "MIN ENFORCED", "MIN LEASED", "MAX DEFICIT", "CALLED", "STATUS")
	for _, interval := range report.Intervals {
		unobserved := time.Duration(interval.UnobservedMS) * time.Millisecond
		if reserve := interval.Reserve; reserve != nil {
			commitment := formatValue(reserve.MaxCommitment)
			if reserve.MinCommitment < reserve.MaxCommitment {
				commitment = formatValue(reserve.MinCommitment) + " to " + commitment
			}
			table.addRow(interval.Start, unobserved, commitment,
				reserve.MinEnforced, reserve.MinLeased, reserve.MaxDeficit, reserve.MaxCalled, interval.Status)
		} else {
			table.addRow(interval.Start, unobserved, "-", "-", "-", "-", "-", interval.Status)
		}
	}
}
