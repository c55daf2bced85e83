// Package auth implements the cluster's certificate authority, TLS configurations, and the dialing
// and accepting of connections.
package auth

import (
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"zephra.example/zephra/internal/protocol/units"
)

// NodeServerName is a DNS name in every node certificate, so that clients verify a node at any address.
const NodeServerName = "node.zephra.internal"

// A certificate's organizational unit holds its kind, and its common name its identity.
const (
	kindAuthority  = "authority"
	kindIssuer     = "issuer"
	kindNode       = "node"
	kindSite       = "site"
	nodeNamePrefix = "node-"
	// gatewayOrganization is the organization in both certificates of a node that does not vote.
	gatewayOrganization = "gateway"
)

// FormatNodeName returns a node's name in certificates and toward a proxy.
func FormatNodeName(node units.NodeID) string { return fmt.Sprint(nodeNamePrefix, node) }

func newSubject(kind, name string) pkix.Name {
	return pkix.Name{OrganizationalUnit: []string{kind}, CommonName: name}
}

func getName(state tls.ConnectionState, kind string) (string, error) {
	if len(state.VerifiedChains) == 0 {
		return "", errors.New("the peer presented no verified certificate")
	}
	subject, issuer := state.PeerCertificates[0].Subject, state.PeerCertificates[0].Issuer
	if !slices.Equal(subject.OrganizationalUnit, []string{kind}) {
		return "", fmt.Errorf("certificate %q is not a %s certificate", subject.CommonName, kind)
	}
	if kind == kindNode && slices.Contains(issuer.OrganizationalUnit, kindIssuer) &&
		issuer.CommonName != subject.CommonName {
		return "", fmt.Errorf("certificate %q was issued by another node, %q", subject.CommonName, issuer.CommonName)
	}
	return subject.CommonName, nil
}

// GetSiteID returns the identity in a verified peer's site certificate.
func GetSiteID(state tls.ConnectionState) (string, error) {
	return getName(state, kindSite)
}

// GetNodeID returns the identity in a verified peer's node certificate.
func GetNodeID(state tls.ConnectionState) (units.NodeID, error) {
	name, err := getName(state, kindNode)
	if err != nil {
		return 0, err
	}
	return parseNodeName(name)
}

// IsGateway reports whether a verified peer's certificate was issued to a gateway. A node renews its own certificate,
// so the issuer counts too. The certificates of earlier releases do not state it.
func IsGateway(state tls.ConnectionState) bool {
	own := state.PeerCertificates[0]
	return slices.Contains(slices.Concat(own.Subject.Organization, own.Issuer.Organization), gatewayOrganization)
}

func parseNodeName(name string) (units.NodeID, error) {
	node, err := strconv.ParseUint(strings.TrimPrefix(name, nodeNamePrefix), 10, 64)
	return units.NodeID(node), err
}
