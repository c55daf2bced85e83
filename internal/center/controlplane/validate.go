package controlplane

import (
	"fmt"
	"slices"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// maxUnappliedSiteCount bounds the sites that another node may know before this one has applied their addition.
// A record's site index sizes the table of statuses. The site's next report replaces a dropped record.
const maxUnappliedSiteCount = 1 << 17

// decodeBatches decodes the records of batches, and removes the batches and the records whose values no node can have
// sent (R5).
func (n *Node) decodeBatches(batches []Incoming) []Incoming {
	return slices.DeleteFunc(batches, func(incoming Incoming) bool {
		if incoming.Batch == nil {
			return false
		}
		if n.logInvalidInput(incoming.From, session.ValidateEcho(incoming.Batch.Echo)) {
			return true
		}
		needsFlush, err := n.streams.DecodeBatch(incoming.From, incoming.Batch, incoming.ReceivedAt)
		n.logInvalidInput(incoming.From, err)
		if needsFlush {
			n.host.RequestFlush()
		}
		n.removeInvalidRecords(incoming.From, incoming.Batch)
		return false
	})
}

func (n *Node) removeInvalidRecords(from units.NodeID, batch *contact.Batch) {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	sites := n.State.Sites
	endIndex := units.SiteIndex(len(sites) + maxUnappliedSiteCount)
	batch.Records = slices.DeleteFunc(batch.Records, func(record contact.StatusRecord) bool {
		return n.logInvalidInput(from, validateRecord(&record, endIndex))
	})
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
