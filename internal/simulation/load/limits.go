package load

import (
	"context"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// limitStepDuration outlasts every scenario.
	limitStepDuration = 30 * 24 * time.Hour
	limitPollInterval = time.Second
)

// SetLimit sends a limit on scope. The result records the request, once the limit is enforced or replaced, or at end.
func (o *Operator) SetLimit(
	ctx context.Context, scheduledAt units.Instant, scope string, limit history.Limit,
) (recordLimit func(end units.Instant)) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Limit: &limit}
	newPowers := func(power units.Watts) client.LimitPowers {
		return client.LimitPowers{Discharge: &power, Charge: &power}
	}
	body := client.LimitRequest{Scope: scope, LimitPowers: newPowers(limit.Power), Default: newPowers(limit.Default)}
	if limit.ChangesAt != 0 {
		at := o.convertToCalendar(limit.ChangesAt)
		body.LimitPowers, body.Steps = client.LimitPowers{}, []client.LimitStep{
			{Start: at.Add(-limitStepDuration), End: at, LimitPowers: newPowers(limit.Power)},
			{Start: at, End: at.Add(limitStepDuration), LimitPowers: newPowers(limit.LaterPower)},
		}
	}
	change, err := o.Client.SetLimit(ctx, limit.Name, body)
	repliedAt := clock.Now()
	return func(end units.Instant) {
		state, readAt := change.State, repliedAt
		for err == nil && state.IsInProgress() && clock.Now() < end && ctx.Err() == nil {
			time.Sleep(limitPollInterval)
			if newest, err := o.Client.GetChange(ctx, change.Key); err == nil {
				state, readAt = newest.State, clock.Now()
			}
		}
		if state == client.StateEnforced {
			limit.EnforcedAt = readAt
		}
		o.recordReply(request, repliedAt, change.Version, err)
	}
}

// RemoveLimit ends a limit.
func (o *Operator) RemoveLimit(ctx context.Context, scheduledAt units.Instant, name string) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), RemovedLimit: name}
	change, err := o.Client.RemoveLimit(ctx, name)
	o.recordRequest(request, change.Version, err)
}
