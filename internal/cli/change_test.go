package cli

import (
	"context"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestInterruptedWaitIsNotReportedAsATimeout(t *testing.T) {
	startCluster(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	submit := func(context.Context, *client.Client, []string) (client.Change, error) {
		interrupt()
		return client.Change{State: client.StatePending}, nil
	}
	checkResult := func(ctx context.Context, call invocation) error { return checkOutOfService(ctx, call.api, "clinic") }
	command := bindCheckedChange(&cobra.Command{SilenceErrors: true}, 0, submit, checkResult)
	command.SetArgs([]string{"--wait", "1m"})
	command.SetOut(io.Discard)
	err := command.ExecuteContext(ctx)
	require.ErrorContains(t, err, "the change is saved, but --wait was interrupted")
}

func TestDryRunOfAScheduleNeedsItsReference(t *testing.T) {
	startFileCluster(t)
	t.Chdir(t.TempDir())
	writeInputFile(t, "start,kW|2027-07-14T18:00Z,1|2027-07-14T19:00Z,1")
	_, err := runCommand(t, "schedules submit input.csv --dry-run")
	require.ErrorContains(t, err, "set --reference")
}
