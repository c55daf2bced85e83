package contact

import (
	"time"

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
	// CalendarUnixNano is the sender's calendar time without accepted steps, or 0. IsCalendarSource marks the leader's.
	CalendarUnixNano int64
	IsCalendarSource bool
	// DeferredStep is the step back that the sender's calendar time does not close during a call.
	DeferredStep time.Duration
	// Echo returns the newest Stamp that the sender received from the receiver's EchoIncarnation.
	EchoIncarnation uint64
	Echo            lease.Echo
	// ProbeToken, if not zero, asks the receiver to probe its sites (E5).
	ProbeToken uint64
	// SiteProbe asks the receiver to probe only some sites. An earlier release ignores it.
	SiteProbe SiteProbe
	// SupportedVersion is the highest cluster version that the sender can apply, and StateHash its newest hash (R4).
	SupportedVersion uint32
	StateHash        StateHash
	// AppliedIndex is the log index up to which the sender has passed envelopes to its sessions.
	AppliedIndex uint64
	// ConfirmsSteps is set if the sender reports AppliedIndex as soon as it has passed on a new setpoint.
	ConfirmsSteps bool
	IsLeading     bool
	// IsOverloaded asks the nodes that forward requests to a leader to shed them too.
	IsOverloaded bool
	// Request asks for the receiver's records, and Part carries the sender's.
	Request StreamRequest
	Part    StreamPart

	// Streams.DecodeBatch sets Records, and isStreamCurrent if no record that the sender had sent is missing.
	Records         []StatusRecord
	isStreamCurrent bool
}

// SiteProbe is a probe for the listed sites of one node. It is empty if Token is zero.
type SiteProbe struct {
	Token uint64
	Sites []units.SiteIndex
}

// SiteProbes holds the SiteProbe of each node that has one.
type SiteProbes map[units.NodeID]SiteProbe

const (
	batchFormatVersion = 3
	// maxProbedSiteCount is the size of the largest fleet.
	maxProbedSiteCount = 1_000_000
)

// Code is the batch's wire layout. A decoded batch shares memory with its encoding.
func (b *Batch) Code(c *codec.Codec) {
	codec.FormatVersion(c, batchFormatVersion)
	codec.Uint(c, 1, &b.Incarnation)
	codec.Int(c, 2, &b.Stamp)
	codec.Int(c, 3, &b.UnixNano)
	codec.Uint(c, 4, &b.EchoIncarnation)
	codec.Struct(c, 5, &b.Echo, wire.CodeEcho)
	codec.Uint(c, 6, &b.ProbeToken)
	codec.Uint(c, 7, &b.SupportedVersion)
	codec.Uint(c, 8, &b.StateHash.Index)
	codec.Uint(c, 9, &b.StateHash.Value)
	codec.Int(c, 10, &b.CalendarUnixNano)
	codec.Bool(c, 11, &b.IsCalendarSource)
	codec.Uint(c, 12, &b.AppliedIndex)
	codec.Bool(c, 13, &b.IsLeading)
	codec.Struct(c, 14, &b.Request, codeRequest)
	codec.Struct(c, 15, &b.Part, codePart)
	codec.Int(c, 16, &b.DeferredStep)
	codec.Bool(c, 17, &b.IsOverloaded)
	codec.Struct(c, 18, &b.SiteProbe, codeSiteProbe)
	codec.Bool(c, 19, &b.ConfirmsSteps)
}

func codeSiteProbe(c *codec.Codec, probe *SiteProbe) {
	codec.Uint(c, 1, &probe.Token)
	codec.PackedList(c, 2, &probe.Sites, maxProbedSiteCount, func(c *codec.Codec, site *units.SiteIndex) {
		codec.Uint(c, codec.Untagged, site)
	})
}

func codeRequest(c *codec.Codec, request *StreamRequest) {
	codec.Uint(c, 1, &request.ID)
	codec.Bool(c, 2, &request.IsActive)
	codec.Uint(c, 3, &request.ChunkCount)
}

func codePart(c *codec.Codec, part *StreamPart) {
	codec.Uint(c, 1, &part.ID)
	codec.Int(c, 2, &part.StartedAt)
	codec.Uint(c, 3, &part.ChunkCount)
	codec.Uint(c, 4, &part.InitialChunkCount)
	codec.Bytes(c, 5, &part.Chunk)
	codec.Int(c, 6, &part.Watermark)
	codec.Uint(c, 7, &part.WithheldCount)
}
