package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

func newSimCommand() *cobra.Command {
	command := &cobra.Command{Use: "sim", Short: "Test a real cluster and a simulated fleet under load and faults"}
	command.AddCommand(newSimRunCommand(), newSimLinkCommand(), newRelayCommand())
	command.AddCommand(newMachineCommands()...)
	return command
}

func newSimRunCommand() *cobra.Command {
	var outputDirectory string
	var gatewayCount int
	var seed int64
	var signalPath, productDirectory string
	var traced deployment.Tracing
	command := &cobra.Command{
		Use:   "run FILE --output DIR",
		Short: "Run a scenario, check its history against every promise, and write DIR/report.json",
		Long: "Run a scenario, check its history against every promise, and write DIR/report.json.\n" +
			"The exit code is 0 with no violation, 1 with a violation, and 2 for bad input or a failure of the runner.",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) != 1 || outputDirectory == "" {
				return exitError{code: 2, err: errors.New("expected one scenario FILE and --output DIR")}
			}
			source, err := scenario.ReadFile(arguments[0], func(source *scenario.Scenario) {
				if command.Flags().Changed("gateways") {
					source.Gateways = gatewayCount
				}
				if command.Flags().Changed("seed") {
					source.Seed = seed
				}
				source.SignalPath = signalPath
			})
			if err == nil && (source.RelaysPackets() || source.Network.RoutesCuts) && !relay.IsInPrivateNetwork() {
				return rerunInPrivateNetwork(command)
			}
			if err == nil {
				err = runScenario(command, source, traced, productDirectory, outputDirectory)
			}
			if err != nil {
				return exitError{code: 2, err: err}
			}
			return verifyDirectory(outputDirectory, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(
		&outputDirectory,
		"output",
		"",
		"directory for the history, logs and report; an earlier run in it is replaced",
	)
	command.Flags().IntVar(&gatewayCount, "gateways", 0, "number of gateways, instead of the file's value")
	command.Flags().Int64Var(&seed, "seed", 0, "seed, instead of the file's value")
	command.Flags().StringVar(&signalPath, "signal-file", "", "file for every signal event, instead of its own")
	command.Flags().StringVar(&productDirectory, "product", "",
		"directory with the zephra and zephra-site to test, such as an earlier release (default: this program's)")
	command.Flags().BoolVar(&traced.IsForced, "trace", false,
		"report where the time of orders goes, which is the default from 20,000 sites")
	addProfilesFlag(command, &traced.Profiles)
	return command
}

func addProfilesFlag(command *cobra.Command, profiles *string) {
	command.Flags().StringVar(profiles, "profiles", "",
		"write profiles of the nodes and the first site process to DIR/profiles: any of cpu,heap,stalls")
}

var errNoSyntheticSites = errors.New(
	"fleet.synthetic needs a test build: run make build-synthetic, and use bin/synthetic/zephra",
)

func runScenario(
	command *cobra.Command, source *scenario.Scenario, traced deployment.Tracing,
	productDirectory, outputDirectory string,
) error {
	if source.Fleet.IsSynthetic && !hasSyntheticSites {
		return errNoSyntheticSites
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	programs := deployment.Options{Executable: executable, Tracing: traced}
	if productDirectory != "" {
		programs.ProductDirectory, err = filepath.Abs(productDirectory)
	}
	announce := newAnnouncer(command)
	if err == nil {
		err = runner.Run(command.Context(), scenario.NewSetup(source), programs, outputDirectory, announce)
	}
	if err != nil {
		return err
	}
	announce("checking the history")
	return nil
}

// newAnnouncer returns a function that prints a stage with the elapsed time.
func newAnnouncer(command *cobra.Command) func(stage string) {
	start := time.Now()
	return func(stage string) {
		fmt.Fprintf(command.ErrOrStderr(), "%6.1fs  %s\n", time.Since(start).Seconds(), stage)
	}
}
