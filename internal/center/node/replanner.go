package node

import (
	"context"
	"log/slog"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/readreplica"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	replanPollInterval = time.Second
	// After an election or a change the time between plans doubles from minReplanInterval, so that
	// sites that are still connecting get a plan soon.
	minReplanInterval = 8 * time.Second
	maxReplanInterval = time.Minute
	usageReadTimeout  = 5 * time.Second
)

// replanTrigger holds the values whose change starts a plan at once.
type replanTrigger struct {
	term     uint64
	revision lease.Version
}

// replanWorker computes plans while this node leads a fleet that has tariffs or prices. It holds
// the replica's lock only to hand over the result.
type replanWorker struct {
	plane    *controlplane.Node
	reads    *readreplica.Replica
	readings *telemetry.Service
	logger   *slog.Logger
}

func (r *replanWorker) run(ctx context.Context) {
	var replanner economics.Replanner
	var planned replanTrigger
	var plannedAt time.Time
	var interval time.Duration
	for ticks := time.Tick(replanPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		r.plane.RLock()
		view := r.plane.GetPresentView()
		trigger := replanTrigger{r.plane.GetInformedTerm(view.Now), view.State.Economics.Revision}
		isNewSlot := !view.Time.Truncate(commercial.PriceInterval).Equal(plannedAt.Truncate(commercial.PriceInterval))
		isDue := trigger != planned || isNewSlot || view.Time.Sub(plannedAt) >= interval
		r.plane.RUnlock()
		if trigger.term == 0 {
			replanner = economics.Replanner{}
		}
		if trigger.term == 0 || trigger.revision == (lease.Version{}) || !isDue {
			continue
		}
		var inputs *economics.Inputs
		r.reads.ReadNow(func(view *round.View) {
			inputs = economics.CopyInputs(view, 0, units.SiteIndex(len(view.Records)))
		})
		interval = min(2*interval, maxReplanInterval)
		if trigger != planned {
			interval = minReplanInterval
		}
		planned, plannedAt = trigger, inputs.Time
		if err := r.replanFleet(ctx, &replanner, trigger.term, inputs); err != nil && ctx.Err() == nil {
			r.logger.Warn("sites were not replanned", "term", trigger.term, "error", err)
		}
	}
}

func (r *replanWorker) replanFleet(
	ctx context.Context, replanner *economics.Replanner, term uint64, inputs *economics.Inputs,
) error {
	startedAt := time.Now()
	readContext, cancel := context.WithTimeout(ctx, usageReadTimeout)
	defer cancel()
	readUsage, err := r.readings.OpenUsageReader(readContext)
	if err != nil {
		return err
	}
	plans, err := replanner.ComputePlans(ctx, inputs, readUsage)
	if err != nil {
		return err
	}
	r.plane.Lock()
	r.plane.SetSitePlans(term, plans)
	r.plane.Unlock()
	r.plane.RequestPlan()
	r.logger.Info("sites replanned", "term", term, "site_count", len(inputs.Sites), "duration", time.Since(startedAt))
	return nil
}
