package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/runner"
)

// newMachineCommands returns the commands of a run on several machines. See docs/multi-machine.md.
func newMachineCommands() []*cobra.Command {
	var index int
	var dataDirectory, phase, profiles string
	var isRestart bool
	var nodeIndexes []int

	center := newMachineCommand(
		"center",
		"run one replica or gateway until SIGTERM",
		func(machine *runner.Machine, ctx context.Context) error {
			if machine.IsSynthetic() && !hasSyntheticSites {
				return errNoSyntheticSites
			}
			machine.Profiles = profiles
			return machine.RunCenter(ctx, index, dataDirectory, isRestart)
		},
	)
	center.Flags().IntVar(&index, "index", 0, "index of the node from 0, voters first")
	center.Flags().StringVar(&dataDirectory, "data", "", "data directory of the node")
	center.Flags().BoolVar(
		&isRestart,
		"restart",
		false,
		"the node has run before: take the data directory as it is, even if it is empty",
	)

	sites := newMachineCommand(
		"sites",
		"run one machine's sites until SIGTERM",
		func(machine *runner.Machine, ctx context.Context) error {
			machine.Profiles = profiles
			return machine.RunSites(ctx, index)
		},
	)
	sites.Flags().IntVar(&index, "index", 0, "index of the site machine from 0")
	addProfilesFlag(center, &profiles)
	addProfilesFlag(sites, &profiles)

	mark := newMachineCommand(
		"mark",
		"record one phase of an externally injected fault",
		func(machine *runner.Machine, _ context.Context) error {
			return machine.MarkFault(index, history.Phase(phase), nodeIndexes)
		},
	)
	mark.Flags().IntVar(&index, "event", 0, "index of the scenario's event from 0")
	mark.Flags().StringVar(
		&phase,
		"phase",
		"",
		"start and applied enclose the injection; undo and end enclose the removal",
	)
	mark.Flags().IntSliceVar(
		&nodeIndexes,
		"nodes",
		nil,
		"indexes of the affected nodes, at the start of an event with a replica",
	)

	return []*cobra.Command{
		newPrepareCommand(),
		requireFlags(center, "index", "data"),
		requireFlags(sites, "index"),
		requireFlags(mark, "event", "phase"),
		newMachineCommand(
			"collect",
			"answer clock probes and receive history files until SIGTERM",
			(*runner.Machine).ServeCollector,
		),
		newMachineCommand(
			"register",
			"add the fleet and wait until every site is leased",
			(*runner.Machine).RegisterSites,
		),
		newMachineCommand(
			"load",
			"set the commitment, apply the load and read back the final state",
			(*runner.Machine).RunLoad,
		),
		newMachineCommand("upload", "send this machine's history to the collector", (*runner.Machine).UploadHistory),
	}
}

func newMachineCommand(name, summary string, run func(*runner.Machine, context.Context) error) *cobra.Command {
	var bundleDirectory, outputDirectory string
	command := &cobra.Command{
		Use:   name + " --bundle DIR --output DIR",
		Short: "On several machines: " + summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			bundle, bundleError := runner.ReadBundle(bundleDirectory)
			executable, executableError := os.Executable()
			absoluteOutput, err := filepath.Abs(outputDirectory)
			err = errors.Join(bundleError, executableError, err)
			if err == nil {
				err = run(
					&runner.Machine{
						Bundle:          bundle,
						Executable:      executable,
						OutputDirectory: absoluteOutput,
						Announce:        newAnnouncer(command),
					},
					command.Context(),
				)
			}
			if err != nil {
				return exitError{code: 2, err: err}
			}
			return nil
		},
	}
	command.Flags().StringVar(&bundleDirectory, "bundle", "", "copy of the directory from zephra sim prepare")
	command.Flags().StringVar(&outputDirectory, "output", "", "directory for this machine's history and logs")
	return requireFlags(command, "bundle", "output")
}

func newPrepareCommand() *cobra.Command {
	var bundleDirectory string
	var layout runner.Layout
	command := &cobra.Command{
		Use:   "prepare FILE --bundle DIR",
		Short: "On several machines: write the credentials and the plan that every machine needs",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			bundle, err := runner.WriteBundle(arguments[0], bundleDirectory, layout)
			if err != nil {
				return exitError{code: 2, err: err}
			}
			firstIndex, machines := 0, bundle.SiteMachines
			for index, machine := range machines {
				if index+1 == len(machines) || machines[index+1].Region != machine.Region {
					fmt.Fprintf(
						command.OutOrStdout(),
						"region %s: site machines %d to %d\n",
						machine.Region,
						firstIndex,
						index,
					)
					firstIndex = index + 1
				}
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&bundleDirectory, "bundle", "", "directory to create")
	flags.StringSliceVar(
		&layout.NodeAddresses,
		"nodes",
		nil,
		"HOST:PORT of each replica, then of each gateway; a node also uses the next two ports",
	)
	flags.StringVar(
		&layout.CollectorAddress,
		"collector",
		"",
		"HOST:PORT of zephra sim collect, on the machine that runs the load",
	)
	flags.IntVar(&layout.SiteMachineCount, "site-machines", 0, "number of machines that run real sites")
	flags.BoolVar(&layout.HasExternalNetwork, "external-network", false,
		"you apply the scenario's delays and packet loss between the machines, so no relay does")
	return requireFlags(command, "bundle", "nodes", "collector")
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
