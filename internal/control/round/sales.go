package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minReservationSpacing is the least time between two reservations while orders or signals keep changing the
	// position.
	minReservationSpacing = 500 * time.Millisecond
	// minReservationInterval and reservationIntervalPerStep give the period of the reservation, which so takes a
	// bounded part of a core.
	minReservationInterval     = 5 * time.Second
	reservationIntervalPerStep = time.Microsecond
	// unsoldPauseFactor is the ratio of the pause after a reservation without sold energy to the time that it took.
	unsoldPauseFactor      = 30
	maxReservationInterval = time.Minute
	// maxExpiryDelay exceeds the time until the share of a silent site expires.
	maxExpiryDelay = 2 * lease.Duration
	// maxVoidVerdictCount bounds the consecutive verdicts that changes of the supply void, so that a stream of those
	// starves no request. A further one has the effect that it would have had just after the request.
	maxVoidVerdictCount = 3
)

var powerKinds = []position.Kind{
	position.KindCall, position.KindCapacity, position.KindSchedule, position.KindOrder, position.KindSignal,
}

// salesState is the leader's admission of schedules, and its reservation of the energy that they have sold (D4).
type salesState struct {
	// unadmitted holds the changes that await a verdict, oldest first.
	unadmitted []fleet.Change
	// checks holds a contact check for each of the first elements of unadmitted.
	checks []contactCheck
	scan   supplyScan
	// awaitsEntry is set from the start of an admission until its entry is applied. The next one needs that state.
	awaitsEntry bool
	// voidVerdictCount is the number of void verdicts since the last valid one.
	voidVerdictCount int
	// reservation is nil while no claim on power is open, and until a new leader has computed it.
	reservation *capability.Reservation
	// isUnsold is that of the newest task for a reservation, which then has no allowances.
	isUnsold bool
	// replacesSilentShares is set from the acceptance of a sale that needs the silent shares replaced, until no share
	// is silent and needed. The time to charge for them is then a part of that sale.
	replacesSilentShares bool
	// reading is the supply behind reservation.
	reading supplyReading
	// The next reservation is due at nextReservationAt or, once another request has made it outdated, at
	// earliestReservationAt.
	nextReservationAt, earliestReservationAt units.Instant
	isOutdated                               bool
	risks                                    riskState
}

// SalesTask is a computation that is too slow for a round. The node runs one at a time, without the replica's lock.
type SalesTask struct {
	leader *leader
	// revision is the ScheduleBook.Revision at the start of the task.
	revision uint64
	// supplyRevision is the Admission.SupplyRevision of request.
	supplyRevision *uint64
	startedAt      units.Instant
	// released is what the active calls had released at startedAt.
	released units.WattHours
	// isUnsold is set if no energy was sold at startedAt.
	isUnsold bool
	// replacesSilentShares is that of salesState at startedAt, or what the admitted request needs.
	replacesSilentShares bool
	// unanswered holds the ascending sites that count as silent for request, although they are reachable.
	unanswered []units.SiteIndex
	// earlyCheck is the check of request if that has yet to time out, and otherwise nil.
	earlyCheck *contactCheck
	// request is the change to admit. Without one, the task replaces reservation.
	request     *fleet.Request
	reservation *capability.Reservation
	reading     supplyReading
	withheld    position.Withholdings
}

// Run performs the computation. read is that of VisitSites.
func (t *SalesTask) Run(read func(func(*View))) {
	if t.request == nil {
		// Sites prepare for the expiry of silent shares, as admission assumes, but no order yields to that for a sale
		// from before their silence (E4).
		var countsSilentShares bool
		read(func(view *View) {
			claims := view.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli()))
			countsSilentShares = !t.replacesSilentShares && claims.Has(position.KindOrder, position.KindSignal)
		})
		inputs, reading := readCapability(read, countsSilentShares, nil)
		inputs.SkipsAllowances, inputs.Position = t.isUnsold, SubtractOfflineParts(read, inputs.Position)
		inputs.PreviousWithholdings = t.withheld
		t.reservation, t.reading = inputs.ComputeReservation(t.reservation), reading
		t.reservation.Revision, t.reservation.Released = t.revision, t.released
		if !countsSilentShares && reading.needsSilentShares && len(t.reservation.Risks) > 0 {
			inputs, _ = readCapability(read, true, nil) // No share is replaced from sold energy before its expiry.
			inputs.Position = SubtractOfflineParts(read, inputs.Position)
			t.reservation.Risks = inputs.ListRisks()
		}
		return
	}
	if request := t.request.Change.SetAward; request != nil {
		t.request.Admission = new(admitAward(read, request, t.unanswered))
		return
	}
	admission, needsEarlyCharge := admitSchedule(read, t.request.Change.SetSchedule, t.unanswered)
	t.request.Admission, t.replacesSilentShares = &admission, needsEarlyCharge
}

// AdmitSchedule returns the verdict on request. read is that of VisitSites.
func AdmitSchedule(read func(func(*View)), request *fleet.ScheduleRequest) fleet.Admission {
	admission, _ := admitSchedule(read, request, nil)
	return admission
}

