package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func newCallsCommand() *cobra.Command {
	end := &cobra.Command{Use: "end CALL", Short: "End an active or scheduled call", Args: cobra.ExactArgs(1)}
	show := &cobra.Command{Use: "show CALL", Short: "Show the progress of a call", Args: cobra.ExactArgs(1)}
	list := &cobra.Command{Use: "list", Short: "List the calls and show the refill", Args: cobra.NoArgs}
	writeCall := func(output io.Writer, call client.StandbyCall) {
		writeCalls(output, client.StandbyCallList{Calls: []client.StandbyCall{call}})
	}
	listCalls := func(ctx context.Context, api *client.Client, _ []string) (client.StandbyCallList, error) {
		return api.ListStandbyCalls(ctx)
	}
	return newGroup("standby-calls", "Deliver the utility's standby energy",
		newPlaceCallCommand(), bindQuery(list, writeCalls, listCalls),
		bindQuery(show, writeCall, bindID("call", (*client.Client).GetStandbyCall)),
		bindChange(end, bindID("call", (*client.Client).EndStandbyCall)))
}

func newPlaceCallCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "place", Short: "Spend the commitment at a power for a duration; it is refilled afterwards",
		Example: "  zephra standby-calls place --power 150MW --for 4h", Args: cobra.NoArgs,
	}
	var call client.StandbyCallRequest
	var duration, refillTime time.Duration
	addFlag(command, &call.Power, parsePower, "power", "`power` such as 150MW")
	addFlag(command, &duration, quantity.ParseDuration, "for", "`duration` such as 4h")
	start := addTimeFlag(command, "start", startFlagUsage)
	addFlag(command, &refillTime, quantity.ParseDuration, "refill-within",
		"`duration` after the call within which the commitment returns; 12h by default")
	addTradePriceFlag(command, &call.PricePerMWh)
	offlineDurationMS := new(int64)
	addOfflineDurationFlag(command, &offlineDurationMS)
	command.Flags().StringVar(&call.Reference, "reference", "", "the utility's `name` for the call")
	requireFlags(command, "power", "for")
	return bindChange(command, func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
		call.DurationMS, call.RefillMS = duration.Milliseconds(), refillTime.Milliseconds()
		call.OfflineDurationMS = *offlineDurationMS
		ctx = withInputs(ctx, call, start.text)
		call.Start = start.value
		return api.PlaceStandbyCall(ctx, call)
	})
}

func writeCalls(output io.Writer, list client.StandbyCallList) {
	table := newTable(output)
	defer table.Flush()
	if len(list.Calls) == 0 {
		table.addRow("No standby calls.")
		return
	}
	table.addRow("CALL", "STATE", "START", "DURATION", "POWER",
		"CALLED", "RELEASED", "DELIVERED", "SHORTFALL", "REFERENCE")
	var notes []string
	for _, call := range list.Calls {
		table.addRow(call.ID, call.State, call.Start, convertMilliseconds(call.DurationMS), call.Power,
			call.Called, call.Released, call.Delivered, call.Shortfall, cmp.Or(call.Reference, "-"))
		notes = append(notes, listCallNotes(&call)...)
	}
	if list.Refill != nil {
		notes = append(notes, "Refill: "+formatRefill(list.Refill))
	}
	for _, note := range notes {
		table.addRow(note)
	}
}

func listCallNotes(call *client.StandbyCall) (notes []string) {
	addNote := func(applies bool, text string) {
		if applies {
			notes = append(notes, fmt.Sprintf("Call %d: %s", call.ID, text))
		}
	}
	addNote(call.State == client.CallActive,
		fmt.Sprintf("delivered until %s; readings: %s", formatValue(call.DeliveredAt), formatValue(call.Coverage)))
	addNote(!call.IsMetered && (call.State == client.CallCompleted || call.State == client.CallEndedEarly),
		"the figures are provisional until every site's meter is read")
	addNote(call.Obstacle != "", "no share can be released, because "+call.Obstacle)
	addNote(call.OfflineDurationMS > 0,
		fmt.Sprintf("sites continue for %s without contact", convertMilliseconds(call.OfflineDurationMS)))
	addNote(call.SuspendsOrders, "orders are suspended")
	addNote(
		call.Uncertainty > 0,
		"readings are missing or registers lag, so the energy is uncertain by "+formatValue(call.Uncertainty),
	)
	addNote(call.UnobservedMS > 0 && !call.IsMetered,
		fmt.Sprintf("the power of %s was not observed", convertMilliseconds(call.UnobservedMS)))
	return notes
}

func formatRefill(refill *client.Refill) string {
	if refill.Deadline.IsZero() {
		return formatValue(refill.Missing) + " of the commitment return after the standby call"
	}
	text := fmt.Sprintf("%s of the commitment by %s; orders yield from %s",
		formatValue(refill.Due), formatValue(refill.Deadline), formatValue(refill.OverridesAt))
	if later := refill.Missing - refill.Due; later > 0 {
		text += "; " + formatValue(later) + " more are due later"
	}
	return text
}
