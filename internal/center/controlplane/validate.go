package controlplane

import (
	"fmt"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// maxUnappliedSiteCount bounds the sites that another node may know before this one has applied their addition.
// A record's site index sizes the table of statuses. The site's next report replaces a dropped record.
const maxUnappliedSiteCount = 1 << 17

// recordsPerHold keeps a hold of stateMutex near 50 µs, because an entry waits for it under the replica's lock.
const recordsPerHold = 256

func (n *Node) removeInvalidRecords(from units.NodeID, batch *contact.Batch) {
	validCount := 0
	for first := 0; first < len(batch.Records); first += recordsPerHold {
		n.stateMutex.RLock()
		siteCount := units.SiteIndex(len(n.State.Sites))
		var ratedPowers [recordsPerHold]units.Watts
		records := batch.Records[first:min(first+recordsPerHold, len(batch.Records))]
		for index := range records {
			if site := records[index].Site; site < siteCount {
				ratedPowers[index] = n.State.GetRatedPower(site)
			}
		}
		n.stateMutex.RUnlock()
		for index := range records {
			record := &records[index]
			if n.logInvalidInput(from, validateRecord(record, siteCount+maxUnappliedSiteCount)) {
				continue
			}
			if record.Site < siteCount {
				session.LimitRelayedPowers(&record.Status, ratedPowers[index])
			}
			if validCount != first+index {
				batch.Records[validCount] = *record
			}
			validCount++
		}
	}
	batch.Records = batch.Records[:validCount]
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
