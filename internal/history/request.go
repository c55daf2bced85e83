package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Outcome is the result of an operator request.
type Outcome string

// Values of Outcome. A change is Saved, Refused or Unknown. A read is Answered or Unknown.
const (
	Saved    Outcome = "saved"
	Refused  Outcome = "refused"
	Unknown  Outcome = "unknown"
	Answered Outcome = "answered"
)

// Request is one operator request, retries included, with its reply. Record.Time is read after the
// reply or the timeout. Exactly one field from Order to Read is set.
type Request struct {
	// ScheduledAt is the planned send time, from which latency counts. SentAt is read before the first attempt.
	ScheduledAt units.Instant `json:"scheduled_at"`
	SentAt      units.Instant `json:"sent_at"`
	Outcome     Outcome       `json:"outcome"`
	// Reason is the text of a refusal or of an error.
	Reason string `json:"reason,omitempty"`
	// Version is the version of a saved change.
	Version Version `json:"version,omitzero"`

	Order             *Order           `json:"order,omitempty"`
	Signal            *Order           `json:"signal,omitempty"` // Its Duration is the value's timeout.
	Schedule          *Schedule        `json:"schedule,omitempty"`
	WithdrawnSchedule uint64           `json:"withdrawn_schedule,omitempty"`
	Award             *Award           `json:"award,omitempty"`
	SignalAward       string           `json:"signal_award,omitempty"` // The name of the award of Signal.
	Reserve           *ReserveChange   `json:"reserve,omitempty"`
	Raise             *Raise           `json:"raise,omitempty"`
	Service           *ServiceChange   `json:"service,omitempty"`
	Stop              *Stop            `json:"stop,omitempty"`
	ResumedStop       uint64           `json:"resumed_stop,omitempty"`
	Limit             *Limit           `json:"limit,omitempty"`
	RemovedLimit      string           `json:"removed_limit,omitempty"`
	Commitment        *units.WattHours `json:"commitment_wh,omitempty"`
	Rebalance         bool             `json:"rebalance,omitempty"`
	Decommission      *Decommission    `json:"decommission,omitempty"`
	Call              *Call            `json:"standby_call,omitempty"`
	Read              *Read            `json:"read,omitempty"`
}

// Order sets the summed battery power of a region, or of the fleet if Region is empty.
type Order struct {
	Region string      `json:"region,omitempty"`
	Power  units.Watts `json:"w"`
	// Start is the requested start time, and zero for an order that starts at once.
	Start units.Instant `json:"start,omitempty"`
	// Duration is zero for an order that lasts until it is replaced.
	Duration time.Duration `json:"duration_ns,omitempty"`
}

// Schedule sells one power for each interval from Start, in a region, or in the fleet if Region is empty.
type Schedule struct {
	// ID is zero unless the schedule was saved.
	ID       uint64        `json:"id,omitempty"`
	Region   string        `json:"region,omitempty"`
	Start    units.Instant `json:"start"`
	Interval time.Duration `json:"interval_ns"`
	Powers   []units.Watts `json:"w"`
	// OfflineDuration is the time for which a site may continue its part without contact.
	OfflineDuration time.Duration `json:"offline_ns,omitempty"`
}

// Call is a standby call that starts at once.
type Call struct {
	Power    units.Watts   `json:"w"`
	Duration time.Duration `json:"duration_ns"`
	// RefillTime is zero for the product's default.
	RefillTime time.Duration `json:"refill_ns,omitempty"`
	// OfflineDuration is that of Schedule.
	OfflineDuration time.Duration `json:"offline_ns,omitempty"`
}

// ReserveChange sets one site's client reserve. A bulk request is recorded as one Request for each site.
type ReserveChange struct {
	Site          string          `json:"site"`
	ClientReserve units.WattHours `json:"client"`
}

// Raise is a temporary raise of the client reserves of Sites to Percent of their capacities.
type Raise struct {
	Sites   []string      `json:"sites"`
	Percent float64       `json:"percent"`
	ReadyBy units.Instant `json:"ready_by"`
	Until   units.Instant `json:"until"`
}

// ServiceChange takes one site out of service, or returns it.
type ServiceChange struct {
	Site        string `json:"site"`
	IsInService bool   `json:"in_service,omitempty"`
}

// Stop sets the batteries of Site, or else of Region, or else of the fleet to 0 W.
type Stop struct {
	// ID is zero unless the stop was saved.
	ID     uint64 `json:"id,omitempty"`
	Region string `json:"region,omitempty"`
	Site   string `json:"site,omitempty"`
	// Running holds, by ID, the sites that the reply listed as not reached. It is valid with HasReport.
	HasReport bool                   `json:"has_report,omitempty"`
	Running   map[string]RunningSite `json:"running,omitempty"`
}

// RunningSite is what the reply to a stop said that a site may still do.
type RunningSite struct {
	// TradesUntil is zero if the site may follow no setpoint.
	TradesUntil units.Instant `json:"trades_until,omitempty"`
	ShavesPeaks bool          `json:"shaves_peaks,omitempty"`
}

// Decommission retires one site, or revokes its certificate.
type Decommission struct {
	Site         string `json:"site"`
	IsRetirement bool   `json:"retire,omitempty"`
}

// ReadKind names a read operation.
type ReadKind string

// Values of ReadKind.
const (
	ReadSite    ReadKind = "site"
	ReadHistory ReadKind = "history"
	ReadFleet   ReadKind = "fleet"
)

// Read is a read operation and the checked parts of its reply. A nil field was not in the reply.
type Read struct {
	Kind ReadKind `json:"kind"`
	Site string   `json:"site,omitempty"`
	// Auxiliary is true for a read that is not part of the load, such as the final read of each
	// site. It is checked, but excluded from the latency figures.
	Auxiliary bool `json:"auxiliary,omitempty"`
	// ClientReserve and Commitment are the saved targets, pending or not, and without temporary raises.
	ClientReserve *units.WattHours `json:"client,omitempty"`
	Commitment    *units.WattHours `json:"commitment_wh,omitempty"`
	// ActiveCommitment is the part of Commitment that the center shows as no longer pending.
	ActiveCommitment *units.WattHours `json:"active_commitment_wh,omitempty"`
	// IsOutOfService is true if the reply showed the site as safe to work on.
	IsOutOfService bool `json:"out_of_service,omitempty"`
	// Shown lists the readings in the reply. For ReadFleet they are the oldest inputs of the fleet and of each region.
	Shown []ShownReading `json:"shown,omitempty"`
}

// ShownReading is a reading as an operator saw it, whose staleness must never be understated (P5).
type ShownReading struct {
	// BootID and Sequence identify a stored reading. They are zero for a live status or an aggregate.
	BootID   uint64 `json:"boot,omitempty"`
	Sequence uint64 `json:"seq,omitempty"`
	// UnixMilli is the timestamp shown, and zero if there was none.
	UnixMilli int64         `json:"unix_ms"`
	Staleness time.Duration `json:"staleness_ns"`
	// ReportingCount is the number of sites that contribute to an aggregate.
	ReportingCount int `json:"reporting_count,omitempty"`
	// Region is that of an aggregate. It is empty for the fleet.
	Region string `json:"region,omitempty"`
}
