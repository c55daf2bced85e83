package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/units"
)

// addedGateway is the result of `cluster add-gateway`.
type addedGateway struct {
	NodeID   units.NodeID `json:"node_id"`
	NodeFile string       `json:"node_file"`
}

func newAddGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-gateway",
		Short:   "Write the node directory of a further gateway",
		Args:    cobra.NoArgs,
		Example: "  zephra cluster add-gateway --cluster cluster --gateway d.example:7410",
	}
	flags := command.Flags()
	directory := flags.String("cluster", "", "`directory` from zephra cluster init, which holds the CA key")
	gateway := flags.String("gateway", "", "API `HOST:PORT` of the new gateway; sites use PORT+1 and peers PORT+2")
	requireFlags(command, "cluster", "gateway")
	writeText := func(output io.Writer, added addedGateway) {
		fmt.Fprintf(output, "Start node %d with `zephra center --config %s`. Sites then move to it by themselves.\n",
			added.NodeID, added.NodeFile)
	}
	return bindClient(command, func(ctx context.Context, call invocation) error {
		addresses, err := parseNodeAddresses([]string{*gateway})
		if err != nil {
			return fmt.Errorf("--gateway: %w", err)
		}
		added, err := addGateway(ctx, call, *directory, addresses[0])
		return writeResult(call, writeText, added, err)
	})
}

// addGateway changes nothing in the cluster, which knows a gateway by its certificate. It only asks for the voters.
func addGateway(
	ctx context.Context, call invocation, directory string, addresses config.Addresses,
) (added addedGateway, err error) {
	issuer, err := config.OpenNodeIssuerFor(directory, call.caCertificate)
	if err != nil {
		return added, err
	}
	defer issuer.Close()
	status, err := call.api.GetClusterStatus(ctx)
	if err != nil {
		return added, err
	}
	issuer.MatchCluster(status)
	added.NodeID, err = issuer.IssueGateway(listRemainingMembers(status), addresses)
	added.NodeFile = config.GetNodeFile(directory, added.NodeID)
	return added, err
}
