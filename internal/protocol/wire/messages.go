// Package wire defines the messages between a site and a center node, and their encoding.
package wire

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Mode is the state of a site controller.
type Mode uint8

const (
	// ModeHold means that the site has applied no envelope in this boot and holds its charge (S3).
	ModeHold Mode = iota
	// ModeLeased means that the site has a live lease.
	ModeLeased
	// ModeFallback means that the lease has ended (L5).
	ModeFallback
)

// Limit names the constraint that keeps a battery from its setpoint.
type Limit uint8

// Values of Limit.
const (
	LimitNone Limit = iota
	LimitFloor
	LimitRecharge
	LimitFull
	LimitPower
	LimitUnknownCharge
	LimitNoLease
	LimitImport
	LimitExport
	LimitDemand
	LimitNoContact
	LimitDevice
	LimitUnknownLoad
	LimitIsland
	// LimitStopping means that the site is out of service, and commands no power (S5). It becomes LimitStopped while
	// the battery is at rest by measurement, and the stop would outlast a restart.
	LimitStopping
	LimitStopped
	// LimitOperatorStop means that the site enforces lease.StopByOperator (G3).
	LimitOperatorStop
	// LimitAllowance is the site's part of a limit on its scope (G2).
	LimitAllowance
)

// Flags mark the quality of a reading and the condition of its site.
type Flags uint8

const (
	// FlagChargeInvalid means that the device returned no charge, or an implausible one.
	FlagChargeInvalid Flags = 1 << iota
	// FlagMeterInvalid means that the meter registers must not enter energy totals.
	FlagMeterInvalid
	// FlagSpoolNearlyFull means that the site's spool is close to its size limit.
	FlagSpoolNearlyFull
	// FlagDeviceFault means that a fault keeps the device from following setpoints. Status.Faults names it.
	FlagDeviceFault
	// FlagTimeEstimated means that only the site's wall clock dates the reading, so its age has no bound.
	// The node sets it.
	FlagTimeEstimated
	// FlagLoadUnknown means that the site has lost its building meter. Load is then the last valid value.
	FlagLoadUnknown
	// FlagIslanded means that the grid has failed and the battery supplies the building (S4).
	FlagIslanded
	// FlagRefilling means that the site has yet to replace the reserve that it used in an island.
	FlagRefilling
)

// Reading is one telemetry sample. Its identity is (site, BootID, Sequence) (T1).
type Reading struct {
	BootID lease.BootID
	// Sequence starts at 1 in each boot and has no gaps.
	Sequence uint64
	// SiteUnixMilli and SampledAt are the site's wall and monotonic clocks before it read the device.
	SiteUnixMilli int64
	SampledAt     units.Instant
	Charge        units.WattHours
	Power         units.Watts
	// Load is the building's consumption, without the battery.
	Load units.Watts
	// MeterEpoch changes when the cumulative registers Charged and Discharged are reset (T2).
	MeterEpoch          uint64
	Charged, Discharged units.WattHours
	Flags               Flags
}

