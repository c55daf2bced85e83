package contact

import (
	"slices"
	"time"
)

// See journal/overload-recovery.md.
const (
	// maxAcknowledgementDelay is the wait of records in a voter from which their sites' leases are at risk. After two
	// such waits in a row, a node sends only as many as the voter takes in targetAcknowledgementDelay.
	maxAcknowledgementDelay    = 5 * time.Second
	targetAcknowledgementDelay = 4 * time.Second
	// minControlledSlotCount is the size below which the records of a node overload no voter.
	minControlledSlotCount = 1024
	// readmissionTime is the time in which a voter that keeps up gets the records of all withheld sites again.
	readmissionTime = 15 * time.Second
)

// flowControl bounds the records that wait in a slow voter. Their delay would otherwise grow until none renews a lease.
type flowControl struct {
	// chunkSizes holds the record count of each chunk that the voter has yet to decode, oldest first.
	chunkSizes []int
	// withheldCount is the number of the last slots of the Outbox whose records are not sent, so that their sites are
	// silent. sentSlotCount is the number of the other slots at the newest call of listDueSlots.
	withheldCount, sentSlotCount int
	// previousDelay is that of the previous acknowledgement, or zero if it caused a reduction.
	previousDelay time.Duration
}

// isWindowFull takes the number of chunks that the voter has yet to decode.
func (f *flowControl) isWindowFull(chunkCount uint64) bool {
	recordCount := 0
	f.chunkSizes = slices.Delete(f.chunkSizes, 0, len(f.chunkSizes)-int(min(chunkCount, uint64(len(f.chunkSizes)))))
	for _, size := range f.chunkSizes {
		recordCount += size
	}
	return recordCount >= maxChunkRecordCount && f.sentSlotCount >= minControlledSlotCount
}

// recordAcknowledgement takes the time since the previous call, after which the voter has decoded all that was sent
// before that.
func (f *flowControl) recordAcknowledgement(delay time.Duration) {
	switch sentCount := time.Duration(f.sentSlotCount); {
	case min(delay, f.previousDelay) > maxAcknowledgementDelay && sentCount >= minControlledSlotCount:
		f.withheldCount += int(sentCount - sentCount*targetAcknowledgementDelay/min(delay, f.previousDelay))
		delay = 0
	case delay < targetAcknowledgementDelay/2:
		readmittedCount := (sentCount + time.Duration(f.withheldCount)) * delay / readmissionTime
		f.withheldCount = max(f.withheldCount-int(readmittedCount), 0)
	}
	f.previousDelay = delay
}

// listDueSlots is Outbox.listChanges without the withheld slots.
func (f *flowControl) listDueSlots(outbox *Outbox, cursor *uint64) []int {
	slots, previousCount := outbox.listChanges(cursor), f.sentSlotCount
	f.sentSlotCount = len(outbox.entries) - f.withheldCount
	end, _ := slices.BinarySearch(slots, min(previousCount, f.sentSlotCount))
	slots = slots[:end]
	for slot := previousCount; slot < f.sentSlotCount; slot++ { // It is new, or its changes were withheld.
		slots = append(slots, slot)
	}
	return slots
}
