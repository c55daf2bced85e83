package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"zephra.example/zephra/internal/identity/auth"
)

// AuthorityPhase is the progress of the newest replacement of the certificate authority.
type AuthorityPhase string

// Values of AuthorityPhase.
const (
	// AuthorityOriginal means that the authority has never been replaced.
	AuthorityOriginal AuthorityPhase = "original"
	// AuthorityPreparing means that the nodes are getting certificates from the new authority.
	AuthorityPreparing AuthorityPhase = "preparing"
	// AuthoritySwitching means that sites are changing to the new authority. Nodes still accept the previous one.
	AuthoritySwitching AuthorityPhase = "switching"
	// AuthorityFinished means that nodes accept only the new authority.
	AuthorityFinished AuthorityPhase = "finished"
)

// AuthorityProgress is the part of a replacement that one node has saved.
type AuthorityProgress struct {
	Generation uint32         `json:"generation" doc:"The number of replacements, including an unfinished one."`
	Phase      AuthorityPhase `json:"phase" enum:"original,preparing,switching,finished"`
	SHA256     string         `json:"sha256" doc:"Fingerprint of the newest authority's certificate."`
}

// AuthorityStatus describes the certificate authority, as the leader knows it.
type AuthorityStatus struct {
	AuthorityProgress
	ExpiresAt        time.Time       `json:"expires_at"`
	Nodes            []AuthorityNode `json:"nodes" doc:"The replicas, and the gateways that have connected since the leader started."`
	SiteCount        int             `json:"site_count" doc:"Sites that have enrolled or connected, and are neither retired nor revoked."`
	PendingSiteCount int             `json:"pending_site_count" doc:"Those that have not stated that they trust only the newest authority."`
	PendingSiteIDs   []string        `json:"pending_site_ids,omitempty" doc:"The first 1,000 of them."`
}

// AuthorityNode is the newest report of one node.
type AuthorityNode struct {
	ID          uint64             `json:"id"`
	Progress    *AuthorityProgress `json:"progress,omitempty" doc:"Absent if the node is down or runs an earlier release."`
	Failure     string             `json:"failure,omitempty" doc:"Why the node has not saved the leader's phase."`
	Certificate []byte             `json:"certificate,omitempty" doc:"The node's intermediate authority, in DER."`
}

// NodeCertificate is the new authority's certificate for a node's intermediate authority.
type NodeCertificate struct {
	ID          uint64 `json:"id" minimum:"1"`
	Certificate []byte `json:"certificate" doc:"In DER."`
}

// AuthorityRequest is the body of Client.ReplaceAuthority. `zephra authority` builds it with the authority's key.
type AuthorityRequest struct {
	Replacement      []byte            `json:"replacement" maxLength:"40000" doc:"The signed history of the authorities, with the new phase."`
	Phase            AuthorityPhase    `json:"phase" enum:"preparing,switching,finished" doc:"Must be that of replacement."`
	SHA256           string            `json:"authority_sha256" maxLength:"64" doc:"Must be that of the newest authority in replacement."`
	NodeCertificates []NodeCertificate `json:"node_certificates,omitempty" maxItems:"2000"`
	Force            bool              `json:"force,omitempty" doc:"Finish although sites are pending, which may lock them out."`
}

// AuthorityReplacement proves the newest authority to a client that trusts an earlier one.
type AuthorityReplacement struct {
	Replacement []byte `json:"replacement,omitempty" doc:"Absent for the original authority."`
}

// GetAuthority returns the state of the certificate authority and of its replacement.
func (c *Client) GetAuthority(ctx context.Context) (AuthorityStatus, error) {
	return getResource[AuthorityStatus](ctx, c, "/v1/authority", nil)
}

// ReplaceAuthority starts a phase of a replacement on the leader. Repeating the call is harmless, and is needed if the
// leader changes before GetAuthority shows every node in that phase.
func (c *Client) ReplaceAuthority(ctx context.Context, change AuthorityRequest) (AuthorityStatus, error) {
	body, err := json.Marshal(change)
	if err != nil {
		return AuthorityStatus{}, err
	}
	return callOperation[AuthorityStatus](ctx, c, request{method: http.MethodPut, path: "/v1/authority", body: body})
}

// FetchCACertificate returns Config.CACertificate with the cluster's newest authority in place of its earlier ones, or
// nil if it has the original one. It accepts only an authority that one of those has endorsed, which no node can forge.
func (c *Client) FetchCACertificate(ctx context.Context) ([]byte, error) {
	response, err := getResource[AuthorityReplacement](ctx, c, "/v1/authority/replacement", nil)
	if err != nil || response.Replacement == nil {
		return nil, err
	}
	switch replacement, err := auth.ParseReplacement(response.Replacement); {
	case err != nil:
		return nil, err
	case !replacement.IsTrustedBy(c.caCertificate):
		return nil, errors.New("the new authority does not descend from the one that this client trusts")
	case !replacement.IsForSites():
		return nil, errors.New("the new authority has yet to certify every node; try again in phase switching")
	default:
		return replacement.UpdateAnchors(c.caCertificate), nil
	}
}
