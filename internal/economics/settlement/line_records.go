package settlement

import (
	"encoding/json"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// continuationLength is the number of spans without a Reach, and of periods, that fit in one record.
	continuationLength = 400
	// maxContinuationCount is that of a line with a span for each millisecond.
	maxContinuationCount = int(intervalLength) / continuationLength
)

// lineHead is the record with part number 0. A line that exceeds one record has its Spans and Applied in
// ContinuationCount further parts.
type lineHead struct {
	Line
	ContinuationCount int `json:",omitempty"`
	// PackedSpans and PackedApplied replace the continuations during an upgrade.
	PackedSpans   []byte `json:",omitempty"`
	PackedApplied []byte `json:",omitempty"`
}

// lineContinuation depends only on the trades of its interval, so metering a line again does not change it.
type lineContinuation struct {
	Spans   []Span
	Applied []Period
}

// getPartNumber returns the part of the continuation with the given number from 1. A further pass changes the spans,
// so it must not overwrite the parts that the stored head refers to.
func (l *Line) getPartNumber(number int) uint32 { return uint32(l.Pass*maxContinuationCount + number) }

// encodeLine returns the head of line, and then its continuations.
func encodeLine(line Line, isUpgrading bool) ([]recordstore.Item, error) {
	buildKey := func(part uint32) recordstore.Key {
		kind := uint64(slices.Index(storedKinds, line.Kind))
		return recordstore.NewKey(int64(line.getIntervalStart()), kind, line.ID, part)
	}
	value, err := json.Marshal(line)
	if isUpgrading && len(value) > recordstore.MaxValueSize {
		value, err = json.Marshal(packLine(line))
	}
	items := []recordstore.Item{{Key: buildKey(0), Value: value}}
	if err != nil || len(value) <= recordstore.MaxValueSize {
		return items, err
	}
	length := continuationLength
	if slices.ContainsFunc(line.Spans, func(span Span) bool { return span.Reach.IsBounded }) {
		length /= 2 // A Reach takes more bytes than the rest of its span.
	}
	for spans, applied := line.Spans, line.Applied; len(spans)+len(applied) > 0; {
		part := lineContinuation{spans[:min(len(spans), length)], applied[:min(len(applied), length)]}
		spans, applied = spans[len(part.Spans):], applied[len(part.Applied):]
		value, _ := json.Marshal(part) // Encoding integers cannot fail.
		items = append(items, recordstore.Item{Key: buildKey(line.getPartNumber(len(items))), Value: value})
	}
	head := lineHead{Line: line, ContinuationCount: len(items) - 1}
	head.Spans, head.Applied = nil, nil
	items[0].Value, err = json.Marshal(head)
	return items, err
}

// lineDecoder takes records in descending order of their keys, in which a line's continuations precede its head.
type lineDecoder struct {
	continuations map[recordstore.Key]lineContinuation
}

// decodeRecord returns nil for a continuation.
func (d *lineDecoder) decodeRecord(item recordstore.Item) (*Line, error) {
	if item.Key != item.Key.WithPart(0) {
		var part lineContinuation
		err := json.Unmarshal(item.Value, &part)
		if d.continuations == nil {
			d.continuations = map[recordstore.Key]lineContinuation{}
		}
		d.continuations[item.Key] = part
		return nil, err
	}
	var head lineHead
	if err := json.Unmarshal(item.Value, &head); err != nil {
		return nil, err
	}
	if head.PackedSpans != nil {
		if err := head.unpackLine(); err != nil {
			return nil, err
		}
	}
	for number := 1; number <= head.ContinuationCount; number++ {
		part, exists := d.continuations[item.Key.WithPart(head.getPartNumber(number))]
		if !exists {
			return nil, fmt.Errorf("a line lacks continuation %d of %d", number, head.ContinuationCount)
		}
		head.Spans, head.Applied = append(head.Spans, part.Spans...), append(head.Applied, part.Applied...)
	}
	d.continuations = nil
	if head.Version != formatVersion || len(head.Spans) == 0 {
		return nil, fmt.Errorf("a line has version %d and %d spans, expected version %d and at least 1 span",
			head.Version, len(head.Spans), formatVersion)
	}
	return &head.Line, nil
}
