package runner

import (
	"context"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

const (
	// minWithdrawnTime is the shortest rest of a schedule that is withdrawn. A later request could find it ended.
	minWithdrawnTime = time.Second
	// What fits changes between two requests. Each further attempt keeps at most maxFitPercent of the powers.
	maxFitAttemptCount = 10
	maxFitPercent      = 99.5
)

// submitSchedule sends the event's schedule, and returns a function that withdraws the rest of it.
func (s *scheduler) submitSchedule(ctx context.Context, event *firing) (withdrawSchedule func()) {
	start := s.end.Add(*event.Start - s.plan.Duration)
	schedule := history.Schedule{
		Region:          event.Region,
		Start:           start,
		Interval:        *event.Interval,
		OfflineDuration: event.OfflineDuration,
	}
	for _, powerMW := range event.PowersMW {
		schedule.Powers = append(schedule.Powers, scenario.ConvertMW(powerMW))
	}
	end := start.Add(time.Duration(len(schedule.Powers)) * schedule.Interval)
	scheduleID, fit := s.operator.SubmitSchedule(ctx, event.scheduledAt, schedule)
	for attempt := 0; event.Fit && fit != nil && fit.Percent > 0 && attempt < maxFitAttemptCount; attempt++ {
		schedule.Powers = slices.Clone(schedule.Powers)
		for index, power := range schedule.Powers {
			schedule.Powers[index] = units.Watts(float64(power) * min(fit.Percent, maxFitPercent) / 100)
		}
		scheduleID, fit = s.operator.SubmitSchedule(ctx, clock.Now(), schedule)
	}
	return func() {
		if scheduleID != 0 && end.Sub(clock.Now()) >= minWithdrawnTime {
			s.operator.WithdrawSchedule(ctx, clock.Now(), scheduleID)
		}
	}
}

// submitAward sends the event's award, which holds capacity from now for event.For.
func (s *scheduler) submitAward(ctx context.Context, event *firing) {
	s.operator.SubmitAward(ctx, event.scheduledAt, history.Award{
		Name: event.Award, Region: event.Region, Start: event.scheduledAt, End: event.scheduledAt.Add(event.For),
		Up: scenario.ConvertMW(*event.UpMW), Down: scenario.ConvertMW(*event.DownMW), Duration: *event.Duration,
	})
}

// sendSignal sends each of the event's values on time, whether or not the previous one was answered. No value outlasts
// the event.
func (s *scheduler) sendSignal(ctx context.Context, event *firing) {
	end := min(s.end, event.scheduledAt.Add(time.Duration(len(event.SignalValues))*scenario.SignalInterval))
	if event.For != 0 {
		end = min(end, event.scheduledAt.Add(event.For))
	}
	for index, fraction := range event.SignalValues {
		sendAt := event.scheduledAt.Add(time.Duration(index) * scenario.SignalInterval)
		if sendAt >= end || !load.SleepUntil(ctx, sendAt) {
			return
		}
		value := history.Order{
			Region: event.Region, Power: scenario.ConvertMW(fraction * *event.AmplitudeMW),
			Duration: min(client.DefaultSignalTimeout, end.Sub(sendAt)),
		}
		s.running.Go(func() { s.operator.SendSignal(ctx, sendAt, value, event.Award) })
	}
}
