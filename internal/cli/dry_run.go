package cli

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

const dryRunFlagName = "dry-run"

// errDryRun ends a change before it is sent, and is no failure.
var errDryRun = errors.New("dry run")

// bindFileChange is bindChange with the flag --dry-run. submit must call previewIfDryRun before it saves anything.
func bindFileChange(command *cobra.Command, submit action[client.Change]) *cobra.Command {
	command.Flags().Bool(dryRunFlagName, false, "print what the file is read as, and save nothing")
	run := bindChange(command, submit).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := run(command, arguments); !errors.Is(err, errDryRun) {
			return err
		}
		writeNotes(command, []string{"nothing was saved, because of --dry-run"})
		return nil
	}
	return command
}

// previewIfDryRun returns nil without --dry-run. Otherwise it prints preview, and returns an error that ends the change.
func previewIfDryRun[Preview any](command *cobra.Command, writeText func(io.Writer, Preview), preview Preview) error {
	isDryRun, err := command.Flags().GetBool(dryRunFlagName)
	if err != nil || !isDryRun {
		return err
	}
	useJSON, err := command.Flags().GetBool("json")
	if err := writeResult(
		invocation{output: command.OutOrStdout(), useJSON: useJSON},
		writeText,
		preview,
		err,
	); err != nil {
		return err
	}
	return errDryRun
}
