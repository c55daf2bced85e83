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
	command.Flags().Bool(
		dryRunFlagName,
		false,
		"print what the input is read as and whether a trade fits, and save nothing",
	)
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

// checkIfDryRun is previewIfDryRun for a trade. It also says whether the trade fits now, and fails if it does not.
func checkIfDryRun[Preview any](
	command *cobra.Command,
	writeText func(io.Writer, Preview),
	preview Preview,
	checkFit func() (client.FitCheck, error),
) error {
	if err := previewIfDryRun(command, writeText, preview); !errors.Is(err, errDryRun) {
		return err
	}
	check, err := checkFit()
	if err != nil {
		return err
	}
	writeNotes(command, check.Warnings)
	if !check.Fits {
		return &client.Error{
			Code: check.Code, Reason: check.Reason, Fit: check.Fit, Outcome: client.OutcomeRefused, Final: true,
		}
	}
	writeNotes(command, []string{"it fits now"})
	return errDryRun
}
