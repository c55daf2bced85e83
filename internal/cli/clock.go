package cli

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

func newClockCommand() *cobra.Command {
	command := &cobra.Command{Use: "clock", Short: "Show calendar time and any held clock step", Args: cobra.NoArgs}
	command.AddCommand(newAcceptClockStepCommand())
	read := func(ctx context.Context, api *client.Client, _ []string) (client.Clock, error) {
		return api.GetClock(ctx)
	}
	return bindQuery(command, writeClock, read)
}

func newAcceptClockStepCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept --step DURATION", Short: "Move calendar time to the voters' clocks", Args: cobra.NoArgs,
		Example: "  zephra clock accept --step -1h",
	}
	step := command.Flags().Duration("step", 0, "the held step that zephra clock shows")
	cobra.CheckErr(command.MarkFlagRequired("step"))
	return bindChange(command, func(ctx context.Context, api *client.Client, _ []string) (client.Change, error) {
		return api.AcceptClockStep(ctx, *step)
	})
}

func writeClock(output io.Writer, clock client.Clock) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("Calendar time", formatValue(clock.Time))
	if clock.HeldStepMS == 0 {
		table.addRow("Held step", "none")
		return
	}
	step := time.Duration(clock.HeldStepMS) * time.Millisecond
	table.addRow("Voters' clocks", formatValue(clock.Time.Add(step)))
	table.addRow("Held step", step.Round(time.Second).String())
}
