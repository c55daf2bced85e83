package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/authority"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	authorityPollInterval = 250 * time.Millisecond
	// resubmitInterval is the time after which a phase is submitted again, because the leader may have changed.
	resubmitInterval = 4 * time.Second
	// maxPrintedSiteCount bounds the pending sites in a table. --json has more.
	maxPrintedSiteCount = 20
)

func newAuthorityCommand() *cobra.Command {
	return newGroup("authority", "Show and replace the certificate authority",
		bindQuery(
			&cobra.Command{Use: "status", Short: "Show the authority, and who has changed to it", Args: cobra.NoArgs},
			writeAuthority,
			func(ctx context.Context, api *client.Client, _ []string) (client.AuthorityStatus, error) {
				return api.GetAuthority(ctx)
			}),
		newReplaceAuthorityCommand(), newTrustAuthorityCommand(), newFinishAuthorityCommand())
}

func writeAuthority(output io.Writer, status client.AuthorityStatus) {
	table := newTable(output)
	defer table.Flush()
	table.addField("Authority", "generation %v, %v", status.Generation, status.Phase)
	table.addRow("SHA-256", status.SHA256)
	table.addRow("Expires", status.ExpiresAt.Format(time.DateOnly))
	if status.Phase != client.AuthorityOriginal {
		table.addField(
			"Sites",
			"%v of %v have confirmed it",
			status.SiteCount-status.PendingSiteCount,
			status.SiteCount,
		)
	}
	if ids := status.PendingSiteIDs; len(ids) > maxPrintedSiteCount {
		table.addField(
			"Pending",
			"%v and %v more",
			ids[:maxPrintedSiteCount],
			status.PendingSiteCount-maxPrintedSiteCount,
		)
	} else if len(ids) > 0 {
		table.addRow("Pending", ids)
	}
	table.addRow()
	table.addRow("NODE", "GENERATION", "PHASE", "FAILURE")
	for _, node := range status.Nodes {
		if node.Progress == nil {
			table.addRow(node.ID, "-", "unknown", "-")
		} else {
			table.addRow(node.ID, node.Progress.Generation, node.Progress.Phase, formatOptional(node.Failure))
		}
	}
}

// replacer takes a cluster and its directory through the phases of a replacement.
type replacer struct {
	invocation
	issuer *config.NodeIssuer
	// nodeTimeout bounds the wait for the nodes in each phase.
	nodeTimeout time.Duration
}

// bindReplacer adds the flags of a command that needs the authority's key.
func bindReplacer(
	command *cobra.Command, run func(context.Context, replacer) (client.AuthorityStatus, error), nextSteps string,
) *cobra.Command {
	directory := command.Flags().String("cluster", "", "`directory` from zephra cluster init, which holds the CA key")
	nodeTimeout := command.Flags().Duration("wait", time.Minute, "longest wait for the nodes in each phase")
	requireFlags(command, "cluster")
	writeText := func(output io.Writer, status client.AuthorityStatus) {
		writeAuthority(output, status)
		fmt.Fprintf(
			output,
			"\nBack up the directory %s now, because its ca-key.pem has changed.\n%s",
			*directory,
			nextSteps,
		)
	}
	return bindClient(command, func(ctx context.Context, call invocation) error {
		issuer, err := config.OpenNodeIssuerFor(*directory, call.caCertificate)
		if err != nil {
			return err
		}
		defer issuer.Close()
		status, err := run(ctx, replacer{call, issuer, *nodeTimeout})
		if err == nil {
			err = issuer.UpdateNodeCertificates(status.Nodes)
		}
		return writeResult(call, writeText, status, err)
	})
}

func newReplaceAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replace", Short: "Create a new authority, and make the nodes and sites change to it", Args: cobra.NoArgs,
		Long: "Create a new authority, and make the nodes and sites change to it, without a restart.\n" +
			"Only the named nodes get a certificate from it. After an interruption, repeat the command.",
		Example: "  zephra authority replace --cluster cluster --nodes 1,2,3",
	}
	nodes := command.Flags().UintSlice("nodes", nil, "the `IDs` of all replicas and gateways, from your own records")
	requireFlags(command, "nodes")
	return bindReplacer(command,
		func(ctx context.Context, r replacer) (client.AuthorityStatus, error) {
			return r.startSwitch(ctx, *nodes)
		},
		"Run `zephra authority trust` with every other profile, and give ca.pem to browsers and other programs.\n"+
			"Once every site has confirmed, run `zephra authority finish`.\n")
}

func newFinishAuthorityCommand() *cobra.Command {
	command := &cobra.Command{Use: "finish", Short: "Make the nodes refuse the previous authority", Args: cobra.NoArgs}
	isForced := command.Flags().Bool("force", false, "finish although sites are pending; they may have to enroll again")
	return bindReplacer(command, func(ctx context.Context, r replacer) (client.AuthorityStatus, error) {
		if present := r.issuer.GetAuthority().GetReplacement(); present.IsForSites() &&
			!present.HasNewestRoot(r.caCertificate) {
			return client.AuthorityStatus{}, errors.New(
				"the profile's ca_file lacks the new authority, and would be locked out; run `zephra authority trust`")
		}
		return r.advancePhase(ctx, auth.PhaseFinished, client.AuthorityRequest{Force: *isForced})
	}, "")
}

