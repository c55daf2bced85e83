package main

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/tracing"
)

func newCenterCommand() *cobra.Command {
	var configPath, dataDirectory, offsetPath string
	options := node.Options{WallClock: new(clock.Clock)}
	command := &cobra.Command{
		Use:   "center --config FILE",
		Short: "Run a replica or a gateway",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Node, err = config.LoadNode(configPath)
			if err != nil {
				return err
			}
			options.Node.DataDirectory = cmp.Or(dataDirectory, options.Node.DataDirectory)
			options.Logger = slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", options.Node.ID)
			if offsetPath != "" {
				if err := followClockOffset(offsetPath, options); err != nil {
					return err
				}
			}
			stopTracing, err := tracing.Start(history.Trace{NodeID: int(options.Node.ID)})
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, stopTracing()) }()
			err = node.Run(command.Context(), options)
			if errors.Is(err, node.ErrRemoved) {
				options.Logger.Warn("stopping", "reason", err)
				return nil // A service manager must not restart the node.
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "node.yaml", "node configuration, from zephra cluster init")
	flags.StringVar(&dataDirectory, "data", "", "data directory, instead of the configured one")
	flags.StringVar(&options.Proxy, "proxy", "", "HOST:PORT of a SOCKS5 proxy for connections to other nodes")
	flags.StringVar(
		&offsetPath,
		"clock-offset-file",
		"",
		"for simulations: file with a duration to add to the wall clock, read again on SIGHUP",
	)
	if hasSyntheticSites {
		addSyntheticSitesFlag(command, &options)
	}
	return command
}

// followClockOffset loads the wall-clock offset at path, now and after each SIGHUP.
func followClockOffset(path string, options node.Options) error {
	loadOffset := func() error {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		offset, err := time.ParseDuration(strings.TrimSpace(string(text)))
		if err == nil {
			options.WallClock.SetWallOffset(offset)
		}
		return err
	}
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	go func() {
		for range reloadSignals {
			if err := loadOffset(); err != nil {
				options.Logger.Error("cannot load the clock offset", "path", path, "error", err)
			}
		}
	}()
	return loadOffset()
}
