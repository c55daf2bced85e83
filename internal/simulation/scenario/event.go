package scenario

import (
	"slices"
	"strconv"
	"time"
)

// Action names what an event does.
type Action string

// Values of Action.
const (
	IsolateSites     Action = "isolate_sites"
	DelaySites       Action = "delay_sites"
	KillSites        Action = "kill_sites"
	PauseSites       Action = "pause_sites"
	FailBatteries    Action = "fail_batteries"
	Blackout         Action = "blackout"
	StepClock        Action = "step_clock"
	KillReplica      Action = "kill_replica"
	PauseReplica     Action = "pause_replica"
	SlowReplica      Action = "slow_replica"
	IsolateReplica   Action = "isolate_replica"
	IsolateMinority  Action = "isolate_minority"
	Order            Action = "order"
	Schedule         Action = "schedule"
	Signal           Action = "signal"
	CapacityAward    Action = "capacity_award"
	StandbyCall      Action = "standby_call"
	SetCommitment    Action = "set_commitment"
	SetClientReserve Action = "set_client_reserve"
	RaiseReserve     Action = "raise_reserve"
	DrainSites       Action = "drain_sites"
	Stop             Action = "stop"
	Limit            Action = "limit"
	RetireSites      Action = "retire_sites"
	RevokeSites      Action = "revoke_sites"
	Rebalance        Action = "rebalance"
	ReplaceAuthority Action = "replace_authority"
)

// IsRequest reports whether the action is an operator request, as opposed to a fault.
func (a Action) IsRequest() bool {
	return slices.Contains([]Action{
		Order, Schedule, Signal, StandbyCall, SetCommitment, SetClientReserve, RaiseReserve, DrainSites,
		CapacityAward, Stop, Limit, RetireSites, RevokeSites, Rebalance, ReplaceAuthority,
	}, a)
}

// Direction selects the traffic that IsolateSites cuts. The empty value means Both.
type Direction string

// Values of Direction. Uplink is from a site to the center.
const (
	Both     Direction = "both"
	Uplink   Direction = "uplink"
	Downlink Direction = "downlink"
)

// Disk selects the data directory of a restarted process. The empty value means Intact.
type Disk string

// Values of Disk. Stale is a copy from the start of the run.
const (
	Intact  Disk = "intact"
	Empty   Disk = "empty"
	Stale   Disk = "stale"
	Corrupt Disk = "corrupt"
)

// Cause selects how KillReplica ends a process. The empty value means SIGKILL.
type Cause string

// Values of Cause.
const (
	SIGKILL   Cause = "sigkill"
	SIGTERM   Cause = "sigterm"
	FullDisk  Cause = "full_disk"
	PowerLoss Cause = "power_loss"
)

// ReplicaSelector selects center nodes by role or by decimal index. Voters precede gateways.
type ReplicaSelector string

// Roles that a Replica can name.
const (
	Leader   ReplicaSelector = "leader"
	Follower ReplicaSelector = "follower"
	Gateway  ReplicaSelector = "gateway"
	All      ReplicaSelector = "all"
	// LeaderZone selects the nodes of the leader's zone, and FollowerZone those of the next zone.
	LeaderZone   ReplicaSelector = "leader_zone"
	FollowerZone ReplicaSelector = "follower_zone"
)

// ParseIndex returns the node index that r names, and false if r is not an index.
func (r ReplicaSelector) ParseIndex() (int, bool) {
	index, err := strconv.Atoi(string(r))
	return index, err == nil
}

// RebalanceHalfDone is the trigger that delays an event until a rebalance has saved some, but not all,
// of its share changes.
const RebalanceHalfDone = "rebalance_half_done"

// Event is one scheduled fault or operator request.
type Event struct {
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	// For is the time after which the action is undone. Zero means that it lasts.
	For       time.Duration   `yaml:"for"`
	Trigger   string          `yaml:"trigger"`
	Sites     *SiteSelector   `yaml:"sites"`
	Replica   ReplicaSelector `yaml:"replica"`
	Direction Direction       `yaml:"direction"`
	Disk      Disk            `yaml:"disk"`
	Cause     Cause           `yaml:"cause"`
	Delay     *time.Duration  `yaml:"delay"`
	Offset    *time.Duration  `yaml:"offset"`
	PowerMW   *float64        `yaml:"power_mw"`
	// Start is the future start of an order or a schedule, counted like At. For then counts from it.
	Start         *time.Duration `yaml:"start"`
	Region        string         `yaml:"region"`
	CommitmentMWh *float64       `yaml:"commitment_mwh"`
	Percent       *float64       `yaml:"percent"`
	LoadPercent   *float64       `yaml:"load_percent"`

	Interval *time.Duration `yaml:"interval"`
	PowersMW []float64      `yaml:"powers_mw"`
	// Fit makes a schedule that is refused as too large be sent again, scaled to what the refusal says would fit.
	Fit         bool     `yaml:"fit"`
	File        string   `yaml:"file"`
	AmplitudeMW *float64 `yaml:"amplitude_mw"`
	// Award is the name of a capacity award, also in its signal. Duration is the time for which its energy must last.
	Award    string         `yaml:"award"`
	UpMW     *float64       `yaml:"up_mw"`
	DownMW   *float64       `yaml:"down_mw"`
	Duration *time.Duration `yaml:"duration"`
	// SignalValues holds the rows of File, once ReadFile has read it.
	SignalValues []float64 `yaml:"-"`
	// Refill is the time after a standby call within which the commitment must return.
	Refill time.Duration `yaml:"refill"`
	// OfflineDuration is the time for which a site continues a schedule or a standby call without contact.
	OfflineDuration time.Duration `yaml:"offline_duration"`
	// ReadyIn is the time from a temporary raise until its sites must hold the reserve.
	ReadyIn *time.Duration `yaml:"ready_in"`
	// A limit has Percent of its scope's rated power, and LaterPercent from Start. EachGroup gives each group its own.
	DefaultPercent *float64 `yaml:"default_percent"`
	LaterPercent   *float64 `yaml:"later_percent"`
	EachGroup      bool     `yaml:"each_group"`
	// Position is where a cut lies on the link, from 0 at the center to 1 at the site.
	Position *float64 `yaml:"position"`
}

// CountEvents returns the number of events with action.
func (s *Scenario) CountEvents(action Action) (count int) {
	for index := range s.Events {
		if s.Events[index].Action == action {
			count++
		}
	}
	return count
}

// SiteSelector selects a region, a random percentage of the fleet or of a region, or the largest sites.
type SiteSelector struct {
	Region  string   `yaml:"region"`
	Percent *float64 `yaml:"percent"`
	Largest *int     `yaml:"largest"`
}
