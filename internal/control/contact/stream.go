package contact

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	maxChunkRecordCount = 4096
	// typicalRecordSize is in bytes.
	typicalRecordSize = 24
	// prefetchDistance is the number of records by which a prefetch precedes its use.
	prefetchDistance = 4
	// maxEarlyChunkCount bounds the chunks that wait for an earlier one.
	maxEarlyChunkCount = 64
	// A voter that has not acknowledged a chunk within maxChunkAge gets changes only every throttledInterval, and
	// none while maxChunkRecordCount records wait for it.
	maxChunkAge       = 500 * time.Millisecond
	throttledInterval = lease.ReportInterval / 2
)

// StreamRequest is a voter's request for a node's records. A new ID asks for all of them again.
type StreamRequest struct {
	ID       uint64
	IsActive bool
	// ChunkCount is the number of chunks that the voter has decoded.
	ChunkCount uint64
}

// StreamPart is a node's answer to the request with the same ID.
type StreamPart struct {
	ID uint64
	// StartedAt tells two answers to one request apart, because their chunks do not fit together.
	StartedAt units.Instant
	// ChunkCount is the number of chunks so far, including Chunk. The first InitialChunkCount hold every record.
	ChunkCount, InitialChunkCount uint64
	// Chunk holds encoded records, or is empty.
	Chunk []byte
	// Watermark is that of the sender's Outbox when the first ChunkCount chunks held all of its records.
	Watermark units.Instant
	// WithheldCount is the number of sites whose records the sender omits, because the voter cannot take them all.
	WithheldCount uint64
}

// Streams carries the records of an Outbox to the voters that ask for them, and decodes those of other nodes.
// Batches may be lost, repeated or reordered. Only FillBatches reads the Outbox.
type Streams struct {
	outbox      *Outbox
	incarnation uint64
	peers       map[units.NodeID]*streamPeer
	// lastID is at least the streamPeer.lastID of every peer that was removed.
	lastID uint64
}

// NewStreams returns the streams of the node that owns exchange.
func NewStreams(exchange *Exchange, outbox *Outbox) *Streams {
	return &Streams{outbox: outbox, incarnation: exchange.incarnation, peers: map[units.NodeID]*streamPeer{}}
}

type streamPeer struct {
	incarnation uint64
	// lastID is that of the newest request to the node.
	lastID   uint64
	sender   streamSender
	receiver streamReceiver
}

type streamSender struct {
	request StreamRequest
	// part is the state after the newest chunk.
	part   StreamPart
	coder  recordCoder
	cursor uint64
	// awaitedCount is the number of chunks at awaitedAt. sentAt is the time of the newest read of the Outbox.
	awaitedCount      uint64
	awaitedAt, sentAt units.Instant
	flow              flowControl
}

type streamReceiver struct {
	request   StreamRequest
	startedAt units.Instant
	coder     recordCoder
	// earlyChunks holds, by ChunkCount, those that follow a missing one. gapAt is when that was first missed, or 0.
	earlyChunks map[uint64][]byte
	gapAt       units.Instant
}

// AddPeer lets DecodeBatch for node run concurrently with that for other nodes, until the next FillBatches.
func (s *Streams) AddPeer(node units.NodeID) { s.getPeer(node) }

func (s *Streams) getPeer(node units.NodeID) *streamPeer {
	if s.peers[node] == nil {
		s.peers[node] = &streamPeer{lastID: s.lastID}
	}
	return s.peers[node]
}

func (p *streamPeer) restartReceiver(isActive bool) {
	p.lastID++
	p.receiver = streamReceiver{request: StreamRequest{ID: p.lastID, IsActive: isActive}}
}

// FillBatches adds this node's requests and changed records to the result of Exchange.Publish.
func (s *Streams) FillBatches(heartbeats []Outgoing) (outgoing []Outgoing) {
	maps.DeleteFunc(s.peers, func(node units.NodeID, peer *streamPeer) bool {
		s.lastID = max(s.lastID, peer.lastID)
		return !slices.ContainsFunc(heartbeats, func(heartbeat Outgoing) bool { return heartbeat.To == node })
	})
	for _, next := range heartbeats {
		peer, batch := s.getPeer(next.To), &next.Batch
		if peer.receiver.request.IsActive != batch.Request.IsActive {
			peer.restartReceiver(batch.Request.IsActive)
		}
		batch.Request = peer.receiver.request
		// A voter can date records only by an echo of its own stamp.
		if !peer.sender.request.IsActive || batch.EchoIncarnation != peer.incarnation {
			outgoing = append(outgoing, next)
			continue
		}
		for _, batch.Part = range peer.sender.encodeChanges(s.outbox, batch.Stamp) {
			outgoing = append(outgoing, next)
			batch.ProbeToken, batch.SiteProbe = 0, SiteProbe{}
		}
	}
	return outgoing
}

