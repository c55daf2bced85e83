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

// removeInvalidInput removes the batches and the records whose values no node can have sent (R5).
func (n *Node) removeInvalidInput(batches []Incoming) []Incoming {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	sites := n.State.Sites
	endIndex := units.SiteIndex(len(sites) + maxUnappliedSiteCount)
	return slices.DeleteFunc(batches, func(incoming Incoming) bool {
		batch := incoming.Batch
		if batch == nil {
			return false
		}
		batch.Records = slices.DeleteFunc(batch.Records, func(record contact.StatusRecord) bool {
			return n.logInvalidInput(incoming.From, validateRecord(&record, endIndex))
		})
		for index := range batch.Records {
			if record := &batch.Records[index]; int(record.Site) < len(sites) {
				session.LimitRelayedPowers(&record.Status, sites[record.Site].RatedPower)
			}
		}
		return n.logInvalidInput(incoming.From, session.ValidateEcho(batch.Echo))
	})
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
