package main

import (
	"context"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/simulation/synthetic"
)

// addSyntheticSitesFlag lets a test build replace the site listener of a gateway.
func addSyntheticSitesFlag(command *cobra.Command, options *node.Options) {
	const usage = "for simulations: file with the synthetic sites that replace the site listener"
	command.Flags().Func("synthetic-sites", usage, func(path string) error {
		config, err := synthetic.LoadConfig(path)
		options.ServeSites = func(ctx context.Context, table *session.Table) error {
			return synthetic.Serve(ctx, config, table)
		}
		return err
	})
}
