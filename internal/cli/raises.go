package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func newReserveCommand() *cobra.Command {
	list := &cobra.Command{Use: "list-raises", Short: "Show the progress of temporary raises", Args: cobra.NoArgs}
	end := &cobra.Command{Use: "end-raise RAISE", Short: "End a temporary raise early", Args: cobra.ExactArgs(1)}
	listRaises := func(ctx context.Context, api *client.Client, _ []string) (client.ReserveRaiseList, error) {
		return api.ListReserveRaises(ctx)
	}
	return newGroup("reserve", "Set clients' backup reserves, or raise them temporarily",
		newSetReserveCommand(), newRaiseReserveCommand(), bindQuery(list, writeRaises, listRaises),
		bindChange(end, bindID("raise", (*client.Client).EndReserveRaise)))
}

func newRaiseReserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "raise [SITE...] AMOUNT", Args: cobra.MinimumNArgs(1),
		Short:   "Raise the client reserves of sites, a scope or the fleet for a limited time; none is lowered",
		Example: "  zephra reserve raise --region north 80% --ready-by +18h --until +66h",
	}
	var request client.ReserveRaiseRequest
	addRegionFlag(command, &request.Region)
	readyBy := addTimeFlag(command, "ready-by", "`time` by which the sites hold AMOUNT, such as +18h")
	until := addTimeFlag(command, "until", "`time` at which the regular reserves return")
	requireFlags(command, "ready-by", "until")
	submit := func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		if len(arguments) > 1 {
			request.SiteIDs = arguments[:len(arguments)-1]
		}
		amount, err := quantity.ParseFloor(arguments[len(arguments)-1])
		if err != nil {
			return client.Change{}, err
		}
		request.Reserve, request.ReservePercent = amount.Energy, amount.Percent
		ctx = withInputs(ctx, request, readyBy.text, until.text)
		request.ReadyBy, request.Until = readyBy.value, until.value
		return api.StartReserveRaise(ctx, request)
	}
	return bindChangeWithWait(command, 0, submit) // Charging takes hours.
}

func writeRaises(output io.Writer, list client.ReserveRaiseList) {
	table := newTable(output)
	defer table.Flush()
	if len(list.Raises) == 0 {
		table.addRow("No temporary raises.")
		return
	}
	table.addRow("RAISE", "STATE", "REGION", "RESERVE", "READY BY", "UNTIL", "SITES", "PENDING")
	for _, raise := range list.Raises {
		amount := formatValue(raise.Reserve)
		if raise.ReservePercent != 0 {
			amount = fmt.Sprint(raise.ReservePercent, "%")
		}
		table.addRow(raise.ID, raise.State, formatOptional(raise.Region), amount, raise.ReadyBy, raise.Until,
			raise.SiteCount, raise.PendingCount)
	}
}
