package load

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// SubmitSchedule sends a schedule. It returns its ID, or 0 unless it was saved, and what a refusal says would fit.
func (o *Operator) SubmitSchedule(
	ctx context.Context, scheduledAt units.Instant, schedule history.Schedule,
) (uint64, *client.ScheduleFit) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Schedule: &schedule}
	body := client.ScheduleRequest{Reference: rand.Text(), Region: schedule.Region}
	if schedule.OfflineDuration != 0 {
		body.OfflineDurationMS = new(schedule.OfflineDuration.Milliseconds())
	}
	start := o.convertToCalendar(schedule.Start)
	for _, power := range schedule.Powers {
		end := start.Add(schedule.Interval)
		body.Intervals = append(body.Intervals, client.ScheduleInterval{Start: start, End: end, Power: power})
		start = end
	}
	change, err := o.Client.SubmitSchedule(ctx, body)
	schedule.ID = change.ScheduleID
	o.recordRequest(request, change.Version, err)
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
		return 0, refusal.Fit
	}
	return schedule.ID, nil
}

// WithdrawSchedule removes the rest of a schedule.
func (o *Operator) WithdrawSchedule(ctx context.Context, scheduledAt units.Instant, scheduleID uint64) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), WithdrawnSchedule: scheduleID}
	change, err := o.Client.WithdrawSchedule(ctx, scheduleID)
	o.recordRequest(request, change.Version, err)
}

// SendSignal sends one value of a regulation signal. award is empty, or the name of its award.
func (o *Operator) SendSignal(ctx context.Context, scheduledAt units.Instant, value history.Order, award string) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Signal: &value, SignalAward: award}
	change, err := o.Client.SendSignal(ctx, client.SignalValue{
		Power: value.Power, Region: value.Region, TimeoutMS: max(value.Duration.Milliseconds(), 1),
		Source: orderSource, Sequence: uint64(scheduledAt), Award: award,
	})
	o.recordRequest(request, change.Version, err)
}

func (o *Operator) convertToCalendar(t units.Instant) time.Time {
	return o.Calendar.ReadWall().Add(t.Sub(clock.Now()))
}
