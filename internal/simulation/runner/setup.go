package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// setupStepTimeout bounds each step of Launch, for each sitesPerSetupTimeout sites.
	setupStepTimeout     = 5 * time.Minute
	sitesPerSetupTimeout = 500_000
	// contingencyTimeout bounds the wait for the first contingency, which the fleet may be too small to meet.
	contingencyTimeout = 10 * time.Second
	addSitesBatchSize  = 10_000
)

func getSetupTimeout(plan *scenario.Setup) time.Duration {
	return setupStepTimeout * time.Duration(max(len(plan.Sites)/sitesPerSetupTimeout, 1))
}

// Launch starts a prepared deployment and returns once its commitment is confirmed and its batteries
// have their initial headroom. It calls announce before each step, and fails if a process exits.
func Launch(ctx context.Context, target *deployment.Deployment, announce func(step string)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if waitForExit(ctx, target) != nil {
			cancel()
		}
	}()
	for _, step := range []struct {
		name string
		run  func(context.Context, *deployment.Deployment) error
	}{
		{fmt.Sprintf("starting %d center nodes", len(target.Nodes)), startCenter},
		{
			fmt.Sprintf("starting %d sites in %d processes", len(target.Plan.Sites), target.Plan.CountSiteProcesses()),
			startFleet,
		},
		{fmt.Sprintf("allocating a commitment of %g MWh", target.Plan.CommitmentMWh), allocateCommitment},
	} {
		announce(step.name)
		stepContext, cancelStep := context.WithTimeout(announceWaits(ctx, announce), getSetupTimeout(target.Plan))
		err := step.run(stepContext, target)
		cancelStep()
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, cmp.Or(target.CheckExits(), err))
		}
	}
	return nil
}

func startCenter(ctx context.Context, target *deployment.Deployment) error {
	if err := deployment.ForEach(target.Nodes, target.StartNode); err != nil {
		return err
	}
	return addSites(ctx, target)
}

// addSites waits until every node is ready, and adds the fleet.
func addSites(ctx context.Context, target *deployment.Deployment) error {
	if err := waitUntil(ctx, func() error { return checkNodes(ctx, target) }); err != nil {
		return err
	}
	addedCount := 0
	for batch := range slices.Chunk(target.Plan.Sites, addSitesBatchSize) {
		specs := make([]client.SiteSpec, len(batch))
		for index, site := range batch {
			specs[index] = site.SiteSpec
		}
		if _, err := target.Client.AddSites(ctx, specs); err != nil {
			return fmt.Errorf("add sites after the first %d: %w", addedCount, err)
		}
		addedCount += len(batch)
		reportProgress(ctx, fmt.Sprintf("%d sites are added", addedCount))
	}
	return target.Client.Connect(ctx)
}

func startFleet(ctx context.Context, target *deployment.Deployment) error {
	if err := target.StartSites(ctx); err != nil {
		return err
	}
	if err := waitForFleet(ctx, target.Client, checkLeases); err != nil {
		return err
	}
	if err := saveStaleDisks(target); err != nil {
		return fmt.Errorf("copy data directories: %w", err)
	}
	return waitUntil(ctx, func() error { return checkNodes(ctx, target) })
}

// saveStaleDisks copies every data directory that an event may roll back.
func saveStaleDisks(target *deployment.Deployment) error {
	var siteIndexes []int
	var nodes []*deployment.Node
	for index, event := range target.Plan.Events {
		if event.Disk != scenario.Stale {
			continue
		}
		siteIndexes = append(siteIndexes, target.Plan.EventSites[index]...)
		if event.Replica != "" {
			nodes = target.Nodes
		}
	}
	return errors.Join(
		deployment.ForEach(target.GetSiteHosts(siteIndexes), (*deployment.Host).SaveStaleDisk),
		deployment.ForEach(nodes, (*deployment.Node).SaveStaleDisk),
	)
}

func allocateCommitment(ctx context.Context, target *deployment.Deployment) error {
	if _, err := target.Client.UpdateSettings(ctx, newSettingsUpdate(target.Plan.Scenario)); err != nil {
		return err
	}
	if err := waitForCommitment(ctx, target, pollInterval); err != nil {
		return err
	}
	if err := injectHeadroom(ctx, target); err != nil {
		return err
	}
	return saveEconomics(ctx, target.Client, target.Plan.Scenario)
}

