package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

// addRecordFlags adds the flags that select a page of a log.
func addRecordFlags(command *cobra.Command, from, to *time.Time, search *string, limit *int, pageToken *string) {
	addFlag(command, from, parseTime, "from", "start `time`, in RFC 3339 or relative such as -1h")
	addFlag(command, to, parseTime, "to", "end `time`")
	command.Flags().StringVar(search, "search", "", "only records that contain this `text`, in any case")
	command.Flags().IntVar(limit, "limit", 50, "page size, at most 10000")
	command.Flags().StringVar(pageToken, "page-token", "", "continue an earlier listing")
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List saved and refused changes, newest first", Args: cobra.NoArgs}
	var query client.AuditQuery
	addRecordFlags(command, &query.From, &query.To, &query.Search, &query.Limit, &query.PageToken)
	flags := command.Flags()
	flags.StringVar(&query.Actor, "actor", "", "only changes with this token `name`")
	flags.StringVar(&query.SiteID, "site", "", "only changes that name this site")
	flags.StringVar((*string)(&query.Outcome), "outcome", "", "only saved, refused or unknown changes")
	return bindQuery(
		command,
		writeAuditRecords,
		func(ctx context.Context, api *client.Client, _ []string) (client.AuditPage, error) {
			return api.ListAuditRecords(ctx, query)
		},
	)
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
	command := &cobra.Command{
		Use:   "standby-report",
		Short: "List the lowest enforced and leased reserve in each interval",
		Args:  cobra.NoArgs,
	}
	getPeriod := addPeriodFlags(command, 24*time.Hour)
	intervalMinutes := command.Flags().Int("interval-minutes", 15, "interval length: 1, 5, 10, 15, 30 or 60")
	useCSV := command.Flags().Bool("csv", false, "print CSV instead of a table")
	getReport := func(ctx context.Context, api *client.Client, _ []string) (client.StandbyReport, error) {
		from, to := getPeriod()
		return api.GetStandbyReport(ctx, from, to, *intervalMinutes)
	}
	return bindReport(command, useCSV, writeStandbyReport, client.StandbyReport.WriteCSV, getReport)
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
