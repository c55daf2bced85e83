package client

import (
	"context"
	"net/http"
	"time"
)

// Coverage states the oldest input of an aggregate and how many sites contribute to it (T4).
type Coverage struct {
	OldestTimestamp time.Time `json:"oldest_timestamp,omitzero" doc:"Absent if no site contributes."`
	StalenessMS     int64     `json:"staleness_ms" doc:"Upper bound on the age of the oldest input."`
	ReportingCount  int       `json:"reporting_site_count"`
	SiteCount       int       `json:"site_count"`
}

// Totals are sums over the unretired sites of the fleet or of a region.
// A reserve is the energy that the shares would deliver to the grid, after losses and within the call duration.
type Totals struct {
	SiteCount        int       `json:"site_count"`
	ReachableCount   int       `json:"reachable_count"`
	LeasedCount      int       `json:"leased_count"`
	ExpiredCount     int       `json:"expired_count"`
	PendingCount     int       `json:"pending_count" doc:"Sites whose client reserve is not enforced yet."`
	Capacity         WattHours `json:"capacity_wh"`
	RatedPower       Watts     `json:"rated_power_w"`
	GrantedReserve   WattHours `json:"granted_reserve_wh"`
	EnforcedReserve  WattHours `json:"enforced_reserve_wh" doc:"Confirmed shares, sites in fallback included."`
	ConfirmedReserve WattHours `json:"confirmed_reserve_wh" doc:"Confirmed shares of unexpired sites. Lowerings are checked against it."`
	LeasedReserve    WattHours `json:"leased_reserve_wh" doc:"Confirmed shares under a live lease."`
	Undeliverable    WattHours `json:"undeliverable_reserve_wh,omitempty" doc:"Part of the enforced reserve that stops and limits keep from the grid."`
	Charge           WattHours `json:"charge_wh" nullable:"true" doc:"Sum over reachable sites; see coverage."`
	Tradable         WattHours `json:"tradable_wh" nullable:"true" doc:"Charge above the floors, less what a call is owed."`
	Power            Watts     `json:"power_w" nullable:"true" doc:"Sum of valid measurements; see coverage."`
	Coverage         Coverage  `json:"coverage"`

	MinPower     Watts     `json:"min_power_w" doc:"Lowest power that the reachable sites offer to an order now."`
	MaxPower     Watts     `json:"max_power_w" doc:"Highest power that the reachable sites offer now."`
	FreeCapacity WattHours `json:"free_capacity_wh" nullable:"true" doc:"Uncharged capacity of reachable sites."`

	UnknownChargeCount int      `json:"unknown_charge_count" doc:"Reachable sites that charge_wh and tradable_wh omit."`
	LastContact        *Contact `json:"last_contact,omitempty" doc:"Set while no site is reachable."`
}

// Contact is the time of a two-way contact with a site.
type Contact struct {
	Timestamp   time.Time `json:"timestamp"`
	StalenessMS int64     `json:"staleness_ms"`
}

// Region is one region's totals.
type Region struct {
	Name string `json:"name"`
	Totals
}

// ContingencyMode selects the standing reserve that is held beyond the commitment (E6).
type ContingencyMode string

// Values of ContingencyMode.
const (
	ContingencyLargestRegion ContingencyMode = "largest_region"
	ContingencyNone          ContingencyMode = "none"
	ContingencyFixed         ContingencyMode = "fixed"
)

// Contingency is the contingency setting.
type Contingency struct {
	Mode   ContingencyMode `json:"mode" enum:"largest_region,none,fixed"`
	Energy WattHours       `json:"energy_wh,omitempty" minimum:"0" maximum:"1000000000000000" doc:"Only with mode fixed."`
}

