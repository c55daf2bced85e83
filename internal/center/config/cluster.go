package config

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/storage/telemetry"
)

// File names in a cluster directory and in a node directory.
const (
	caFileName          = "ca.pem"
	caKeyFileName       = "ca-key.pem"
	dataDirectoryName   = "data"
	readOnlyProfileName = "read-only.yaml"
)

// ClusterSpec describes a cluster to form. Nodes get IDs from 1, voters first.
type ClusterSpec struct {
	Voters, Gateways []Addresses
	Retention        Retention
	// Zones, unless empty, are given to the nodes in turn.
	Zones []string
}

// GetNodeFile returns the path of a node's node.yaml in a cluster directory.
func GetNodeFile(directory string, id units.NodeID) string {
	return filepath.Join(directory, auth.FormatNodeName(id), "node.yaml")
}

// GetDataDirectory returns a node's data directory in a cluster directory.
func GetDataDirectory(directory string, id units.NodeID) string {
	return filepath.Join(directory, auth.FormatNodeName(id), dataDirectoryName)
}

// GetProfileFile returns the path of the profile that has the operator role.
func GetProfileFile(directory string) string { return filepath.Join(directory, "operator.yaml") }

// GetCAFile returns the path of the CA certificate.
func GetCAFile(directory string) string { return filepath.Join(directory, caFileName) }

// InitCluster forms a cluster in directory, which must be absent or empty, so that it forms only once (R2). It writes
// a certificate authority, two profiles and one self-contained directory for each node.
func InitCluster(directory string, spec ClusterSpec) error {
	secrets, tokens := generateProfileTokens("")
	nodes, err := spec.buildNodes(tokens)
	if err != nil {
		return err
	}
	if err := CreateEmptyDirectory(directory); err != nil {
		return err
	}
	authority, err := auth.NewAuthority()
	if err != nil {
		return err
	}
	if err := writeNodeDirectories(directory, nodes, authority, formatLogs); err != nil {
		return err
	}
	return errors.Join(
		saveKeyPair(authority.KeyPair, GetCAFile(directory), filepath.Join(directory, caKeyFileName)),
		issuedRecord{
			Version:       formatVersion,
			LastNodeID:    units.NodeID(len(nodes)),
			RecoveryEpoch: lease.FirstEpoch,
		}.saveFile(directory),
		secrets.writeProfiles(directory, nodes[0].Members, 0, 0),
	)
}

// profileSecrets are the tokens of the two profiles in a cluster directory.
type profileSecrets struct{ operator, readOnly string }

func generateProfileTokens(nameSuffix string) (profileSecrets, []Token) {
	operatorSecret, operatorToken := GenerateToken("operator"+nameSuffix, RoleOperator)
	readOnlySecret, readOnlyToken := GenerateToken("read-only"+nameSuffix, RoleReadOnly)
	return profileSecrets{operatorSecret, readOnlySecret}, []Token{operatorToken, readOnlyToken}
}

func (s profileSecrets) writeProfiles(
	directory string,
	members []Member,
	minNodeID units.NodeID,
	minEpoch uint64,
) error {
	writeProfile := func(path, secret string) error {
		return writeYAML(
			path,
			profile{
				Version: formatVersion, Endpoints: listEndpoints(members), CAFile: caFileName, Token: secret,
				MinNodeID: uint64(minNodeID), MinRecoveryEpoch: minEpoch,
			},
		)
	}
	return errors.Join(
		writeProfile(GetProfileFile(directory), s.operator),
		writeProfile(filepath.Join(directory, readOnlyProfileName), s.readOnly),
	)
}

func listEndpoints(members []Member) (endpoints []string) {
	for _, member := range members {
		endpoints = append(endpoints, member.API)
	}
	return endpoints
}

// CreateEmptyDirectory creates a private directory. It fails if the directory has content, so no key or log is
// overwritten.
func CreateEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", directory)
	}
	return err
}

func (s ClusterSpec) buildNodes(tokens []Token) (nodes []Node, err error) {
	node := Node{
		Version: formatVersion, ClusterID: lease.ClusterID(rand.Uint64() | 1), Tokens: tokens,
		Retention: Retention{
			Readings: cmp.Or(s.Retention.Readings, telemetry.DefaultReadingRetention),
			Totals:   cmp.Or(s.Retention.Totals, telemetry.DefaultTotalRetention),
		},
	}
	node.setDefaultPaths()
	return s.buildNodesFrom(node, 1)
}

func (n *Node) setDefaultPaths() {
	n.DataDirectory, n.CAFile, n.CertificateFile, n.KeyFile = dataDirectoryName, caFileName, "node.pem", "node-key.pem"
}

// buildNodesFrom returns a copy of node for each voter and gateway, with consecutive IDs from firstID.
func (s ClusterSpec) buildNodesFrom(node Node, firstID units.NodeID) (nodes []Node, err error) {
	if len(s.Voters) != 3 && len(s.Voters) != 5 {
		return nil, fmt.Errorf("expected 3 or 5 voters, actual %d", len(s.Voters))
	}
	node.Members = nil
	for index, addresses := range s.Voters {
		node.Members = append(node.Members, Member{ID: firstID + units.NodeID(index), Addresses: addresses})
	}
	isUsed := map[string]bool{}
	for index, addresses := range slices.Concat(s.Voters, s.Gateways) {
		node.ID, node.Listen = firstID+units.NodeID(index), addresses
		if len(s.Zones) > 0 {
			node.Zone = s.Zones[index%len(s.Zones)]
		}
		if err := node.validate(); err != nil {
			return nil, err
		}
		for _, address := range addresses.listAddresses() {
			if isUsed[address] {
				return nil, fmt.Errorf("address %s is assigned to two listeners", address)
			}
			isUsed[address] = true
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// writeNodeDirectories writes the nodes concurrently, because each mostly waits for fsync.
func writeNodeDirectories(
	directory string,
	nodes []Node,
	authority *auth.Authority,
	formatData func(*Node) error,
) error {
	var writers errgroup.Group
	for _, node := range nodes {
		writers.Go(func() error {
			if err := writeNode(GetNodeFile(directory, node.ID), node, authority, formatData); err != nil {
				return fmt.Errorf("node %d: %w", node.ID, err)
			}
			return nil
		})
	}
	return writers.Wait()
}

func writeNode(path string, node Node, authority *auth.Authority, formatData func(*Node) error) error {
	hosts, err := node.Listen.parseHosts()
	if err != nil {
		return err
	}
	issueKeyPair := authority.IssueNode
	if node.IsGateway() {
		issueKeyPair = authority.IssueGateway
	}
	pair, err := issueKeyPair(node.ID, slices.Compact(hosts))
	if err != nil {
		return err
	}
	if err := errors.Join(CreateEmptyDirectory(filepath.Dir(path)), writeYAML(path, node)); err != nil {
		return err
	}
	node.resolvePaths(path)
	err = errors.Join(os.WriteFile(node.CAFile, authority.Certificate, 0o644), atomicfile.SyncPath(node.CAFile),
		saveKeyPair(pair, node.CertificateFile, node.KeyFile))
	if err != nil || node.IsGateway() {
		return err
	}
	return errors.Join(writeSecretKey(authority, node.getSecretKeyFile()), formatData(&node), node.ClaimDataDirectory())
}

func formatLogs(node *Node) error {
	return errors.Join(
		consensus.Format(filepath.Join(node.DataDirectory, ControlDirectory), node.ListVoters()),
		consensus.Format(filepath.Join(node.DataDirectory, TelemetryDirectory), node.ListVoters()),
	)
}