// admitSchedule also reports whether it accepts a discharge that may start too soon for the sites to charge for it, and
// for the silent shares, only after their expiry.
func admitSchedule(
	read func(func(*View)), request *fleet.ScheduleRequest, unanswered []units.SiteIndex,
) (admission fleet.Admission, needsEarlyCharge bool) {
	sale := capability.Sale{ID: request.ID, Intervals: request.Intervals}
	var revision uint64
	var hasRaises bool
	read(func(view *View) {
		revision, hasRaises = view.State.Schedules.Revision, len(view.State.Raises.Open) > 0
		sale.Scope, admission.Refusal = view.State.CheckSchedule(request, fleet.UnixMilli(view.Time.UnixMilli()))
	})
	if admission.Refusal == nil {
		inputs, reading := readCapability(read, false, unanswered)
		admission = inputs.AdmitSchedule(sale)
		if admission.Refusal == nil && reading.needsSilentShares && hasRaises {
			// Only a deficit takes the charge of a near raise, so the return of the silent sites can be the worse case.
			returned, _ := readCapability(read, true, unanswered)
			if verdict := returned.AdmitSchedule(sale); verdict.Refusal != nil {
				admission = verdict
			}
		}
		if admission.Refusal == nil && reading.needsSilentShares {
			chargedAt := inputs.Position.Time.Add(maxExpiryDelay + inputs.EstimatePendingChargeTime())
			for _, interval := range request.Intervals {
				chargedAt += interval.End - interval.Start
				needsEarlyCharge = needsEarlyCharge || interval.Power > 0 && interval.Start < chargedAt
			}
		}
	}
	admission.Revision = revision
	return admission, needsEarlyCharge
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
		released:  sumReleasedEnergy(r.State),

		replacesSilentShares: r.leader.sales.replacesSilentShares,
	}
	isReservationDue := view.Now >= state.nextReservationAt
	switch hasClaims := r.State.HasPowerClaims(); {
	case len(state.unadmitted) > 0 && !state.awaitsEntry && (!isReservationDue || !hasClaims) &&
		r.leader.confirmSupply(view):
		task.request, task.unanswered = &fleet.Request{Change: state.unadmitted[0]}, r.leader.listUnansweredSites(view)
		if state.scan.isEarly {
			task.earlyCheck = new(state.checks[0])
		}
		state.unadmitted, state.checks, state.awaitsEntry = state.unadmitted[1:], state.checks[1:], true
		state.scan = supplyScan{}
		if r.State.CountsSupplyChanges() && state.voidVerdictCount < maxVoidVerdictCount {
			task.supplyRevision = new(r.State.Schedules.SupplyRevision)
		}
		return task
	case !hasClaims:
		state.reservation, state.reading, state.nextReservationAt = nil, supplyReading{}, 0
	case isReservationDue || state.reservation.GetRevision() != task.revision,
		state.isUnsold && r.State.HasSoldEnergy(),
		state.isOutdated && view.Now >= state.earliestReservationAt:
		task.isUnsold, task.withheld = !r.State.HasSoldEnergy(), r.leader.getWithholdings()
		task.reservation, state.isOutdated, state.isUnsold = state.reservation, false, task.isUnsold
		return task
	}
	return nil
}

func sumReleasedEnergy(state *fleet.State) (energy units.WattHours) {
	for _, call := range state.Calls.ListActive() {
		energy += call.Released
	}
	return energy
}

// FinishSalesTask hands the result of task to the leader that started it. Call Plan afterwards.
func (r *Engine) FinishSalesTask(task *SalesTask, now units.Instant) {
	l := task.leader
	if task.earlyCheck != nil && task.request.Admission.Refusal != nil {
		l.sales.repeatAdmission(task)
		return
	}
	if task.request != nil {
		task.request.Admission.SupplyRevision = task.supplyRevision
		l.orders = append(l.orders, *task.request)
		l.sales.replacesSilentShares = l.sales.replacesSilentShares || task.replacesSilentShares
		return
	}
	interval := reservationIntervalPerStep * time.Duration(task.reservation.CountSteps())
	if task.isUnsold { // The reservation then only ranks orders above the restoring of a contingency.
		interval = min(unsoldPauseFactor*now.Sub(task.startedAt), minReservationInterval)
	}
	l.sales.reservation, l.sales.reading = task.reservation, task.reading
	l.sales.replacesSilentShares = l.sales.replacesSilentShares && task.reading.needsSilentShares
	l.sales.earliestReservationAt = now.Add(min(max(interval, minReservationSpacing), maxReservationInterval))
	l.sales.nextReservationAt = now.Add(min(max(interval, minReservationInterval), maxReservationInterval))
	// Until a new leader has forecasts, every meter limit looks tighter than it is.
	awaitsPlans := !l.sitePlans.isComplete && len(r.State.Plans) > 0 && now < l.sitePlans.savedUntil
	l.sales.isOutdated = l.sales.isOutdated || task.reservation.OverridesOrders // They resume as soon as they can.
	l.sales.risks.hasForecast, l.sales.risks.isOutdated = !awaitsPlans, true
}

func (s *salesState) handleApplied(command *fleet.Command, effect fleet.Effect) {
	for _, request := range command.Requests {
		if request.Admission == nil {
			continue
		}
		s.awaitsEntry, s.voidVerdictCount = false, s.voidVerdictCount+1
		isRequest := func(change fleet.Change) bool { return change.Key == request.Change.Key }
		if !slices.ContainsFunc(effect.Unadmitted, isRequest) {
			s.voidVerdictCount = 0
		}
	}
	s.isOutdated = s.isOutdated || len(command.Requests)+len(command.ReleasedReserves) > 0 || command.Call.Spends
	s.unadmitted = append(s.unadmitted, effect.Unadmitted...)
}
