package history

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Member describes one site as the operator first added it.
type Member struct {
	Region string `json:"region"`
	// Group is the path of the site's group, with its region.
	Group         string          `json:"group,omitempty"`
	Capacity      units.WattHours `json:"capacity_wh"`
	RatedPower    units.Watts     `json:"rated_w"`
	MakerMinimum  units.WattHours `json:"maker"`
	ClientReserve units.WattHours `json:"client"`
}

// Stored is telemetry of one site, read back through the operator API after Run.DrainedAt.
// A site may have several Stored records, such as one for each page.
type Stored struct {
	Readings []Reading `json:"readings,omitempty"`
	// Totals are the center's lifetime totals, in a reply received before Record.Time.
	Totals *EnergyTotals `json:"totals,omitempty"`
}

// StoredRun is a short form of Stored.Readings for consecutive sequence numbers of one boot and one meter epoch.
// Its slices have one element for each reading.
type StoredRun struct {
	BootID        uint64            `json:"boot"`
	FirstSequence uint64            `json:"first"`
	MeterEpoch    uint64            `json:"epoch,omitempty"`
	Charge        []units.WattHours `json:"wh"`
	Charged       []units.WattHours `json:"in_wh"`
	Discharged    []units.WattHours `json:"out_wh"`
}

// ListReadings returns the readings of the run.
func (r *StoredRun) ListReadings() ([]Reading, error) {
	if len(r.Charged) != len(r.Charge) || len(r.Discharged) != len(r.Charge) {
		return nil, fmt.Errorf("stored_run has %d wh, %d in_wh and %d out_wh, expected equal counts",
			len(r.Charge), len(r.Charged), len(r.Discharged))
	}
	readings := make([]Reading, len(r.Charge))
	for index := range readings {
		readings[index] = Reading{
			BootID: r.BootID, Sequence: r.FirstSequence + uint64(index), MeterEpoch: r.MeterEpoch,
			Charge: r.Charge[index], Charged: r.Charged[index], Discharged: r.Discharged[index],
		}
	}
	return readings, nil
}

// EnergyTotals is the metered energy of a site since its first stored reading.
type EnergyTotals struct {
	Charged    units.WattHours `json:"in_wh"`
	Discharged units.WattHours `json:"out_wh"`
}

// Action is the action of a scenario event.
type Action string

// The values of Action that are faults. Other values, such as "order", only define a report window.
const (
	IsolateSites    Action = "isolate_sites"
	DelaySites      Action = "delay_sites"
	KillSites       Action = "kill_sites"
	PauseSites      Action = "pause_sites"
	StepClock       Action = "step_clock"
	KillReplica     Action = "kill_replica"
	PauseReplica    Action = "pause_replica"
	SlowReplica     Action = "slow_replica"
	IsolateReplica  Action = "isolate_replica"
	IsolateMinority Action = "isolate_minority"
)

// ReplaceAuthority is no fault. Its Fault.AppliedAt follows the end of `zephra authority finish`.
const ReplaceAuthority Action = "replace_authority"

// Fault is one scenario event of any action, or one background outage. It is written once, after its end.
type Fault struct {
	Action Action `json:"action"`
	// Start is read before the action begins, and AppliedAt once it affects all of its targets.
	Start     units.Instant `json:"start"`
	AppliedAt units.Instant `json:"applied_at"`
	// UndoAt is read before the action is undone, and End once that is complete.
	// For an action that is never undone, both equal AppliedAt.
	UndoAt units.Instant `json:"undo_at"`
	End    units.Instant `json:"end"`
	// Sites lists every affected site, including those that only share a process with a selected one.
	Sites []string `json:"sites,omitempty"`
	// Cohorts replaces Sites in a synthetic fleet. It holds indexes into Run.Cohorts.
	Cohorts []int `json:"cohorts,omitempty"`
	// Nodes lists the affected center processes by index from 0. Indexes from Run.ReplicaCount are gateways.
	Nodes []int `json:"nodes,omitempty"`
	// Direction is "both" (or empty), "uplink" or "downlink".
	Direction string        `json:"direction,omitempty"`
	Delay     time.Duration `json:"delay_ns,omitempty"`
	// Position is where a cut lies, from 0 at the center to 1 at the site.
	Position *float64 `json:"position,omitempty"`
	// Offset is the size of a clock step.
	Offset time.Duration `json:"offset_ns,omitempty"`
	// Disk is "intact" (or empty), "empty" or "stale".
	Disk string `json:"disk,omitempty"`
	// Churn is true for a background outage, which has the action IsolateSites and no report window.
	Churn bool `json:"churn,omitempty"`
}

// Failure is a violation that only the runner can observe, such as a trigger that never fired.
type Failure struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

// Run describes a whole run. A history has exactly one.
type Run struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Start is when the runner first saw the commitment confirmed. End is when the load stopped.
	Start units.Instant `json:"start"`
	End   units.Instant `json:"end"`
	// StartUnixMilli is the simulated calendar time at Start.
	StartUnixMilli int64 `json:"start_unix_ms,omitempty"`
	// DrainedAt is an instant after every Fault.End such that the runner waited for all readings
	// produced before it to be saved. Later readings may be absent from the Stored records.
	DrainedAt units.Instant `json:"drained_at"`
	// SettledAt is the end of the wait for convergence, and of the checked interval. Every process still runs then.
	SettledAt units.Instant `json:"settled_at"`

	ReplicaCount     int `json:"replica_count"`
	SiteProcessCount int `json:"site_process_count"`
	// Cohorts is empty unless the sites are synthetic.
	Cohorts []Cohort `json:"cohorts,omitempty"`
	// RoundTrip is the largest configured round trip from a site to the center, jitter included.
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// Commitment is the commitment at Start. Settings hold for the whole run.
	Commitment units.WattHours `json:"commitment_wh"`
	Settings   Settings        `json:"settings"`
	// HasPlans is true if sites have tariffs or prices, and so may have a power of their own without an order.
	HasPlans bool `json:"has_plans,omitempty"`
	// EventCount is the least number of faults, other than churn, that the history must have.
	EventCount int `json:"event_count,omitempty"`
	// SiteTrafficBytes is the size of all IP packets to and from sites between Start and End, or 0 if it is unknown.
	SiteTrafficBytes uint64 `json:"site_traffic_bytes,omitempty"`
}

// Settings are the effective fleet settings, with defaults filled in.
type Settings struct {
	// LargestRegion is true for the contingency "largest_region". Otherwise Contingency is a fixed
	// amount, and zero means "none".
	LargestRegion      bool            `json:"largest_region"`
	Contingency        units.WattHours `json:"contingency_wh"`
	ChurnMarginPercent float64         `json:"churn_margin_percent"`
	SplitFleetPercent  float64         `json:"split_fleet_percent"`
	SplitRegionPercent float64         `json:"split_region_percent"`
	// Reserve counts after the batteries' DischargeLoss, a fraction, and as far as CallDuration delivers it (E8).
	// A history without them counts stored energy.
	DischargeLoss float64       `json:"discharge_loss,omitempty"`
	CallDuration  time.Duration `json:"call_duration_ns,omitempty"`
	// AllowsCallInSplit is the setting standby_call_in_split.
	AllowsCallInSplit bool `json:"standby_call_in_split,omitempty"`
}
