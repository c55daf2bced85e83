package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/process"
	"zephra.example/zephra/internal/simulation/scenario"
)

const triggerPollInterval = 5 * time.Millisecond

// firing is an event or a churn outage with its resolved targets.
type firing struct {
	scenario.Event
	name                     string
	churn                    bool
	scheduledAt              units.Instant
	siteIndexes, nodeIndexes []int
}

// scheduler fires the events and churn outages of one run.
type scheduler struct {
	plan       *scenario.Setup
	deployment *deployment.Deployment
	operator   *load.Operator
	roles      *roleTracker
	end        units.Instant
	running    sync.WaitGroup
	// abort ends RunEvents with the given error.
	abort context.CancelCauseFunc

	// armedMutex protects armed, the events that are due and wait for their trigger.
	armedMutex sync.Mutex
	armed      []*firing
}

func includeAllEvents(int) bool { return true }

// RunEvents applies the churn of the deployment's plan, and the events that includeEvent accepts, timed from start.
// It returns after the plan's duration, when every fault is undone, or with an error as soon as it cannot apply one.
func RunEvents(
	ctx context.Context, target *deployment.Deployment, operator *load.Operator,
	start units.Instant, includeEvent func(index int) bool,
) error {
	plan := target.Plan
	s := &scheduler{
		plan:       plan,
		deployment: target,
		operator:   operator,
		roles:      newRoleTracker(ctx, target),
		end:        start.Add(plan.Duration),
	}
	ctx, s.abort = context.WithCancelCause(ctx)
	defer s.abort(nil)
	firings := map[time.Duration][]*firing{plan.Duration: nil}
	for index, event := range plan.Events {
		if !includeEvent(index) {
			continue
		}
		firings[event.At] = append(firings[event.At],
			&firing{Event: event, name: fmt.Sprintf("events[%d]", index), siteIndexes: plan.EventSites[index]})
	}
	for _, outage := range plan.Outages {
		event := scenario.Event{Action: scenario.IsolateSites, For: outage.End - outage.Start}
		firings[outage.Start] = append(firings[outage.Start],
			&firing{Event: event, name: "churn", churn: true, siteIndexes: []int{outage.SiteIndex}})
	}
	for _, offset := range slices.Sorted(maps.Keys(firings)) {
		if !load.SleepUntil(ctx, start.Add(offset)) {
			break
		}
		immediate := s.armTriggeredEvents(ctx, firings[offset])
		s.running.Go(func() { s.fireEvents(ctx, immediate, start.Add(offset)) })
	}
	s.running.Wait()
	return context.Cause(ctx)
}

// armTriggeredEvents arms the events that have a trigger, and returns the others.
func (s *scheduler) armTriggeredEvents(ctx context.Context, events []*firing) (immediate []*firing) {
	s.armedMutex.Lock()
	defer s.armedMutex.Unlock()
	for _, event := range events {
		if event.Trigger == "" {
			immediate = append(immediate, event)
			continue
		}
		s.armed = append(s.armed, event)
		if len(s.armed) == 1 {
			s.running.Go(func() { s.fireArmedEvents(ctx, s.waitForHalfDoneRebalance(ctx)) })
		}
	}
	return immediate
}

func (s *scheduler) waitForHalfDoneRebalance(ctx context.Context) bool {
	for load.SleepUntil(ctx, clock.Now().Add(triggerPollInterval)) && clock.Now() < s.end {
		// The fleet status would wait for a pass over the fleet, which can outlast the state that is awaited.
		progress, err := s.operator.Client.GetRebalanceStatus(ctx)
		if err == nil && progress.Active && progress.SavedChangeCount > 0 &&
			progress.SavedChangeCount < progress.TotalChangeCount {
			return true
		}
	}
	return false
}

func (s *scheduler) fireArmedEvents(ctx context.Context, triggered bool) {
	s.armedMutex.Lock()
	events := s.armed
	s.armed = nil
	s.armedMutex.Unlock()
	if triggered {
		s.fireEvents(ctx, events, clock.Now())
		return
	}
	for _, event := range events {
		recordFailure(
			s.operator.Recorder,
			"trigger",
			fmt.Errorf("%s: trigger %s never fired", event.name, event.Trigger),
		)
	}
}

// fireEvents resolves the replicas of all events before it applies any, so they agree on the leader.
func (s *scheduler) fireEvents(ctx context.Context, events []*firing, scheduledAt units.Instant) {
	s.roles.assignNodes(ctx, events)
	for _, event := range events {
		event.scheduledAt = scheduledAt
		s.running.Go(func() {
			defer s.roles.releaseNodes(event)
			err := s.runEvent(ctx, event)
			if err == nil {
				return
			}
			err = fmt.Errorf("%s: %s: %w", event.name, event.Action, err)
			if errors.Is(err, process.ErrWrongExit) {
				recordFailure(s.operator.Recorder, "event", err)
			} else {
				s.abort(err)
			}
		})
	}
}

// runEvent applies event, undoes it when that is due, and records it.
func (s *scheduler) runEvent(ctx context.Context, event *firing) (err error) {
	if event.Replica != "" && len(event.nodeIndexes) == 0 {
		return fmt.Errorf("every %s is affected by an active event", event.Replica)
	}
	fault := describeEvent(s.plan, event)
	fault.Start = clock.Now()
	var undo deployment.Undo
	if event.Action.IsRequest() {
		undo = s.applyRequest(ctx, event)
	} else {
		undo, err = s.applyFault(event)
	}
	fault.AppliedAt = clock.Now()
	fault.UndoAt, fault.End = fault.AppliedAt, fault.AppliedAt

	undoAt := event.scheduledAt.Add(event.For)
	if event.Start != nil {
		undoAt = undoAt.Add(*event.Start - event.At)
	}
	lasting := event.For == 0 || undoAt > s.end
	if lasting {
		undoAt = s.end
	}
	if (!lasting || !event.Action.IsRequest()) && load.SleepUntil(ctx, undoAt) {
		fault.UndoAt = clock.Now()
		err = errors.Join(err, undo.Run())
		fault.End = clock.Now()
	}
	s.operator.Recorder.Append(history.Record{Time: clock.Now(), Fault: fault})
	return err
}

func describeEvent(plan *scenario.Setup, event *firing) *history.Fault {
	fault := &history.Fault{
		Action: history.Action(event.Action), Nodes: event.nodeIndexes,
		Direction: string(event.Direction), Disk: string(event.Disk), Churn: event.churn, Position: event.Position,
	}
	if event.Offset != nil {
		fault.Offset = *event.Offset
	}
	if event.Delay != nil {
		fault.Delay = *event.Delay
	}
	if plan.Fleet.IsSynthetic {
		fault.Cohorts = plan.ListCohorts(event.siteIndexes)
		return fault
	}
	for _, index := range event.siteIndexes {
		fault.Sites = append(fault.Sites, plan.Sites[index].ID)
	}
	return fault
}
