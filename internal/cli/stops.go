package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/scopetree"
)

// addScopeFlag refuses an empty value, because an unset variable of a script would select the fleet.
func addScopeFlag(command *cobra.Command, scope *scopetree.Scope) {
	parseScope := func(text string) (scopetree.Scope, error) {
		if text == "" {
			return scopetree.Scope{}, errors.New("the scope is empty, expected fleet, REGION or site:ID")
		}
		return scopetree.Parse(text)
	}
	addFlag(
		command,
		scope,
		parseScope,
		"scope",
		"`scope`: fleet, which is the default, REGION, REGION/GROUP or site:ID",
	)
}

func newStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "stop", Short: "Set every battery of the fleet, a region, a group or a site to 0 W until zephra resume",
		Args: cobra.NoArgs, Example: `  zephra stop --scope north --reason "utility instruction 4711"`,
	}
	var scope scopetree.Scope
	var stopID uint64
	addScopeFlag(command, &scope)
	reason := command.Flags().String("reason", "", "`text` for the audit log and the other operators")
	requireFlags(command, "reason")
	submit := func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
		change, err := api.Stop(ctx, client.StopRequest{Scope: scope.String(), Reason: *reason})
		stopID = change.StopID
		return change, err
	}
	return bindCheckedChange(command, 0, submit, func(ctx context.Context, call invocation) error {
		if !command.Flags().Changed("wait") {
			return nil
		}
		report, err := call.api.GetStop(ctx, stopID)
		if err != nil {
			return fmt.Errorf("the stop is saved, but its state is unknown: %w", err)
		}
		if report.SiteCount == 0 {
			return fmt.Errorf("the stop is saved, but stops nothing: the scope %s has no site", report.Scope)
		}
		if report.RunningCount > 0 {
			return fmt.Errorf("the stop is saved, but after --wait %d sites may still run", report.RunningCount)
		}
		return nil
	})
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resume [STOP]", Short: "End a stop: the one with that ID, or the only one of --scope",
		Args: cobra.MaximumNArgs(1), Example: "  zephra resume --scope north",
	}
	var scope scopetree.Scope
	addScopeFlag(command, &scope)
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			switch {
			case len(arguments) == 0:
				return resumeScope(ctx, api, scope)
			case command.Flags().Changed("scope"):
				return client.Change{}, errors.New("give either the ID of a stop or --scope")
			default:
				return bindID("stop", (*client.Client).Resume)(ctx, api, arguments)
			}
		},
	)
}

// resumeScope ends no stop if scope has several, because each has its own reason.
func resumeScope(ctx context.Context, api *client.Client, scope scopetree.Scope) (client.Change, error) {
	key, _ := ctx.Value(changeKeyContextKey{}).(string)
	earlier, err := api.GetChange(ctx, key)
	failure, isAPIError := errors.AsType[*client.Error](err)
	if err != nil && (!isAPIError || failure.Code != client.CodeNotFound) {
		return client.Change{}, err // The list cannot show whether an earlier attempt has ended the stop.
	}
	if earlier.StopID != 0 {
		return api.Resume(ctx, earlier.StopID) // A repetition must not end a later stop.
	}
	list, err := api.ListStops(ctx)
	if err != nil {
		return client.Change{}, err
	}
	totalCount := len(list.Stops)
	stops := slices.DeleteFunc(list.Stops, func(stop client.Stop) bool { return stop.Scope != scope.String() })
	if len(stops) != 1 {
		return client.Change{}, fmt.Errorf("%d of the %d stops in force have the scope %s, expected 1; "+
			"`zephra stops list` shows the IDs for `zephra resume STOP`", len(stops), totalCount, scope)
	}
	return api.Resume(ctx, stops[0].ID)
}

func newStopsCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the stops that are in force", Args: cobra.NoArgs}
	show := &cobra.Command{
		Use: "show STOP", Short: "Show the sites that a stop has not reached, and its trades", Args: cobra.ExactArgs(1),
	}
	listStops := func(ctx context.Context, api *client.Client, _ []string) (client.StopList, error) {
		return api.ListStops(ctx)
	}
	return newGroup("stops", "List and show stops", bindQuery(list, writeStops, listStops),
		bindQuery(show, writeStopReport, bindID("stop", (*client.Client).GetStop)))
}

func writeStops(output io.Writer, list client.StopList) {
	table := newTable(output)
	defer table.Flush()
	if len(list.Stops) == 0 {
		table.addRow("No stop is in force.")
		return
	}
	table.addRow("STOP", "SCOPE", "SINCE", "BY", "SITES", "MAY RUN", "UNDELIVERABLE", "REASON")
	for _, stop := range list.Stops {
		table.addRow(
			stop.ID,
			stop.Scope,
			stop.SavedAt,
			stop.Actor,
			stop.SiteCount,
			stop.RunningCount,
			stop.Undeliverable,
			stop.Reason,
		)
	}
}

func writeStopReport(output io.Writer, report client.StopReport) {
	writeStops(output, client.StopList{Stops: []client.Stop{report.Stop}})
	table := newTable(output)
	defer table.Flush()
	if len(report.Trades) > 0 {
		table.addRow()
		table.addRow("TRADE", "SCOPE", "EFFECT", "UNTIL")
	}
	for _, trade := range report.Trades {
		name := trade.Kind
		if trade.ID != 0 {
			name = fmt.Sprint(name, " ", trade.ID)
		}
		end := "-"
		if !trade.End.IsZero() {
			end = formatValue(trade.End)
		}
		table.addRow(name, scopetree.Scope{Path: trade.Region}, trade.Effect, end)
	}
	if len(report.RunningSites) > 0 {
		table.addRow()
		table.addRow("SITE", "CAUSE", "RATED POWER", "WHAT IT MAY STILL DO")
	}
	for _, site := range report.RunningSites {
		var ratedPower any = "unknown"
		if site.RatedPower != 0 {
			ratedPower = site.RatedPower
		}
		table.addRow(site.SiteID, site.Cause, ratedPower, site.Activity)
	}
}
