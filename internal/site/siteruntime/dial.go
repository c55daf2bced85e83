package siteruntime

import (
	"context"
	"errors"
	"time"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

// failureLogInterval is the least time between two log records of one site about one node.
const failureLogInterval = time.Minute

// dialer keeps one site connected.
type dialer struct {
	*runner
	schedule *controller.DialSchedule
	// loggedAt has an entry for each node.
	loggedAt []units.Instant
}

// maintainConnection runs one session after another until ctx ends.
func (r *runner) maintainConnection(ctx context.Context) {
	nodeCount := len(r.process.config.Nodes)
	d := &dialer{runner: r, schedule: controller.NewDialSchedule(r.settings.ID, nodeCount), loggedAt: make([]units.Instant, nodeCount)}
	for primary := d.findNode(ctx, nil, 0); primary != nil; {
		takeSpare := r.startSpare(ctx, primary, d.schedule.ListOtherNodes())
		err := r.runSession(ctx, primary)
		spare := takeSpare()
		// Silence without a Takeover means that the site's own link is down, for both connections.
		if spare != nil && (errors.As(err, new(controller.SilenceError)) || ctx.Err() != nil) {
			spare.Abort(err)
			spare = nil
		}
		if ctx.Err() != nil {
			return
		}
		d.logFailure(primary.nodeIndex, err)
		primary = d.findNode(ctx, spare, d.schedule.EndAttempt(clock.Now(), true))
	}
}

func (d *dialer) logFailure(nodeIndex int, err error) {
	if now, last := clock.Now(), d.loggedAt[nodeIndex]; last == 0 || now.Sub(last) >= failureLogInterval {
		d.loggedAt[nodeIndex] = now
		d.logger.Warn("connection failed", "node", d.process.config.Nodes[nodeIndex], "error", err)
	}
}
