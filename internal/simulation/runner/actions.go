package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/site/siteconfig"
)

// applyFault injects a fault. The Undo is valid even with an error.
func (s *scheduler) applyFault(event *firing) (deployment.Undo, error) {
	hosts := s.deployment.GetSiteHosts(event.siteIndexes)
	for _, index := range event.nodeIndexes {
		hosts = append(hosts, &s.deployment.Nodes[index].Host)
	}
	switch event.Action {
	case scenario.IsolateSites:
		return s.deployment.ImpairSites(event.siteIndexes, relay.Rule{
			CutUplink: event.Direction != scenario.Downlink, CutDownlink: event.Direction != scenario.Uplink,
			Position: event.Position,
		})
	case scenario.DelaySites:
		return s.deployment.ImpairSites(event.siteIndexes, relay.Rule{Delay: *event.Delay})
	case scenario.IsolateReplica:
		return s.isolateNodes(event.nodeIndexes)
	case scenario.IsolateMinority:
		return s.deployment.Partition(event.nodeIndexes, event.siteIndexes, true)
	case scenario.KillSites, scenario.KillReplica:
		if event.Cause == scenario.PowerLoss {
			return s.deployment.CutPower(event.nodeIndexes, event.Disk)
		}
		return applyToHosts(hosts,
			func(host *deployment.Host) error { return host.KillWithCause(event.Cause) },
			func(host *deployment.Host) error { return host.RestartWithDisk(event.Disk) })
	case scenario.PauseSites, scenario.PauseReplica:
		return applyToHosts(hosts, (*deployment.Host).Pause, (*deployment.Host).Resume)
	case scenario.SlowReplica:
		if event.Delay != nil {
			return s.deployment.DelayNodes(event.nodeIndexes, *event.Delay)
		}
		return s.deployment.ThrottleNodes(event.nodeIndexes, *event.Percent), nil
	case scenario.FailBatteries:
		repair := func() error {
			return s.injectBatteryEvent(event, siteconfig.BatteryEvent{Action: siteconfig.ActionRepair})
		}
		return deployment.Undo{
				repair,
			}, s.injectBatteryEvent(
				event,
				siteconfig.BatteryEvent{Action: siteconfig.ActionFail},
			)
	case scenario.Blackout:
		restoreGrid := func() error {
			return s.injectBatteryEvent(event, siteconfig.BatteryEvent{Action: siteconfig.ActionRestoreGrid})
		}
		return deployment.Undo{restoreGrid}, s.startBlackout(event)
	case scenario.StepClock:
		return deployment.Undo{
				func() error { return s.stepClocks(event, -*event.Offset) },
			}, s.stepClocks(
				event,
				*event.Offset,
			)
	}
	return nil, fmt.Errorf("action %s is not a fault", event.Action)
}

func applyToHosts(hosts []*deployment.Host, apply, undo func(*deployment.Host) error) (deployment.Undo, error) {
	return deployment.Undo{func() error { return deployment.ForEach(hosts, undo) }}, deployment.ForEach(hosts, apply)
}

func (s *scheduler) injectBatteryEvent(event *firing, injected siteconfig.BatteryEvent) error {
	return s.deployment.UpdateSites(event.siteIndexes, func(_ int, site *siteconfig.Site) {
		site.Battery.Events = append(site.Battery.Events, injected)
	})
}

func (s *scheduler) startBlackout(event *firing) error {
	return s.deployment.UpdateSites(event.siteIndexes, func(_ int, site *siteconfig.Site) {
		blackout := siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout}
		blackout.Load = scenario.ConvertMW(site.Battery.RatedPower.MW() * *event.LoadPercent / 100)
		site.Battery.Events = append(site.Battery.Events, blackout)
	})
}

// isolateNodes cuts each given node off from every other node.
func (s *scheduler) isolateNodes(nodeIndexes []int) (undo deployment.Undo, err error) {
	for _, index := range nodeIndexes {
		steps, partitionError := s.deployment.Partition([]int{index}, nil, false)
		undo, err = append(undo, steps...), errors.Join(err, partitionError)
	}
	return undo, err
}

func (s *scheduler) stepClocks(event *firing, offset time.Duration) error {
	return errors.Join(
		deployment.ForEach(
			event.nodeIndexes,
			func(index int) error { return s.deployment.Nodes[index].StepClock(offset) },
		),
		s.deployment.UpdateSites(
			event.siteIndexes,
			func(_ int, site *siteconfig.Site) { site.ClockOffsetMillis += offset.Milliseconds() },
		),
	)
}

