// Package cli implements the operator commands of zephra on package client.
package cli

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
)

const (
	// ProfileVariable is the environment variable that holds the default of --profile.
	ProfileVariable  = "ZEPHRA_PROFILE"
	defaultTimeout   = 10 * time.Second
	outputBufferSize = 64 << 10
)

// NewCommands returns the operator commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(),
		newStopCommand(),
		newResumeCommand(),
		newStopsCommand(),
		newLimitsCommand(),
		newConsoleCommand(),
		newGroup(
			"sites",
			"List, show, add, import, enroll, edit and retire sites",
			newListSitesCommand(),
			newShowSiteCommand(),
			newAddSiteCommand(),
			newRetireSiteCommand(),
			newHistoryCommand(),
			newIssueCertificateCommand(),
			newEditSiteCommand(),
			newSetServiceCommand(),
			newImportSitesCommand(),
			newEnrollmentTokensCommand(),
			newRevokeCertificateCommand(),
			newSitePlanCommand(),
		),
		newGroupsCommand(),
		newOpenADRCommand(),
		newTokensCommand(),
		newAlarmsCommand(),
		newAuditCommand(),
		newStandbyReportCommand(),
		newCallsCommand(),
		newClockCommand(),
		newEnergyCommand(),
		newExportCommand(),
		newWatchCommand(),
		newBillCommand(),
		newBacktestCommand(),
		newTariffsCommand(),
		newTermsCommand(),
		newPricesCommand(),
		newEarningsCommand(),
		newReserveCommand(),
		newGroup("commitment", "Set the reserve that the fleet holds for the utility", newSetCommitmentCommand()),
		newGroup("settings", "Show and set fleet settings", newShowSettingsCommand(), newSetSettingsCommand()),
		newGroup("orders", "Place, list, show and cancel power orders",
			newPlaceOrderCommand(), newListOrdersCommand(), newShowOrderCommand(), newCancelOrderCommand()),
		newCapabilityCommand(),
		newPositionCommand(),
		newSchedulesCommand(),
		newAwardsCommand(),
		newOfflineCommand(),
		newSignalsCommand(),
		newSettlementCommand(),
		newRebalanceCommand(),
		newGroup("changes", "Look up changes by idempotency key", newShowChangeCommand()),
		newClusterCommand(),
		newAuthorityCommand(),
	}
}

// newGroup returns a runnable parent, because cobra otherwise exits with 0 for an unknown subcommand.
func newGroup(name, summary string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(commands...)
	return group
}

// invocation is one run of a command that calls the API.
type invocation struct {
	api       *client.Client
	arguments []string
	output    io.Writer
	useJSON   bool
	// caCertificate and minRecoveryEpoch are those of the profile.
	caCertificate    []byte
	minRecoveryEpoch uint64
}

// action performs the API calls of a command.
type action[Result any] func(ctx context.Context, api *client.Client, arguments []string) (Result, error)

// bindClient adds the flags that all API commands share, and makes command call run.
func bindClient(command *cobra.Command, run func(context.Context, invocation) error) *cobra.Command {
	profilePath := command.Flags().String(
		"profile",
		os.Getenv(ProfileVariable),
		"operator profile `file`; defaults to $"+ProfileVariable,
	)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "timeout of each API call, retries included")
	useJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *profilePath == "" {
			return errors.New(
				"no profile: set --profile or $" + ProfileVariable +
					" to the operator.yaml from `zephra cluster init` or `zephra demo`",
			)
		}
		if *timeout <= 0 {
			return fmt.Errorf("--timeout %s must be positive", *timeout)
		}
		profile, err := config.LoadProfile(*profilePath)
		if err != nil {
			return err
		}
		profile.Timeout = *timeout
		api, err := client.New(profile)
		if err != nil {
			return fmt.Errorf("%s: %w", *profilePath, err)
		}
		defer api.Close()
		defer func() {
			if epoch := api.GetMinRecoveryEpoch(); epoch > profile.MinRecoveryEpoch {
				if err := config.SaveRecoveryEpoch(*profilePath, epoch); err != nil {
					command.PrintErrf("warning: set min_recovery_epoch: %d in %s, so that it refuses the nodes that "+
						"a recovery has removed: %v\n", epoch, *profilePath, err)
				}
			}
		}()
		return run(command.Context(), invocation{
			api: api, arguments: arguments, output: command.OutOrStdout(), useJSON: *useJSON,
			caCertificate: profile.CACertificate, minRecoveryEpoch: profile.MinRecoveryEpoch,
		})
	}
	return command
}

// bindQuery makes command print the result of query.
func bindQuery[Result any](
	command *cobra.Command,
	writeText func(io.Writer, Result),
	query action[Result],
) *cobra.Command {
	return bindClient(command, func(ctx context.Context, call invocation) error {
		result, err := query(ctx, call.api, call.arguments)
		return writeResult(call, writeText, result, err)
	})
}

// bindReport is bindQuery for a command with the flag --csv, whose value is useCSV.
func bindReport[Report any](
	command *cobra.Command,
	useCSV *bool,
	writeText func(io.Writer, Report),
	writeCSV func(Report, io.Writer) error,
	query action[Report],
) *cobra.Command {
	bindClient(command, func(ctx context.Context, call invocation) error {
		report, err := query(ctx, call.api, call.arguments)
		if err == nil && *useCSV {
			return writeCSV(report, call.output)
		}
		return writeResult(call, writeText, report, err)
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

// writeCSVRows prints the rows of report as CSV.
func writeCSVRows[Report interface{ ListRows() [][]string }](report Report, output io.Writer) error {
	return csv.NewWriter(output).WriteAll(report.ListRows())
}

// writeResult prints result, or returns err. With --json it also prints an API error as JSON.
func writeResult[Result any](call invocation, writeText func(io.Writer, Result), result Result, err error) error {
	switch failure, isAPIError := errors.AsType[*client.Error](err); {
	case isAPIError && call.useJSON:
		return errors.Join(err, writeJSON(call.output, failure))
	case err != nil:
		return err
	case call.useJSON:
		return writeJSON(call.output, result)
	default:
		buffered := bufio.NewWriterSize(call.output, outputBufferSize) // A table writes each cell separately.
		writeText(buffered, result)
		return buffered.Flush()
	}
}

// writeJSON has the output format of an indenting encoding/json.Encoder, but streams it in one pass.
func writeJSON(output io.Writer, value any) error {
	buffered := bufio.NewWriterSize(output, outputBufferSize)
	encoder := jsontext.NewEncoder(buffered, jsonv1.DefaultOptionsV1(), jsontext.WithIndent("  "))
	if err := json.MarshalEncode(encoder, value); err != nil {
		return err
	}
	return buffered.Flush()
}
