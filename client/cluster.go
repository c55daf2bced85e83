package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// MemberState is a replica's role in the control and telemetry logs.
type MemberState string

// Values of MemberState.
const (
	// MemberJoining means that the replica has yet to catch up on at least one log.
	MemberJoining MemberState = "joining"
	// MemberVoter means that the replica votes in both logs.
	MemberVoter MemberState = "voter"
	// MemberLeaving means that the replica has yet to be removed from at least one log.
	MemberLeaving MemberState = "leaving"
)

// NewMember describes a replica to add.
type NewMember struct {
	ID          uint64 `json:"id" minimum:"1" doc:"The ID in the node's certificate. IDs are never reused."`
	APIAddress  string `json:"api_address" maxLength:"260"`
	SiteAddress string `json:"site_address" maxLength:"260"`
	PeerAddress string `json:"peer_address" maxLength:"260"`
	Replaces    uint64 `json:"replaces,omitempty" doc:"A replica to remove once the new one has caught up."`
}

// AddMember saves the addition or replacement of a replica. The cluster completes it once the node runs;
// GetClusterStatus shows the progress. Repeating the call is harmless.
func (c *Client) AddMember(ctx context.Context, member NewMember) (ClusterStatus, error) {
	body, err := json.Marshal(member)
	if err != nil {
		return ClusterStatus{}, err
	}
	return callOperation[ClusterStatus](
		ctx,
		c,
		request{method: http.MethodPost, path: "/v1/cluster/members", body: body},
	)
}

// RemoveMember saves the removal of a replica, or of a gateway that the leader has seen. Repeating it is harmless.
func (c *Client) RemoveMember(ctx context.Context, nodeID uint64) (ClusterStatus, error) {
	return callOperation[ClusterStatus](
		ctx,
		c,
		request{method: http.MethodDelete, path: fmt.Sprint("/v1/cluster/members/", nodeID)},
	)
}

// RemoveGateway makes every node refuse the key of a gateway, for good. Repeating the call is harmless.
func (c *Client) RemoveGateway(ctx context.Context, nodeID uint64) (ClusterStatus, error) {
	path := fmt.Sprint("/v1/cluster/members/", nodeID, "?gateway=true")
	return callOperation[ClusterStatus](ctx, c, request{method: http.MethodDelete, path: path})
}

// TrustDisksRequest is the body of Client.TrustDisks.
type TrustDisksRequest struct {
	MissingNodeIDs []uint64 `json:"missing_node_ids" minItems:"1" maxItems:"7" nullable:"false" doc:"The voters that cannot start."`
	Reason         string   `json:"reason" minLength:"1" maxLength:"200" doc:"For the audit log."`
}

// TrustDisks states that each running voter has the disk that it last wrote, so that a majority stops waiting for the
// missing voters. A false statement can lose saved changes. Repeating the call is harmless.
func (c *Client) TrustDisks(ctx context.Context, statement TrustDisksRequest) (ClusterStatus, error) {
	body, err := json.Marshal(statement)
	if err != nil {
		return ClusterStatus{}, err
	}
	return callOperation[ClusterStatus](
		ctx,
		c,
		request{method: http.MethodPost, path: "/v1/cluster/trust-disks", body: body},
	)
}

// TransferLeadership makes an active voter the leader of the control log.
func (c *Client) TransferLeadership(ctx context.Context, nodeID uint64) (ClusterStatus, error) {
	return callOperation[ClusterStatus](
		ctx,
		c,
		request{method: http.MethodPut, path: fmt.Sprint("/v1/cluster/leader/", nodeID)},
	)
}
