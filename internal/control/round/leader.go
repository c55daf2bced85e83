package round

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// scanInterval is the least time between two rounds that answer statuses and timers.
	scanInterval = 5 * time.Millisecond
	// While the statuses of a large fleet wait for lateInputDelay or more, that time is half their delay, up to
	// maxScanInterval. Rounds from late statuses renew nothing, and would keep the lock from newer ones.
	lateInputDelay  = 400 * time.Millisecond
	maxScanInterval = time.Second
	// maxScanDeferral is the longest time for which the orders of a large fleet delay those rounds.
	maxScanDeferral = 150 * time.Millisecond
	// pausePerVisit is the pause of corrections after a dispatch round, for each site that it passed to the dispatcher.
	// A target that the fleet cannot meet then takes a bounded part of a core. Orders do not wait.
	pausePerVisit = 400 * time.Nanosecond
)

// Proposal is what the leader asks its node to do.
type Proposal struct {
	// Commands are proposed in order. If one is not accepted, the node must call StopLeading.
	Commands []*fleet.Command
	// ProbeToken, if not zero, is sent to every site through every node (E5).
	ProbeToken uint64
	// SiteProbes are sent to single sites through their nodes.
	SiteProbes contact.SiteProbes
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
	// isOrderInFlight is set if that dispatch round has a request.
	isOrderInFlight bool
	// orders and requests hold the changes for the next dispatch command and the next operator command.
	orders, requests             []fleet.Request
	nextScanAt, nextCorrectionAt units.Instant
	// scanDeferredAt is the time from which orders have delayed the next scan, or 0.
	scanDeferredAt units.Instant
	// delayed holds the requests that wait for ramps.
	delayed []delayedRequest
	// waitingIncreases holds the requests that wait for shares to move. It is replaced, and never changed.
	waitingIncreases []waitingIncrease
	// nextPowerSampleAt is the earliest time for the next command of planPowerSample.
	nextPowerSampleAt units.Instant
	// sampledChange is the newest known change of a target that a sample has preceded.
	sampledChange fleet.UnixMilli

	checks           contactChecks
	congestionPause  congestionPause
	quorum           quorumCheck
	allocation       allocationState
	dispatch         dispatchState
	sitePlans        sitePlanState
	sales            salesState
	raises           raiseState
	tasks            taskState
	missingReserves  missingReserves
	callMeters       callMeters
	returnedParts    returnedParts
	silentAtElection []silentSite
	leases           leaseState
	offline          offlineState
	limits           limitState
	awards           awardState
}

func newLeader(engine *Engine, term uint64, random uint32, now units.Instant) *leader {
	l := &leader{
		Engine: engine, term: term,
		checks:     contactChecks{token: uint64(random) << 31},
		sitePlans:  sitePlanState{savedUntil: now.Add(replanTimeout)},
		allocation: allocationState{nextAt: now.Add(allocationStartDelay), electedAt: now},
	}
	l.silentAtElection = listSilentSites(engine.State)
	l.dispatch.ramps = map[units.SiteIndex]ramp{}
	l.leases.backlog.changed.sites.addRange(0, len(engine.State.Sites))
	return l
}

// scaleBySiteCount returns the larger of minimum and perSite for every site, so that periodic passes
// over the fleet take a bounded part of a core.
func (l *leader) scaleBySiteCount(minimum, perSite time.Duration) time.Duration {
	return max(minimum, perSite*time.Duration(len(l.State.Sites)))
}

func (l *leader) submit(change fleet.Change) {
	switch {
	case change.NeedsAdmission() && l.State.FindResult(&change) == nil:
		l.sales.unadmitted = append(l.sales.unadmitted, change)
	case change.IsDispatch():
		l.orders = append(l.orders, fleet.Request{Change: change})
	default:
		l.requests = append(l.requests, fleet.Request{Change: change})
	}
}

