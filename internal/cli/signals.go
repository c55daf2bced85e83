package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func newSignalsCommand() *cobra.Command {
	return newGroup("signals", "Send and list regulation signals", newSendSignalCommand(), newListSignalsCommand())
}

func newSendSignalCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "send", Short: "Add a power to the order or schedule of a scope, until the next value", Args: cobra.NoArgs,
		Example: "  zephra signals send --power -1.2MW",
	}
	var value client.SignalValue
	var timeout time.Duration
	addFlag(command, &value.Power, parsePower, "power", "`power` such as 5MW; negative charges")
	addFlag(command, &timeout, quantity.ParseDuration, "for", "`duration` until it returns to zero; 10s by default")
	addRegionFlag(command, &value.Region)
	addFlag(command, &value.Award, func(name string) (string, error) {
		if name == "" {
			return "", errors.New("the name is empty; omit the flag for a signal without an award")
		}
		return name, nil
	}, "award", "`name` of the award to whose base the value adds")
	addSoldEnergyFlag(command, &value.TakesSoldEnergy)
	requireFlags(command, "power")
	sendSignal := func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
		value.TimeoutMS = timeout.Milliseconds()
		return api.SendSignal(ctx, value)
	}
	return bindChange(command, sendSignal)
}

func newListSignalsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the signals that have not expired", Args: cobra.NoArgs}
	listSignals := func(ctx context.Context, api *client.Client, _ []string) (client.SignalList, error) {
		return api.ListSignals(ctx)
	}
	return bindQuery(command, writeSignals, listSignals)
}

func writeSignals(output io.Writer, list client.SignalList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("SCOPE", "POWER", "ACTOR", "STARTED", "EXPIRES", "AWARD")
	for _, signal := range list.Signals {
		table.addRow(cmp.Or(signal.Region, "(fleet)"), signal.Power, signal.Actor, signal.StartedAt, signal.ExpiresAt,
			cmp.Or(signal.Award, "-"))
	}
}
