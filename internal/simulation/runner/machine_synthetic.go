package runner

import (
	"context"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/collector"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

// isAppliedByGateways reports whether event is a cut of synthetic sites, whose links exist only inside the gateways.
func (b *Bundle) isAppliedByGateways(event scenario.Event) bool {
	return b.plan.Fleet.IsSynthetic && event.Action == scenario.IsolateSites
}

// publishMilestone does nothing for real sites, whose machines do not wait for the collector.
func (m *Machine) publishMilestone(ctx context.Context, milestone collector.Milestone) error {
	if !m.plan.Fleet.IsSynthetic {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	return m.Collector.PublishMilestone(ctx, milestone)
}

// runSyntheticSites starts the sites of this machine's gateway once the fleet is added, and applies their cuts.
func (m *Machine) runSyntheticSites(
	ctx context.Context, target *deployment.Deployment, recorder history.Recorder,
) error {
	if err := m.Collector.WaitForMilestone(ctx, collector.SitesAdded); err != nil {
		return err
	}
	m.Announce("starting the synthetic sites")
	if err := target.StartSites(ctx); err != nil {
		return err
	}
	if err := m.Collector.WaitForMilestone(ctx, collector.LoadStarted); err != nil {
		return err
	}
	start, eventIndexes := clock.Now(), []int(nil)
	for index, event := range m.plan.Events {
		if m.isAppliedByGateways(event) {
			eventIndexes = append(eventIndexes, index)
		}
	}
	return deployment.ForEachWithLimit(-1, eventIndexes, func(eventIndex int) error {
		operator := &load.Operator{Client: target.Client, Recorder: markRecorder{recorder, eventIndex}}
		return RunEvents(ctx, target, operator, start, func(index int) bool { return index == eventIndex })
	})
}

// markRecorder records the fault of one event as marks, which the checker combines with those of the other gateways.
type markRecorder struct {
	recorder   history.Recorder
	eventIndex int
}

func (r markRecorder) Append(record history.Record) {
	if record.Fault == nil {
		r.recorder.Append(record)
		return
	}
	for index, markedAt := range record.Fault.ListTimes() {
		mark := &history.Mark{EventIndex: r.eventIndex, Phase: history.Phases[index]}
		if index == 0 {
			mark.Fault = record.Fault
		}
		r.recorder.Append(history.Record{Time: *markedAt, Mark: mark})
	}
}
