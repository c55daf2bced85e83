package spool

import (
	"fmt"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// segmentLength is the number of records in a full segment: one for each bit of a mask.
	segmentLength = 64
	// nameFormat holds the ordinal, the boot ID, the first sequence number and the format version.
	nameFormat = "%016x-%016x-%016x.v1"
)

// segment describes one file. The record at index i has sequence number firstSequence+i.
type segment struct {
	// ordinal orders segments across boots.
	ordinal       uint64
	bootID        lease.BootID
	firstSequence uint64
	// pending has bit i set if record i is written and unconfirmed.
	pending uint64
}

func (s *segment) formatName() string {
	return fmt.Sprintf(nameFormat, s.ordinal, s.bootID, s.firstSequence)
}

func parseName(name string) (s segment, isValid bool) {
	_, err := fmt.Sscanf(name, nameFormat, &s.ordinal, &s.bootID, &s.firstSequence)
	return s, err == nil && s.formatName() == name
}

// computeMask returns the bits of the records that lie in ranges.
func (s *segment) computeMask(ranges []wire.SequenceRange) uint64 {
	var mask uint64
	for _, r := range ranges {
		first, last := max(r.First, s.firstSequence), min(r.Last, s.firstSequence+segmentLength-1)
		if r.BootID == s.bootID && first <= last {
			mask |= (1<<(last-first+1) - 1) << (first - s.firstSequence)
		}
	}
	return mask
}
