package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newOpenADRCommand() *cobra.Command {
	set := &cobra.Command{Use: "set FILE", Short: "Load the settings from a JSON file", Args: cobra.ExactArgs(1)}
	show := &cobra.Command{Use: "show", Short: "Show the connection and the events", Args: cobra.NoArgs}
	disable := &cobra.Command{Use: "disable", Short: "Stop following the utility's server", Args: cobra.NoArgs}
	getStatus := func(ctx context.Context, api *client.Client, _ []string) (client.OpenADRStatus, error) {
		return api.GetOpenADRStatus(ctx)
	}
	var freesSites bool
	addFreeSitesFlag(set, &freesSites)
	setSettings := func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		return setOpenADR(ctx, api, arguments[0], freesSites)
	}
	return newGroup("openadr", "Take standby calls and prices from the utility's OpenADR server",
		bindChange(set, setSettings), bindQuery(show, writeOpenADR, getStatus),
		bindChange(disable, func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
			return api.DisableOpenADR(ctx)
		}))
}

func setOpenADR(ctx context.Context, api *client.Client, path string, freesSites bool) (client.Change, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return client.Change{}, err
	}
	var request client.OpenADRRequest
	if err := json.Unmarshal(content, &request, json.RejectUnknownMembers(true)); err != nil {
		return client.Change{}, fmt.Errorf("%s: %w", path, err)
	}
	request.FreesSites = request.FreesSites || freesSites
	return api.SetOpenADR(ctx, request)
}

func writeOpenADR(output io.Writer, status client.OpenADRStatus) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("State", status.State)
	if status.Settings == nil {
		return
	}
	table.addRow("Failure", cmp.Or(status.Failure, "-"))
	table.addRow("Server", status.Settings.URL)
	table.addRow("Program", status.Settings.ProgramID)
	for _, mapping := range status.Settings.Mappings {
		text := fmt.Sprintf("%s: %s, scale %g", mapping.PayloadType, mapping.Action, mapping.Scale)
		if mapping.Scope != "" {
			text += ", scope " + mapping.Scope
		}
		if mapping.Default != nil {
			text += ", default " + formatValue(*mapping.Default)
		}
		if mapping.OfflineDurationMS > 0 {
			text += fmt.Sprint(", offline duration ", convertMilliseconds(mapping.OfflineDurationMS))
		}
		table.addRow("Mapping", text)
	}
	table.addRow("EVENT", "RECEIVED", "REPORTED", "PROBLEM")
	for _, event := range status.Events {
		table.addRow(event.ID, event.ReceivedAt, event.IsReported, cmp.Or(event.Problem, "-"))
	}
}
