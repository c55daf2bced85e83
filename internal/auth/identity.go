// Package auth implements the cluster's certificate authority, TLS configurations, and the dialing
// and accepting of connections.
package auth

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"zephra.example/zephra/internal/units"
)

// NodeServerName is a DNS name in every node certificate, so that clients verify a node at any address.
const NodeServerName = "node.zephra.internal"

// A certificate's organizational unit holds its kind, and its common name its identity.
const (
	kindNode       = "node"
	kindSite       = "site"
	nodeNamePrefix = "node-"
)

// FormatNodeName returns a node's name in certificates and toward a proxy.
func FormatNodeName(node units.NodeID) string { return fmt.Sprint(nodeNamePrefix, node) }

func newSubject(kind, name string) pkix.Name {
	return pkix.Name{OrganizationalUnit: []string{kind}, CommonName: name}
}

func getName(chain []*x509.Certificate, kind string) (string, error) {
	if len(chain) == 0 {
		return "", errors.New("the peer presented no certificate")
	}
	subject := chain[0].Subject
	if !slices.Equal(subject.OrganizationalUnit, []string{kind}) {
		return "", fmt.Errorf("certificate %q is not a %s certificate", subject.CommonName, kind)
	}
	return subject.CommonName, nil
}

// GetSiteID returns the identity in a verified peer's site certificate.
func GetSiteID(state tls.ConnectionState) (string, error) {
	return getName(state.PeerCertificates, kindSite)
}

// GetNodeID returns the identity in a verified peer's node certificate.
func GetNodeID(state tls.ConnectionState) (units.NodeID, error) {
	name, err := getName(state.PeerCertificates, kindNode)
	if err != nil {
		return 0, err
	}
	node, err := strconv.ParseUint(strings.TrimPrefix(name, nodeNamePrefix), 10, 64)
	return units.NodeID(node), err
}