// Status is a site's live control state. The site sends it alone to acknowledge an Envelope or a Probe.
type Status struct {
	// Anchor names the newest live Report of this boot.
	Anchor lease.Anchor
	// Sequence orders all Status values of one boot.
	Sequence uint64
	// Echo returns the newest Stamp received on this connection.
	Echo lease.Echo
	// ProbeToken is the token of the newest Probe received.
	ProbeToken uint64
	// Version, LeaseSequence and Setpoint are the version, anchor sequence and present setpoint of the
	// applied envelope. They are zero in ModeHold.
	Version       lease.Version
	LeaseSequence uint64
	Setpoint      units.Watts
	// LeaseEnd is the end of the applied lease on the site's clock.
	LeaseEnd units.Instant
	Mode     Mode
	// InheritedFloors are the applied floors until the site applies an envelope from this connection, and
	// zero afterwards. A recovered cluster adopts them.
	InheritedFloors lease.Floors
	// Held is the energy under the total floor, less the guard band and whatever an outstanding
	// command can still discharge (E1). In ModeHold no floor caps it.
	Held units.WattHours
	// RestLevel is the charge at which a discharge or a recharge ends under the applied floors.
	RestLevel units.WattHours
	// SampledAt and SiteUnixMilli are the site's clocks before it read Charge.
	SampledAt     units.Instant
	SiteUnixMilli int64
	Charge        units.WattHours
	Load          units.Watts
	// Power is the battery's measured power on the grid. The site reports again while it settles.
	// BackupPower replaces it while the site is islanded.
	Power, BackupPower units.Watts
	// Available is the range of setpoints that the site would deliver now under a live lease.
	// Available.Max is negative while the site must recharge.
	Available lease.PowerRange
	Limit     Limit
	Flags     Flags
	// AnchorAge is the time from the send of Anchor to SampledAt.
	AnchorAge time.Duration
	Statement Statement
	Faults    Faults
	// Capacity and RatedPower are those of the installed battery, which may differ from the registered ones.
	// They are zero if the site does not know them.
	Capacity   units.WattHours
	RatedPower units.Watts
	// Derating is the part of RatedPower that the battery cannot discharge, by its settings or as measured.
	Derating units.Watts
	// SelfDischarge is the rate at which the charge falls at zero power. It is zero if the site does not know it.
	SelfDischarge units.Watts
	// InverterID is a hash of the inverter's maker, model and serial number, or zero without a serial number.
	InverterID int64
	// IsUnmetered is true at a site without a building meter, whose Load is always zero.
	IsUnmetered bool
	// Solar is the production that Load already subtracts. It is valid with HasSolar.
	HasSolar bool
	Solar    units.Watts
	// TogglesDemandLimit is true if the site follows lease.MeterLimits.DemandToggles. A node that drops those from an
	// envelope drops this field too.
	TogglesDemandLimit bool
	// AwaitsConfirmation asks the node for a Confirmation of Version.
	AwaitsConfirmation bool
	// IsRampless is true if the battery reaches a distant setpoint as soon as a near one.
	IsRampless bool
	// RampPercent is the part of its rated power by which any other battery changes its power in a second, up to 255.
	RampPercent uint8
	// MayPredateStart is true under an operator's stop while Power may be a measurement from before the battery's last
	// start or reversal. It then proves no rest (G3).
	MayPredateStart bool
	// HasAllowance is true if the applied envelope has a lease.Allowance. KeepsAllowance adds that the measured power and
	// every command that may be running are within it, and that it would outlast a restart (G2).
	HasAllowance, KeepsAllowance bool
	// KeepsFloors is true if the site enforces a higher floor than its envelope has, because of Grant.KeepsFloors.
	KeepsFloors bool
	// PowerUpdateSeconds bounds the time for which Power can repeat one measurement.
	PowerUpdateSeconds uint8
	// ChargeDerating is the part of RatedPower that the battery cannot charge by its settings.
	ChargeDerating units.Watts
	// KeptShareOffset is the energy below the share in the enforced floors. It is zero without KeepsFloors.
	KeptShareOffset units.WattHours
	// MeasurementError bounds the error of Charge, apart from its rounding to 1 Wh. The guard band includes it.
	MeasurementError units.WattHours
}

// Statement is what a site will do if it hears nothing more from the center (D3). Its origin is Status.SampledAt.
type Statement struct {
	// Power is the battery's power at the present load, through the end of the lease and in fallback.
	Power lease.Timetable
	// IsInDoubt is true if Power depends on a confirmation that has yet to arrive. PowerAfterLapse applies without it.
	IsInDoubt       bool
	PowerAfterLapse lease.Timetable
	// CommandTimeout is the time after which the battery stops if the controller has stopped.
	CommandTimeout time.Duration
}

// HasLastingChargeFault is false after a lone invalid sample, which keeps Held and the last plausible Charge.
func (s *Status) HasLastingChargeFault() bool { return s.Flags&FlagChargeInvalid != 0 && s.Held == 0 }

// CanDeliver reports whether the condition of the site lets its battery exchange power with the grid.
func (s *Status) CanDeliver() bool {
	return s.Flags&(FlagDeviceFault|FlagIslanded) == 0 && s.Faults&FaultsWithoutPower == 0 && !s.HasLastingChargeFault()
}

// HasLostMeter reports whether the site applies no meter limit, and instead runs in no direction that one bounds.
func (s *Status) HasLostMeter() bool { return s.Faults&FaultMeterLost != 0 }

// HasStop reports whether the site enforces the stop of a site that is out of service.
func (s *Status) HasStop() bool { return s.Limit == LimitStopping || s.Limit == LimitStopped }

// Hello is the first message from a site. SiteID must equal the identity in its certificate.
type Hello struct {
	ProtocolVersion uint64
	SiteID          string
	// CanMove means that the site understands Move and Watch.
	CanMove bool
	// BootID tells a refused controller from the one that has replaced it. It is zero from an earlier release.
	BootID lease.BootID
	// HoldsOfflineTimetable is set until that timetable has ended. A dismissed site confirms its dismissal by a Hello
	// without it (F1).
	HoldsOfflineTimetable bool
	// SourceAddress is the site's end of the TCP connection. The node sees another one behind a proxy or a NAT.
	SourceAddress string
	Controller    Controller
}

