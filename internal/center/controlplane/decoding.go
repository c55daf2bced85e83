package controlplane

import (
	"sync"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxDecodedRecordCount bounds the records that are decoded before they are stored. It covers all sites of three
	// gateways, so that a new leader decodes their first chunks in parallel.
	maxDecodedRecordCount = 1 << 16
	// minParallelByteCount is the size of one sender's chunks, about 700 records, that is worth a goroutine.
	minParallelByteCount = 16 << 10
)

// recordBuffers holds a *[]contact.StatusRecord for each chunk of a recent backlog. Without it, a backlog would make half
// of the leader's garbage. See journal/million-sites.md.
var recordBuffers = sync.Pool{New: func() any { return new([]contact.StatusRecord) }}

// senderBatches holds the batches of one node, which must be decoded in order.
type senderBatches struct {
	batches   []Incoming
	byteCount int
}

// decodeBatches decodes the records of the first batches, which stay valid until the next call. It leaves out the
// batches and the records whose values no node can have sent (R5). It needs no lock of the replica.
func (n *Node) decodeBatches(batches []Incoming) (decoded, remaining []Incoming) {
	for _, buffer := range n.decodedRecords {
		recordBuffers.Put(buffer)
	}
	decoded, n.decodedRecords = batches[:0], nil
	var chunked []*contact.Batch
	for recordCount := 0; len(batches) > 0 && recordCount < maxDecodedRecordCount; batches = batches[1:] {
		incoming := batches[0]
		if batch := incoming.Batch; batch != nil {
			if n.logInvalidInput(incoming.From, session.ValidateEcho(batch.Echo)) {
				continue
			}
			batch.Records, recordCount = nil, recordCount+contact.EstimateRecordCount(batch.Part.Chunk)
			if len(batch.Part.Chunk) > 0 {
				buffer, _ := recordBuffers.Get().(*[]contact.StatusRecord)
				batch.Records, chunked, n.decodedRecords = (*buffer)[:0], append(
					chunked,
					batch,
				), append(
					n.decodedRecords,
					buffer,
				)
			}
		}
		decoded = append(decoded, incoming)
	}
	n.streamsMutex.Lock()
	defer n.streamsMutex.Unlock()
	senders := groupBySender(decoded)
	for _, sender := range senders {
		n.streams.AddPeer(sender.batches[0].From)
	}
	var decoders sync.WaitGroup
	for index, sender := range senders {
		if sender.byteCount >= minParallelByteCount && index < len(senders)-1 {
			decoders.Go(func() { n.decodeRecords(sender.batches) })
		} else {
			n.decodeRecords(sender.batches)
		}
	}
	decoders.Wait()
	for index, batch := range chunked {
		*n.decodedRecords[index] = batch.Records
	}
	return decoded, batches
}

// groupBySender leaves out the resets of connections.
func groupBySender(batches []Incoming) (senders []senderBatches) {
	positions := map[units.NodeID]int{}
	for _, incoming := range batches {
		if incoming.Batch == nil {
			continue
		}
		if _, exists := positions[incoming.From]; !exists {
			positions[incoming.From], senders = len(senders), append(senders, senderBatches{})
		}
		sender := &senders[positions[incoming.From]]
		sender.batches = append(sender.batches, incoming)
		sender.byteCount += len(incoming.Batch.Part.Chunk)
	}
	return senders
}

func (n *Node) decodeRecords(batches []Incoming) {
	for _, incoming := range batches {
		needsFlush, err := n.streams.DecodeBatch(incoming.From, incoming.Batch, incoming.ReceivedAt)
		n.logInvalidInput(incoming.From, err)
		if needsFlush {
			n.host.RequestFlush()
		}
		n.removeInvalidRecords(incoming.From, incoming.Batch)
	}
}