func (l *leader) handleApplied(command *fleet.Command, effect fleet.Effect, now units.Instant) {
	l.isInFlight[command.Kind] = false
	if command.Kind == fleet.KindDispatch {
		l.isInFlight[command.Kind], l.dispatch.correction = l.dispatch.correction.isOvertaken, correctionInFlight{}
	}
	if len(command.Requests) > 0 && len(command.Setpoints) > 0 {
		l.Contacts.SampleStep(l.State.Version.Index, now)
	}
	l.isOrderInFlight = l.isOrderInFlight && l.isInFlight[fleet.KindDispatch]
	l.quorum = quorumCheck{committedAt: now}
	l.sales.handleApplied(command, effect)
	l.dispatch.projection.handleResults(command.Kind, effect.Results)
	l.missingReserves.handleResults(effect.Results)
	l.tasks.splitInputs.recordResults(effect.Results)
	l.markAppliedSites(command, effect)
	for _, lowering := range effect.Undecided {
		l.checks.lowerings = append(
			l.checks.lowerings,
			pendingLowering{Lowering: lowering, check: l.startUrgentCheck(now)},
		)
	}
}

func (l *leader) markChanged(sites ...units.SiteIndex) {
	l.dispatch.changed.addAll(sites)
	l.leases.changed.addAll(sites)
}

// markAppliedSites passes the sites that an entry has changed to the planners. Dispatch knows its own setpoints.
func (l *leader) markAppliedSites(command *fleet.Command, effect fleet.Effect) {
	unexamined, dispatched := effect.Updated, effect.Updated
	if sweep := &l.leases.sweep; command.Kind == fleet.KindLease {
		unexamined, dispatched = sweep.renewed.listOthers(effect.Updated), sweep.resting.listOthers(effect.Updated)
	}
	// A call must start at all sites that release a share in one round, or the first would get all of its power.
	isLarge := len(unexamined) > maxScanFactor*l.getScanLimits().SiteCount && command.Call.ID == 0
	switch {
	case command.Kind == fleet.KindDispatch:
	case isLarge:
		l.dispatch.backlog.changed.sites.addAll(dispatched)
		l.leases.backlog.changed.sites.addAll(unexamined)
	case command.Kind == fleet.KindLease:
		l.dispatch.backlog.changed.sites.addAll(dispatched)
		l.leases.changed.addAll(unexamined)
	default:
		l.markChanged(effect.Updated...)
	}
	if command.Kind == fleet.KindOperator || command.Kind == fleet.KindAllocation {
		clear(l.dispatch.endingRecharges)
	}
	l.markChanged(effect.Revoked...)
	l.dispatch.moved.addAll(effect.Moved)
	for _, result := range effect.Results {
		l.markChanged(result.Sites...)
		if command.Kind != fleet.KindDispatch && result.Operation != fleet.OperationSetReserves {
			l.dispatch.sweep.remainingCount = len(l.State.Sites)
		}
	}
	for _, expiry := range command.Expiries {
		l.markChanged(expiry.Site)
	}
	for _, statement := range command.Statements {
		l.markChanged(statement.Site)
	}
}

// deferScan delays a scan that is due until an order is proposed and applied, if the fleet is large. A slice of its
// renewals takes tens of milliseconds.
func (l *leader) deferScan(now units.Instant, hasDueOrders bool) {
	if (!hasDueOrders && !l.isOrderInFlight) || now < l.nextScanAt || !l.defersRoutineWork() {
		return
	}
	l.scanDeferredAt = cmp.Or(l.scanDeferredAt, now)
	if now.Sub(l.scanDeferredAt) < maxScanDeferral {
		l.nextScanAt = now.Add(scanInterval)
	}
}

func (l *leader) getScanInterval() time.Duration {
	if delay := l.Contacts.GetInputDelay(); delay >= lateInputDelay && l.defersRoutineWork() {
		return min(delay/2, maxScanInterval)
	}
	return scanInterval
}

