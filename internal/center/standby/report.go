package standby

import (
	"time"

	"zephra.example/zephra/client"
)

// Period is the time that a report covers. From, To and Interval are whole minutes, and Interval divides the period.
type Period struct {
	From, To time.Time
	Interval time.Duration
	// Now is the present time. Later time is neither listed nor counted as unobserved.
	Now time.Time
	// HasEarlierSpans is true if a span before From is stored.
	HasEarlierSpans bool
}

// BuildReport divides period into intervals.
// spans must start in the period, in ascending order. They overlap if calendar time stepped back.
func BuildReport(spans []Span, period Period) client.StandbyReport {
	for _, span := range spans { // The leader's clock can be ahead of this node's.
		period.Now = time.UnixMilli(max(period.Now.UnixMilli(), span.EndUnixMilli, span.StartUnixMilli+1))
	}
	rows := []client.StandbyInterval{}
	end := time.UnixMilli(min(period.To.UnixMilli(), period.Now.UnixMilli()))
	for start := period.From.UTC(); start.Before(end); start = start.Add(period.Interval) {
		rows = append(rows, client.StandbyInterval{
			Start: start, End: start.Add(period.Interval),
			UnobservedMS: min(period.Interval, period.Now.Sub(start)).Milliseconds(),
		})
	}
	var observedUntil int64
	for _, span := range spans {
		row := &rows[time.UnixMilli(span.StartUnixMilli).Sub(period.From)/period.Interval]
		row.UnobservedMS -= max(span.EndUnixMilli-max(span.StartUnixMilli, observedUntil), 0)
		observedUntil = max(observedUntil, span.EndUnixMilli)
		if row.Reserve == nil {
			row.Reserve = new(span.StandbyReserve)
		}
		*row.Reserve = mergeReserves(*row.Reserve, span.StandbyReserve)
	}
	hasRecords := period.HasEarlierSpans
	for index, row := range rows {
		hasRecords = hasRecords || row.Reserve != nil
		rows[index].Status = classifyInterval(row, period.Now, hasRecords)
		if row.End.After(period.Now) { // The observed time stays the row's length less UnobservedMS.
			rows[index].End = period.Now.Truncate(time.Millisecond).UTC()
		}
	}
	report := client.StandbyReport{Intervals: rows}
	if len(spans) == 0 {
		report.Note = period.explainEmptyReport()
	}
	return report
}

// classifyInterval returns the status of row. hasRecords is true if a span before the end of row is stored.
func classifyInterval(row client.StandbyInterval, now time.Time, hasRecords bool) client.StandbyStatus {
	switch {
	case row.Reserve != nil && row.Reserve.MaxDeficit > 0:
		return client.StandbyDeficit
	case row.Reserve != nil && row.Reserve.MaxUndeliverableCommitment > 0:
		return client.StandbyUndeliverable
	case row.Reserve != nil && row.Reserve.MaxPossibleDeficit > 0:
		return client.StandbyUncertain
	case row.Reserve != nil && row.Reserve.MaxCalled > 0:
		return client.StandbyCalled
	case row.End.After(now):
		return client.StandbyInProgress
	case !hasRecords:
		return client.StandbyBeforeRecords
	case row.Reserve == nil:
		return client.StandbyUnobserved
	case row.UnobservedMS > 0:
		return client.StandbyMetWhileObserved
	default:
		return client.StandbyMet
	}
}

func (p Period) explainEmptyReport() string {
	switch {
	case !p.From.Before(p.Now):
		return "This period is in the future."
	case !p.HasEarlierSpans:
		return "This period is before the first record: the cluster did not exist yet, or its records have expired."
	default:
		return "The center saved no observation in this period: it was down or had no quorum. Sites kept their floors."
	}
}
