package controlplane

import (
	"fmt"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/units"
)

// maxUnappliedSiteCount bounds the sites that another node may know before this one has applied their addition.
// A record's site index sizes the table of statuses. The site's next report replaces a dropped record.
const maxUnappliedSiteCount = 1 << 17

// decodedRecordCapacity bounds the records that are decoded before they are stored.
const decodedRecordCapacity = 1 << 14

// decodeBatches decodes the records of the first batches, which stay valid until the next call. It leaves out the
// batches and the records whose values no node can have sent (R5).
func (n *Node) decodeBatches(batches []Incoming) (decoded, remaining []Incoming) {
	decoded, buffer, usedCount := batches[:0], n.decodedRecords, 0
	for ; len(batches) > 0 && usedCount <= decodedRecordCapacity/2; batches = batches[1:] {
		incoming := batches[0]
		if batch := incoming.Batch; batch != nil {
			if n.logInvalidInput(incoming.From, session.ValidateEcho(batch.Echo)) {
				continue
			}
			batch.Records = buffer[min(usedCount, len(buffer)):][:0]
			n.decodeRecords(incoming)
			usedCount += len(batch.Records)
		}
		decoded = append(decoded, incoming)
	}
	if size := min(2*usedCount, decodedRecordCapacity); usedCount > len(buffer) && size > len(buffer) {
		n.decodedRecords = make([]contact.StatusRecord, size)
	}
	return decoded, batches
}

func (n *Node) decodeRecords(incoming Incoming) {
	n.streamsMutex.Lock()
	needsFlush, err := n.streams.DecodeBatch(incoming.From, incoming.Batch, incoming.ReceivedAt)
	n.streamsMutex.Unlock()
	n.logInvalidInput(incoming.From, err)
	if needsFlush {
		n.host.RequestFlush()
	}
	n.removeInvalidRecords(incoming.From, incoming.Batch)
}

func (n *Node) removeInvalidRecords(from units.NodeID, batch *contact.Batch) {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	sites := n.State.Sites
	endIndex := units.SiteIndex(len(sites) + maxUnappliedSiteCount)
	validCount := 0
	for index := range batch.Records {
		record := &batch.Records[index]
		if int(record.Site) < len(sites) {
			prefetch.Value(&sites[record.Site].RatedPower)
		}
		if n.logInvalidInput(from, validateRecord(record, endIndex)) {
			continue
		}
		if validCount != index {
			batch.Records[validCount] = *record
		}
		validCount++
	}
	batch.Records = batch.Records[:validCount]
	for index := range batch.Records {
		if record := &batch.Records[index]; int(record.Site) < len(sites) {
			session.LimitRelayedPowers(&record.Status, sites[record.Site].RatedPower)
		}
	}
}

func validateRecord(record *contact.StatusRecord, endIndex units.SiteIndex) error {
	if record.Site >= endIndex {
		return fmt.Errorf("site index %d is outside [0, %d)", record.Site, endIndex)
	}
	return session.ValidateRecord(record)
}

func (n *Node) logInvalidInput(from units.NodeID, err error) (isInvalid bool) {
	if err != nil {
		n.invalidInputLog.Do(func() { n.logger.Warn("dropped an invalid site status", "from", from, "error", err) })
	}
	return err != nil
}