func (l *leader) plan(view *View) (plan Proposal) {
	propose := func(command *fleet.Command) {
		if !command.IsEmpty() {
			l.isInFlight[command.Kind] = true
			plan.Commands = append(plan.Commands, command)
		}
	}
	l.yieldToStop(view.Now)
	l.startRaiseEndChecks(view.Now)
	l.delayDisplacingIncreases(view)
	l.delayLargeIncreases(view)
	isPaused := l.congestionPause.isActive(view, l.orders)
	hasDueOrders := len(l.orders) > 0 && view.Now >= l.dispatch.fanOut.ordersDueAt && !isPaused
	l.deferScan(view.Now, hasDueOrders)
	isScanDue := view.Now >= l.nextScanAt
	if isScanDue {
		l.nextScanAt, l.scanDeferredAt = view.Now.Add(l.getScanInterval()), 0
	} else {
		plan.WakeAt = l.nextScanAt
	}
	var reserveCommands []*fleet.Command
	// Lower floors may end recharges, whose ramps and offsets need a dispatch round before them.
	if task := l.tasks.finished; task != nil {
		task.finishedAt = cmp.Or(task.finishedAt, view.Now)
		if task.hasEvidence() && !l.quorum.isRecent(view.Now) {
			plan.Commands = l.quorum.startCheck(view)
		} else if task.kind == taskLowerings || !l.isInFlight[fleet.KindDispatch] {
			reserveCommands = l.adoptReserveTask(view)
		}
	}
	if hasDueOrders && l.overtakeCorrection() || !l.isInFlight[fleet.KindDispatch] &&
		(l.continueRecharges(view, reserveCommands) || hasDueOrders ||
			isScanDue && view.Now >= l.nextCorrectionAt && !isPaused) {
		command := l.planDispatch(view)
		l.congestionPause.recordRound(view, command)
		l.nextCorrectionAt = view.Now.Add(pausePerVisit * time.Duration(l.dispatch.visitCount))
		l.isOrderInFlight = len(command.Requests) > 0
		l.dispatch.correction.recordDispatchRound(command)
		propose(command)
		plan.Commands = append(plan.Commands, l.planPowerSample(view, command)...)
	} else if isScanDue {
		l.dispatch.wakeAt = l.nextCorrectionAt
	}
	for _, command := range reserveCommands {
		propose(command)
	}
	if isScanDue {
		if !l.isInFlight[fleet.KindLease] {
			propose(l.planLeases(view))
		}
		plan.ProbeToken, plan.WakeAt = l.planProbe(view)
		plan.SiteProbes = l.planSiteProbes(view)
		for _, wakeAt := range []units.Instant{
			l.dispatch.wakeAt, l.leases.timers.getNextAt(view.Now.Add(renewalAge)), l.getOfflineWakeAt(), l.limits.wakeAt,
		} {
			if wakeAt > view.Now && (plan.WakeAt == 0 || wakeAt < plan.WakeAt) {
				plan.WakeAt = wakeAt
			}
		}
	}
	if l.dispatch.backlog.changed.hasRest && !isPaused || l.leases.backlog.changed.hasRest || l.leases.excess.hasRest {
		plan.WakeAt = min(cmp.Or(plan.WakeAt, l.nextScanAt), l.nextScanAt)
	}
	propose(l.planRisks(view))
	propose(l.planAwards(view))
	for index := range l.requests {
		l.requests[index].Equipment = l.missingReserves.describeEquipment(view, &l.requests[index].Change)
		if !l.State.RefusesFreeingSites() { // An older voter could not decode it, and does not need it.
			l.requests[index].Change.FreesSites = false
		}
	}
	for rest := l.requests; len(rest) > 0; {
		command, count := newCommand(fleet.KindOperator, view), max(l.countNewLimits(rest), 1)
		command.Requests, rest = rest[:count], rest[count:]
		propose(command)
	}
	l.requests = nil
	for index := range l.delayed {
		plan.WakeAt = min(cmp.Or(plan.WakeAt, l.delayed[index].dueAt), l.delayed[index].dueAt)
	}
	for index := range l.waitingIncreases {
		if dueAt := l.waitingIncreases[index].dueAt; dueAt > view.Now {
			plan.WakeAt = min(cmp.Or(plan.WakeAt, dueAt), dueAt)
		}
	}
	l.correctCallEnergy(view, plan.Commands)
	return plan
}

func newCommand(kind fleet.Kind, view *View) *fleet.Command {
	command := &fleet.Command{Kind: kind, Time: fleet.UnixMilli(view.Time.UnixMilli())}
	if view.State.CompactsEntries() {
		command.IsCompact = true
		held := view.HeldStep.Round(time.Millisecond)
		command.ClockSteps = fleet.ClockSteps{Accepted: view.State.Calendar.AcceptedSteps, Held: held}
	}
	return command
}
