package main

import (
	"fmt"
	"io"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/simulation/verify"
)

func newVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIR",
		Short: "Check a recorded run against every promise",
		Long: `Check the history in DIR/history, which "zephra sim run --output DIR" recorded, ` +
			"and write DIR/report.json.\n\n" +
			"The exit code is 0 with no violation, 1 with a violation, and 2 for a history that cannot be checked " +
			"or a run that site machines without enough cores or sockets have made invalid.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyDirectory(arguments[0], command.OutOrStdout())
		},
	}
}

// verifyGCPercent keeps the heap near its live size. A history has few pointers, so a collection is cheap.
const verifyGCPercent = 20

// verifyDirectory checks a recorded run and prints its summary. A violation is an error.
func verifyDirectory(directory string, output io.Writer) error {
	debug.SetGCPercent(verifyGCPercent)
	report, err := verify.CheckDirectory(directory)
	if err != nil {
		return exitError{code: 2, err: err}
	}
	if err := report.WriteSummary(output); err != nil {
		return err
	}
	if report.IsInvalid && report.SocketFailures != "" {
		return exitError{code: 2, err: fmt.Errorf("the site machines need more sockets: %s", report.SocketFailures)}
	}
	if report.IsInvalid {
		return exitError{code: 2, err: fmt.Errorf("the site machines need more cores: %s", report.Starvation)}
	}
	if len(report.Violations) > 0 {
		return fmt.Errorf("the run has violations; see %s", filepath.Join(directory, verify.ReportFile))
	}
	return nil
}
