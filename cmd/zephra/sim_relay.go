package main

import (
	"os"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/simulation/relay"
)

func newRelayCommand() *cobra.Command {
	var relaysPackets bool
	command := &cobra.Command{
		Use:    "relay TARGET...",
		Short:  "Relay traffic to the given addresses, under fault rules from standard input",
		Hidden: true,
		RunE: func(_ *cobra.Command, targets []string) error {
			if relaysPackets {
				return relay.ServePackets(targets, os.Stdin, os.Stdout)
			}
			return relay.Serve(targets, os.Stdin, os.Stdout)
		},
	}
	command.Flags().BoolVar(&relaysPackets, "packets", false, "relay IP packets through a TUN device")
	return command
}

// rerunInPrivateNetwork repeats this command line in a new network namespace, and exits with its exit code.
func rerunInPrivateNetwork(command *cobra.Command) error {
	if err := relay.CheckPrivileges(command.Context()); err != nil {
		return exitError{code: 2, err: err}
	}
	child := relay.NewPrivateNetworkCommand(command.Context(), os.Args[1:]...)
	child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	err := child.Run()
	if child.ProcessState != nil && child.ProcessState.Exited() {
		os.Exit(child.ProcessState.ExitCode()) // The child has printed its own error.
	}
	return exitError{code: 2, err: err}
}