// waitForCommitment waits until the plan's commitment is confirmed, and then up to contingencyTimeout for the
// contingency.
func waitForCommitment(ctx context.Context, target *deployment.Deployment, interval time.Duration) error {
	var confirmedAt units.Instant
	return pollUntil(ctx, interval, func() error {
		status, err := target.Client.GetFleetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Settings.Commitment != scenario.ConvertMWh(target.Plan.CommitmentMWh) ||
			status.CommitmentState != client.StateEnforced {
			return fmt.Errorf("sites have confirmed %.3f of %.3f granted MWh, and %d are leased",
				status.EnforcedReserve.MWh(), status.GrantedReserve.MWh(), status.LeasedCount)
		}
		confirmedAt = cmp.Or(confirmedAt, clock.Now())
		if !status.Contingency.Met && clock.Now() < confirmedAt.Add(contingencyTimeout) {
			return errors.New("the contingency is not met")
		}
		return nil
	})
}

func newSettingsUpdate(source *scenario.Scenario) client.SettingsUpdate {
	settings := source.Settings
	update := client.SettingsUpdate{
		Commitment:         new(scenario.ConvertMWh(source.CommitmentMWh)),
		ReserveAccounting:  settings.ReserveAccounting,
		ChurnMarginPercent: settings.ChurnMarginPercent,
		SplitFleetPercent:  settings.SplitFleetPercent,
		SplitRegionPercent: settings.SplitRegionPercent,
		StandbyCallInSplit: settings.StandbyCallInSplit,
	}
	if settings.CallDuration != nil {
		update.CallDurationMS = new(settings.CallDuration.Milliseconds())
	}
	if settings.Contingency != nil {
		update.Contingency = &client.Contingency{Mode: client.ContingencyMode(*settings.Contingency)}
		if mwh, err := strconv.ParseFloat(*settings.Contingency, 64); err == nil {
			update.Contingency = &client.Contingency{Mode: client.ContingencyFixed, Energy: scenario.ConvertMWh(mwh)}
		}
	}
	return update
}

// setInitialCharges sets the charge of each site that has a Headroom, now that its total floor is known.
// It returns the charges by site index.
func setInitialCharges(ctx context.Context, target *deployment.Deployment) ([]units.WattHours, error) {
	siteIndexes := listHeadroomSites(target.Plan)
	charges := make([]units.WattHours, len(target.Plan.Sites))
	if err := deployment.ForEach(siteIndexes, func(index int) error {
		planned := &target.Plan.Sites[index]
		site, err := target.Client.GetSite(ctx, planned.ID)
		charges[index] = min(site.Floor+*planned.Headroom, planned.Capacity)
		return err
	}); err != nil {
		return nil, err
	}
	return charges, target.UpdateSites(siteIndexes, func(index int, site *siteconfig.Site) {
		site.Battery.Events = append(
			site.Battery.Events,
			siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charges[index]},
		)
	})
}

func listHeadroomSites(plan *scenario.Setup) []int {
	return plan.FilterSites(func(index int) bool { return plan.Sites[index].Headroom != nil })
}

// injectHeadroom calls setInitialCharges and waits until the center has seen the new charges.
func injectHeadroom(ctx context.Context, target *deployment.Deployment) error {
	plan, siteIndexes, startedAt := target.Plan, listHeadroomSites(target.Plan), clock.Now()
	charges, err := setInitialCharges(ctx, target)
	if err != nil || len(siteIndexes) == 0 {
		return err
	}
	return waitUntil(ctx, func() error {
		sites, err := listSites(ctx, target.Client, plan)
		if err != nil {
			return err
		}
		for _, index := range siteIndexes {
			if site := &sites[index]; !hasReportedCharge(site, charges[index], clock.Now().Sub(startedAt)) {
				return fmt.Errorf("site %s has not reported its initial charge of %d Wh", site.ID, charges[index])
			}
		}
		return nil
	})
}

// hasReportedCharge reports whether site's reading can follow from a charge that was set at most elapsed ago.
// The site may have recharged out of its guard band since, and may be charging for the contingency.
func hasReportedCharge(site *client.Site, charge units.WattHours, elapsed time.Duration) bool {
	if site.Reading == nil {
		return false
	}
	tolerance := site.Capacity/1000 + 10
	charged := units.WattHours(float64(max(-site.Reading.Power, 0)) * elapsed.Hours())
	return charge-tolerance <= site.Reading.Charge && site.Reading.Charge <= max(charge, site.Floor)+tolerance+charged
}
