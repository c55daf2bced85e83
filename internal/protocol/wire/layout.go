package wire

import (
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
)

// CodeVersion is the layout of a version.
func CodeVersion(c *codec.Codec, version *lease.Version) {
	codec.Uint(c, &version.Epoch)
	codec.Uint(c, &version.Index)
}

// CodeAnchor is the layout of an anchor.
func CodeAnchor(c *codec.Codec, anchor *lease.Anchor) {
	codec.Uint(c, &anchor.BootID)
	codec.Uint(c, &anchor.Sequence)
}

// CodeEcho is the layout of an echo.
func CodeEcho(c *codec.Codec, echo *lease.Echo) {
	codec.Int(c, &echo.Stamp)
	codec.Int(c, &echo.ReceivedAt)
}

func codePowerRange(c *codec.Codec, power *lease.PowerRange) {
	codec.Int(c, &power.Min)
	codec.Int(c, &power.Max)
}

// CodeFloors is the layout of a site's floors.
func CodeFloors(c *codec.Codec, floors *lease.Floors) {
	codec.Int(c, &floors.MakerMinimum)
	codec.Int(c, &floors.ClientReserve)
	codec.Int(c, &floors.Share)
	codec.Uint(c, &floors.Accounting)
}

func codeEnvelope(c *codec.Codec, envelope *lease.Envelope) {
	codec.Uint(c, &envelope.ClusterID)
	CodeVersion(c, &envelope.Version)
	CodeAnchor(c, &envelope.Anchor)
	codec.Int(c, &envelope.Duration)
	CodeFloors(c, &envelope.Floors)
	codePowerRange(c, &envelope.Power)
	codec.Int(c, &envelope.Setpoint)
	codePowerRange(c, &envelope.FallbackPower)
	CodeMeterLimits(c, &envelope.Meter)
}

// CodeMeterLimits is the layout of a site's meter limits.
func CodeMeterLimits(c *codec.Codec, limits *lease.MeterLimits) {
	codeMeterLimit(c, &limits.Import)
	codeMeterLimit(c, &limits.Export)
	codeMeterLimit(c, &limits.Demand)
	codeMeterLimit(c, &limits.FallbackDemand)
}

func codeMeterLimit(c *codec.Codec, limit *lease.MeterLimit) {
	codec.Bool(c, &limit.IsSet)
	if limit.IsSet {
		codec.Int(c, &limit.Power)
	} else if c.IsDecoding() {
		limit.Power = 0
	}
}

// CodeReading is the layout of a reading.
func CodeReading(c *codec.Codec, reading *Reading) {
	codec.Uint(c, &reading.BootID)
	codec.Uint(c, &reading.Sequence)
	codec.Int(c, &reading.SiteUnixMilli)
	codec.Int(c, &reading.SampledAt)
	codec.Int(c, &reading.Charge)
	codec.Int(c, &reading.Power)
	codec.Int(c, &reading.Load)
	codec.Uint(c, &reading.MeterEpoch)
	codec.Int(c, &reading.Charged)
	codec.Int(c, &reading.Discharged)
	codec.Uint(c, &reading.Flags)
}

// CodeStatus is the layout of a status.
func CodeStatus(c *codec.Codec, status *Status) {
	CodeAnchor(c, &status.Anchor)
	codec.Uint(c, &status.Sequence)
	CodeEcho(c, &status.Echo)
	codec.Uint(c, &status.ProbeToken)
	CodeVersion(c, &status.Version)
	codec.Uint(c, &status.LeaseSequence)
	codec.Int(c, &status.Setpoint)
	codec.Int(c, &status.LeaseEnd)
	codec.Uint(c, &status.Mode)
	hasFloors := status.InheritedFloors != lease.Floors{}
	if codec.Bool(c, &hasFloors); hasFloors {
		CodeFloors(c, &status.InheritedFloors)
	} else if c.IsDecoding() {
		status.InheritedFloors = lease.Floors{}
	}
	codec.Int(c, &status.Held)
	codec.Int(c, &status.RestLevel)
	codec.Int(c, &status.SampledAt)
	codec.Int(c, &status.SiteUnixMilli)
	codec.Int(c, &status.Charge)
	codec.Int(c, &status.Load)
	codec.Int(c, &status.Power)
	codePowerRange(c, &status.Available)
	codec.Uint(c, &status.Limit)
	codec.Uint(c, &status.Flags)
}

func codeSequenceRange(c *codec.Codec, sequences *SequenceRange) {
	codec.Uint(c, &sequences.BootID)
	codec.Uint(c, &sequences.First)
	codec.Uint(c, &sequences.Last)
}

func (m *Hello) code(c *codec.Codec) {
	codec.Uint(c, &m.ProtocolVersion)
	codec.String(c, &m.SiteID, MaxSiteIDLength)
}

func (m *Standby) code(c *codec.Codec) { codec.Uint(c, &m.Primary) }

func (*Takeover) code(*codec.Codec) {}

func (m *Report) code(c *codec.Codec) {
	CodeStatus(c, &m.Status)
	CodeReading(c, &m.Reading)
}

func (m *Status) code(c *codec.Codec) { CodeStatus(c, m) }

func (m *Backlog) code(c *codec.Codec) { codec.Slice(c, &m.Readings, MaxBacklogReadings, CodeReading) }

func (m *Welcome) code(c *codec.Codec) {
	codec.Uint(c, &m.ClusterID)
	codec.Uint(c, &m.Node)
	codec.Int(c, &m.Stamp)
	codec.Int(c, &m.StandbyDelay)
}

func (m *Refusal) code(c *codec.Codec) { codec.String(c, &m.Reason, MaxFrameSize) }

func (m *Grant) code(c *codec.Codec) {
	codec.Int(c, &m.Stamp)
	codeEnvelope(c, &m.Envelope)
}

func (m *Probe) code(c *codec.Codec) {
	codec.Int(c, &m.Stamp)
	codec.Uint(c, &m.Token)
}

func (m *Receipt) code(c *codec.Codec) {
	codec.Int(c, &m.Stamp)
	codec.Slice(c, &m.Saved, MaxReceiptRanges, codeSequenceRange)
	codec.Slice(c, &m.Dropped, MaxReceiptRanges, codeSequenceRange)
}