// Settings are the saved fleet settings.
type Settings struct {
	Commitment         WattHours   `json:"commitment_wh"`
	ReserveAccounting  string      `json:"reserve_accounting" enum:"stacked,overlapping"`
	Contingency        Contingency `json:"contingency"`
	ChurnMarginPercent float64     `json:"churn_margin_percent"`
	SplitFleetPercent  float64     `json:"split_fleet_percent"`
	SplitRegionPercent float64     `json:"split_region_percent"`
	// CallDurationMS is the time within which a site must be able to deliver its share.
	CallDurationMS int64 `json:"call_duration_ms"`
	// StandbyCallInSplit lets a call in a split spend the shares of the sites in contact.
	StandbyCallInSplit bool `json:"standby_call_in_split"`
}

// SettingsUpdate changes the settings whose fields are not nil.
type SettingsUpdate struct {
	Commitment         *WattHours   `json:"commitment_wh,omitempty" minimum:"0" maximum:"1000000000000000"`
	ReserveAccounting  *string      `json:"reserve_accounting,omitempty" enum:"stacked,overlapping"`
	Contingency        *Contingency `json:"contingency,omitempty"`
	ChurnMarginPercent *float64     `json:"churn_margin_percent,omitempty" minimum:"0" maximum:"100"`
	SplitFleetPercent  *float64     `json:"split_fleet_percent,omitempty" minimum:"0" maximum:"100"`
	SplitRegionPercent *float64     `json:"split_region_percent,omitempty" minimum:"0" maximum:"100"`

	CallDurationMS     *int64 `json:"call_duration_ms,omitempty" minimum:"10000" maximum:"604800000"`
	StandbyCallInSplit *bool  `json:"standby_call_in_split,omitempty"`

	ExpectedCommitment *WattHours `json:"expected_commitment_wh,omitempty" minimum:"0" doc:"The change is a conflict unless the commitment has this value."`
}

// ContingencyStatus compares the reserve beyond the commitment with what the setting requires (E6).
type ContingencyStatus struct {
	Required WattHours `json:"required_wh"`
	Held     WattHours `json:"held_wh"`
	Met      bool      `json:"met"`
	// Shortfall exceeds Required less Held while the confirmed reserve is below the commitment.
	Shortfall WattHours `json:"shortfall_wh" doc:"Confirmed reserve that is missing, as in the alarm."`
}

// RebalanceStatus is the progress of the newest rebalance.
type RebalanceStatus struct {
	Active           bool `json:"active"`
	SavedChangeCount int  `json:"saved_change_count"`
	TotalChangeCount int  `json:"total_change_count"`
}

// FleetStatus is a linearizable summary of the fleet.
type FleetStatus struct {
	Version Version   `json:"version"`
	Time    time.Time `json:"time" doc:"The fleet's calendar time."`
	Totals
	Settings                Settings          `json:"settings"`
	ActiveCommitment        WattHours         `json:"active_commitment_wh" doc:"Follows the confirmed shares up to a raised commitment."`
	CommitmentState         ChangeState       `json:"commitment_state" enum:"pending,enforced"`
	Callable                WattHours         `json:"callable_wh" doc:"Part of the active commitment that a standby call can spend."`
	Deficit                 WattHours         `json:"deficit_wh" doc:"Part of the active commitment that the enforced reserve does not cover."`
	Contingency             ContingencyStatus `json:"contingency"`
	ShareCapacity           WattHours         `json:"share_capacity_wh" doc:"Largest reserve that the sites can hold."`
	Split                   bool              `json:"split" doc:"Too many sites are unreachable, so lowerings are refused."`
	AwaitsCommitment        bool              `json:"awaits_commitment" doc:"The cluster was recovered, and lowers no share until the commitment is set again."`
	SplitReason             string            `json:"split_reason,omitempty"`
	Rebalance               RebalanceStatus   `json:"rebalance"`
	Refill                  *Refill           `json:"refill,omitempty" doc:"What standby calls have spent of the commitment."`
	Stops                   []Stop            `json:"stops,omitempty" doc:"The stops that are in force."`
	UndeliverableCommitment WattHours         `json:"undeliverable_commitment_wh,omitempty" doc:"Part of the active commitment that rests on that reserve."`
	Regions                 []Region          `json:"regions"`
	GroupCount              int               `json:"group_count,omitempty"`
	Orders                  []Order           `json:"orders" doc:"Active and scheduled orders."`
	Claims                  []Claim           `json:"claims" doc:"The calls, schedules, orders and signals that apply now."`
	Target                  *Watts            `json:"target_w,omitempty" doc:"The power that they add up to. Absent without any."`
}

