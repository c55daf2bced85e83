package main

import (
	"os"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/simulation/demo"
)

func newDemoCommand() *cobra.Command {
	var siteCount int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run three replicas and a simulated fleet on this machine until Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			err = demo.Run(command.Context(), executable, siteCount, os.Stdout)
			if command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	command.Flags().IntVar(
		&siteCount,
		"sites",
		demo.ComputeDefaultSiteCount(),
		"number of simulated sites; the default depends on the core count",
	)
	return command
}
