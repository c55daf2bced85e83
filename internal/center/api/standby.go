package api

import (
	"bytes"
	"context"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/standby"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	maxStandbyPeriod        = 93 * 24 * time.Hour
	maxStandbyIntervalCount = 50_000
)

type standbyReportInput struct {
	Period
	IntervalMinutes int `query:"interval_minutes" default:"15" enum:"1,5,10,15,30,60"`
}

func (s *Server) exportStandbyReport(ctx context.Context, input *standbyReportInput) (*fileOutput, error) {
	var body bytes.Buffer
	report, err := s.getStandbyReport(ctx, input)
	if err == nil {
		err = report.WriteCSV(&body)
	}
	return &fileOutput{ContentType: csvMediaType, Body: body.Bytes()}, err
}

func (s *Server) getStandbyReport(ctx context.Context, input *standbyReportInput) (client.StandbyReport, error) {
	interval := time.Duration(input.IntervalMinutes) * time.Minute
	period, err := readAppliedView(s.backend, func(view *round.View) (standby.Period, error) {
		requested, err := input.resolveBoundedRange(view.Time, min(maxStandbyPeriod, maxStandbyIntervalCount*interval))
		return standby.Period{
			From: time.UnixMilli(requested.FromUnixMilli).Truncate(interval),
			To:   time.UnixMilli(requested.ToUnixMilli - 1).Truncate(interval).Add(interval),
			Now:  view.Time, Interval: interval,
		}, err
	})
	if err != nil {
		return client.StandbyReport{}, err
	}
	var spans []standby.Span
	fromKey, toKey := recordstore.Key{}, recordstore.NewKey(period.To.UnixMilli(), 0, 0, 0)
	// The scan runs backward in time, and ends at the first span before the period.
	scanErr := s.records.ScanRecords(ctx, recordstore.Standby, fromKey, toKey, func(stored recordstore.Item) bool {
		var span standby.Span
		span, err = standby.DecodeSpan(stored.Value)
		period.HasEarlierSpans = span.StartUnixMilli < period.From.UnixMilli()
		if err != nil || period.HasEarlierSpans {
			return false
		}
		spans = append(spans, span)
		return true
	})
	if scanErr != nil {
		err = convertBackendError(scanErr)
	}
	if err != nil {
		return client.StandbyReport{}, err
	}
	slices.Reverse(spans)
	return standby.BuildReport(spans, period), nil
}
