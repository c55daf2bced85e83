package wire

import (
	"time"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
)

// CodeVersion is the layout of a version.
func CodeVersion(c *codec.Codec, version *lease.Version) {
	codec.Uint(c, 1, &version.Epoch)
	codec.Uint(c, 2, &version.Index)
}

// CodeAnchor is the layout of an anchor.
func CodeAnchor(c *codec.Codec, anchor *lease.Anchor) {
	codec.Uint(c, 1, &anchor.BootID)
	codec.Uint(c, 2, &anchor.Sequence)
}

// CodeEcho is the layout of an echo.
func CodeEcho(c *codec.Codec, echo *lease.Echo) {
	codec.Int(c, 1, &echo.Stamp)
	codec.Int(c, 2, &echo.ReceivedAt)
}

func codePowerRange(c *codec.Codec, power *lease.PowerRange) {
	codec.Int(c, 1, &power.Min)
	codec.Int(c, 2, &power.Max)
}

// CodeFloors is the layout of a site's floors.
func CodeFloors(c *codec.Codec, floors *lease.Floors) {
	codec.Int(c, 1, &floors.MakerMinimum)
	codec.Int(c, 2, &floors.ClientReserve)
	codec.Int(c, 3, &floors.Share)
	codec.Uint(c, 4, &floors.Accounting)
	codec.Int(c, 5, &floors.Raise.RegularReserve)
	codec.Int(c, 6, &floors.Raise.Until)
}

// CodeEnvelope is the layout of an envelope.
func CodeEnvelope(c *codec.Codec, envelope *lease.Envelope) {
	codec.Uint(c, 1, &envelope.ClusterID)
	codec.Struct(c, 2, &envelope.Version, CodeVersion)
	codec.Struct(c, 3, &envelope.Anchor, CodeAnchor)
	codec.Int(c, 4, &envelope.Duration)
	codec.Struct(c, 5, &envelope.Floors, CodeFloors)
	codec.Struct(c, 6, &envelope.Power, codePowerRange)
	codec.Int(c, 7, &envelope.Setpoint)
	codec.Struct(c, 8, &envelope.FallbackPower, codePowerRange)
	codec.Struct(c, 9, &envelope.Meter, CodeMeterLimits)
	codeFirstChanges(c, 10, &envelope.Changes)
	codeLaterChanges(c, 11, &envelope.Changes)
	codec.Struct(c, 12, &envelope.Lapse, CodeLapse)
	codec.Bool(c, 15, &envelope.IsIslandLossSaved)
	codec.Struct(c, 20, &envelope.Offline, CodeOfflineTimetable)
	codeAllowance(c, 21, &envelope.Allowance)
}

// codeAllowance codes nothing for nil. Decoding never modifies the previous value, which copies of an envelope share.
func codeAllowance(c *codec.Codec, tag codec.Tag, field **lease.Allowance) {
	if c.IsDecoding() {
		*field = nil
	} else if *field == nil {
		return
	}
	codec.Struct(c, tag, field, func(c *codec.Codec, field **lease.Allowance) {
		isSet := true // An allowance of no power has no other field.
		if codec.Bool(c, 1, &isSet); !isSet {
			return
		}
		if c.IsDecoding() {
			*field = new(lease.Allowance)
		}
		codec.Struct(c, 2, &(*field).Leased, codePowerRange)
		codec.Struct(c, 3, &(*field).Fallback, codePowerRange)
		codeMilliseconds(c, 4, &(*field).End)
	})
}

// CodePowerChange is the layout of an item in a packed list of changes.
func CodePowerChange(c *codec.Codec, change *lease.PowerChange) {
	codeMilliseconds(c, codec.Untagged, &change.Offset)
	codec.Int(c, codec.Untagged, &change.Power)
}

// CodeLapse is the layout of a lapse.
func CodeLapse(c *codec.Codec, lapse *lease.Lapse) {
	codeMilliseconds(c, 1, &lapse.Timeout)
	codec.Struct(c, 2, &lapse.Step, CodeVersion)
	codec.Int(c, 3, &lapse.Setpoints.Initial)
	codeFirstChanges(c, 4, &lapse.Setpoints.Changes)
	codeLaterChanges(c, 5, &lapse.Setpoints.Changes)
}

// codeFirstChanges codes as many changes as every release can decode. Decoding never reuses the memory of changes.
func codeFirstChanges(c *codec.Codec, tag codec.Tag, changes *lease.PowerChanges) {
	if c.IsDecoding() {
		*changes = nil
		codec.PackedList(c, tag, changes, lease.LegacyChangeCount, CodePowerChange)
		return
	}
	first := (*changes)[:min(len(*changes), lease.LegacyChangeCount)]
	codec.PackedList(c, tag, &first, lease.LegacyChangeCount, CodePowerChange)
}