// startSwitch continues the directory's unfinished replacement, or starts one.
func (r replacer) startSwitch(ctx context.Context, nodeIDs []uint) (client.AuthorityStatus, error) {
	status, err := r.api.GetAuthority(ctx)
	if err != nil {
		return status, err
	}
	successor := r.issuer.GetAuthority()
	if present := successor.GetReplacement(); !present.IsInProgress() {
		if status.Generation != present.GetGeneration() {
			return status, fmt.Errorf("the cluster's authority has generation %d, and the directory's %d; use the "+
				"directory that made the newest replacement", status.Generation, present.GetGeneration())
		}
		if successor, err = successor.CreateSuccessor(); err != nil {
			return status, err
		}
	}
	certificates, err := certifyNodes(successor, status.Nodes, nodeIDs, r.minRecoveryEpoch)
	if err == nil {
		err = r.issuer.SaveAuthority(successor) // No node may depend on a key that is not saved.
	}
	request := client.AuthorityRequest{NodeCertificates: certificates}
	if err == nil {
		status, err = r.advancePhase(ctx, auth.PhasePreparing, request)
	}
	if err != nil {
		return status, err
	}
	return r.advancePhase(ctx, auth.PhaseSwitching, request)
}

// certifyNodes takes the IDs from the operator, because whoever has a removed node's key could have sent nodes.
func certifyNodes(
	successor *auth.Authority, nodes []client.AuthorityNode, nodeIDs []uint, minEpoch uint64,
) (certificates []client.NodeCertificate, _ error) {
	var actualIDs []uint
	for _, node := range nodes {
		actualIDs = append(actualIDs, uint(node.ID))
	}
	if !slices.Equal(actualIDs, slices.Compact(slices.Sorted(slices.Values(nodeIDs)))) {
		return nil, fmt.Errorf("--nodes is %v, but the leader knows the nodes %v; start each one that it lacks, and "+
			"remove each one that you do not operate with `zephra cluster remove`", nodeIDs, actualIDs)
	}
	for _, node := range nodes {
		if node.Progress == nil {
			return nil, authority.NewUnreportedError(node.ID)
		}
		certificate, err := successor.CertifyNode(units.NodeID(node.ID), minEpoch, node.Certificate)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, client.NodeCertificate{ID: node.ID, Certificate: certificate})
	}
	return certificates, nil
}

// advancePhase returns once every node has saved phase. The directory gets it only after the leader has accepted it,
// because a node that is issued from the directory would pass it on.
func (r replacer) advancePhase(
	ctx context.Context, phase auth.Phase, request client.AuthorityRequest,
) (status client.AuthorityStatus, _ error) {
	successor, err := r.issuer.GetAuthority().AdvancePhase(phase)
	if err != nil {
		return status, err
	}
	replacement := successor.GetReplacement()
	request.Replacement, request.SHA256 = replacement.Encode(), auth.HashCertificate(replacement.GetRoot())
	request.Phase = client.AuthorityPhase(replacement.GetPhase().String())
	var submittedAt time.Time
	for deadline := time.Now().Add(r.nodeTimeout); ; time.Sleep(authorityPollInterval) {
		if time.Since(submittedAt) < resubmitInterval {
			status, err = r.api.GetAuthority(ctx)
		} else if status, err = r.api.ReplaceAuthority(ctx, request); err != nil {
			err = markUnknownOutcome(err, "repeat the command")
		} else {
			submittedAt, err = time.Now(), r.issuer.SaveAuthority(successor)
		}
		if err != nil {
			return status, err
		}
		lagging := describeLaggingNodes(status, request)
		if lagging == "" {
			return status, nil
		}
		if time.Now().After(deadline) {
			return status, fmt.Errorf("phase %s is not saved on %s; repeat the command", request.Phase, lagging)
		}
	}
}

func describeLaggingNodes(status client.AuthorityStatus, request client.AuthorityRequest) string {
	phases := []client.AuthorityPhase{client.AuthorityPreparing, client.AuthoritySwitching, client.AuthorityFinished}
	var lagging []string
	for _, node := range status.Nodes {
		progress := node.Progress
		if progress == nil || progress.SHA256 != request.SHA256 ||
			slices.Index(phases, progress.Phase) < slices.Index(phases, request.Phase) {
			lagging = append(lagging, fmt.Sprintf("node %d (%s)", node.ID, cmp.Or(node.Failure, "no answer")))
		}
	}
	return escapeControls(strings.Join(lagging, ", "))
}

// trustedAuthority is the result of `authority trust`.
type trustedAuthority struct {
	CAFile string `json:"ca_file"`
}

func newTrustAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "trust", Short: "Make the profile trust only the newest authority", Args: cobra.NoArgs,
		Long: "Write the newest authority to the profile's ca_file, if the authority in that file has endorsed it.",
	}
	writeText := func(output io.Writer, result trustedAuthority) {
		fmt.Fprintf(output, "%s now holds the newest authority in place of the earlier ones.\n", result.CAFile)
	}
	return bindQuery(command, writeText,
		func(ctx context.Context, api *client.Client, _ []string) (result trustedAuthority, _ error) {
			certificate, err := api.FetchCACertificate(ctx)
			if err == nil && certificate == nil {
				err = errors.New("the cluster has its original authority, so the profile is unchanged")
			}
			if err == nil {
				result.CAFile, err = config.SaveProfileAuthority(command.Flag("profile").Value.String(), certificate)
			}
			return result, err
		})
}
