package controlplane

import (
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// A group of batches is decoded before it is stored, and gets at least one turn of the lock. It has at most
	// minGroupLimit records, or 1/groupDivisor of the fleet, which are the reports of 0.5 s. With fewer, statuses that
	// take turns with long rounds stay late. See journal/million-on-several-machines.md.
	minGroupLimit = 1 << 16
	groupDivisor  = 4
	// recordsPerDecoder is the number of records, about 0.5 ms of work, that is worth a goroutine.
	recordsPerDecoder = 700
)

// decodeBatches decodes the records of the first batches, which stay valid until the next call. It leaves out the
// batches and the records whose values no node can have sent (R5). It needs no lock of the replica.
func (n *Node) decodeBatches(batches []Incoming) (decoded, remaining []Incoming) {
	n.stateMutex.RLock()
	limit := max(minGroupLimit, len(n.State.Sites)/groupDivisor)
	n.stateMutex.RUnlock()
	var counts []int
	recordCount := 0
	for decoded = batches[:0]; len(batches) > 0 && recordCount < limit; batches = batches[1:] {
		incoming, count := batches[0], 0
		if batch := incoming.Batch; batch != nil {
			if n.logInvalidInput(incoming.From, session.ValidateEcho(batch.Echo)) {
				continue
			}
			count = contact.CountRecords(batch.Part.Chunk)
		}
		decoded, counts, recordCount = append(decoded, incoming), append(counts, count), recordCount+count
	}
	// With a buffer for each chunk, those of a backlog took more memory than the table of all statuses.
	// See journal/leader-takeover.md.
	if len(n.decodedRecords) < recordCount {
		n.decodedRecords = make([]contact.StatusRecord, max(recordCount, min(4*recordCount, limit*17/16)))
	}
	buffer := n.decodedRecords
	for index, count := range counts {
		if batch := decoded[index].Batch; batch != nil {
			batch.Records, buffer = buffer[:0:count], buffer[count:]
		}
	}
	n.decodeGroup(groupBySender(decoded), recordCount)
	return decoded, batches
}

// decodeGroup leaves processors to the planner and the log, unless the group is a backlog.
func (n *Node) decodeGroup(senders [][]Incoming, recordCount int) {
	n.streamsMutex.Lock()
	defer n.streamsMutex.Unlock()
	for _, batches := range senders {
		n.streams.AddPeer(batches[0].From)
	}
	workerCount := recordCount / recordsPerDecoder
	if recordCount < minGroupLimit {
		workerCount = min(workerCount, parallel.CountHalfOfProcessors()+1)
	}
	parallel.RunParts(len(senders), 1, workerCount, func(index, _ int) { n.decodeRecords(senders[index]) })
}

// groupBySender returns the batches of each node, which must be decoded in order. It leaves out the resets of
// connections.
func groupBySender(batches []Incoming) (senders [][]Incoming) {
	positions := map[units.NodeID]int{}
	for _, incoming := range batches {
		if incoming.Batch == nil {
			continue
		}
		if _, exists := positions[incoming.From]; !exists {
			positions[incoming.From], senders = len(senders), append(senders, nil)
		}
		position := positions[incoming.From]
		senders[position] = append(senders[position], incoming)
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