// codeLaterChanges codes the changes that codeFirstChanges has left out.
func codeLaterChanges(c *codec.Codec, tag codec.Tag, changes *lease.PowerChanges) {
	later := (*changes)[min(len(*changes), lease.LegacyChangeCount):]
	codec.PackedList(c, tag, &later, lease.MaxChangeCount-lease.LegacyChangeCount, CodePowerChange)
	if c.IsDecoding() {
		*changes = append(*changes, later...)
	}
}

func codeMilliseconds(c *codec.Codec, tag codec.Tag, duration *time.Duration) {
	milliseconds := duration.Milliseconds()
	codec.Int(c, tag, &milliseconds)
	if c.IsDecoding() {
		*duration = time.Duration(milliseconds) * time.Millisecond
		if duration.Milliseconds() != milliseconds {
			c.Fail("a duration of %d ms is out of range", milliseconds)
		}
	}
}

func codeStatement(c *codec.Codec, statement *Statement) {
	codec.Int(c, 1, &statement.Power.Initial)
	codeFirstChanges(c, 2, &statement.Power.Changes)
	codec.Bool(c, 3, &statement.IsInDoubt)
	codec.Int(c, 4, &statement.PowerAfterLapse.Initial)
	codeFirstChanges(c, 5, &statement.PowerAfterLapse.Changes)
	codeMilliseconds(c, 6, &statement.CommandTimeout)
	codeLaterChanges(c, 7, &statement.Power.Changes)
	codeLaterChanges(c, 8, &statement.PowerAfterLapse.Changes)
}

// CodeMeterLimits is the layout of a site's meter limits.
func CodeMeterLimits(c *codec.Codec, limits *lease.MeterLimits) {
	codec.Struct(c, 1, &limits.Import, CodeMeterLimit)
	codec.Struct(c, 2, &limits.Export, CodeMeterLimit)
	codec.Struct(c, 3, &limits.Demand, CodeMeterLimit)
	codec.Struct(c, 4, &limits.FallbackDemand, CodeMeterLimit)
	codec.Struct(c, 5, &limits.DemandToggles, CodeToggles)
	codec.Int(c, 6, &limits.ToggledDemand)
}

// CodeToggles is the layout of toggles.
func CodeToggles(c *codec.Codec, toggles *lease.Toggles) {
	for index := range toggles {
		codec.Int(c, codec.Tag(index+1), &toggles[index])
	}
}

// CodeMeterLimit is the layout of one meter limit.
func CodeMeterLimit(c *codec.Codec, limit *lease.MeterLimit) {
	codec.Bool(c, 1, &limit.IsSet)
	codec.Int(c, 2, &limit.Power)
}

// CodeReading is the layout of a reading.
func CodeReading(c *codec.Codec, reading *Reading) {
	codec.Uint(c, 1, &reading.BootID)
	codec.Uint(c, 2, &reading.Sequence)
	codec.Int(c, 3, &reading.SiteUnixMilli)
	codec.Int(c, 4, &reading.SampledAt)
	codec.Int(c, 5, &reading.Charge)
	codec.Int(c, 6, &reading.Power)
	codec.Int(c, 7, &reading.Load)
	codec.Uint(c, 8, &reading.MeterEpoch)
	codec.Int(c, 9, &reading.Charged)
	codec.Int(c, 10, &reading.Discharged)
	codec.Uint(c, 11, &reading.Flags)
}

// CodeStatus is the layout of a status.
func CodeStatus(c *codec.Codec, status *Status) {
	codec.Struct(c, 1, &status.Anchor, CodeAnchor)
	codec.Uint(c, 2, &status.Sequence)
	codec.Struct(c, 3, &status.Echo, CodeEcho)
	codec.Uint(c, 4, &status.ProbeToken)
	codec.Struct(c, 5, &status.Version, CodeVersion)
	codec.Uint(c, 6, &status.LeaseSequence)
	codec.Int(c, 7, &status.Setpoint)
	codec.Int(c, 8, &status.LeaseEnd)
	codec.Uint(c, 9, &status.Mode)
	codec.Struct(c, 10, &status.InheritedFloors, CodeFloors)
	codec.Int(c, 11, &status.Held)
	codec.Int(c, 12, &status.RestLevel)
	codec.Int(c, 13, &status.SampledAt)
	codec.Int(c, 14, &status.SiteUnixMilli)
	codec.Int(c, 15, &status.Charge)
	codec.Int(c, 16, &status.Load)
	codec.Int(c, 17, &status.Power)
	codec.Struct(c, 18, &status.Available, codePowerRange)
	codec.Uint(c, 19, &status.Limit)
	codec.Uint(c, 20, &status.Flags)
	codec.Uint(c, 21, &status.Faults)
	codec.Int(c, 22, &status.Capacity)
	codec.Int(c, 23, &status.RatedPower)
	codec.Int(c, 24, &status.Derating)
	codec.Bool(c, 25, &status.HasSolar)
	codec.Int(c, 26, &status.Solar)
	codeMilliseconds(c, 27, &status.AnchorAge)
	codec.Struct(c, 28, &status.Statement, codeStatement)
	codec.Int(c, 29, &status.BackupPower)
	codec.Bool(c, 30, &status.IsUnmetered)
	codec.Int(c, 31, &status.SelfDischarge)
	codec.Int(c, 32, &status.InverterID)
	codec.Bool(c, 33, &status.TogglesDemandLimit)
	codec.Bool(c, 40, &status.AwaitsConfirmation)
	codec.Bool(c, 60, &status.IsRampless)
	codec.Bool(c, 61, &status.MayPredateStart)
	codec.Bool(c, 62, &status.HasAllowance)
	codec.Bool(c, 63, &status.KeepsAllowance)
	codec.Uint(c, 64, &status.RampPercent)
	codec.Bool(c, 70, &status.KeepsFloors)
	codec.Int(c, 71, &status.KeptShareOffset)
	codec.Uint(c, 72, &status.PowerUpdateSeconds)
	codec.Int(c, 73, &status.ChargeDerating)
	codec.Int(c, 74, &status.MeasurementError)
}

