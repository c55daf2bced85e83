package load

import (
	"context"
	"fmt"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// SubmitAward sends a capacity award.
func (o *Operator) SubmitAward(ctx context.Context, scheduledAt units.Instant, award history.Award) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Award: &award}
	change, err := o.Client.SubmitAward(ctx, client.AwardRequest{
		Name: award.Name, Scope: award.Region, DurationMS: award.Duration.Milliseconds(),
		Intervals: []client.AwardInterval{
			{
				Start: o.convertToCalendar(
					award.Start,
				),
				End:  o.convertToCalendar(award.End),
				Up:   award.Up,
				Down: award.Down,
			},
		},
	})
	o.recordRequest(request, change.Version, err)
}

// RecordAwards records the report of each award.
func (o *Operator) RecordAwards(ctx context.Context) error {
	const maxEndedCount = 1_000
	list, err := o.Client.ListAwards(ctx, maxEndedCount)
	if err != nil {
		return fmt.Errorf("list the awards: %w", err)
	}
	wall, now := o.Calendar.ReadWall(), clock.Now()
	convertTime := func(at time.Time) units.Instant { return now.Add(at.Sub(wall)) }
	for _, listed := range list.Awards {
		award, err := o.Client.GetAward(ctx, listed.Name, 0)
		if err != nil {
			return fmt.Errorf("get award %s: %w", listed.Name, err)
		}
		report := &history.AwardReport{
			ID: award.ID, Name: award.Name, Curtailed: award.Total.Curtailed,
			Unobserved: time.Duration(award.Total.UnobservedMS) * time.Millisecond,
		}
		if award.Total.Precision != nil {
			report.Precision = *award.Total.Precision
			report.PrecisionLow, report.PrecisionHigh = *award.Total.PrecisionLow, *award.Total.PrecisionHigh
		}
		for _, base := range award.Bases {
			report.Bases = append(report.Bases,
				history.StatedPower{Start: convertTime(base.Start), End: convertTime(base.End), Power: base.Power})
		}
		for _, curtailment := range award.Curtailments {
			report.Curtailments = append(report.Curtailments,
				history.StatedPower{Start: convertTime(curtailment.At), Power: curtailment.Power})
			report.OuterCurtailments = append(report.OuterCurtailments,
				history.StatedPower{Start: convertTime(curtailment.At), Power: curtailment.OuterPower})
		}
		o.Recorder.Append(history.Record{Time: clock.Now(), AwardReport: report})
	}
	return nil
}
