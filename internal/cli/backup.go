package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/lease"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the control state and all telemetry of a running cluster",
		Args:  cobra.ExactArgs(1),
	}
	writeText := func(output io.Writer, manifest backup.Manifest) {
		fmt.Fprintf(
			output,
			"Saved and verified control index %d and telemetry index %d.\n",
			manifest.ControlIndex,
			manifest.TelemetryIndex,
		)
	}
	return bindQuery(
		command,
		writeText,
		func(ctx context.Context, api *client.Client, arguments []string) (backup.Manifest, error) {
			return backup.SaveFile(arguments[0], func(file io.Writer) error { return api.WriteBackup(ctx, file) })
		},
	)
}

func newRestoreCommand() *cobra.Command {
	return bindRestore(
		&cobra.Command{Use: "restore FILE", Short: "Replace a lost cluster with new nodes that start from a backup"},
		backup.Restore,
	)
}

func newForceRecoveryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-recovery NODE_FILE",
		Short: "Replace a lost majority with new nodes that start from a stopped survivor's disk",
	}
	discardsTelemetry := command.Flags().Bool(
		"discard-telemetry",
		false,
		"start without the readings, settlement, audit log and reports, if the survivor's copy is empty or corrupt",
	)
	return bindRestore(command, func(path string, options backup.Options) (backup.Restored, error) {
		options.DiscardsTelemetry = *discardsTelemetry
		restored, err := backup.ForceRecovery(path, options)
		if errors.Is(err, backup.ErrSurvivorTelemetry) && !*discardsTelemetry {
			err = fmt.Errorf("%w; if no other survivor has it, pass --discard-telemetry to recover without it", err)
		}
		return restored, err
	})
}

func bindRestore(
	command *cobra.Command,
	restore func(path string, options backup.Options) (backup.Restored, error),
) *cobra.Command {
	var options backup.Options
	command.Flags().StringVar(
		&options.ClusterDirectory,
		"cluster",
		"",
		"`directory` from zephra cluster init, which holds the CA key",
	)
	command.Flags().StringSliceVar(
		&options.KeptTokens,
		"keep-token",
		nil,
		"`NAME` of each API token that stays valid; all others are revoked",
	)
	command.Flags().StringSliceVar(
		&options.RevokedSites,
		"revoke-site",
		nil,
		"each `SITE` that was revoked, retired or enrolled again after the data was saved",
	)
	command.Flags().StringArrayVar(&options.NodeLogs, "node-log", nil,
		"`FILE` with the earlier nodes' logs; revokes each site whose key changed after the data was saved")
	trustsSiteKeys := command.Flags().Bool("trust-site-keys", false,
		"state that no site was revoked, retired or enrolled again after the data was saved")
	parseNodeFlags := addNodeFlags(command, &options.ClusterSpec, nil)
	requireFlags(command, "cluster", "voter")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := parseNodeFlags(); err != nil {
			return err
		}
		if !*trustsSiteKeys && !command.Flags().Changed("revoke-site") && len(options.NodeLogs) == 0 {
			return errors.New("the data admits site keys that may have been revoked after it was saved: " +
				"pass --node-log FILE, --revoke-site SITES or --trust-site-keys")
		}
		restored, err := restore(arguments[0], options)
		if err != nil {
			return err
		}
		table := newTable(command.OutOrStdout())
		table.addRow("Recovery epoch", fmt.Sprint(restored.Epoch))
		for _, node := range restored.Nodes {
			table.addRow(fmt.Sprint("Node ", node.ID), config.GetNodeFile(options.ClusterDirectory, node.ID))
		}
		table.addRow("New profile", config.GetProfileFile(options.ClusterDirectory))
		table.addRow("Revoked tokens", strings.Join(restored.RevokedTokens, ", "))
		if len(restored.ChangedSites) > 0 {
			table.addRow("Revoked by a log", strings.Join(restored.ChangedSites, ", "))
		}
		for _, call := range restored.OpenCalls {
			table.addField("Open standby call", "%v: %v from %v for %v; end it if it was cancelled later",
				call.ID, call.Power, call.Start.FormatRFC3339(), call.Duration)
		}
		for _, month := range restored.ReopenedMonths {
			table.addField("Reopened month", "%v: the telemetry lacks its record, so close it again", month)
		}
		table.addRow("Stop every earlier node, and then start these with `zephra center --config FILE`.")
		table.addRow("Open orders, schedules, awards and signals are cancelled.")
		table.addRow("No share or raised reserve is lowered until you run `zephra commitment set`.")
		defer warnOfAdmittedSites(command.ErrOrStderr(), restored)
		return table.Flush()
	}
	return command
}

// recordKeyChange returns submit, followed by backup.RecordKeyChange beside the profile. Its argument is a site's ID.
func recordKeyChange(command *cobra.Command, submit action[client.Change]) action[client.Change] {
	return func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		change, err := submit(ctx, api, arguments)
		if err != nil {
			return change, err
		}
		directory := filepath.Dir(command.Flag("profile").Value.String())
		if err := backup.RecordKeyChange(directory, arguments[0], lease.Version(change.Version)); err != nil {
			change.Warnings = append(
				change.Warnings,
				fmt.Sprintf("take a backup, as an older one admits the key: %v", err),
			)
		}
		return change, nil
	}
}

func warnOfAdmittedSites(output io.Writer, restored backup.Restored) {
	if len(restored.UnknownSites) > 0 {
		fmt.Fprintf(output, "Warning: the data lacks the sites %q of --revoke-site, which must enroll if added. "+
			"If a name is misspelled, repeat this command.\n", restored.UnknownSites)
	}
	for _, path := range restored.UnreadableVoters {
		fmt.Fprintf(
			output,
			"Warning: the log of %s is in use or corrupt, so its revocations of site keys are not applied.\n",
			path,
		)
	}
	if restored.AdmittedSiteCount > 0 {
		fmt.Fprintf(output, "Warning: site controllers (%d) are admitted with their keys as of control index %d, "+
			"even if you revoked, replaced or retired them later.\n"+
			"Before you start the nodes, repeat this command with --node-log or --revoke-site, "+
			"unless those already cover every such site.\n",
			restored.AdmittedSiteCount, restored.ControlIndex)
	}
}
