package cli

import (
	"fmt"
	"math"
	"net"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// defaultVoters form a cluster on loopback.
var defaultVoters = []string{"127.0.0.1:7410", "127.0.0.1:7420", "127.0.0.1:7430"}

// parseNodeAddresses gives each node its API at HOST:PORT, its site listener at PORT+1 and its peer listener at PORT+2.
func parseNodeAddresses(texts []string) (nodes []config.Addresses, err error) {
	for _, text := range texts {
		host, portText, splitErr := net.SplitHostPort(text)
		port, portErr := strconv.Atoi(portText)
		if splitErr != nil || portErr != nil || host == "" || net.ParseIP(host).IsUnspecified() || port < 1 ||
			port > math.MaxUint16-2 {
			return nil, fmt.Errorf(
				"%q is not HOST:PORT with a host that other nodes can reach and a port from 1 to %d",
				text,
				math.MaxUint16-2,
			)
		}
		formatAddress := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
		nodes = append(nodes, config.Addresses{API: formatAddress(0), Site: formatAddress(1), Peer: formatAddress(2)})
	}
	return nodes, nil
}

// addNodeFlags adds --voter and --gateway, and returns the function that parses them into spec.
func addNodeFlags(command *cobra.Command, spec *config.ClusterSpec, defaults []string) func() error {
	voters := command.Flags().StringSlice(
		"voter",
		defaults,
		"API `HOST:PORT` of each of 3 or 5 voters; sites use PORT+1 and peers PORT+2",
	)
	gateways := command.Flags().StringSlice("gateway", nil, "API `HOST:PORT` of each gateway")
	return func() (err error) {
		spec.Voters, err = parseNodeAddresses(*voters)
		if err != nil {
			return fmt.Errorf("--voter: %w", err)
		}
		spec.Gateways, err = parseNodeAddresses(*gateways)
		if err != nil {
			return fmt.Errorf("--gateway: %w", err)
		}
		return nil
	}
}

func newInitClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init DIRECTORY",
		Short:   "Form a new cluster: certificates, node directories and operator profiles",
		Args:    cobra.ExactArgs(1),
		Example: "  zephra cluster init cluster --voter a.example:7410 --voter b.example:7410 --voter c.example:7410",
	}
	var spec config.ClusterSpec
	parseNodeFlags := addNodeFlags(command, &spec, defaultVoters)
	command.Flags().DurationVar(
		&spec.Retention.Readings,
		"reading-retention",
		telemetry.DefaultReadingRetention,
		"retention of raw readings",
	)
	command.Flags().DurationVar(
		&spec.Retention.Totals,
		"total-retention",
		telemetry.DefaultTotalRetention,
		"retention of 5-minute energy totals, the audit log and the standby report",
	)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		directory := arguments[0]
		if err := parseNodeFlags(); err != nil {
			return err
		}
		if err := config.InitCluster(directory, spec); err != nil {
			return err
		}
		table := newTable(command.OutOrStdout())
		for index := range units.NodeID(len(spec.Voters) + len(spec.Gateways)) {
			table.addRow(fmt.Sprint("Node ", index+1), config.GetNodeFile(directory, index+1))
		}
		table.addRow("Profile", config.GetProfileFile(directory))
		table.addRow(
			"Start each node with `zephra center --config FILE`, and set " + ProfileVariable + " to the profile.",
		)
		return table.Flush()
	}
	return command
}

func newIssueCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue-certificate SITE",
		Short: "Write a site's key and certificate, without contacting the cluster",
		Args:  cobra.ExactArgs(1),
	}
	clusterDirectory := command.Flags().String(
		"cluster",
		"",
		"`directory` from zephra cluster init, which holds the CA key",
	)
	outputDirectory := command.Flags().String("output", "", "new or empty `directory` for site.pem and site-key.pem")
	requireFlags(command, "cluster", "output")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		issuer, err := config.OpenSiteIssuer(*clusterDirectory)
		if err != nil {
			return err
		}
		if err := config.CreateEmptyDirectory(*outputDirectory); err != nil {
			return err
		}
		return issuer.Issue(
			arguments[0],
			filepath.Join(*outputDirectory, "site.pem"),
			filepath.Join(*outputDirectory, "site-key.pem"),
		)
	}
	return command
}

func newWriteSecretKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "write-secret-key FILE", Short: "Write the secret.key for voters that an earlier release set up",
		Args: cobra.ExactArgs(1),
	}
	clusterDirectory := command.Flags().String("cluster", "",
		"`directory` from zephra cluster init, which holds the CA key")
	requireFlags(command, "cluster")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		issuer, err := config.OpenSiteIssuer(*clusterDirectory)
		if err != nil {
			return err
		}
		return issuer.WriteSecretKey(arguments[0])
	}
	return command
}
