package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

var watchedEvents = []string{client.EventChange, client.EventAlarms, client.EventTotals}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "watch", Short: "Print saved changes, alarms and totals as they happen", Args: cobra.NoArgs,
		Example: "  zephra watch --events change,alarms\n  zephra watch --json --cursor 1.5120.0",
	}
	cursor := command.Flags().String("cursor", "", "continue after the event with this `cursor`")
	names := command.Flags().StringSlice("events", watchedEvents, "the `kinds` of events to print")
	return bindClient(command, func(ctx context.Context, call invocation) error {
		for _, name := range *names {
			if !slices.Contains(watchedEvents, name) {
				return fmt.Errorf("--events has %q, expected %s", name, strings.Join(watchedEvents, ", "))
			}
		}
		err := call.api.WatchEvents(ctx, *cursor, func(event client.Event) error {
			switch {
			case !slices.Contains(*names, event.Name):
				return nil
			case call.useJSON:
				return json.NewEncoder(call.output).Encode(event)
			default:
				return writeEvent(call.output, event)
			}
		})
		if errors.Is(err, context.Canceled) { // The user has ended the command.
			return nil
		}
		return err
	})
}

func writeEvent(output io.Writer, event client.Event) error {
	var lines []string
	addLine := func(cells ...any) {
		texts := make([]string, len(cells))
		for index, cell := range cells {
			texts[index] = escapeControls(formatValue(cell))
		}
		lines = append(lines, strings.Join(texts, "  ")+"\n")
	}
	switch {
	case event.Change != nil:
		addLine(event.Change.Time, "change", event.Change.Operation, describeSavedChange(event.Change))
	case event.Alarms != nil && len(event.Alarms.Alarms) == 0:
		addLine(event.Alarms.Time, "alarms", "none")
	case event.Alarms != nil:
		for _, alarm := range event.Alarms.Alarms {
			addLine(event.Alarms.Time, "alarms", alarm.Severity, alarm.Name, alarm.Message)
		}
	case event.Totals != nil:
		fleet := client.Region{Name: "fleet", Totals: event.Totals.Fleet.Totals}
		for _, scope := range append([]client.Region{fleet}, event.Totals.Regions...) {
			power := formatSum(scope.Power, scope.Coverage.ReportingCount)
			addLine(event.Totals.Time, "totals", scope.Name, power, formatTotalCharge(scope.Totals), scope.Coverage)
		}
	}
	_, err := io.WriteString(output, strings.Join(lines, ""))
	return err
}

func describeSavedChange(change *client.SavedChange) string {
	text := "by " + change.Actor
	ids := []uint64{change.OrderID, change.ScheduleID, change.CallID, change.RaiseID, change.AwardID, change.StopID}
	for index, id := range ids {
		if id != 0 {
			text += fmt.Sprintf(", %s %d", []string{"order", "schedule", "call", "raise", "award", "stop"}[index], id)
		}
	}
	if change.Limit != "" {
		text += ", limit " + change.Limit
	}
	if change.SiteCount == 1 {
		text += ", site " + change.SiteIDs[0]
	} else if change.SiteCount > 1 {
		text += fmt.Sprintf(", %d sites", change.SiteCount)
	}
	return text + ", cursor " + change.Cursor
}
