package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

const issuedFileName = "issued.yaml"

// issuedRecord holds the highest node ID and recovery epoch that a cluster directory has issued.
type issuedRecord struct {
	Version       int          `yaml:"version"`
	LastNodeID    units.NodeID `yaml:"last_node_id"`
	RecoveryEpoch uint64       `yaml:"recovery_epoch"`
}

func (r issuedRecord) saveFile(directory string) error {
	return writeYAML(filepath.Join(directory, issuedFileName), r)
}

// IsClusterDirectory reports whether directory is from InitCluster.
func IsClusterDirectory(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, issuedFileName))
	return err == nil
}

// NodeIssuer writes further node directories into the directory from InitCluster, which it locks until Close.
type NodeIssuer struct {
	io.Closer
	// Template is the node.yaml with the highest ID. New nodes copy its cluster ID, tokens and retention.
	Template Node

	directory    string
	authority    *auth.Authority
	issued       issuedRecord
	removedNodes []uint64
}

// OpenNodeIssuer opens a cluster directory that holds the CA key and at least one node.yaml.
func OpenNodeIssuer(directory string) (*NodeIssuer, error) {
	sites, err := OpenSiteIssuer(directory)
	if err != nil {
		return nil, err
	}
	issuer := &NodeIssuer{directory: directory, authority: sites.authority}
	issuer.Closer, err = vfs.Default.Lock(filepath.Join(directory, issuedFileName+".lock"))
	if err != nil {
		return nil, fmt.Errorf("lock the cluster directory %s: %w", directory, err)
	}
	if err := issuer.loadFiles(); err != nil {
		return nil, errors.Join(err, issuer.Close())
	}
	return issuer, nil
}

// OpenNodeIssuerFor is OpenNodeIssuer for the cluster of a profile whose CA certificate is given.
func OpenNodeIssuerFor(directory string, caCertificate []byte) (*NodeIssuer, error) {
	issuer, err := OpenNodeIssuer(directory)
	if err == nil && !issuer.authority.IsTrustedBy(caCertificate) {
		err = fmt.Errorf("directory %s belongs to another cluster than the profile: their CAs differ", directory)
		return nil, errors.Join(err, issuer.Close())
	}
	return issuer, err
}

func (i *NodeIssuer) loadFiles() error {
	if err := readYAML(filepath.Join(i.directory, issuedFileName), &i.issued, &i.issued.Version); err != nil {
		return err
	}
	for id := i.issued.LastNodeID; id > 0; id-- {
		err := readYAML(GetNodeFile(i.directory, id), &i.Template, &i.Template.Version)
		if !errors.Is(err, fs.ErrNotExist) {
			i.Template.setDefaultPaths()
			return err
		}
	}
	return fmt.Errorf("%s has no node-ID/node.yaml from which to copy the cluster ID and tokens", i.directory)
}

// ListIssuedTokens returns the tokens of every node.yaml in the directory, because each may become the template.
func (i *NodeIssuer) ListIssuedTokens() (tokens credential.Tokens, _ error) {
	for id := i.issued.LastNodeID; id > 0; id-- {
		var node Node
		err := readYAML(GetNodeFile(i.directory, id), &node, &node.Version)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		tokens = tokens.MergeConfigured(node.ListTokens())
	}
	return tokens, nil
}

// IssueEpoch returns a recovery epoch above previous and above every epoch that this directory has issued.
// It is at least the Unix time, so an old copy of the directory also issues a new one.
func (i *NodeIssuer) IssueEpoch(previous uint64, now time.Time) (uint64, error) {
	i.issued.RecoveryEpoch = max(previous+1, i.issued.RecoveryEpoch+1, uint64(max(now.Unix(), 0)))
	return i.issued.RecoveryEpoch, i.issued.saveFile(i.directory)
}

// MatchCluster makes the next voter or gateway fit the running cluster, also if this directory is an outdated copy.
func (i *NodeIssuer) MatchCluster(status client.ClusterStatus) {
	i.authority.RecoveryEpoch = status.CertificateEpoch
	i.removedNodes = status.RemovedNodeIDs
}

// IssueVoter writes the directory of a voter that joins members. Its data directory is empty.
func (i *NodeIssuer) IssueVoter(members []Member, addresses Addresses) (units.NodeID, error) {
	node := i.buildNode(members, addresses)
	node.Members = append(slices.Clip(members), Member{ID: node.ID, Addresses: addresses})
	return node.ID, i.issueNode(node)
}

// IssueGateway writes the directory of a gateway of the cluster whose voters are members.
func (i *NodeIssuer) IssueGateway(members []Member, addresses Addresses) (units.NodeID, error) {
	for _, member := range members {
		for _, address := range addresses.listAddresses() {
			if slices.Contains(member.listAddresses(), address) {
				return 0, fmt.Errorf("address %s belongs to node %d", address, member.ID)
			}
		}
	}
	if err := i.checkGatewayAddresses(members, addresses); err != nil {
		return 0, err
	}
	node := i.buildNode(members, addresses)
	return node.ID, i.issueNode(node)
}