// NewHello returns the Hello of this protocol version.
func NewHello(siteID string) *Hello {
	return &Hello{ProtocolVersion: ProtocolVersion, SiteID: siteID, CanMove: true}
}

// Spare replaces Hello as the first message of a spare connection. The site sends Hello on it when
// its session with the node Primary ends, and so changes nodes without a handshake.
type Spare struct {
	Primary units.NodeID
}

// Takeover tells a site, on its spare connection, that the cluster has lost its primary node.
type Takeover struct{}

// CloseNotice precedes the close of a connection by a controller that keeps running. Without it, a close shows
// that the controller has stopped (D3).
type CloseNotice struct {
	// HasMoved means that another node has answered a report of the site, which is therefore not disconnected.
	HasMoved bool
	// HasStopped means that the controller exits instead. Only a site with an offline timetable sends it (F1).
	HasStopped bool
}

// Report is a live reading. The site sends one after Welcome and then every lease.ReportInterval.
type Report struct {
	Status  Status
	Reading Reading
}

// Backlog carries spooled readings, oldest first. At most one is unconfirmed on a connection (T3).
type Backlog struct {
	Readings []Reading
}

// Welcome is the first message from a node that accepts a site.
type Welcome struct {
	ClusterID lease.ClusterID
	// Epoch is that of Center.
	Epoch uint64
	Node  units.NodeID
	Stamp units.Instant
	// SpareDelay is the least mean delay before each attempt to open a spare connection.
	SpareDelay time.Duration
	// ChannelID, if not zero, identifies the session in datagrams.
	ChannelID uint64
	// Wait is the time for which the node held Hello, which is no part of the round trip.
	Wait time.Duration
}

// Refusal is the last message from a node that closes a connection.
type Refusal struct {
	Reason string
	// IsRevocation means that the site is retired or its key is revoked. No other refusal ends a lease (D2).
	IsRevocation bool
	// IsSpareLimit means that the node has no room for spare connections, so the site opens none for minutes.
	IsSpareLimit bool
}

// Grant delivers a committed envelope.
type Grant struct {
	Stamp    units.Instant
	Envelope lease.Envelope
	// IsRenewal marks a renewal that the next Report may acknowledge instead of a Status.
	IsRenewal bool
	// CancelsLapse makes the site's newest envelope final, even after its lapse. The node knows that no leader exists.
	CancelsLapse bool
	// KeepsFloors lets Envelope lower no floor. The node has no recent evidence that the fleet is not split (E5).
	KeepsFloors bool
}

// Probe asks for a Status at once, as evidence of two-way contact (E5).
type Probe struct {
	Stamp units.Instant
	Token uint64
}

// Confirmation answers a status with AwaitsConfirmation at once. It cancels the lapse of a step up to Version (D2).
type Confirmation struct {
	Version lease.Version
}

// SequenceRange is the closed interval [First, Last] of one boot's readings.
type SequenceRange struct {
	BootID      lease.BootID
	First, Last uint64
}

// AppendRanges appends the identities of readings to ranges, and merges consecutive ones.
func AppendRanges(ranges []SequenceRange, readings []Reading) []SequenceRange {
	for _, reading := range readings {
		ranges = JoinRanges(ranges, SequenceRange{reading.BootID, reading.Sequence, reading.Sequence})
	}
	return ranges
}

// JoinRanges appends added to ranges. A range that continues the last one extends it.
func JoinRanges(ranges []SequenceRange, added ...SequenceRange) []SequenceRange {
	for _, next := range added {
		last := len(ranges) - 1
		if last >= 0 && ranges[last].BootID == next.BootID && ranges[last].Last+1 == next.First {
			ranges[last].Last = next.Last
		} else {
			ranges = append(ranges, next)
		}
	}
	return ranges
}

// Receipt answers each Report at once, and each Backlog when it is saved.
type Receipt struct {
	Stamp units.Instant
	// Saved lists the readings that a majority has saved since the previous Receipt.
	Saved []SequenceRange
	// Dropped lists readings that the node could not save. The site sends them again in a Backlog.
	Dropped []SequenceRange
	// IsIsolated is set if the leader may never see the report. The Receipt then extends no lease (D3).
	IsIsolated bool
}
