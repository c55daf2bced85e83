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
	// CalendarUnixNano is the sender's calendar time without accepted steps, or 0. IsSteering marks the leader's.
	CalendarUnixNano int64
	IsSteering       bool
	// Echo returns the newest Stamp that the sender received from the receiver's EchoIncarnation.
	EchoIncarnation uint64
	Echo            lease.Echo
	// ProbeToken, if not zero, asks the receiver to probe its sites (E5).
	ProbeToken uint64
	Records    []StatusRecord
	// SupportedVersion is the highest cluster version that the sender can apply, and StateHash its newest hash (R4).
	SupportedVersion uint32
	StateHash        StateHash
}

const (
	batchFormatVersion = 2
	// typicalRecordSize is a little above the usual size of an encoded record, in bytes.
	typicalRecordSize = 224
)

// Code is the batch's wire layout.
func (b *Batch) Code(c *codec.Codec) {
	b.codeHeader(c)
	b.codeRecords(c)
	b.codeTrailer(c)
}

// EncodeBatches returns the parts of the encoding of each batch from Exchange.Publish.
// Batches that share their records also share that part.
func EncodeBatches(outgoing []Outgoing) [][3][]byte {
	payloads, encodedRecords := make([][3][]byte, len(outgoing)), map[*StatusRecord][]byte{}
	for index := range outgoing {
		batch := &outgoing[index].Batch
		var records []byte
		if count := len(batch.Records); count > 0 {
			first := &batch.Records[0]
			if encodedRecords[first] == nil {
				encodedRecords[first] = codec.Append(make([]byte, 0, count*typicalRecordSize), batch.codeRecords)
			}
			records = encodedRecords[first]
		}
		header := codec.Append(make([]byte, 0, 128), batch.codeHeader)
		payloads[index] = [3][]byte{header, records, codec.Append(header[len(header):], batch.codeTrailer)}
	}
	return payloads
}

func (b *Batch) codeHeader(c *codec.Codec) {
	codec.FormatVersion(c, batchFormatVersion)
	codec.Uint(c, 1, &b.Incarnation)
	codec.Int(c, 2, &b.Stamp)
	codec.Int(c, 3, &b.UnixNano)
	codec.Uint(c, 4, &b.EchoIncarnation)
	codec.Struct(c, 5, &b.Echo, wire.CodeEcho)
	codec.Uint(c, 6, &b.ProbeToken)
}

func (b *Batch) codeRecords(c *codec.Codec) {
	codec.List(c, 7, &b.Records, maxBatchRecordCount, codeRecord)
}

func (b *Batch) codeTrailer(c *codec.Codec) {
	codec.Uint(c, 8, &b.SupportedVersion)
	codec.Uint(c, 9, &b.StateHash.Index)
	codec.Uint(c, 10, &b.StateHash.Value)
	codec.Int(c, 20, &b.CalendarUnixNano)
	codec.Bool(c, 21, &b.IsSteering)
}

func codeRecord(c *codec.Codec, record *StatusRecord) {
	codec.Uint(c, 1, &record.Site)
	codec.Struct(c, 2, &record.Status, wire.CodeStatus)
	codec.Bool(c, 3, &record.Disconnected)
	codec.Int(c, 4, &record.SampledAt)
	codec.Int(c, 5, &record.ContactAt)
	codec.Int(c, 6, &record.ReceivedAt)
	codec.Uint(c, 7, &record.Closure)
	codec.Int(c, 8, &record.driftMargin)
	codec.Int(c, 12, &record.EchoDelay)
	codec.Bool(c, 13, &record.IsUndated)
	codec.Bool(c, 14, &record.Meter.IsValid)
	codec.Uint(c, 15, &record.Meter.Epoch)
	codec.Int(c, 16, &record.Meter.Energy)
}
