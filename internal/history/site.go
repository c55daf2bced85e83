package history

import "zephra.example/zephra/internal/protocol/units"

// BatteryEvent names an injected change that no controller can prevent.
type BatteryEvent string

// Values of BatteryEvent.
const (
	EventSetCharge  BatteryEvent = "set_charge"
	EventFail       BatteryEvent = "fail"
	EventMeterReset BatteryEvent = "meter_reset"
)

// Battery is a battery's state at Record.Time and its trajectory until its next record: it runs at
// Power until Until, then idles. The battery writes it when it is created, and before a command or
// an event takes effect. A command that leaves the trajectory unchanged needs no record.
// Each step of a ramp has its own record, which may follow later records of the controller in the file.
type Battery struct {
	ChargeWh float64     `json:"wh"`
	Power    units.Watts `json:"w,omitempty"`
	// Until is the end of Power: the command timeout, or the earlier time at which the battery is full or empty.
	Until units.Instant `json:"until,omitempty"`
	// DrainW and IdleDrainW are the rates at which ChargeWh falls before and after Until, with all
	// losses and self-discharge. DrainW is negative while the battery charges. Charge stops at zero.
	DrainW     float64 `json:"drain_w,omitempty"`
	IdleDrainW float64 `json:"idle_w,omitempty"`
	// ChargedWh and DischargedWh are the cumulative meter registers of MeterEpoch.
	ChargedWh    float64 `json:"in_wh,omitempty"`
	DischargedWh float64 `json:"out_wh,omitempty"`
	MeterEpoch   uint64  `json:"epoch,omitempty"`
	// Failed is true while the battery accepts no command.
	Failed bool `json:"failed,omitempty"`
	// Islanded is true while the grid has failed. Power then supplies the building, and none reaches the grid.
	Islanded bool `json:"islanded,omitempty"`
	// Event is set only on the record that an injected event causes.
	Event BatteryEvent `json:"event,omitempty"`
}

// Boot is the start of a controller, before its first command or reading.
type Boot struct {
	BootID uint64 `json:"id"`
	// HasProxy is set if the site's connections pass a proxy or the simulated network.
	HasProxy bool `json:"proxy,omitempty"`
}

// Apply is an applied envelope. The site writes it before it commands the battery or acknowledges.
type Apply struct {
	Version       Version         `json:"v"`
	MakerMinimum  units.WattHours `json:"maker"`
	ClientReserve units.WattHours `json:"client"`
	Share         units.WattHours `json:"share"`
	Overlapping   bool            `json:"overlapping,omitempty"`
	Setpoint      units.Watts     `json:"w,omitempty"`
	// Saved is nil unless the site keeps earlier floors. The floors above are then higher than those of the envelope.
	Saved *SavedFloors `json:"saved,omitempty"`
	// HasMeterLimits is true if the site holds a limit at its grid connection in fallback.
	HasMeterLimits bool `json:"meter_limits,omitempty"`
	// HasImportLimit is true if the site holds its import under ImportLimit in fallback.
	HasImportLimit bool        `json:"has_import_limit,omitempty"`
	ImportLimit    units.Watts `json:"import_limit_w,omitempty"`
	// IsIslandLossSaved is true if the center counts no share for the island that the site has reported.
	IsIslandLossSaved bool `json:"island_loss_saved,omitempty"`
	// IsStop is true if the site is out of service. It then runs at no power, whatever its floors.
	IsStop bool `json:"stop,omitempty"`
	// IsOperatorStop is true if the site may only supply its building in a blackout, and replace self-discharge.
	IsOperatorStop bool `json:"operator_stop,omitempty"`
	// Allowance is nil for a site without a limit.
	Allowance *Allowance `json:"allowance,omitempty"`
	// Offline is nil unless the site trades after the lease.
	Offline *OfflineTimetable `json:"offline,omitempty"`
	// AnchorSequence is the sequence number of the anchor's Reading in the current boot.
	AnchorSequence uint64 `json:"anchor"`
}

// SavedFloors are the floors of an envelope that its site does not enforce yet (E5).
type SavedFloors struct {
	MakerMinimum  units.WattHours `json:"maker"`
	ClientReserve units.WattHours `json:"client"`
}

// Fallback is the change from a live lease to the fallback envelope.
type Fallback struct{}

// Session states that a node has accepted the site.
type Session struct {
	Node units.NodeID `json:"node"`
	// AuthorityGeneration counts the replacements of the authority that the site had saved before the handshake.
	AuthorityGeneration uint32 `json:"authority,omitempty"`
}

// Reading is a telemetry sample. The site writes it just before it spools and sends the sample.
// Record.Time is not earlier than the time of the sample.
type Reading struct {
	BootID     uint64          `json:"boot"`
	Sequence   uint64          `json:"seq"`
	Charge     units.WattHours `json:"wh"`
	Charged    units.WattHours `json:"in_wh,omitempty"`
	Discharged units.WattHours `json:"out_wh,omitempty"`
	MeterEpoch uint64          `json:"epoch,omitempty"`
	// Load is the building's consumption.
	Load units.Watts `json:"load_w,omitempty"`
	// MeterInvalid is true if the site flagged the registers as unusable for energy totals.
	MeterInvalid bool `json:"meter_invalid,omitempty"`
	// StepMillis is the time from the start of the controller's step to this record. The sample was taken within it.
	StepMillis int64 `json:"step_ms,omitempty"`
}

// Confirmed is a closed range of readings that the center confirmed as saved.
// The site writes it before it removes them from its spool.
type Confirmed struct {
	BootID uint64 `json:"boot"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"`
}
