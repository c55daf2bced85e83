package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

const (
	convergenceTimeout = 60 * time.Second
	// stabilityInterval exceeds one round, in which the allocator releases any surplus.
	stabilityInterval = lease.RenewalInterval + time.Second
)

// Collect waits up to convergenceTimeout for the fleet to converge and its backlogs to drain, and then
// records the center's final state. Every fault must be undone. It sets DrainedAt and SettledAt of run.
func Collect(ctx context.Context, operator *load.Operator, target *deployment.Deployment, run *history.Run) {
	plan := target.Plan
	run.DrainedAt = clock.Now()
	waitContext, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	revoked := findSelectedSites(plan, scenario.RevokeSites)
	err := waitForConvergence(waitContext, operator.Client, run.DrainedAt, len(revoked))
	recordFailure(operator.Recorder, "convergence", err)
	if plan.Fleet.IsSynthetic { // Its history has no readings to compare.
		run.SettledAt = clock.Now()
		return
	}

	sentAt := clock.Now()
	sites, err := listSites(ctx, operator.Client, plan)
	recordFailure(operator.Recorder, "convergence", err)
	operator.RecordSites(sentAt, sites)
	reader := readBack{voters: target.Nodes[:plan.Replicas], recorder: operator.Recorder, revoked: revoked}
	recordFailure(operator.Recorder, "convergence", reader.recordSites(ctx, waitContext, sites))
	operator.ReadFleet(ctx, clock.Now(), true)
	run.SettledAt = clock.Now()
	if slices.ContainsFunc(
		plan.Events,
		func(event scenario.Event) bool { return event.Action == scenario.CapacityAward },
	) {
		recordFailure(operator.Recorder, "award", operator.RecordAwards(ctx))
	}
	if hasSales(plan) || stopsSites(plan) {
		recordFailure(operator.Recorder, "settlement", recordSettlement(ctx, operator, run))
	}
}

// findSelectedSites returns the IDs of the sites that the plan's events with action select.
func findSelectedSites(plan *scenario.Setup, action scenario.Action) map[string]bool {
	selected := map[string]bool{}
	for eventIndex, event := range plan.Events {
		if event.Action == action {
			for _, index := range plan.EventSites[eventIndex] {
				selected[plan.Sites[index].ID] = true
			}
		}
	}
	return selected
}

// waitForConvergence returns when, for stabilityInterval, the fleet has passed checkSettled and has released no
// surplus.
// Up to revokedCount sites never return.
func waitForConvergence(ctx context.Context, api *client.Client, drainedAt units.Instant, revokedCount int) error {
	stableSince := clock.Now()
	var peakGranted units.WattHours
	var lastProblem error
	return waitUntil(ctx, func() error {
		sentAt := clock.Now()
		status, err := api.GetFleetStatus(ctx)
		if err != nil {
			return err
		}
		status.SiteCount -= revokedCount
		err = checkSettled(&status)
		if status.GrantedReserve < peakGranted-peakGranted/1000 {
			err = fmt.Errorf("granted reserve fell from %.3f to %.3f MWh",
				peakGranted.MWh(), status.GrantedReserve.MWh())
			peakGranted = 0
		}
		peakGranted = max(peakGranted, status.GrantedReserve)
		if err != nil {
			stableSince, lastProblem = sentAt, err
		}
		if sentAt.Sub(stableSince) < stabilityInterval {
			return cmp.Or(lastProblem, fmt.Errorf("the fleet was observed for less than %v", stabilityInterval))
		}
		staleness := time.Duration(status.Coverage.StalenessMS) * time.Millisecond
		if revokedCount == 0 && staleness > sentAt.Sub(drainedAt) {
			return fmt.Errorf("the oldest site status has a staleness of %v", staleness)
		}
		return nil
	})
}

// awaitsCharge reports whether the shares may be below the commitment. Either a standby call is running, or free
// charge cannot cover the deficit, and the fleet is charging or an order keeps it from that (D1).
func awaitsCharge(status *client.FleetStatus) bool {
	// These allow for the discharge loss, and for the capacity that the allocator leaves above a floor.
	const deliverablePercent, unusedPercent = 90, 3
	freeCharge := (status.Tradable*deliverablePercent - status.Capacity*unusedPercent) / 100
	lacksCharge := status.GrantedReserve+freeCharge < status.Settings.Commitment
	hasCall := status.Refill != nil && status.Refill.Deadline.IsZero()
	return hasCall || lacksCharge && (status.Power < 0 || len(status.Orders) > 0)
}

// checkSettled does not require confirmed shares, because a raise may be pending for hours while batteries charge (E7).
func checkSettled(status *client.FleetStatus) error {
	if progress := status.Rebalance; progress.Active {
		return fmt.Errorf(
			"the rebalance has saved %d of %d share changes",
			progress.SavedChangeCount,
			progress.TotalChangeCount,
		)
	}
	if status.GrantedReserve < status.Settings.Commitment && !awaitsCharge(status) {
		return fmt.Errorf(
			"granted reserve is %.3f MWh, expected at least %.3f",
			status.GrantedReserve.MWh(),
			status.Settings.Commitment.MWh(),
		)
	}
	return checkLeases(status)
}
