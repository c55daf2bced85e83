package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/collector"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

// RegisterSites waits for every node, adds the fleet, and waits until every site is leased.
func (m *Machine) RegisterSites(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, getSetupTimeout(m.plan))
	defer cancel()
	return m.runPart(
		"register",
		scenario.Machine{},
		func(target *deployment.Deployment, recorder history.Recorder) error {
			target.Plan = m.plan
			ctx := announceWaits(ctx, m.Announce)
			recordMembers(recorder, m.plan)
			m.Announce(fmt.Sprintf("adding %d sites", len(m.plan.Sites)))
			if err := addSites(ctx, target); err != nil {
				return err
			}
			if err := m.publishMilestone(ctx, collector.SitesAdded); err != nil {
				return err
			}
			m.Announce("waiting until every site is leased")
			return waitForFleet(ctx, target.Client, checkLeases)
		},
	)
}

// RunLoad sets the commitment, sends the load and the events that are operator requests, and reads back the final
// state.
func (m *Machine) RunLoad(ctx context.Context) error {
	if err := m.checkUnused("load"); err != nil {
		return err
	}
	return m.runPart("load", scenario.Machine{}, func(target *deployment.Deployment, recorder history.Recorder) error {
		target.Plan = new(*m.plan)
		target.Plan.Outages = nil
		m.Announce(fmt.Sprintf("allocating a commitment of %g MWh", m.plan.CommitmentMWh))
		setupContext, cancel := context.WithTimeout(announceWaits(ctx, m.Announce), getSetupTimeout(m.plan))
		defer cancel()
		if _, err := target.Client.UpdateSettings(setupContext, newSettingsUpdate(m.plan.Scenario)); err != nil {
			return err
		}
		start, err := waitForStart(setupContext, target, pollInterval)
		if err := cmp.Or(
			err,
			saveEconomics(setupContext, target.Client, m.plan.Scenario),
			target.Client.Connect(setupContext),
		); err != nil {
			return err
		}
		load.SleepUntil(ctx, start)
		return measureRun(
			ctx,
			target,
			recorder,
			m.Announce,
			func() error { return m.publishMilestone(ctx, collector.LoadStarted) },
			func(index int) bool { return m.plan.Events[index].Action.IsRequest() },
		)
	})
}

// MarkFault records that the externally injected fault at eventIndex has reached phase. The first phase
// of an event with a replica requires nodeIndexes.
func (m *Machine) MarkFault(eventIndex int, phase history.Phase, nodeIndexes []int) error {
	problems := []error{checkIndex("event", eventIndex, len(m.plan.Events))}
	for _, index := range nodeIndexes {
		problems = append(problems, checkIndex("node", index, len(m.Cluster.Nodes)))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	event, mark := m.plan.Events[eventIndex], &history.Mark{EventIndex: eventIndex, Phase: phase}
	switch isFirst := phase == history.Phases[0]; {
	case !slices.Contains(history.Phases[:], phase):
		return fmt.Errorf("phase is %q, expected one of %v", phase, history.Phases)
	case event.Action.IsRequest() || isAppliedByLeader(event) || m.isAppliedByGateways(event):
		return fmt.Errorf("events[%d] (%s) is applied by the run itself and takes no mark", eventIndex, event.Action)
	case (isFirst && event.Replica != "") != (len(nodeIndexes) > 0):
		return fmt.Errorf(
			"events[%d]: nodes is %v; expected nodes exactly at the start of an event with a replica",
			eventIndex,
			nodeIndexes,
		)
	case isFirst:
		mark.Fault = describeEvent(
			m.plan,
			&firing{Event: event, siteIndexes: m.plan.EventSites[eventIndex], nodeIndexes: nodeIndexes},
		)
	}
	return m.writeHistory(
		fmt.Sprintf("mark_%d_%s%s", eventIndex, phase, history.Extension),
		func(recorder history.Recorder) error {
			recorder.Append(history.Record{Time: clock.Now(), Mark: mark})
			return nil
		},
	)
}

// ServeCollector answers clock probes and receives history files until ctx ends.
func (m *Machine) ServeCollector(ctx context.Context) error {
	if err := os.MkdirAll(m.getHistoryDirectory(), 0o755); err != nil {
		return err
	}
	m.Announce("collecting at " + m.Collector.Address)
	return m.Collector.Serve(ctx, m.getHistoryDirectory())
}
