package settlement

import (
	"encoding/binary"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// maxSummaryLength bounds the spans, and the periods, that an earlier release sees of a packed line.
const maxSummaryLength = 60

// packLine returns the head of a large line that can have no continuations, which an earlier release cannot read (R4).
// That release ignores the packed fields, and reads their summaries.
func packLine(line Line) lineHead {
	applied := make([]Span, len(line.Applied))
	for index, period := range line.Applied {
		applied[index].Period = period
	}
	head := lineHead{Line: line, PackedSpans: packSpans(line.Spans), PackedApplied: packSpans(applied)}
	head.Spans, head.Applied = summarizeSpans(line.Spans), listPeriods(summarizeSpans(applied))
	return head
}

// unpackLine replaces the summaries of a packed line.
func (h *lineHead) unpackLine() (err error) {
	if h.Spans, err = unpackSpans(h.PackedSpans); err != nil {
		return err
	}
	applied, err := unpackSpans(h.PackedApplied)
	h.Applied = listPeriods(applied)
	return err
}

func listPeriods(spans []Span) (periods []Period) {
	for _, span := range spans {
		periods = append(periods, span.Period)
	}
	return periods
}

// summarizeSpans returns the extents and mean powers of at most maxSummaryLength groups of spans.
func summarizeSpans(spans []Span) (summary []Span) {
	for group := range slices.Chunk(spans, len(spans)/maxSummaryLength+1) {
		mean := Span{Period: Period{group[0].Start, group[len(group)-1].End}}
		for _, span := range group {
			mean.Power += span.Power * units.Watts(span.End-span.Start)
		}
		mean.Power /= units.Watts(mean.End - mean.Start)
		summary = append(summary, mean)
	}
	return summary
}

// packSpans writes varints for each span: its distance from the previous one, its length, and its power.
// The length of an overrun is negated.
func packSpans(spans []Span) (data []byte) {
	var end fleet.UnixMilli
	for _, span := range spans {
		length := int64(span.End - span.Start)
		if span.IsOverrun {
			length = -length
		}
		for _, field := range [...]int64{int64(span.Start - end), length, int64(span.Power)} {
			data = binary.AppendVarint(data, field)
		}
		end = span.End
	}
	return data
}

func unpackSpans(data []byte) (spans []Span, _ error) {
	var end fleet.UnixMilli
	for len(data) > 0 {
		var distance, length, power int64
		for _, field := range [...]*int64{&distance, &length, &power} {
			var size int
			if *field, size = binary.Varint(data); size <= 0 {
				return nil, fmt.Errorf("packed span %d of a line has a missing or invalid varint", len(spans))
			}
			data = data[size:]
		}
		start := end + fleet.UnixMilli(distance)
		end = start + fleet.UnixMilli(max(length, -length))
		spans = append(spans, Span{Period: Period{start, end}, Power: units.Watts(power), IsOverrun: length < 0})
	}
	return spans, nil
}
