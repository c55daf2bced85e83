package fleet

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// signalSpanLength is the resolution at which past values of signals are kept. It divides PriceInterval.
	signalSpanLength = UnixMilli(10 * time.Second / time.Millisecond)
	// maxSignalSpanCount is a day of one signal. Settlement copies the spans within minutes.
	maxSignalSpanCount = 8_640
)

// SignalSpan sums the values that one scope's signal had within one signalSpanLength.
type SignalSpan struct {
	Scope            int
	Start, End       UnixMilli
	WattMilliseconds int64
}

// GetMeanPower returns the mean of the signal from Start to End.
func (s SignalSpan) GetMeanPower() units.Watts {
	return units.Watts(s.WattMilliseconds / int64(s.End-s.Start))
}

// SignalHistory holds the newest spans of replaced signal values. Those of one scope ascend and do not overlap.
type SignalHistory []SignalSpan

// addValue records the time until now for which the value of signal has applied.
func (h *SignalHistory) addValue(signal *Signal, now UnixMilli) {
	spans, start, end := *h, signal.SavedAt, min(signal.GetExpiry(), now)
	last := len(spans) - 1
	for last >= 0 && spans[last].Scope != signal.Scope {
		last--
	}
	if last >= 0 {
		start = max(start, spans[last].End) // Calendar time can step back.
	}
	for start < end {
		spanStart := start - start%signalSpanLength
		if last < 0 || spans[last].Start < spanStart {
			spans, last = append(spans, SignalSpan{Scope: signal.Scope, Start: start}), len(spans)
		}
		span := &spans[last]
		span.End = min(end, spanStart+signalSpanLength)
		span.WattMilliseconds += int64(signal.Power) * int64(span.End-start)
		start = span.End
	}
	*h = spans[max(len(spans)-maxSignalSpanCount, 0):]
}

// CopySignalHistory returns the history up to now, with the newest value of each signal.
func (s *State) CopySignalHistory(now UnixMilli) SignalHistory {
	history := slices.Clone(s.SignalHistory)
	for index := range s.Signals {
		history.addValue(&s.Signals[index], now)
	}
	return history
}
