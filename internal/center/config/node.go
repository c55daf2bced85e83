// Package config defines the files that configure a node and an operator's client, and creates them for a new cluster.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Subdirectories of a voter's data directory, one for each replicated log.
const (
	ControlDirectory   = "control"
	TelemetryDirectory = "telemetry"
)

// zonePattern keeps a name within placement.MaxZoneLength.
var zonePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{0,64}$`)

// Addresses are the HOST:PORT addresses of a node's three listeners.
type Addresses struct {
	Peer string `yaml:"peer"`
	Site string `yaml:"site"`
	API  string `yaml:"api"`
}

func (a Addresses) listAddresses() []string { return []string{a.Peer, a.Site, a.API} }

// parseHosts returns the host of each address.
func (a Addresses) parseHosts() ([]string, error) {
	var hosts []string
	for _, address := range a.listAddresses() {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("addresses %+v: expected HOST:PORT: %w", a, err)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// Member is a voter and the addresses at which others reach it.
type Member struct {
	ID        units.NodeID `yaml:"id"`
	Addresses `yaml:",inline"`
}

// Retention sets how long raw readings and 5-minute energy totals are kept. Zero selects the default.
type Retention struct {
	Readings time.Duration `yaml:"readings"`
	Totals   time.Duration `yaml:"totals"`
}

// Node is the content of node.yaml. LoadNode resolves relative paths against the file's directory.
type Node struct {
	Version   int             `yaml:"version"`
	ClusterID lease.ClusterID `yaml:"cluster_id"`
	// ID is that of a gateway if Members does not list it.
	ID              units.NodeID `yaml:"node_id"`
	Listen          Addresses    `yaml:"listen"`
	DataDirectory   string       `yaml:"data_directory"`
	CAFile          string       `yaml:"ca_file"`
	CertificateFile string       `yaml:"certificate_file"`
	KeyFile         string       `yaml:"key_file"`
	Members         []Member     `yaml:"members"`
	Tokens          []Token      `yaml:"tokens"`
	Retention       Retention    `yaml:"retention"`
	// PublicSiteAddress is where sites reach a gateway, if that is not Listen.Site.
	PublicSiteAddress string `yaml:"public_site_address,omitempty"`
	// Zone names the nodes that can fail together, such as those of one data center.
	Zone string `yaml:"zone,omitempty"`
}

// LoadNode reads and validates the node.yaml at path.
func LoadNode(path string) (*Node, error) {
	node := &Node{}
	if err := readYAML(path, node, &node.Version); err != nil {
		return nil, err
	}
	if err := node.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	node.resolvePaths(path)
	return node, nil
}

func (n *Node) resolvePaths(filePath string) {
	resolvePaths(filePath, &n.DataDirectory, &n.CAFile, &n.CertificateFile, &n.KeyFile)
}

func (n *Node) validate() error {
	switch {
	case n.ClusterID == 0 || n.ID == 0:
		return fmt.Errorf("cluster_id %d and node_id %d must both be nonzero", n.ClusterID, n.ID)
	case slices.Contains([]string{n.DataDirectory, n.CAFile, n.CertificateFile, n.KeyFile}, ""):
		return errors.New("data_directory, ca_file, certificate_file and key_file are required")
	case !zonePattern.MatchString(n.Zone):
		return fmt.Errorf("zone %q does not match %s", n.Zone, zonePattern)
	case len(n.Members) < 3:
		return fmt.Errorf("expected at least 3 voters, actual %d", len(n.Members))
	}
	if err := telemetry.Retention(n.Retention).Validate(); err != nil {
		return err
	}
	if _, err := n.Listen.parseHosts(); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if _, _, err := net.SplitHostPort(cmp.Or(n.PublicSiteAddress, n.Listen.Site)); err != nil {
		return fmt.Errorf("public_site_address: expected HOST:PORT: %w", err)
	}
	for index, member := range n.Members {
		if member.ID == 0 || n.FindMember(member.ID) != &n.Members[index] {
			return fmt.Errorf("members[%d]: id %d is zero or repeated", index, member.ID)
		}
		if _, err := member.parseHosts(); err != nil {
			return fmt.Errorf("members[%d]: %w", index, err)
		}
	}
	for index, token := range n.Tokens {
		if err := token.validate(); err != nil {
			return fmt.Errorf("tokens[%d]: %w", index, err)
		}
		if slices.ContainsFunc(n.Tokens[:index], func(earlier Token) bool { return earlier.Name == token.Name }) {
			return fmt.Errorf("tokens[%d]: name %q is repeated", index, token.Name)
		}
	}
	return nil
}

// GetSiteAddress returns the address to which sites may be sent, or "" if the node knows only a wildcard address.
func (n *Node) GetSiteAddress() string {
	address := n.Listen.Site
	if member := n.FindMember(n.ID); member != nil {
		address = member.Site
	}
	address = cmp.Or(n.PublicSiteAddress, address)
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return ""
	}
	return address
}

// FindMember returns the voter with the given ID, or nil.
func (n *Node) FindMember(id units.NodeID) *Member {
	if index := slices.IndexFunc(n.Members, func(member Member) bool { return member.ID == id }); index >= 0 {
		return &n.Members[index]
	}
	return nil
}

// IsGateway reports whether the node holds site connections without voting.
func (n *Node) IsGateway() bool { return n.FindMember(n.ID) == nil }

// ListVoters returns the members at the time that the file was written. Later memberships are in the logs.
func (n *Node) ListVoters() []replica.Member {
	voters := make([]replica.Member, len(n.Members))
	for index, member := range n.Members {
		voters[index] = replica.Member{
			ID:          member.ID,
			Address:     member.Peer,
			APIAddress:  member.API,
			SiteAddress: member.Site,
		}
	}
	return voters
}