// checkGatewayAddresses refuses the addresses of an issued gateway that is not removed. It skips the IDs below those of
// all members, because they may be from before a recovery.
func (i *NodeIssuer) checkGatewayAddresses(members []Member, addresses Addresses) error {
	firstID := i.issued.LastNodeID
	for _, member := range members {
		firstID = min(firstID, member.ID)
	}
	for id := firstID + 1; id <= i.issued.LastNodeID; id++ {
		var node Node
		path := GetNodeFile(i.directory, id)
		err := readYAML(path, &node, &node.Version)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err != nil || !node.IsGateway() || slices.Contains(i.removedNodes, uint64(id)) {
			continue
		}
		for _, address := range addresses.listAddresses() {
			if slices.Contains(node.Listen.listAddresses(), address) {
				return fmt.Errorf("address %s belongs to gateway %d: start it with %s, "+
					"or first run `zephra cluster remove %[2]d --gateway`", address, id, path)
			}
		}
	}
	return nil
}

// copyTemplate returns the template without the settings that belong to its machine.
func (i *NodeIssuer) copyTemplate() Node {
	node := i.Template
	node.PublicSiteAddress, node.Zone = "", ""
	return node
}

// buildNode returns a copy of the template under an unused ID.
func (i *NodeIssuer) buildNode(members []Member, addresses Addresses) Node {
	node := i.copyTemplate()
	node.ID, node.Listen, node.Members = i.issued.LastNodeID+1, addresses, members
	for _, member := range members {
		node.ID = max(node.ID, member.ID+1)
	}
	for slices.Contains(i.removedNodes, uint64(node.ID)) {
		node.ID++
	}
	return node
}

func (i *NodeIssuer) issueNode(node Node) error {
	if err := node.validate(); err != nil {
		return err
	}
	return i.writeNodes([]Node{node}, func(*Node) error { return nil })
}

// ListIssuedNodes returns every node ID that the directory has issued.
func (i *NodeIssuer) ListIssuedNodes() (ids []units.NodeID) {
	for index := range i.issued.LastNodeID {
		ids = append(ids, index+1)
	}
	return ids
}

// IssueCluster writes the nodes of spec under new IDs, and both profiles with new tokens, whose names end with the
// last result of IssueEpoch. Of the template's tokens only keptTokens remain. formatData fills the voters' data
// directories concurrently.
func (i *NodeIssuer) IssueCluster(spec ClusterSpec, keptTokens []string, formatData func(*Node) error) ([]Node, error) {
	i.authority.RecoveryEpoch = i.issued.RecoveryEpoch
	template := i.copyTemplate()
	secrets, tokens := generateProfileTokens(fmt.Sprint("-", i.issued.RecoveryEpoch))
	isDropped := func(token Token) bool { return !slices.Contains(keptTokens, token.Name) }
	template.Tokens = append(tokens, slices.DeleteFunc(slices.Clone(template.Tokens), isDropped)...)
	nodes, err := spec.buildNodesFrom(template, i.issued.LastNodeID+1)
	if err == nil {
		err = i.writeNodes(nodes, formatData)
	}
	if err != nil {
		return nil, err
	}
	return nodes, secrets.writeProfiles(i.directory, nodes[0].Members, nodes[0].ID, i.issued.RecoveryEpoch)
}

// writeNodes writes all of nodes or, after an error, none.
func (i *NodeIssuer) writeNodes(nodes []Node, formatData func(*Node) error) error {
	for _, node := range nodes {
		if err := CreateEmptyDirectory(filepath.Dir(GetNodeFile(i.directory, node.ID))); err != nil {
			return err
		}
	}
	i.issued.LastNodeID = nodes[len(nodes)-1].ID
	err := i.issued.saveFile(i.directory)
	if err == nil {
		err = writeNodeDirectories(i.directory, nodes, i.authority, formatData)
	}
	if err != nil {
		for _, node := range nodes {
			err = errors.Join(err, i.DeleteNode(node.ID))
		}
	}
	return err
}

// DeleteNode deletes the directory of a node that was issued and never ran.
func (i *NodeIssuer) DeleteNode(id units.NodeID) error {
	return os.RemoveAll(filepath.Dir(GetNodeFile(i.directory, id)))
}

// UpdateProfiles sets the endpoints of those profiles from InitCluster that are still in the directory.
func (i *NodeIssuer) UpdateProfiles(members []Member) error {
	for _, path := range []string{GetProfileFile(i.directory), filepath.Join(i.directory, readOnlyProfileName)} {
		var saved profile
		if err := readYAML(path, &saved, &saved.Version); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		saved.Endpoints = listEndpoints(members)
		if err := writeYAML(path, saved); err != nil {
			return err
		}
	}
	return nil
}
