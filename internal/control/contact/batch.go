package contact

import (
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Batch is one message of the exchange. The instants in Records are on the sender's clock.
type Batch struct {
	Incarnation uint64
	// Stamp and UnixNano are the sender's monotonic and wall clocks.
	Stamp    units.Instant
	UnixNano int64
	// Echo returns the newest Stamp that the sender received from the receiver's EchoIncarnation.
	EchoIncarnation uint64
	Echo            lease.Echo
	// ProbeToken, if not zero, asks the receiver to probe its sites (E5).
	ProbeToken uint64
	Records    []Record
}

const batchFormatVersion = 1

// Code is the batch's wire layout.
func (b *Batch) Code(c *codec.Codec) {
	codec.FormatVersion(c, batchFormatVersion)
	codec.Uint(c, &b.Incarnation)
	codec.Int(c, &b.Stamp)
	codec.Int(c, &b.UnixNano)
	codec.Uint(c, &b.EchoIncarnation)
	wire.CodeEcho(c, &b.Echo)
	codec.Uint(c, &b.ProbeToken)
	codec.Slice(c, &b.Records, maxBatchRecordCount, func(c *codec.Codec, record *Record) {
		codec.Uint(c, &record.Site)
		wire.CodeStatus(c, &record.Status)
		codec.Bool(c, &record.Disconnected)
		codec.Int(c, &record.SampledAt)
		codec.Int(c, &record.ContactAt)
		codec.Int(c, &record.ReceivedAt)
	})
}
