package verify

import (
	"math"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/timing"
)

// Promise names what a violation breaks.
type Promise string

// The promises P1 to P6, and the further conditions of a passing run.
const (
	SiteFloor       Promise = "P1"
	FleetReserve    Promise = "P2"
	SavedAndOrdered Promise = "P3"
	Fallback        Promise = "P4"
	Staleness       Promise = "P5"
	NoDoubleCount   Promise = "P6"

	Allocation  Promise = "allocation"
	Authority   Promise = "authority"
	Award       Promise = "award"
	Convergence Promise = "convergence"
	Event       Promise = "event"
	Limit       Promise = "limit"
	Maintenance Promise = "maintenance"
	Sale        Promise = "sale"
	Settlement  Promise = "settlement"
	Stop        Promise = "stop"
	Refusal     Promise = "refusal"
	Renewal     Promise = "renewal"
	Tracking    Promise = "tracking"
)

// Report is the content of report.json.
type Report struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Synthetic is nil for real sites.
	Synthetic *SyntheticReport `json:"synthetic,omitempty"`
	// Violations lists at most 100 violations of each violationKind, by time. ViolationCounts counts all.
	Violations       []Violation     `json:"violations"`
	ViolationCounts  map[Promise]int `json:"violation_counts"`
	Checked          map[Promise]int `json:"checked"`
	SiteCount        int             `json:"site_count"`
	SiteProcessCount int             `json:"site_process_count"`
	Tracking         TrackingReport  `json:"tracking"`
	Latencies
	InfeasibleOrderCount int `json:"infeasible_order_count"`
	// UndeliveredOrderCount counts the delivery samples that end with the order's duration or with the run.
	UndeliveredOrderCount int           `json:"undelivered_order_count"`
	Windows               []Window      `json:"windows"`
	Requests              RequestCounts `json:"requests"`
	ExcessReserveMWh      ExcessReserve `json:"excess_reserve_mwh"`
	LockedReserveMWh      LockedReserve `json:"locked_reserve_mwh"`
	MinEnforcedReserveMWh float64       `json:"min_enforced_reserve_mwh"`
	MinLeasedReserveMWh   float64       `json:"min_leased_reserve_mwh"`
	MinFloorMarginWh      float64       `json:"min_floor_margin_wh"`
	MaxFallbackDelayS     float64       `json:"max_fallback_delay_s"`
	Reconnect             Reconnect     `json:"reconnect"`
	Readings              ReadingCounts `json:"readings"`
	EnergyErrorWh         float64       `json:"energy_error_wh"`
	// LimitUse is the time from an order beyond the fleet's power until an undisturbed scope uses 95% of its limit.
	LimitUse *Latency `json:"limit_use_ms,omitempty"`
	// StopLatencies holds, for each event, the time from its stop until each undisturbed site has it and rests.
	StopLatencies []Latency `json:"stop_latencies_ms,omitempty"`
	// RebalanceMS is the time from the last saved rebalance request until the run's last share change at any site.
	RebalanceMS float64 `json:"rebalance_ms"`
	// RebalancedSiteCount counts the sites whose final share differs from that before the last saved rebalance.
	RebalancedSiteCount int               `json:"rebalanced_site_count"`
	Center              CenterUsage       `json:"center"`
	Clocks              ClockSummary      `json:"clocks"`
	Calls               []CallReport      `json:"standby_calls,omitempty"`
	Sales               []SaleReport      `json:"sales,omitempty"`
	Awards              []AwardReport     `json:"awards,omitempty"`
	Settlement          *SettlementReport `json:"settlement,omitempty"`
	// Timing is nil unless the run was traced.
	Timing *timing.Report `json:"timing,omitempty"`
	// SiteTrafficMB is the IP traffic of the mean site in both directions, extrapolated to 30 days.
	SiteTrafficMB float64 `json:"site_traffic_mb_per_30_days,omitempty"`
	// Starvation describes the stalls of site processes, if there were any.
	Starvation string `json:"starvation,omitempty"`
	// SocketFailures describes the sites that could not open a UDP socket, if there were any.
	SocketFailures string `json:"socket_failures,omitempty"`
	// IsInvalid is true if the run has no verdict: stalls can explain every violation, or it would pass although a site
	// lacked a socket.
	IsInvalid bool `json:"invalid,omitempty"`
}