// applyRequest sends an operator request, whose outcome goes to the history. An order, call or raise ends by itself,
// and a decommission is permanent. Undoing any other request restores the scenario's initial values.
func (s *scheduler) applyRequest(ctx context.Context, event *firing) deployment.Undo {
	sendInitial := func() {}
	switch event.Action {
	case scenario.Order:
		order := history.Order{Region: event.Region, Power: scenario.ConvertMW(*event.PowerMW), Duration: event.For}
		if event.Start != nil {
			order.Start = s.end.Add(*event.Start - s.plan.Duration)
		}
		s.operator.PlaceOrder(ctx, event.scheduledAt, order)
	case scenario.Schedule:
		sendInitial = s.submitSchedule(ctx, event)
	case scenario.CapacityAward:
		s.submitAward(ctx, event)
	case scenario.Signal:
		s.running.Go(func() { s.sendSignal(ctx, event) })
	case scenario.StandbyCall:
		call := history.Call{
			Power:           scenario.ConvertMW(*event.PowerMW),
			Duration:        event.For,
			RefillTime:      event.Refill,
			OfflineDuration: event.OfflineDuration,
		}
		s.operator.PlaceCall(ctx, event.scheduledAt, call)
	case scenario.SetCommitment:
		s.operator.SetCommitment(ctx, event.scheduledAt, scenario.ConvertMWh(*event.CommitmentMWh))
		sendInitial = func() { s.operator.SetCommitment(ctx, clock.Now(), scenario.ConvertMWh(s.plan.CommitmentMWh)) }
	case scenario.SetClientReserve:
		var changed, initial []client.ClientReserve
		for _, index := range event.siteIndexes {
			site := &s.plan.Sites[index]
			changed = append(
				changed,
				client.ClientReserve{SiteID: site.ID, Reserve: site.ScaleCapacity(*event.Percent)},
			)
			initial = append(initial, client.ClientReserve{SiteID: site.ID, Reserve: site.ClientReserve})
		}
		s.operator.SetClientReserves(ctx, event.scheduledAt, changed)
		sendInitial = func() { s.operator.SetClientReserves(ctx, clock.Now(), initial) }
	case scenario.RaiseReserve:
		s.raiseReserves(ctx, event)
	case scenario.DrainSites:
		s.setService(ctx, event, event.scheduledAt, false)
		for _, index := range event.siteIndexes {
			s.running.Go(func() { s.recordStop(ctx, s.plan.Sites[index].ID) })
		}
		sendInitial = func() { s.setService(ctx, event, clock.Now(), true) }
	case scenario.Limit:
		sendInitial = s.setLimits(ctx, event)
	case scenario.Stop:
		sendInitial = s.startStops(ctx, event)
	case scenario.ReplaceAuthority:
		recordFailure(s.operator.Recorder, "authority", s.replaceAuthority(ctx))
	case scenario.RetireSites, scenario.RevokeSites:
		_ = deployment.ForEach(event.siteIndexes, func(index int) error {
			decommission := history.Decommission{
				Site:         s.plan.Sites[index].ID,
				IsRetirement: event.Action == scenario.RetireSites,
			}
			scheduledAt := event.scheduledAt
			if decommission.IsRetirement && s.plan.CommitmentMWh > 0 {
				s.drainSite(ctx, scheduledAt, decommission.Site)
				scheduledAt = clock.Now()
			}
			s.operator.DecommissionSite(ctx, scheduledAt, decommission)
			return nil
		})
	case scenario.Rebalance:
		random := s.plan.NewRandom("weights of " + event.name)
		var changed, initial []client.SiteWeight
		for _, site := range s.plan.Sites {
			changed = append(changed, client.SiteWeight{SiteID: site.ID, Weight: drawWeight(&site, random)})
			initial = append(initial, client.SiteWeight{SiteID: site.ID, Weight: 1})
		}
		s.operator.Rebalance(ctx, event.scheduledAt, changed)
		sendInitial = func() { s.operator.Rebalance(ctx, clock.Now(), initial) }
	}
	return deployment.Undo{func() error { sendInitial(); return nil }}
}

// raiseReserves starts the event's raise. Without a duration, it outlasts the run.
func (s *scheduler) raiseReserves(ctx context.Context, event *firing) {
	raise := history.Raise{
		Percent: *event.Percent, ReadyBy: event.scheduledAt.Add(*event.ReadyIn),
		Until: event.scheduledAt.Add(cmp.Or(event.For, *event.ReadyIn+s.plan.Duration+time.Hour)),
	}
	for _, index := range event.siteIndexes {
		raise.Sites = append(raise.Sites, s.plan.Sites[index].ID)
	}
	if len(raise.Sites) > 0 { // A raise without sites would select the fleet.
		s.operator.RaiseReserves(ctx, event.scheduledAt, raise)
	}
}

func (s *scheduler) setService(ctx context.Context, event *firing, scheduledAt units.Instant, isInService bool) {
	_ = deployment.ForEach(event.siteIndexes, func(index int) error {
		service := history.ServiceChange{Site: s.plan.Sites[index].ID, IsInService: isInService}
		s.operator.SetService(ctx, scheduledAt, service)
		return nil
	})
}

// drainTimeout bounds the wait for a site that is draining.
const drainTimeout = 30 * time.Second

// recordStop records the first read in which a site is no longer draining. The checker holds its battery to that (S5).
func (s *scheduler) recordStop(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	_ = waitUntil(ctx, func() error {
		sentAt := clock.Now()
		site, err := s.operator.Client.GetSite(ctx, id)
		if err == nil && site.Service == client.ServiceDraining {
			return fmt.Errorf("site %s is draining: %s", id, site.DrainCause)
		} else if err == nil {
			s.operator.RecordSites(sentAt, []client.Site{site})
		}
		return err
	})
}

// drainSite takes a site out of service, because a retirement is refused while a met contingency needs its share (E3).
// It waits for at most drainTimeout. The history then shows the outcome of the retirement.
func (s *scheduler) drainSite(ctx context.Context, scheduledAt units.Instant, id string) {
	s.operator.SetService(ctx, scheduledAt, history.ServiceChange{Site: id})
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	_ = waitUntil(ctx, func() error {
		site, err := s.operator.Client.GetSite(ctx, id)
		if err == nil && site.DrainCause == client.DrainHoldsShare {
			return fmt.Errorf("site %s is draining", id)
		}
		return err
	})
}

// drawWeight returns an allocation weight near the charged fraction of the site's capacity above its base.
// A share that is limited by charge changes only if its weight is low.
func drawWeight(site *scenario.Site, random *rand.Rand) float64 {
	base := lease.Floors{MakerMinimum: site.MakerMinimum, ClientReserve: site.ClientReserve}.Base()
	chargedFraction := float64(site.InitialCharge-base) / float64(max(1, site.Capacity-base))
	return max(0.05, chargedFraction) * scenario.Range[float64]{Min: 0.75, Max: 1.25}.Draw(random)
}
