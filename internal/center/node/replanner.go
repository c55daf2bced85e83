package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/planning"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	replanPollInterval = time.Second
	// After an election or a change the time between plans doubles from minReplanInterval, so that
	// sites that are still connecting get a plan soon.
	minReplanInterval = 8 * time.Second
	maxReplanInterval = time.Minute
	// inputsPollInterval is the period at which a follower checks that it has applied the inputs of a pass.
	inputsPollInterval = 20 * time.Millisecond
)

// replanTrigger holds the values whose change starts a plan at once.
type replanTrigger struct {
	term     uint64
	revision lease.Version
}

// replanWorker starts the passes that compute plans, while this node leads a fleet that has tariffs or prices. It is
// the planning.Cluster and the planning.Storage of its node, and holds the replica's lock only to hand over results.
type replanWorker struct {
	*node
	worker *planning.Worker
	// hasCaughtUp stays set through an election of the telemetry log, for which a pass does wait.
	hasCaughtUp atomic.Bool
}

func (n *node) runPlanning(ctx context.Context) {
	r := &replanWorker{node: n}
	r.worker = planning.NewWorker(r)
	n.transport.HandleStream(channelPlanning, func(from units.NodeID, connection net.Conn) {
		if slices.Contains(r.listVoters(), from) {
			r.worker.ServeStream(ctx, connection)
		}
	})
	r.startPasses(ctx)
}

func (r *replanWorker) startPasses(ctx context.Context) {
	var coordinator *planning.Coordinator
	var planned replanTrigger
	var plannedAt time.Time
	var interval time.Duration
	var needsRepeat bool
	for ticks := time.Tick(replanPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		r.worker.DropUnusedBlocks()
		r.hasCaughtUp.CompareAndSwap(false, r.readings.IsCaughtUp())
		r.plane.RLock()
		view := r.plane.GetPresentView()
		trigger := replanTrigger{r.plane.GetInformedTerm(view.Now), view.State.Economics.Revision}
		isNewSlot := !view.Time.Truncate(commercial.PriceInterval).Equal(plannedAt.Truncate(commercial.PriceInterval))
		isDue := trigger != planned || needsRepeat || isNewSlot || view.Time.Sub(plannedAt) >= interval
		r.plane.RUnlock()
		if trigger.term != planned.term {
			coordinator, planned = planning.NewCoordinator(r, r.worker, trigger.term), replanTrigger{term: trigger.term}
		}
		if trigger.term == 0 || trigger.revision == (lease.Version{}) || !isDue {
			continue
		}
		var inputs *economics.Inputs
		r.backend.reads.ReadNow(func(view *round.View) {
			inputs = economics.CopyInputs(view, 0, units.SiteIndex(len(view.Records)))
		})
		interval = min(2*interval, maxReplanInterval)
		if trigger != planned {
			interval = minReplanInterval
		}
		planned, plannedAt = trigger, inputs.Time
		startedAt := time.Now()
		result, err := coordinator.RunPass(ctx, inputs)
		if needsRepeat = result.NeedsRepeat; err != nil && ctx.Err() == nil {
			r.Logger.Warn("sites were not replanned", "term", trigger.term, "error", err)
		}
		if result.SiteCount > 0 {
			r.Logger.Info("sites replanned", "term", trigger.term, "site_count", result.SiteCount,
				"leader_site_count", result.LeaderSiteCount, "duration", time.Since(startedAt))
		}
	}
}

func (n *node) listVoters() []units.NodeID {
	return replica.ListIDs(n.log.Membership().ListVoters())
}

func (r *replanWorker) ListFollowers() []units.NodeID {
	voters := r.listVoters()
	r.plane.RLock()
	defer r.plane.RUnlock()
	return slices.DeleteFunc(voters, func(voter units.NodeID) bool {
		return voter == r.Node.ID || !r.plane.Contacts.IsNodeRunning(voter)
	})
}

func (r *replanWorker) OpenStream(ctx context.Context, voter units.NodeID) (net.Conn, error) {
	return r.transport.OpenStream(ctx, voter, channelPlanning)
}

func (r *replanWorker) UpdateSitePlans(term uint64, update round.SitePlanUpdate) {
	r.plane.Lock()
	r.plane.UpdateSitePlans(term, update)
	r.plane.Unlock()
	r.plane.RequestPlan()
}

func (r *replanWorker) WaitForInputs(ctx context.Context, revision lease.Version) (commercial.Inputs, error) {
	for ticks := time.Tick(inputsPollInterval); ; {
		r.plane.RLock()
		saved := r.plane.State.Economics
		r.plane.RUnlock()
		if !saved.Revision.Before(revision) {
			return saved, nil
		}
		select {
		case <-ctx.Done():
			return saved, fmt.Errorf(
				"the control log lacks the tariffs and prices of index %d: %w",
				revision.Index,
				ctx.Err(),
			)
		case <-ticks:
		}
	}
}

// OpenUsageReader fails at once on a follower that has never caught up, so that no pass waits for it.
func (r *replanWorker) OpenUsageReader(ctx context.Context) (telemetry.UsageReader, error) {
	if !r.hasCaughtUp.Load() && !r.readings.IsCaughtUp() && !controllog.IsLeader(r.backend) {
		return nil, errors.New("this node has yet to catch up on the telemetry log")
	}
	return r.readings.OpenUsageReader(ctx)
}
