package telemetry

import (
	"bytes"
	"fmt"

	"zephra.example/zephra/internal/protocol/units"
)

// batchHeader starts a log entry. Submissions follow it, each as site index, reading count and rows.
type batchHeader struct {
	// origin is the node that waits for the confirmation of id.
	origin   units.NodeID
	id       uint64
	priority Priority
}

// batch is a validated log entry.
type batch struct {
	batchHeader
	submissions []int64
	records     []storedRecord
}

// batchWriter encodes a log entry.
type batchWriter struct {
	rowWriter
	readingCount int
}

func newBatchWriter(header batchHeader) batchWriter {
	data := appendVarints(nil, formatVersion, int64(header.origin), int64(header.id), int64(header.priority))
	return batchWriter{rowWriter: rowWriter{data: data}}
}

// validateSubmission returns an error for arguments that parseBatch would reject, or that exceed MaxSubmissionSize.
func validateSubmission(site units.SiteIndex, priority Priority, readings []Reading) error {
	if site == fleetIndex || priority >= priorityCount {
		return fmt.Errorf("%w: site index %d or priority %d is out of range", ErrInvalidArgument, site, priority)
	}
	if len(readings) > MaxSubmissionSize {
		return fmt.Errorf("%w: reading count %d exceeds %d", ErrInvalidArgument, len(readings), MaxSubmissionSize)
	}
	for index := range readings {
		if readings[index].Sequence == 0 {
			return fmt.Errorf("%w: reading %d has sequence 0", ErrInvalidArgument, index)
		}
	}
	return nil
}

func (w *batchWriter) appendSubmission(site units.SiteIndex, readings []Reading) {
	w.data = appendVarints(w.data, int64(site), int64(len(readings)))
	for index := range readings {
		w.appendReading(&readings[index])
	}
	w.readingCount += len(readings)
}

func parseBatch(data []byte) (batch, error) {
	if body, hasRecords := bytes.CutPrefix(data, []byte(recordEntryPrefix)); hasRecords {
		return parseRecordBatch(body)
	}
	values, err := parseVersioned(data, 3)
	if err != nil {
		return batch{}, err
	}
	if uint64(values[2]) >= priorityCount {
		return batch{}, fmt.Errorf("%w: batch priority is %d", errMalformed, values[2])
	}
	parsed := batch{batchHeader: batchHeader{units.NodeID(values[0]), uint64(values[1]), Priority(values[2])}, submissions: values[3:]}
	hasZeroSequence := false
	remainingCount := parsed.visitReadings(func(_ units.SiteIndex, reading *Reading) {
		hasZeroSequence = hasZeroSequence || reading.Sequence == 0
	})
	if remainingCount > 0 {
		return batch{}, fmt.Errorf("%w: batch has an invalid submission at value %d", errMalformed, len(values)-remainingCount)
	}
	if hasZeroSequence {
		return batch{}, fmt.Errorf("%w: batch has a reading with sequence 0", errMalformed)
	}
	return parsed, nil
}

// visitReadings calls visit, which must not retain reading, up to the first invalid submission.
// It returns the number of values not consumed.
func (b *batch) visitReadings(visit func(site units.SiteIndex, reading *Reading)) int {
	var current row
	var reading Reading
	values := b.submissions
	for len(values) >= 2 {
		site, readingCount := uint64(values[0]), uint64(values[1])
		if site >= uint64(fleetIndex) || readingCount > uint64(len(values)-2)/columnCount {
			break
		}
		for values = values[2:]; readingCount > 0; readingCount-- {
			current.addDifferences(values)
			values = values[columnCount:]
			reading = current.toReading()
			visit(units.SiteIndex(site), &reading)
		}
	}
	return len(values)
}