// encodeChanges returns at least one part.
func (s *streamSender) encodeChanges(outbox *Outbox, now units.Instant) (parts []StreamPart) {
	isAcknowledged := s.request.ChunkCount >= s.awaitedCount
	isWindowFull := s.flow.isWindowFull(s.part.ChunkCount - s.request.ChunkCount)
	if !isAcknowledged && now.Sub(s.awaitedAt) > maxChunkAge &&
		(now.Sub(s.sentAt) < throttledInterval || isWindowFull) {
		return []StreamPart{s.part}
	}
	if isAcknowledged && s.part.ID != 0 {
		s.flow.recordAcknowledgement(now.Sub(s.awaitedAt))
	}
	var chunks [][]byte
	for slots := range slices.Chunk(s.flow.listDueSlots(outbox, &s.cursor), maxChunkRecordCount) {
		chunk := make([]byte, 0, typicalRecordSize*len(slots))
		for index, slot := range slots {
			if index+prefetchDistance < len(slots) {
				prefetch.Value(outbox.entries[slots[index+prefetchDistance]])
				s.coder.prefetchBase(slots[index+prefetchDistance])
			}
			chunk = s.coder.appendRecord(chunk, slot, &outbox.entries[slot].record, now)
		}
		chunks, s.flow.chunkSizes = append(chunks, chunk), append(s.flow.chunkSizes, len(slots))
	}
	if s.part.ID == 0 {
		s.part = StreamPart{ID: s.request.ID, StartedAt: now, InitialChunkCount: uint64(len(chunks))}
	}
	s.part.WithheldCount = uint64(s.flow.withheldCount)
	for index, chunk := range chunks {
		s.part.ChunkCount++
		parts = append(parts, s.part)
		parts[index].Chunk = chunk
	}
	s.sentAt = now
	if isAcknowledged {
		s.awaitedCount, s.awaitedAt = s.part.ChunkCount, now
	}
	s.part.Watermark = outbox.GetWatermark()
	if len(parts) == 0 {
		return []StreamPart{s.part}
	}
	parts[len(parts)-1].Watermark = s.part.Watermark
	return parts
}

// DecodeBatch appends to the Records of a batch that arrived at now, and notes its request.
// needsFlush is true if a stream starts, so that the next batch should not wait.
func (s *Streams) DecodeBatch(from units.NodeID, batch *Batch, now units.Instant) (needsFlush bool, err error) {
	batch.isStreamCurrent = false
	peer := s.getPeer(from)
	if peer.incarnation != batch.Incarnation {
		peer.incarnation, peer.sender, needsFlush = batch.Incarnation, streamSender{}, true
		peer.restartReceiver(peer.receiver.request.IsActive)
	}
	switch request := &peer.sender.request; {
	case batch.Request.ID > request.ID:
		peer.sender, needsFlush = streamSender{request: batch.Request}, true
	case batch.Request.ID == request.ID:
		request.ChunkCount = max(request.ChunkCount, batch.Request.ChunkCount)
	}
	request := peer.receiver.request
	if !request.IsActive || batch.Part.ID != request.ID || batch.EchoIncarnation != s.incarnation {
		return needsFlush, nil
	}
	isBroken, err := peer.receiver.decodePart(batch, now)
	if isBroken {
		peer.restartReceiver(true)
	}
	return needsFlush || isBroken, err
}

// decodePart reports whether the stream must start again.
func (r *streamReceiver) decodePart(batch *Batch, now units.Instant) (isBroken bool, err error) {
	part, decodedCount := &batch.Part, &r.request.ChunkCount
	if r.earlyChunks == nil {
		r.startedAt, r.earlyChunks = part.StartedAt, map[uint64][]byte{}
	}
	if part.StartedAt != r.startedAt {
		return true, nil
	}
	if len(part.Chunk) > 0 && part.ChunkCount > *decodedCount {
		r.earlyChunks[part.ChunkCount] = part.Chunk
	}
	for r.earlyChunks[*decodedCount+1] != nil {
		*decodedCount++
		batch.Records, err = r.coder.decodeChunk(batch.Records, r.earlyChunks[*decodedCount])
		if err != nil {
			return true, fmt.Errorf("decode chunk %d: %w", *decodedCount, err)
		}
		delete(r.earlyChunks, *decodedCount)
		r.gapAt = 0
	}
	batch.isStreamCurrent = *decodedCount >= max(part.ChunkCount, part.InitialChunkCount)
	if *decodedCount < part.ChunkCount && r.gapAt == 0 {
		r.gapAt = now
	}
	// A chunk that is still missing after a whole round trip is taken to be lost.
	return r.gapAt != 0 && batch.Echo.Stamp > r.gapAt || len(r.earlyChunks) > maxEarlyChunkCount, nil
}
