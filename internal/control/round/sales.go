package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minEscrowSpacing is the least time between two escrows while orders or signals keep changing the position.
	minEscrowSpacing = 500 * time.Millisecond
	// minEscrowInterval and escrowIntervalPerStep give the period of the escrow, which so takes a bounded part of a
	// core.
	minEscrowInterval     = 5 * time.Second
	escrowIntervalPerStep = time.Microsecond
	// unsoldPauseFactor is the ratio of the pause after an escrow without sold energy to the time that it took.
	unsoldPauseFactor = 30
	maxEscrowInterval = time.Minute
)

var powerKinds = []position.Kind{position.KindCall, position.KindSchedule, position.KindOrder, position.KindSignal}

// salesState is the leader's admission of schedules, and its escrow of the energy that they have sold (D4).
type salesState struct {
	// unadmitted holds the changes that await a verdict, oldest first.
	unadmitted []fleet.Change
	// awaitsEntry is set from the start of an admission until its entry is applied. The next one needs that state.
	awaitsEntry bool
	// escrow is nil while no claim on power is open, and until a new leader has computed it.
	escrow *capability.Escrow
	// isUnsold is that of the newest task for an escrow, which then has no allowances.
	isUnsold bool
	// reading is the supply behind escrow.
	reading supplyReading
	// The next escrow is due at nextEscrowAt or, once another request has made it outdated, at earliestEscrowAt.
	nextEscrowAt, earliestEscrowAt units.Instant
	isOutdated                     bool
	risks                          riskState
}

// SalesTask is a computation that is too slow for a round. The node runs one at a time, without the replica's lock.
type SalesTask struct {
	leader *leader
	// revision is the ScheduleBook.Revision at the start of the task.
	revision  uint64
	startedAt units.Instant
	// isUnsold is set if no energy was sold at startedAt.
	isUnsold bool
	// request is the change to admit. Without one, the task replaces escrow.
	request *fleet.Request
	escrow  *capability.Escrow
	reading supplyReading
}

// Run performs the computation. read is that of VisitSites.
func (t *SalesTask) Run(read func(func(*View))) {
	if t.request == nil {
		inputs, reading := readCapability(read)
		inputs.SkipsAllowances = t.isUnsold
		t.escrow, t.reading = inputs.ComputeEscrow(t.escrow), reading
		t.escrow.Revision = t.revision
		return
	}
	t.request.Admission = new(AdmitSchedule(read, t.request.Change.SetSchedule))
}

// AdmitSchedule returns the verdict on request. read is that of VisitSites.
func AdmitSchedule(read func(func(*View)), request *fleet.ScheduleRequest) (admission fleet.Admission) {
	sale := capability.Sale{ID: request.ID, Intervals: request.Intervals}
	var revision uint64
	read(func(view *View) {
		revision = view.State.Schedules.Revision
		sale.Scope, admission.Refusal = view.State.CheckSchedule(request, fleet.UnixMilli(view.Time.UnixMilli()))
	})
	if admission.Refusal == nil {
		admission = ReadCapability(read).AdmitSchedule(sale)
	}
	admission.Revision = revision
	return admission
}

// StartSalesTask returns the task that is due, or nil. The caller runs it and passes it to FinishSalesTask.
func (r *Engine) StartSalesTask(view *View) *SalesTask {
	if r.GetInformedTerm(view.Now) == 0 {
		return nil
	}
	state, task := &r.leader.sales, &SalesTask{
		leader:    r.leader,
		revision:  r.State.Schedules.Revision,
		startedAt: view.Now,
	}
	isEscrowDue := view.Now >= state.nextEscrowAt
	switch hasClaims := r.State.HasPowerClaims(); {
	case len(state.unadmitted) > 0 && !state.awaitsEntry && (!isEscrowDue || !hasClaims):
		task.request = &fleet.Request{Change: state.unadmitted[0]}
		state.unadmitted, state.awaitsEntry = state.unadmitted[1:], true
		return task
	case !hasClaims:
		state.escrow, state.reading, state.nextEscrowAt = nil, supplyReading{}, 0
	case isEscrowDue || state.escrow.GetRevision() != task.revision, state.isUnsold && r.State.HasSoldEnergy(),
		state.isOutdated && view.Now >= state.earliestEscrowAt:
		task.isUnsold = !r.State.HasSoldEnergy()
		task.escrow, state.isOutdated, state.isUnsold = state.escrow, false, task.isUnsold
		return task
	}
	return nil
}

// FinishSalesTask hands the result of task to the leader that started it. Call Plan afterwards.
func (r *Engine) FinishSalesTask(task *SalesTask, now units.Instant) {
	l := task.leader
	if task.request != nil {
		l.orders = append(l.orders, *task.request)
		return
	}
	interval := escrowIntervalPerStep * time.Duration(task.escrow.CountSteps())
	if task.isUnsold { // The escrow then only ranks orders above the restoring of a contingency.
		interval = min(unsoldPauseFactor*now.Sub(task.startedAt), minEscrowInterval)
	}
	l.sales.escrow, l.sales.reading = task.escrow, task.reading
	l.sales.earliestEscrowAt = now.Add(min(max(interval, minEscrowSpacing), maxEscrowInterval))
	l.sales.nextEscrowAt = now.Add(min(max(interval, minEscrowInterval), maxEscrowInterval))
	// Until a new leader has forecasts, every meter limit looks tighter than it is.
	awaitsPlans := l.sitePlans.bySite == nil && len(r.State.Plans) > 0 && now < l.sitePlans.savedUntil
	l.sales.isOutdated = l.sales.isOutdated || task.escrow.OverridesOrders // They resume as soon as they can.
	l.sales.risks.hasForecast, l.sales.risks.isOutdated = !awaitsPlans, true
}

func (s *salesState) handleApplied(command *fleet.Command, effect fleet.Effect) {
	if slices.ContainsFunc(command.Requests, func(request fleet.Request) bool { return request.Admission != nil }) {
		s.awaitsEntry = false
	}
	s.isOutdated = s.isOutdated || len(command.Requests)+len(command.ReleasedReserves) > 0
	if len(command.RegionPower) > 0 {
		s.risks.sampledAt, s.risks.regionPower = command.Time, command.RegionPower
	}
	s.unadmitted = append(s.unadmitted, effect.Unadmitted...)
}
