package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
)

func newAlarmsCommand() *cobra.Command {
	command := &cobra.Command{Use: "alarms", Short: "List the active alarms", Args: cobra.NoArgs}
	command.AddCommand(newAlarmHistoryCommand(), newAcknowledgeAlarmCommand())
	list := func(ctx context.Context, api *client.Client, _ []string) (client.AlarmList, error) {
		active, err := api.ListAlarms(ctx)
		return addOutdatedLeaderAlarm(active), err
	}
	return bindQuery(command, writeAlarms, list)
}

// describeOutdatedNode returns "" unless supportedVersion, which node has stated, is below that of this program.
func describeOutdatedNode(node string, supportedVersion uint32) string {
	if supportedVersion >= uint32(fleet.SupportedVersion) {
		return ""
	}
	return fmt.Sprintf(
		"%s runs an earlier release, without cluster version %d; upgrade it",
		node,
		fleet.SupportedVersion,
	)
}

// addOutdatedLeaderAlarm raises upgrade_incomplete for the leader, which compares the voters only with its own release.
func addOutdatedLeaderAlarm(list client.AlarmList) client.AlarmList {
	if message := describeOutdatedNode("the leader", list.SupportedVersion); message != "" {
		alarm := client.Alarm{Name: "upgrade_incomplete", Severity: "critical", Message: message}
		list.Alarms = slices.Insert(list.Alarms, 0, alarm)
	}
	return list
}

func newAlarmHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history", Short: "List alarms by their start, newest first", Args: cobra.NoArgs}
	var query client.AlarmQuery
	addRecordFlags(command, &query.From, &query.To, &query.Search, &query.Limit, &query.PageToken)
	list := func(ctx context.Context, api *client.Client, _ []string) (client.AlarmPage, error) {
		return api.ListAlarmHistory(ctx, query)
	}
	return bindQuery(command, writeAlarmHistory, list)
}

func newAcknowledgeAlarmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "acknowledge ID", Short: "Record that you handle an alarm", Args: cobra.ExactArgs(1),
		Example: `  zephra alarms acknowledge 17 --note "technician booked for Monday"`,
	}
	note := command.Flags().String("note", "", "`text` for other operators")
	acknowledge := func(api *client.Client, ctx context.Context, alarmID uint64) (client.Change, error) {
		return api.AcknowledgeAlarm(ctx, alarmID, *note)
	}
	return bindChange(command, bindID("alarm", acknowledge))
}

func writeAlarms(output io.Writer, list client.AlarmList) {
	table := newTable(output)
	defer table.Flush()
	table.addAlarms(list.Alarms, "No active alarms.")
	table.addRow("Readings: " + formatValue(list.Coverage))
}

func writeAlarmHistory(output io.Writer, page client.AlarmPage) {
	table := newTable(output)
	defer table.Flush()
	table.addAlarms(page.Alarms, "No alarm on this page matches.")
	table.addNextPage(page.NextPageToken)
}

func formatOptional[Value comparable](value Value) string {
	var zero Value
	if value == zero {
		return "-"
	}
	return formatValue(value)
}

func (t table) addAlarms(alarms []client.Alarm, emptyText string) {
	if len(alarms) == 0 {
		t.addRow(emptyText)
		return
	}
	t.addRow("SEVERITY", "ALARM", "ID", "START", "END", "ACKNOWLEDGED", "MESSAGE")
	for _, alarm := range alarms {
		acknowledged := "-"
		if acknowledgement := alarm.Acknowledgement; acknowledgement != nil {
			acknowledged = strings.TrimSuffix(acknowledgement.Actor+": "+acknowledgement.Note, ": ")
		}
		t.addRow(alarm.Severity, alarm.Name, formatOptional(alarm.ID), formatOptional(alarm.Start),
			formatOptional(alarm.End), acknowledged, alarm.Message+" ("+alarm.DescribeScope()+")")
		for _, revision := range alarm.Revisions {
			t.addRow("", "", "", revision.Time, "", "", revision.Message)
		}
	}
}
