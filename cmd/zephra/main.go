// Command zephra runs center nodes and simulations, and is the operator's command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/cli"
	"zephra.example/zephra/internal/platform/buildinfo"
)

// exitError selects an exit code other than 1.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return e.err.Error() }

func (e exitError) Unwrap() error { return e.err }

func newRootCommand(arguments []string) *cobra.Command {
	root := &cobra.Command{
		Use:           "zephra",
		Short:         "Dispatch a battery fleet while it keeps its reserves",
		Version:       buildinfo.Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return exitError{code: 2, err: err} })
	root.SetArgs(arguments)
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if command.DisableFlagParsing { // Shell completion passes a partial command line.
			return nil
		}
		if err := checkRepeatedFlags(command, arguments); err != nil {
			return exitError{code: 2, err: err}
		}
		return nil
	}
	root.AddCommand(newVerifyCommand())
	root.AddCommand(cli.NewCommands()...)
	root.AddCommand(newCenterCommand())
	root.AddCommand(newSimCommand(), newDemoCommand(), newServeBatteryCommand())
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand(os.Args[1:]).ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "zephra:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	if errors.Is(err, cli.ErrUnknownOutcome) {
		os.Exit(3)
	}
	os.Exit(1)
}
