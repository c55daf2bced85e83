package main

import (
	"cmp"
	"context"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
)

func newSimLinkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "link FILE -- PROGRAM [ARGUMENT...]",
		Short: "Run another program on the network of a scenario, to compare it with Zephra",
		Long: "Run another program in a private network namespace with the delay, jitter and loss of a scenario.\n" +
			"Its servers listen at 10.0.0.1, on ports below 32768. They reach each other at 10.0.0.2,\n" +
			"and site N reaches them at 10.128.0.0 plus N.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := scenario.ReadFile(arguments[0], func(*scenario.Scenario) {})
			if err != nil {
				return err
			}
			if !relay.IsInPrivateNetwork() {
				return rerunInPrivateNetwork(command)
			}
			ctx, cancel := context.WithCancelCause(command.Context())
			defer cancel(nil)
			err = deployment.StartLinks(source, cancel)
			if err == nil {
				child := exec.CommandContext(ctx, arguments[1], arguments[2:]...)
				child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
				child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
				err = child.Run()
			}
			return cmp.Or(context.Cause(ctx), err)
		},
	}
}
