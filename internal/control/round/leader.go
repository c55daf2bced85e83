package round

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// intervalsPerScan is the number of target intervals that a scan can divide at its usual period.
const intervalsPerScan = 4

// Proposal is what the leader asks its node to do.
type Proposal struct {
	// Commands are proposed in order. If one is not accepted, the node must call StopLeading.
	Commands []*fleet.Command
	// ProbeToken, if not zero, is sent to every site through every node (E5).
	ProbeToken uint64
	// WakeAt, if not zero, is the latest time for the next Plan.
	WakeAt units.Instant
}

// leader is the volatile state of one term's leader. A new leader needs none of it.
type leader struct {
	*Engine
	term uint64
	// isInFlight marks the kinds of round that await their commit. Each kind plans from applied state,
	// and kinds are independent, so lease and allocation rounds never delay an order.
	isInFlight [fleet.KindCount]bool
	// orders and requests hold the changes for the next dispatch command and the next operator command.
	orders, requests          []fleet.Request
	nextScanAt, nextRenewalAt units.Instant
	isScanPostponed           bool
	// nextPowerSampleAt is the earliest time for the next command of planPowerSample.
	nextPowerSampleAt units.Instant

	deliveries      []delivery
	checks          contactChecks
	allocation      allocationState
	dispatch        dispatchState
	sitePlans       sitePlanState
	sales           salesState
	raises          raiseState
	tasks           taskState
	missingReserves missingReserves
	callMeters      callMeters
}

func newLeader(engine *Engine, term uint64, random uint32, now units.Instant) *leader {
	return &leader{
		Engine: engine, term: term,
		deliveries: make([]delivery, len(engine.State.Sites)),
		checks:     contactChecks{token: uint64(random) << 31},
		sitePlans:  sitePlanState{savedUntil: now.Add(replanTimeout)},
		allocation: allocationState{nextAt: now.Add(allocationStartDelay), electedAt: now},
	}
}

// scaleBySiteCount returns the larger of minimum and perSite for every site, so that periodic passes
// over the fleet take a bounded part of a core.
func (l *leader) scaleBySiteCount(minimum, perSite time.Duration) time.Duration {
	return max(minimum, perSite*time.Duration(len(l.State.Sites)))
}

func (l *leader) submit(change fleet.Change) {
	switch {
	case change.SetSchedule != nil && l.State.FindResult(&change) == nil:
		l.sales.unadmitted = append(l.sales.unadmitted, change)
	case change.IsDispatch():
		l.orders = append(l.orders, fleet.Request{Change: change})
	default:
		l.requests = append(l.requests, fleet.Request{Change: change})
	}
}

func (l *leader) handleApplied(command *fleet.Command, effect fleet.Effect, now units.Instant) {
	l.isInFlight[command.Kind] = false
	l.sales.handleApplied(command, effect)
	l.missingReserves.handleResults(effect.Results)
	l.deliveries = append(l.deliveries, make([]delivery, len(l.State.Sites)-len(l.deliveries))...)
	for _, site := range effect.Updated {
		l.deliveries[site].recordSend(l.State.Version, now)
	}
	for _, lowering := range effect.Undecided {
		l.checks.lowerings = append(l.checks.lowerings, pendingLowering{lowering, l.startUrgentCheck(now)})
	}
}

func (l *leader) plan(view *View) (plan Proposal) {
	propose := func(command *fleet.Command) {
		if !command.IsEmpty() {
			l.isInFlight[command.Kind] = true
			plan.Commands = append(plan.Commands, command)
		}
	}
	scanInterval := l.scaleBySiteCount(5*time.Millisecond, 2*time.Microsecond)
	scanInterval *= time.Duration(max(l.dispatch.intervalCount/intervalsPerScan, 1))
	hasDueOrders := len(l.orders) > 0 && view.Now >= l.getOrdersDueAt()
	if hasDueOrders && !l.isScanPostponed {
		// A scan would delay the order's proposal and its application. Each scan is postponed at most once.
		l.nextScanAt, l.isScanPostponed = max(l.nextScanAt, view.Now.Add(scanInterval)), true
	}
	isScanDue := view.Now >= l.nextScanAt
	if isScanDue {
		l.nextScanAt, l.isScanPostponed = view.Now.Add(scanInterval), false
	} else {
		plan.WakeAt = l.nextScanAt
	}
	if !l.isInFlight[fleet.KindDispatch] && (isScanDue || hasDueOrders) {
		command := l.planDispatch(view)
		propose(command)
		plan.Commands = append(plan.Commands, l.planPowerSample(view, command)...)
	}
	for _, command := range l.adoptReserveTask(view) {
		propose(command)
	}
	if isScanDue {
		if !l.isInFlight[fleet.KindLease] {
			propose(l.planLeases(view))
		}
		plan.ProbeToken, plan.WakeAt = l.planProbe(view)
		for _, wakeAt := range []units.Instant{l.dispatch.wakeAt} {
			if wakeAt > view.Now && (plan.WakeAt == 0 || wakeAt < plan.WakeAt) {
				plan.WakeAt = wakeAt
			}
		}
	}
	propose(l.planRisks(view))
	for index := range l.requests {
		command := newCommand(fleet.KindOperator, view)
		l.requests[index].Equipment = l.missingReserves.describeEquipment(view, &l.requests[index].Change)
		command.Requests = l.requests[index : index+1]
		propose(command)
	}
	l.requests = nil
	l.correctCallEnergy(view, plan.Commands)
	return plan
}

func newCommand(kind fleet.Kind, view *View) *fleet.Command {
	command := &fleet.Command{Kind: kind, Time: fleet.UnixMilli(view.Time.UnixMilli())}
	if view.State.HasVersion3() {
		held := view.HeldStep.Round(time.Millisecond)
		command.ClockSteps = fleet.ClockSteps{Accepted: view.State.Calendar.AcceptedSteps, Held: held}
	}
	return command
}
