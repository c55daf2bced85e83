package standby

import (
	"time"

	"zephra.example/zephra/client"
)

// BuildReport divides [from, to) into intervals. All three are whole minutes, and interval divides the period.
// spans must start in the period, in ascending order. They overlap if calendar time stepped back.
func BuildReport(spans []Span, from, to time.Time, interval time.Duration) client.StandbyReport {
	rows := make([]client.StandbyInterval, to.Sub(from)/interval)
	for index := range rows {
		start := from.Add(time.Duration(index) * interval).UTC()
		rows[index] = client.StandbyInterval{Start: start, End: start.Add(interval), UnobservedMS: interval.Milliseconds()}
	}
	var observedUntil int64
	for _, span := range spans {
		row := &rows[time.UnixMilli(span.StartUnixMilli).Sub(from)/interval]
		row.UnobservedMS -= max(span.EndUnixMilli-max(span.StartUnixMilli, observedUntil), 0)
		observedUntil = max(observedUntil, span.EndUnixMilli)
		if row.Reserve == nil {
			row.Reserve = new(span.StandbyReserve)
		}
		*row.Reserve = mergeReserves(*row.Reserve, span.StandbyReserve)
	}
	return client.StandbyReport{Intervals: rows}
}