// SiteWeight is an allocation weight. A site with a higher weight gets a larger share. The default is 1.
type SiteWeight struct {
	SiteID string  `json:"site_id" maxLength:"64"`
	Weight float64 `json:"weight" minimum:"0" maximum:"1000"`
}

// RebalanceRequest is the body of Client.Rebalance.
type RebalanceRequest struct {
	Weights []SiteWeight `json:"weights,omitempty" maxItems:"100000" doc:"Sites that are not listed keep their weights."`
}

// Member is a voter. Only the leader reports Active and MatchIndex.
type Member struct {
	ID          uint64      `json:"id"`
	APIAddress  string      `json:"api_address"`
	SiteAddress string      `json:"site_address"`
	PeerAddress string      `json:"peer_address"`
	State       MemberState `json:"state" enum:"joining,voter,leaving"`
	Active      bool        `json:"active" doc:"The voter responded to the leader within the election timeout."`
	MatchIndex  uint64      `json:"match_index" doc:"Last control log index that the voter is known to have saved."`
}

// ClusterStatus is one node's view of the control log's replicas.
type ClusterStatus struct {
	NodeID         uint64   `json:"node_id" doc:"The node that produced this status."`
	LeaderID       uint64   `json:"leader_id" doc:"Zero while no leader is known."`
	Term           uint64   `json:"term"`
	HasQuorum      bool     `json:"has_quorum"`
	CaughtUp       bool     `json:"caught_up"`
	AppliedIndex   uint64   `json:"applied_index"`
	Members        []Member `json:"members"`
	RemovedNodeIDs []uint64 `json:"removed_node_ids,omitempty" doc:"Voters and gateways whose keys the nodes refuse."`

	SupportedVersion uint32 `json:"supported_version" doc:"Highest cluster version of this node's release. An earlier release omits it."`
	CertificateEpoch uint64 `json:"certificate_epoch,omitempty" doc:"Recovery epoch that the certificate of a new node must name."`
	// WaitingReason is normally empty.
	WaitingReason string `json:"waiting_reason,omitempty" doc:"Why this node or a peer cannot vote yet, and what ends the wait."`
}

// GetFleetStatus returns the fleet summary.
func (c *Client) GetFleetStatus(ctx context.Context) (FleetStatus, error) {
	return getResource[FleetStatus](ctx, c, "/v1/fleet", nil)
}

// UpdateSettings changes the commitment or other fleet settings: all given fields or none.
func (c *Client) UpdateSettings(ctx context.Context, update SettingsUpdate) (Change, error) {
	return c.submitChange(ctx, http.MethodPatch, "/v1/settings", update)
}

// Rebalance saves weights and starts a rebalance. FleetStatus.Rebalance shows its progress.
func (c *Client) Rebalance(ctx context.Context, weights []SiteWeight) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/rebalance", RebalanceRequest{Weights: weights})
}

// GetRebalanceStatus returns FleetStatus.Rebalance without waiting for a pass over the fleet.
func (c *Client) GetRebalanceStatus(ctx context.Context) (RebalanceStatus, error) {
	return getResource[RebalanceStatus](ctx, c, "/v1/rebalance", nil)
}

// GetClusterStatus returns the local view of the node that responds. It needs no quorum and is not linearizable.
func (c *Client) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	return getResource[ClusterStatus](ctx, c, "/v1/cluster", nil)
}
