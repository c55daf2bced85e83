package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/units"
)

// addedReplica is the result of `cluster add` and `cluster replace`.
type addedReplica struct {
	NodeID   units.NodeID         `json:"node_id"`
	NodeFile string               `json:"node_file"`
	Cluster  client.ClusterStatus `json:"cluster"`
}

func parseNodeID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("NODE %q is not a positive node ID", text)
	}
	return id, nil
}

func newClusterCommand() *cobra.Command {
	return newGroup(
		"cluster",
		"Form, inspect, change, back up and recover the cluster",
		newInitClusterCommand(),
		newClusterStatusCommand(),
		newWriteSecretKeyCommand(),
		bindAddReplica(
			&cobra.Command{Use: "add", Short: "Add a replica and write its node directory", Args: cobra.NoArgs},
		),
		bindAddReplica(
			&cobra.Command{
				Use:   "replace NODE",
				Short: "Add a replica, and remove NODE once the new one has caught up",
				Args:  cobra.ExactArgs(1),
			},
		),
		newAddGatewayCommand(),
		newRemoveNodeCommand(),
		newNodeCommand("transfer-leadership NODE", "Make a replica the leader", (*client.Client).TransferLeadership),
		newTrustDisksCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newForceRecoveryCommand(),
	)
}

func newRemoveNodeCommand() *cobra.Command {
	var isGateway bool
	command := newNodeCommand("remove NODE", "Remove a replica or a gateway, or cancel a replica's addition",
		func(api *client.Client, ctx context.Context, id uint64) (client.ClusterStatus, error) {
			if isGateway {
				return api.RemoveGateway(ctx, id)
			}
			return api.RemoveMember(ctx, id)
		})
	command.Flags().BoolVar(&isGateway, "gateway", false, "NODE is a gateway, even if the leader has not seen it")
	return command
}

func newTrustDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "trust-disks", Short: "Let a majority serve after a power loss, without voters that cannot start",
		Long: "State that every running voter has the disk that it last wrote.\n" +
			"If one has an older copy, such as a restored snapshot, this can lose saved changes.",
		Example: `  zephra cluster trust-disks --missing 5 --reason "power loss; no disk was restored"`,
		Args:    cobra.NoArgs,
	}
	missing := command.Flags().UintSlice("missing", nil, "the `IDs` of the voters that cannot start")
	reason := command.Flags().String("reason", "", "`text` for the audit log")
	requireFlags(command, "missing", "reason")
	return bindQuery(command, writeClusterStatus,
		func(ctx context.Context, api *client.Client, _ []string) (client.ClusterStatus, error) {
			statement := client.TrustDisksRequest{Reason: *reason}
			for _, id := range *missing {
				statement.MissingNodeIDs = append(statement.MissingNodeIDs, uint64(id))
			}
			status, err := api.TrustDisks(ctx, statement)
			return status, markUnknownOutcome(err, "check zephra cluster status")
		})
}

func newNodeCommand(
	use, summary string,
	send func(*client.Client, context.Context, uint64) (client.ClusterStatus, error),
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)}
	return bindQuery(
		command,
		writeClusterStatus,
		func(ctx context.Context, api *client.Client, arguments []string) (client.ClusterStatus, error) {
			id, err := parseNodeID(arguments[0])
			if err != nil {
				return client.ClusterStatus{}, err
			}
			status, err := send(api, ctx, id)
			return status, markUnknownOutcome(err, "repeat the command")
		},
	)
}

// markUnknownOutcome adds ErrUnknownOutcome and nextStep to the error of a request that may have been saved.
func markUnknownOutcome(err error, nextStep string) error {
	if client.GetOutcome(err) == client.OutcomeUnknown {
		return fmt.Errorf("%w; %s: %w", ErrUnknownOutcome, nextStep, err)
	}
	return err
}

func bindAddReplica(command *cobra.Command) *cobra.Command {
	directory := command.Flags().String("cluster", "", "`directory` from zephra cluster init, which holds the CA key")
	voter := command.Flags().String(
		"voter",
		"",
		"API `HOST:PORT` of the new replica; sites use PORT+1 and peers PORT+2",
	)
	requireFlags(command, "cluster", "voter")
	writeText := func(output io.Writer, added addedReplica) {
		writeClusterStatus(output, added.Cluster)
		fmt.Fprintf(
			output,
			"\nStart node %d with `zephra center --config %s`. It votes once it has caught up.\n",
			added.NodeID,
			added.NodeFile,
		)
	}
	return bindClient(command, func(ctx context.Context, call invocation) error {
		addresses, err := parseNodeAddresses([]string{*voter})
		var replaced uint64
		if err == nil && len(call.arguments) > 0 {
			replaced, err = parseNodeID(call.arguments[0])
		}
		if err != nil {
			return err
		}
		added, err := addReplica(ctx, call, *directory, addresses[0], replaced)
		return writeResult(call, writeText, added, err)
	})
}

func addReplica(
	ctx context.Context,
	call invocation,
	directory string,
	addresses config.Addresses,
	replaced uint64,
) (added addedReplica, err error) {
	issuer, err := config.OpenNodeIssuerFor(directory, call.caCertificate)
	if err != nil {
		return added, err
	}
	defer issuer.Close()
	added.Cluster, err = call.api.GetClusterStatus(ctx)
	if err != nil {
		return added, err
	}
	issuer.MatchCluster(added.Cluster)
	added.NodeID, err = issuer.IssueVoter(listRemainingMembers(added.Cluster), addresses)
	if err != nil {
		return added, err
	}
	added.NodeFile = config.GetNodeFile(directory, added.NodeID)
	added.Cluster, err = call.api.AddMember(ctx, client.NewMember{
		ID:          uint64(added.NodeID),
		APIAddress:  addresses.API,
		SiteAddress: addresses.Site,
		PeerAddress: addresses.Peer,
		Replaces:    replaced,
	})
	switch client.GetOutcome(err) {
	case client.OutcomeRefused:
		return added, errors.Join(err, issuer.DeleteNode(added.NodeID))
	case client.OutcomeUnknown:
		return added, markUnknownOutcome(
			err,
			fmt.Sprintf("start %s if `zephra cluster status` lists node %d", added.NodeFile, added.NodeID),
		)
	default:
		return added, issuer.UpdateProfiles(listRemainingMembers(added.Cluster))
	}
}

func listRemainingMembers(status client.ClusterStatus) (members []config.Member) {
	for _, member := range status.Members {
		if member.State != client.MemberLeaving {
			addresses := config.Addresses{API: member.APIAddress, Site: member.SiteAddress, Peer: member.PeerAddress}
			members = append(members, config.Member{ID: units.NodeID(member.ID), Addresses: addresses})
		}
	}
	return members
}
