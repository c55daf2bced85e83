package api

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/standby"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/round"
)

const (
	maxStandbyPeriod        = 93 * 24 * time.Hour
	maxStandbyIntervalCount = 50_000
)

type standbyReportInput struct {
	Period
	IntervalMinutes int `query:"interval_minutes" default:"15" enum:"1,5,10,15,30,60"`
}

func (s *Server) exportStandbyReport(ctx context.Context, input *standbyReportInput) (*csvOutput, error) {
	var body bytes.Buffer
	report, err := s.getStandbyReport(ctx, input)
	if err == nil {
		err = report.WriteCSV(&body)
	}
	return &csvOutput{ContentType: csvMediaType, Body: body.Bytes()}, err
}

func (s *Server) getStandbyReport(ctx context.Context, input *standbyReportInput) (client.StandbyReport, error) {
	interval := time.Duration(input.IntervalMinutes) * time.Minute
	period, err := readView(ctx, s.backend, func(view *round.View) (telemetry.TimeRange, error) {
		return input.resolveBoundedRange(view.Time, min(maxStandbyPeriod, maxStandbyIntervalCount*interval))
	})
	if err != nil {
		return client.StandbyReport{}, err
	}
	from, to := time.UnixMilli(period.FromUnixMilli).Truncate(interval), time.UnixMilli(period.ToUnixMilli-1).Truncate(interval).Add(interval)
	var spans []standby.Span
	fromKey, toKey := telemetry.NewRecordKey(from.UnixMilli(), 0, 0, 0), telemetry.NewRecordKey(to.UnixMilli(), 0, 0, 0)
	scanErr := s.records.ScanRecords(ctx, telemetry.StandbyRecords, fromKey, toKey, func(stored telemetry.Record) bool {
		spans = append(spans, standby.Span{})
		err = json.Unmarshal(stored.Value, &spans[len(spans)-1])
		return err == nil
	})
	if scanErr != nil {
		err = convertBackendError(scanErr)
	}
	if err != nil {
		return client.StandbyReport{}, err
	}
	slices.Reverse(spans)
	return standby.BuildReport(spans, from, to, interval), nil
}
