// Package siteconfig defines the JSON file of `zephra-site --config`.
package siteconfig

import (
	"net/netip"

	"zephra.example/zephra/internal/protocol/units"
)

// FormatVersion is the only supported value of Config.Version.
const FormatVersion = 1

// Config describes one process with one or more sites. Relative paths start at the file's directory.
// On SIGHUP the process reads the file again and applies only ClockOffsetMillis and Battery.Events.
type Config struct {
	Version int `json:"version"`
	// Nodes lists the HOST:PORT site addresses of the center's nodes.
	Nodes []string `json:"nodes"`
	// CAFile holds the cluster's CA certificate, in PEM.
	CAFile string `json:"ca_file"`
	// BatteryStateFile holds the state of this process's simulated batteries. It must be outside every
	// data directory, because a battery outlives its controller's disk (S1).
	BatteryStateFile string `json:"battery_state_file"`
	// HistoryFile, if set, receives the records of all sites and batteries. A restart appends to it.
	HistoryFile string `json:"history_file,omitempty"`
	// DisableSpare halves the sockets of sites and nodes. It is off because a failover then needs a handshake,
	// and a paused node is left only after a timeout. Set it where nodes lack memory. See journal/site-standby.md.
	DisableSpare bool `json:"disable_standby,omitempty"`
	// DisableDatagrams keeps every message on TCP. It saves one socket for each site, but a lost packet then delays
	// a setpoint by about 300 ms. Set it only where policy forbids UDP. See journal/datagram-transport.md.
	DisableDatagrams bool   `json:"disable_datagrams,omitempty"`
	Sites            []Site `json:"sites"`
}

// Site describes one site controller and its battery.
type Site struct {
	ID              string `json:"id"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
	// DataDirectory holds the spool. Each site needs its own. It is created if it does not exist.
	DataDirectory string `json:"data_directory"`
	// Proxy, if set, is the HOST:PORT of a SOCKS5 proxy for all connections of the site.
	Proxy string `json:"proxy,omitempty"`
	// NodeHost, if set, replaces the host of every node address. A simulated network tells sites apart by it.
	NodeHost string `json:"node_host,omitempty"`
	// SourceAddress, if set, is the local address of the site's session and watch. Each address has its own ephemeral
	// ports, so a simulation needs several for a large fleet.
	SourceAddress netip.Addr `json:"source_address,omitzero"`
	// ClockOffsetMillis and ClockDriftPPM are the simulated errors of the wall and monotonic clocks.
	ClockOffsetMillis int64   `json:"clock_offset_ms,omitempty"`
	ClockDriftPPM     float64 `json:"clock_drift_ppm,omitempty"`
	// Exactly one of Battery and SunSpec is set.
	Battery Battery  `json:"battery,omitzero"`
	SunSpec *SunSpec `json:"sunspec,omitempty"`
}

// Battery holds the parameters of a simulated battery.
type Battery struct {
	Capacity   units.WattHours `json:"capacity_wh"`
	RatedPower units.Watts     `json:"rated_power_w"`
	// InitialCharge applies only if BatteryStateFile has no state for the site.
	InitialCharge units.WattHours `json:"initial_charge_wh"`
	// Efficiency is the one-way conversion efficiency. Zero selects DefaultEfficiency.
	Efficiency float64 `json:"efficiency,omitempty"`
	// SelfDischargePercentPerDay is relative to Capacity. Zero selects DefaultSelfDischargePercentPerDay.
	SelfDischargePercentPerDay float64 `json:"self_discharge_percent_per_day,omitempty"`
	// RampPercentPerSecond limits each increase of the power's magnitude, relative to RatedPower. Zero sets no limit.
	RampPercentPerSecond float64 `json:"ramp_percent_per_second,omitempty"`
	// ResponseDelayMillis is the time from a command until such an increase starts.
	ResponseDelayMillis int64 `json:"response_delay_ms,omitempty"`
	// Load is the building's constant consumption.
	Load units.Watts `json:"load_w,omitempty"`
	// LoadProfile, if set, adds to Load. It follows the site's wall clock.
	LoadProfile *LoadProfile `json:"load_profile,omitempty"`
	// MeterDelayMillis is the age of each new value of the building's meter.
	MeterDelayMillis int64 `json:"meter_delay_ms,omitempty"`
	// MeterIntervalMillis is the time between that meter's updates. Zero updates it for every sample.
	MeterIntervalMillis int64 `json:"meter_interval_ms,omitempty"`
	// Events is an append-only list. Each event takes effect once, at the first start or SIGHUP that reads it.
	Events []BatteryEvent `json:"events,omitempty"`
}

// Defaults of Battery.
const (
	DefaultEfficiency                 = 0.95
	DefaultSelfDischargePercentPerDay = 0.1
)

// BatteryEvent is a fault injected into a simulated battery.
type BatteryEvent struct {
	Action BatteryAction `json:"action"`
	// Charge is the parameter of ActionSetCharge.
	Charge units.WattHours `json:"charge_wh,omitempty"`
	// Load is the parameter of ActionBlackout.
	Load units.Watts `json:"load_w,omitempty"`
}

// BatteryAction is the kind of a BatteryEvent.
type BatteryAction string

// Values of BatteryAction.
const (
	// ActionSetCharge steps the true charge.
	ActionSetCharge BatteryAction = "set_charge"
	// ActionFail stops the battery: it reports no charge and refuses commands until ActionRepair.
	ActionFail   BatteryAction = "fail"
	ActionRepair BatteryAction = "repair"
	// ActionResetMeter sets both cumulative meter registers to zero.
	ActionResetMeter BatteryAction = "reset_meter"
	// ActionBlackout islands the battery with a constant load until ActionRestoreGrid.
	ActionBlackout    BatteryAction = "blackout"
	ActionRestoreGrid BatteryAction = "restore_grid"
)
