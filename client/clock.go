package client

import (
	"context"
	"net/http"
	"time"
)

// Clock is the cluster's calendar time, by which orders, schedules, calls and raises start and end.
type Clock struct {
	Time       time.Time `json:"time"`
	HeldStepMS int64     `json:"held_step_ms" doc:"How far most voters' clocks are ahead of time. 0 unless over 5 s."`
}

// ClockStepAcceptance is the body of Client.AcceptClockStep.
type ClockStepAcceptance struct {
	StepMS int64 `json:"step_ms" minimum:"-4000000000000" maximum:"4000000000000" doc:"held_step_ms, within 5 s."`
}

// GetClock returns the calendar time, and the step of the voters' clocks that it has not followed.
func (c *Client) GetClock(ctx context.Context) (Clock, error) {
	return getResource[Clock](ctx, c, "/v1/clock", nil)
}

// AcceptClockStep moves calendar time to the voters' clocks. It is refused unless step is the held one.
func (c *Client) AcceptClockStep(ctx context.Context, step time.Duration) (Change, error) {
	return c.submitChange(
		ctx,
		http.MethodPost,
		"/v1/clock/acceptance",
		ClockStepAcceptance{StepMS: step.Milliseconds()},
	)
}