func codeSequenceRange(c *codec.Codec, sequences *SequenceRange) {
	codec.Uint(c, codec.Untagged, &sequences.BootID)
	codec.Uint(c, codec.Untagged, &sequences.First)
	codec.Uint(c, codec.Untagged, &sequences.Last)
}

// maxSourceAddressLength holds an IPv6 address with a zone and a port.
const maxSourceAddressLength = 80

// The untagged values of Hello and Refusal are the same in every protocol version, so that a node can tell a site of
// any version why it is refused.
func (m *Hello) code(c *codec.Codec) {
	codec.Uint(c, codec.Untagged, &m.ProtocolVersion)
	codec.String(c, codec.Untagged, &m.SiteID, MaxSiteIDLength)
	codec.Bool(c, 5, &m.CanMove)
	codec.Uint(c, 6, &m.BootID)
	codec.Bool(c, 7, &m.HoldsOfflineTimetable)
	codec.String(c, 8, &m.SourceAddress, maxSourceAddressLength)
	codec.String(c, 9, &m.Controller.SoftwareVersion, MaxSoftwareVersionLength)
	codec.Uint(c, 10, &m.Controller.CertificateExpiry)
	codec.Uint(c, 11, &m.Controller.AuthorityGeneration)
}

func (m *Spare) code(c *codec.Codec) { codec.Uint(c, 1, &m.Primary) }

func (*Takeover) code(*codec.Codec) {}

func (m *CloseNotice) code(c *codec.Codec) {
	codec.Bool(c, 1, &m.HasMoved)
	codec.Bool(c, 2, &m.HasStopped)
}

func (m *Report) code(c *codec.Codec) {
	codec.Struct(c, 1, &m.Status, CodeStatus)
	codec.Struct(c, 2, &m.Reading, CodeReading)
}

func (m *Status) code(c *codec.Codec) { CodeStatus(c, m) }

func (m *Backlog) code(c *codec.Codec) {
	codec.List(c, 1, &m.Readings, MaxBacklogReadings, CodeReading)
}

func (m *Welcome) code(c *codec.Codec) {
	codec.Uint(c, 1, &m.ClusterID)
	codec.Uint(c, 2, &m.Node)
	codec.Int(c, 3, &m.Stamp)
	codec.Int(c, 4, &m.SpareDelay)
	codec.Uint(c, 5, &m.ChannelID)
	codec.Int(c, 10, &m.Wait)
	codec.Uint(c, 12, &m.Epoch)
}

func (m *Refusal) code(c *codec.Codec) {
	codec.String(c, codec.Untagged, &m.Reason, MaxFrameSize)
	codec.Bool(c, 1, &m.IsRevocation)
	codec.Bool(c, 2, &m.IsSpareLimit)
}

func (m *Grant) code(c *codec.Codec) {
	codec.Int(c, 1, &m.Stamp)
	codec.Struct(c, 2, &m.Envelope, CodeEnvelope)
	codec.Bool(c, 3, &m.IsRenewal)
	codec.Bool(c, 4, &m.CancelsLapse)
	codec.Bool(c, 5, &m.KeepsFloors)
}

func (m *Probe) code(c *codec.Codec) {
	codec.Int(c, 1, &m.Stamp)
	codec.Uint(c, 2, &m.Token)
}

func (m *Confirmation) code(c *codec.Codec) { codec.Struct(c, 1, &m.Version, CodeVersion) }

func (m *Receipt) code(c *codec.Codec) {
	codec.Int(c, 1, &m.Stamp)
	codec.PackedList(c, 2, &m.Saved, MaxReceiptRanges, codeSequenceRange)
	codec.PackedList(c, 3, &m.Dropped, MaxReceiptRanges, codeSequenceRange)
	codec.Bool(c, 9, &m.IsIsolated)
}
