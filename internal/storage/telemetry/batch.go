package telemetry

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
)

// compactVersion is the version of log entries that hold compact rows. A node writes it only once every voter can
// apply it (R4), and formatVersion until then.
const compactVersion = 2

// adjustmentVersion is the version of an entry from which on every voter records adjustments and the registers of
// evicted runs. Its layout is that of compactVersion. The leader writes it once every voter can apply it (R4).
const adjustmentVersion = 3

// smallSuccessorSize is the size in bytes of the successor of a resting site.
const smallSuccessorSize = 10

// batchHeader starts a log entry, after its version. Submissions follow it, as docs/telemetry.md describes.
type batchHeader struct {
	// origin is the node that waits for the confirmation of id.
	origin   units.NodeID
	id       uint64
	priority Priority
}

// batch is a validated log entry.
type batch struct {
	batchHeader
	isCompact, startsAdjustments bool
	submissions                  []byte
	// successorSites lists the site of each successor, in order, and otherSites that of each other submission.
	successorSites, otherSites []units.SiteIndex
	records                    []storedRecord
}

// batchWriter encodes a log entry.
type batchWriter struct {
	data      []byte
	isCompact bool
	// previous is the last row that appendSubmission wrote.
	previous     row
	readingCount int
}

func newBatchWriter(header batchHeader, isCompact bool) batchWriter {
	version := int64(formatVersion)
	if isCompact {
		version = compactVersion
	}
	data := appendVarints(nil, version, int64(header.origin), int64(header.id), int64(header.priority))
	return batchWriter{data: data, isCompact: isCompact}
}

// encodeAdjustmentStart returns an entry of adjustmentVersion without submissions.
func encodeAdjustmentStart(origin units.NodeID) []byte {
	return appendVarints(nil, adjustmentVersion, int64(origin), 0, int64(Live))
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
	appendRow := appendPlainRow
	if w.isCompact {
		appendRow = appendCompactRow
		w.data = binary.AppendUvarint(binary.AppendUvarint(w.data, uint64(site)<<1), uint64(len(readings)))
	} else {
		w.data = appendVarints(w.data, int64(site), int64(len(readings)))
	}
	for index := range readings {
		w.data = appendRow(w.data, &w.previous, newRow(&readings[index]))
	}
	w.readingCount += len(readings)
}

// appendSuccessor adds a submission of one row to a compact entry, as its difference from base. A voter saves it
// only if base is its newest reading of site. It advances base to next.
func (w *batchWriter) appendSuccessor(site units.SiteIndex, base *row, next row) {
	w.data = binary.LittleEndian.AppendUint32(binary.AppendUvarint(w.data, uint64(site)<<1|1), base.computeChecksum())
	w.data = appendCompactRow(w.data, base, next)
	w.readingCount++
}

func parseBatch(data []byte) (batch, error) {
	if body, hasRecords := bytes.CutPrefix(data, []byte(recordEntryPrefix)); hasRecords {
		return parseRecordBatch(body)
	}
	reader := codec.Reader{Data: data}
	version, origin, id, priority := reader.ReadInt(), reader.ReadInt(), reader.ReadInt(), reader.ReadInt()
	switch {
	case reader.HasFailed:
		return batch{}, fmt.Errorf("%w: batch has no complete header", errMalformed)
	case version < formatVersion || version > adjustmentVersion:
		return batch{}, fmt.Errorf(
			"%w: batch version is %d, expected at most %d",
			errMalformed,
			version,
			adjustmentVersion,
		)
	case uint64(priority) >= priorityCount:
		return batch{}, fmt.Errorf("%w: batch priority is %d", errMalformed, priority)
	}
	parsed := batch{
		batchHeader: batchHeader{units.NodeID(origin), uint64(id), Priority(priority)},
		isCompact:   version >= compactVersion, startsAdjustments: version == adjustmentVersion,
		submissions:    reader.Data,
		successorSites: make([]units.SiteIndex, 0, len(reader.Data)/smallSuccessorSize),
	}
	listSite := func(_ int, site units.SiteIndex, _ uint32, _ *row) bool {
		parsed.successorSites = append(parsed.successorSites, site)
		return false
	}
	err := parsed.visitRows(listSite, func(_ int, site units.SiteIndex, _ *row) {
		if count := len(parsed.otherSites); count == 0 || parsed.otherSites[count-1] != site {
			parsed.otherSites = append(parsed.otherSites, site)
		}
	})
	return parsed, err
}

// visitRows calls visit, which must not retain the row, up to the first invalid submission, for which it returns an
// error. It skips a successor unless loadBase sets the row that has the given checksum.
func (b *batch) visitRows(
	loadBase func(submissionIndex int, site units.SiteIndex, checksum uint32, base *row) bool,
	visit func(submissionIndex int, site units.SiteIndex, r *row),
) error {
	var current, successor row
	reader := codec.Reader{Data: b.submissions}
	for index := 0; len(reader.Data) > 0; index++ {
		site, rowCount, isSuccessor := b.readSubmissionHeader(&reader)
		isValid := site < uint64(fleetIndex) && !reader.HasFailed
		if isValid && isSuccessor {
			checksum := reader.ReadUint32()
			hasBase := loadBase(index, units.SiteIndex(site), checksum, &successor)
			sequence := successor[columnSequence] + 1
			readCompactRow(&reader, &successor)
			isValid = !reader.HasFailed && successor[columnSequence] == sequence
			if hasBase && isValid {
				visit(index, units.SiteIndex(site), &successor)
			}
		}
		for ; isValid && rowCount > 0; rowCount-- {
			if b.isCompact {
				readCompactRow(&reader, &current)
			} else {
				readPlainRow(&reader, &current)
			}
			isValid = !reader.HasFailed && current[columnSequence] != 0
			if isValid {
				visit(index, units.SiteIndex(site), &current)
			}
		}
		if !isValid || reader.HasFailed {
			return fmt.Errorf("%w: submission %d is truncated, or has an invalid site or sequence", errMalformed, index)
		}
	}
	return nil
}

// readSubmissionHeader returns a rowCount of 0 for a successor.
func (b *batch) readSubmissionHeader(reader *codec.Reader) (site, rowCount uint64, isSuccessor bool) {
	if !b.isCompact {
		return uint64(reader.ReadInt()), uint64(reader.ReadInt()), false
	}
	tagged := reader.ReadUint()
	if tagged&1 != 0 {
		return tagged >> 1, 0, true
	}
	return tagged >> 1, reader.ReadUint(), false
}