// ClockSummary describes how exactly the probes relate the machines' clocks.
type ClockSummary struct {
	Count int `json:"count"`
	// MedianErrorMS is the median error bound at a probe. MaxErrorMS holds throughout the run, cuts included.
	MedianErrorMS float64 `json:"median_error_ms"`
	MaxErrorMS    float64 `json:"max_error_ms"`
	MaxDriftPPM   float64 `json:"max_drift_ppm"`
	// MinProvenReserveMWh is a lower bound of the enforced reserve for any clock errors within the bounds.
	MinProvenReserveMWh float64 `json:"min_proven_reserve_mwh"`
	// UndecidedCount counts the intervals in which P2 holds for some of those errors, and fails for others.
	UndecidedCount int `json:"undecided_count"`
}

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// Time is in seconds from the start of the run.
	Time   float64 `json:"time"`
	Detail string  `json:"detail"`
}

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Latencies are measured from each request's scheduled send time.
type Latencies struct {
	Delivery Latency `json:"delivery_latency_ms"`
	Apply    Latency `json:"apply_latency_ms"`
	// ChangedApply is Apply for only the sites whose setpoint an order changes.
	ChangedApply  Latency `json:"changed_apply_latency_ms"`
	ReserveChange Latency `json:"reserve_change_latency_ms"`
	Read          Latency `json:"read_latency_ms"`
}

// Window holds the tracking, and the latencies of the requests scheduled, from an event's start until 10 s after its
// end.
type Window struct {
	Action   history.Action  `json:"action"`
	StartS   float64         `json:"start_s"`
	EndS     float64         `json:"end_s"`
	Tracking TrackingFigures `json:"tracking"`
	// RecoveryMS is the time from EndS until power is back on target.
	RecoveryMS float64 `json:"recovery_ms"`
	// Center covers the part of the window that is under load.
	Center CenterUsage `json:"center"`
	Latencies
}

// RequestCounts counts operator changes by outcome, and failed reads.
type RequestCounts struct {
	Saved               int `json:"saved"`
	Refused             int `json:"refused"`
	Unknown             int `json:"unknown"`
	UnjustifiedRefusals int `json:"unjustified_refusals"`
	// FalseSplits counts the unjustified refusals that name a split.
	FalseSplits int `json:"false_splits"`
	// ForbiddenLowerings counts the answered lowerings that P4 required the center to refuse.
	ForbiddenLowerings int `json:"forbidden_lowerings"`
	FailedReads        int `json:"failed_reads"`
}

// ExcessReserve is the enforced reserve beyond the least that meets the settings: its mean under load,
// and its value after convergence.
type ExcessReserve struct {
	Mean  float64 `json:"mean"`
	Final float64 `json:"final"`
}

// LockedReserve is the enforced reserve beyond the commitment under load, contingency included.
type LockedReserve struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// Reconnect holds the worst times from the end of a cut until a site has a new lease and a saved backlog.
type Reconnect struct {
	LeaseMS   float64 `json:"lease_ms"`
	BacklogMS float64 `json:"backlog_ms"`
}

// ReadingCounts counts the readings produced before Run.DrainedAt. Produced is Stored + Lost + Excused.
// It leaves out sites that were not read back.
type ReadingCounts struct {
	Produced   int `json:"produced"`
	Stored     int `json:"stored"`
	Lost       int `json:"lost"`
	Duplicated int `json:"duplicated"`
	// Excused counts unconfirmed readings that a fault destroyed at their site.
	Excused int `json:"excused"`
}

func newReport(run *history.Run, siteCount int) *Report {
	return &Report{
		Name:                  run.Name,
		Seed:                  run.Seed,
		SiteCount:             siteCount,
		SiteProcessCount:      run.SiteProcessCount,
		Clocks:                ClockSummary{MinProvenReserveMWh: math.MaxFloat64},
		Violations:            []Violation{},
		ViolationCounts:       map[Promise]int{},
		Checked:               map[Promise]int{Staleness: 0},
		Windows:               []Window{},
		MinEnforcedReserveMWh: math.MaxFloat64,
		MinLeasedReserveMWh:   math.MaxFloat64,
		MinFloorMarginWh:      math.MaxFloat64,
	}
}
