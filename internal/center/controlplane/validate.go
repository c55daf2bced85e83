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
