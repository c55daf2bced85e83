package runner

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

const (
	pollInterval     = 100 * time.Millisecond
	progressInterval = 5 * time.Second
	sitePageSize     = 2_000
)

// progressKey is the context key of a function that takes the state of a long step.
type progressKey struct{}

// announceWaits returns a context under which each wait announces its state every progressInterval.
func announceWaits(ctx context.Context, announce func(state string)) context.Context {
	limiter := &rate.Sometimes{Interval: progressInterval}
	limiter.Do(func() {})
	return context.WithValue(ctx, progressKey{}, func(state string) { limiter.Do(func() { announce("  " + state) }) })
}

func reportProgress(ctx context.Context, state string) {
	if report, exists := ctx.Value(progressKey{}).(func(string)); exists {
		report(state)
	}
}

// waitUntil polls check until it returns nil. If ctx ends first, it returns the last error from before then.
func waitUntil(ctx context.Context, check func() error) error {
	return pollUntil(ctx, pollInterval, check)
}

func pollUntil(ctx context.Context, interval time.Duration, check func() error) error {
	err := check()
	for err != nil {
		reportProgress(ctx, err.Error())
		if !load.SleepUntil(ctx, clock.Now().Add(interval)) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		if next := check(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return nil
}

func waitForFleet(ctx context.Context, api *client.Client, check func(*client.FleetStatus) error) error {
	return waitUntil(ctx, func() error {
		status, err := api.GetFleetStatus(ctx)
		if err != nil {
			return err
		}
		return check(&status)
	})
}

// waitForExit returns an error once a process has exited by itself, or nil when ctx ends.
func waitForExit(ctx context.Context, target *deployment.Deployment) error {
	for load.SleepUntil(ctx, clock.Now().Add(time.Second)) {
		if err := target.CheckExits(); err != nil {
			return err
		}
	}
	return nil
}

func checkNodes(ctx context.Context, target *deployment.Deployment) error {
	return deployment.ForEach(target.Nodes, func(node *deployment.Node) error {
		status, err := node.Client.GetClusterStatus(ctx)
		if err == nil && (!status.CaughtUp || !status.HasQuorum) {
			return fmt.Errorf(
				"node %d is not ready: caught_up is %t, has_quorum is %t",
				status.NodeID,
				status.CaughtUp,
				status.HasQuorum,
			)
		}
		return err
	})
}

func checkLeases(status *client.FleetStatus) error {
	if min(status.ReachableCount, status.LeasedCount) < status.SiteCount {
		return fmt.Errorf(
			"of %d sites, %d are reachable and %d are leased",
			status.SiteCount,
			status.ReachableCount,
			status.LeasedCount,
		)
	}
	return nil
}

// listSites returns the center's view of every site, in the order of plan.Sites but with retired sites last.
func listSites(ctx context.Context, api *client.Client, plan *scenario.Setup) ([]client.Site, error) {
	var sites []client.Site
	for _, state := range []client.LeaseState{"", client.LeaseRetired} {
		page, err := api.ListAllSites(ctx, client.SiteQuery{Limit: sitePageSize, Lease: state})
		if err != nil {
			return nil, fmt.Errorf("list sites: %w", err)
		}
		sites = append(sites, page.Sites...)
	}
	if len(sites) != len(plan.Sites) {
		return nil, fmt.Errorf("the center lists %d sites, expected %d", len(sites), len(plan.Sites))
	}
	return sites, nil
}
