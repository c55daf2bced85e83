package contact

import (
	"math"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/wire"
)

// batchVersion2 is the format of release b11ac84, which has no streams: a batch holds whole records, and a site's next
// report replaces a lost one. A node sends it only to a peer from which it has received it.
const batchVersion2 = 2

// codeVersion2 codes the fields after Batch.ProbeToken.
func (b *Batch) codeVersion2(c *codec.Codec) {
	codec.List(c, 7, &b.version2Records, maxChunkRecordCount, codeVersion2Record)
	codec.Uint(c, 8, &b.SupportedVersion)
	codec.Uint(c, 9, &b.StateHash.Index)
	codec.Uint(c, 10, &b.StateHash.Value)
}

func codeVersion2Record(c *codec.Codec, record *StatusRecord) {
	codec.Uint(c, 1, &record.Site)
	codec.Struct(c, 2, &record.Status, wire.CodeStatus)
	codec.Bool(c, 3, &record.Disconnected)
	codec.Int(c, 4, &record.SampledAt)
	codec.Int(c, 5, &record.ContactAt)
	codec.Int(c, 6, &record.ReceivedAt)
	codec.Uint(c, 7, &record.Closure)
}

// appendVersion2Batches appends next, repeated as often as the records that have changed for peer require.
func (s *Streams) appendVersion2Batches(outgoing []Outgoing, next Outgoing, peer *streamPeer) []Outgoing {
	var records []StatusRecord
	if next.Batch.EchoIncarnation == peer.incarnation {
		records = s.outbox.AppendChanges(nil, &peer.sender.cursor)
	}
	next.Batch.isVersion2 = true
	for start := 0; start == 0 || start < len(records); start += maxChunkRecordCount {
		next.Batch.version2Records = records[start:min(start+maxChunkRecordCount, len(records))]
		outgoing = append(outgoing, next)
		next.Batch.ProbeToken = 0
	}
	return outgoing
}

// convertVersion2 presents a received batch as a current stream. Its sender states no progress, so only the arrival of
// its batches shows whether it serves.
func (b *Batch) convertVersion2() {
	b.Records, b.isStreamCurrent = append(b.Records, b.version2Records...), true
	b.AppliedIndex, b.Part.Watermark = math.MaxUint64, b.Stamp
}
