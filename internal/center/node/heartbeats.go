package node

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// batchSummary holds the fields of a batch whose change may not wait for the next heartbeat.
type batchSummary struct {
	echoIncarnation, appliedIndex, requestID, partID uint64
	isLeading                                        bool
}

// heartbeatFilter holds the summary of the newest batch to each node since the last heartbeat. Sites' answers cause up to
// 100 flushes a second, which only the leader needs, and each batch wakes two threads. See journal/center-wakeups.md.
type heartbeatFilter map[units.NodeID]batchSummary

// admitBatch reports whether outgoing has any news for its receiver.
func (f heartbeatFilter) admitBatch(outgoing *contact.Outgoing) bool {
	batch := &outgoing.Batch
	previous, exists := f[outgoing.To]
	summary := batchSummary{batch.EchoIncarnation, batch.AppliedIndex, batch.Request.ID, batch.Part.ID, batch.IsLeading}
	f[outgoing.To] = summary
	return !exists || summary != previous || len(batch.Part.Chunk) > 0 || batch.ProbeToken != 0 ||
		batch.SiteProbe.Token != 0
}
