package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics/tariff"
)

func newTariffsCommand() *cobra.Command {
	list := &cobra.Command{
		Use:   "list",
		Short: "List the saved tariffs, and the charges that they cannot bill",
		Args:  cobra.NoArgs,
	}
	remove := &cobra.Command{Use: "delete NAME", Short: "Delete a tariff that no site has", Args: cobra.ExactArgs(1)}
	return newGroup(
		"tariffs",
		"Save, list and delete utility tariffs",
		newSetTariffCommand(),
		bindQuery(
			list,
			writeTariffs,
			func(ctx context.Context, api *client.Client, _ []string) (client.TariffList, error) {
				return api.ListTariffs(ctx)
			},
		),
		bindChange(remove, func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			return api.DeleteTariff(ctx, arguments[0])
		}),
	)
}

func writeNotes(command *cobra.Command, notes []string) {
	for _, note := range notes {
		command.PrintErrln("Note:", note)
	}
}

func newSetTariffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME FILE",
		Short: "Save or replace a tariff from OpenEI URDB JSON",
		Args:  cobra.ExactArgs(2),
	}
	label := command.Flags().String("rate", "", rateFlagUsage)
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			rate, err := tariff.ReadFile(arguments[1], *label)
			if err != nil {
				return client.Change{}, err
			}
			writeNotes(command, rate.Unbilled)
			return api.SetTariff(ctx, arguments[0], json.RawMessage(rate.Source))
		},
	)
}

func writeTariffs(output io.Writer, list client.TariffList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("TARIFF", "SITES", "UTILITY", "RATE")
	for _, entry := range list.Tariffs {
		table.addRow(entry.Name, entry.SiteCount, fmt.Sprintf("%q", entry.Utility), fmt.Sprintf("%q", entry.RateName))
	}
	for _, entry := range list.Tariffs {
		for _, note := range entry.Unbilled {
			table.addRow(entry.Name + ": " + note)
		}
	}
}
