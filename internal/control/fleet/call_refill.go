package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// A refill charges at full power for refillTimeFactor times the least charging time. It starts to override orders
// refillRampTime before that.
const (
	refillTimeFactor = 2
	refillRampTime   = 2 * time.Minute
)

// UnusedReleaseTimeout is the time after the early end of a call in which shares take back the charge that it has left.
const UnusedReleaseTimeout = 10 * time.Second

const secondsPerHour = int64(time.Hour / time.Second)

// shareStepDivisor is the ratio of a share's limit to the steps in which it follows the charge. Charging aims one step
// above an earlier part, which shares would otherwise never quite reach.
const shareStepDivisor = 1000

// Refill is the return of the commitment after standby calls. It is zero if none is outstanding.
type Refill struct {
	// Commitment is the active commitment before the calls.
	Commitment units.WattHours
	// Time is the time from the end of the last call to Deadline.
	Time time.Duration
	// These are as in RefillPart. They are zero until the calls have ended.
	OverridesAt, FullPowerAt, Deadline UnixMilli
	// Earlier holds the refills that were outstanding when a later call began. Each keeps its deadline.
	Earlier []RefillPart
	// DefersUntil, unless zero, is the time before which no deferral ends, because a call has ended early.
	DefersUntil UnixMilli `json:",omitempty"`
	// Delivered is the most energy that calls have delivered and that is not refilled, without the active calls and their
	// predecessors. It is valid only with CountsDelivery, which needs cluster version 6.
	Delivered      units.WattHours `json:",omitempty"`
	CountsDelivery bool            `json:",omitempty"`
}

// RefillPart is an active commitment that must be reached by a deadline.
type RefillPart struct {
	Commitment units.WattHours
	// From OverridesAt on, charging takes precedence over orders. It reaches full power by FullPowerAt.
	OverridesAt, FullPowerAt, Deadline UnixMilli
}

// RefillRevision gives the refill part with Deadline full power for at least FullPowerTime before that.
type RefillRevision struct {
	Deadline      UnixMilli
	FullPowerTime time.Duration
}

// GetLastPart returns the part that restores the whole commitment.
func (r *Refill) GetLastPart() RefillPart {
	return RefillPart{r.Commitment, r.OverridesAt, r.FullPowerAt, r.Deadline}
}

// GetRefillEnergy returns the energy that is missing for part.
func (s *State) GetRefillEnergy(part RefillPart) units.WattHours {
	return max(min(part.Commitment, s.Ledger.Policy.Commitment)-s.Ledger.ActiveCommitment, 0)
}

// GetCalledEnergy returns the part of the commitment that standby calls have spent and that is not yet refilled.
func (s *State) GetCalledEnergy() units.WattHours { return s.GetRefillEnergy(s.Refill.GetLastPart()) }

// ListRefills returns the outstanding parts that have a deadline. Each includes the energy of those before it.
func (s *State) ListRefills() []RefillPart {
	return slices.DeleteFunc(
		append(slices.Clone(s.Refill.Earlier), s.Refill.GetLastPart()),
		func(part RefillPart) bool {
			return part.Deadline == 0 || s.GetRefillEnergy(part) == 0
		},
	)
}

// GetUrgentRefill returns the energy for which charging overrides orders now, and the time by which that charging must
// have full power. The time is 0 if the energy is, and for a refill that began before cluster version 3.
func (s *State) GetUrgentRefill(now UnixMilli) (energy units.WattHours, fullPowerAt UnixMilli) {
	for _, part := range s.ListRefills() {
		if part.OverridesAt > now {
			continue
		}
		if energy == 0 || part.FullPowerAt < fullPowerAt {
			fullPowerAt = part.FullPowerAt
		}
		energy = min(s.GetRefillEnergy(part)+s.Ledger.ShareCapacity/shareStepDivisor, s.GetCalledEnergy())
	}
	return energy, fullPowerAt
}

// startRefill adds energy, which a call is about to spend, to the refill.
func (t *transaction) startRefill(energy units.WattHours, refillTime time.Duration) {
	next := Refill{Commitment: max(t.Refill.Commitment, t.Ledger.ActiveCommitment), Time: refillTime}
	// Calls without a gap between them share the shortest time.
	if t.Ledger.Policy.IsCalled && t.AllowsOverlappingCalls() {
		next.Time = min(next.Time, t.Refill.Time)
	}
	if t.AllowsOverlappingCalls() {
		for _, part := range t.ListRefills() {
			part.Commitment = min(part.Commitment, t.Ledger.Policy.Commitment) - energy
			next.Earlier = append(next.Earlier, part)
		}
	}
	next.Delivered, next.CountsDelivery = t.Refill.Delivered, t.Refill.CountsDelivery
	if !t.Ledger.Policy.IsCalled && t.CountsDeliveryInRefills() {
		next.Delivered, next.CountsDelivery = t.GetCalledEnergy(), true
		if t.Refill.CountsDelivery {
			next.Delivered = min(next.Delivered, t.Refill.Delivered)
		}
	}
	t.Refill = next
}

// CountsDeliveryInRefills reports whether a refill starts with Refill.CountsDelivery.
func (s *State) CountsDeliveryInRefills() bool { return s.hasVersion6() }

// EstimateDelivery returns the energy that the call has delivered until now. It counts the time without a sample of the
// fleet's power at the call's own.
func (c *Call) EstimateDelivery(now UnixMilli) units.WattHours {
	unsampled := (min(now, c.End) - c.Start).GetOffset() - c.Run.Observed
	return max(c.Run.GetEnergy(), 0) + c.Power.For(max(unsampled, 0))
}

// EstimateDelivery sums Call.EstimateDelivery.
func (l CallLog) EstimateDelivery(now UnixMilli) (energy units.WattHours) {
	for index := range l {
		energy += l[index].EstimateDelivery(now)
	}
	return energy
}

// updateRefill returns the commitment as a pending raise once no call is active, and notes when it is reached (D5).
func (t *transaction) updateRefill() {
	for index := 0; t.Ledger.Policy.IsCalled && index < len(t.Calls); index++ {
		if call := &t.Calls[index]; call.Carried > 0 && !call.IsOpen() { // No call has followed it.
			t.returnUnusedEnergy(call, 0)
		}
	}
	if t.command.RefillFullPowerTime > (t.Refill.Deadline-t.Refill.FullPowerAt).GetOffset() && t.Refill.Deadline != 0 {
		t.scheduleRefill(t.Refill.Deadline, t.command.RefillFullPowerTime)
	}
	for index := range t.Refill.Earlier {
		if part, revision := &t.Refill.Earlier[index], t.command.EarlierRefill; part.Deadline == revision.Deadline {
			part.advanceFullPower(revision.FullPowerTime)
		}
	}
	switch refill := &t.Refill; {
	case t.Calls.GetActive() != nil:
		t.addOverlappedRefills()
		t.returnDueRefills()
	case t.Ledger.Policy.IsCalled:
		deadline, uncalled := t.command.Time.Add(refill.Time), t.Ledger.Policy.Uncalled
		if refill.CountsDelivery {
			refill.Delivered += t.Calls.listLastJoined().EstimateDelivery(t.command.Time)
		}
		t.Ledger.RestoreCommitment()
		t.endDeferrals()
		t.activateLedger()
		t.addPrecedingRefills(deadline, uncalled)
		t.scheduleRefill(deadline, t.computeFullPowerTime())
	case refill.DefersUntil != 0:
		t.endDeferrals()
	case refill.Time != 0 && t.GetCalledEnergy() == 0:
		*refill = Refill{}
		for index := range t.Sites {
			t.Sites[index].ShareBeforeCalls = 0
		}
	}
}

// scheduleRefill sets the times of the last part, which needs full power for fullPowerTime before deadline.
func (t *transaction) scheduleRefill(deadline UnixMilli, fullPowerTime time.Duration) {
	refill := &t.Refill
	refill.Deadline, refill.OverridesAt = deadline, deadline.Add(-min(fullPowerTime+refillRampTime, refill.Time))
	if t.SavesRefillFullPowerTime() {
		refill.FullPowerAt = deadline.Add(-fullPowerTime)
	}
}

// addOverlappedRefills adds a part for each closed call whose own deadline nears while other calls are active (D5).
func (t *transaction) addOverlappedRefills() {
	var lead time.Duration
	if t.RefillsDuringCalls() {
		lead = refillRampTime
	}
	closed := t.Calls.ListPredecessors()
	for index := 0; t.RefillsOverlappedCalls() && t.Ledger.Policy.IsCalled && index < len(closed); index++ {
		call := &closed[index]
		call.RefillDeadline = cmp.Or(call.RefillDeadline, call.End.Add(call.RefillTime))
		if call.lacksRefillPart() && t.command.Time.Add(lead) >= call.RefillDeadline {
			t.addRefillPart(call, t.Ledger.Policy.Uncalled, lead)
		}
	}
}

// RefillsDuringCalls reports whether a refill that is due takes the charge that no active call needs.
func (s *State) RefillsDuringCalls() bool { return s.hasVersion6() }

// returnDueRefills makes the parts that would override orders a pending raise, although calls are active. Until then the
// contingency stays available to replace their released energy (E6).
func (t *transaction) returnDueRefills() {
	for _, part := range t.Refill.Earlier {
		if t.RefillsDuringCalls() && t.Ledger.Policy.IsCalled && part.OverridesAt <= t.command.Time {
			t.Ledger.ReturnCommitment(max(part.Commitment-t.Ledger.Policy.Uncalled, 0))
		}
	}
}

// addPrecedingRefills adds a part for each overlapped call whose own deadline precedes lastDeadline, in the entry that
// has ended the last call. uncalled is the commitment that the calls have left.
func (t *transaction) addPrecedingRefills(lastDeadline UnixMilli, uncalled units.WattHours) {
	if !t.RefillsEarlierDeadlines() {
		return
	}
	closed, isAdded := t.Calls.listLastJoined(), false
	for index := range closed {
		if call := &closed[index]; call.lacksRefillPart() && call.RefillDeadline < lastDeadline {
			t.addRefillPart(call, uncalled, 0)
			isAdded = true
		}
	}
	for index := 0; isAdded && index < len(t.Refill.Earlier); index++ { // A part includes the energy of earlier ones.
		part := &t.Refill.Earlier[index]
		chargingTime := t.computeChargingTime(t.GetRefillEnergy(*part), t.getRefillPower)
		part.advanceFullPower(refillTimeFactor * chargingTime)
	}
}

// advanceFullPower makes the part charge at full power for at least fullPowerTime before its deadline.
func (p *RefillPart) advanceFullPower(fullPowerTime time.Duration) {
	p.FullPowerAt = min(p.FullPowerAt, p.Deadline.Add(-fullPowerTime))
	p.OverridesAt = min(p.OverridesAt, p.FullPowerAt.Add(-refillRampTime))
}

// lacksRefillPart reports whether the call has spent commitment, other calls have outlasted it, and Refill.Earlier has
// no part for it.
func (c *Call) lacksRefillPart() bool {
	return c.RefillDeadline != 0 && !c.HasRefillPart && (c.HasSpent || c.HasInherited)
}

// addRefillPart adds the call's delivered energy to Refill.Earlier, on top of commitment and of the parts that are due
// before it. The new part needs full power from lead before its deadline.
func (t *transaction) addRefillPart(call *Call, commitment units.WattHours, lead time.Duration) {
	deadline, dueAt := call.RefillDeadline, call.RefillDeadline.Add(-lead)
	energy := units.LimitAmount(call.Run.GetEnergy(), max(call.GetEnergy()-call.Excess-call.Unspent-call.Returned, 0))
	for index := range t.Refill.Earlier {
		if part := &t.Refill.Earlier[index]; part.Deadline > deadline {
			part.Commitment += energy
		} else {
			commitment = max(commitment, part.Commitment)
		}
	}
	call.HasRefillPart = true
	t.Refill.Earlier = append(t.Refill.Earlier, RefillPart{commitment + energy, dueAt, dueAt, deadline})
	slices.SortStableFunc(
		t.Refill.Earlier,
		func(a, b RefillPart) int { return cmp.Compare(a.Commitment, b.Commitment) },
	)
}

// endDeferrals returns the sites to their saved floors, unless a pending floor would then take an unused release before
// the shares do (D5).
func (t *transaction) endDeferrals() {
	if t.command.Time < t.Refill.DefersUntil {
		return
	}
	t.Refill.DefersUntil = 0
	for site := range units.SiteIndex(len(t.Sites)) {
		if t.Ledger.EndDeferral(site) {
			t.issueEnvelope(site)
		}
	}
}

// EstimateOverrideDelay returns the time from the end of a call until its refill overrides orders, if the fleet needs
// chargingTime for it at full power.
func EstimateOverrideDelay(chargingTime, refillTime time.Duration) time.Duration {
	return max(refillTime-refillTimeFactor*chargingTime-refillRampTime, 0)
}

// computeFullPowerTime returns the time before the deadline for which the refill needs the fleet's full power.
func (s *State) computeFullPowerTime() time.Duration {
	if s.RevisesRefillTimes() {
		return s.ComputeFullPowerTimeAt(s.Refill.GetLastPart(), s.getRefillPower)
	}
	var power units.Watts
	for site := range units.SiteIndex(len(s.Sites)) {
		if s.Ledger.Rows[site].Counted {
			power += s.getRefillPower(site)
		}
	}
	hours := min(refillTimeFactor*float64(s.GetCalledEnergy())/float64(max(power, 1)), s.Refill.Time.Hours())
	return time.Duration(hours * float64(time.Hour))
}

// ComputeFullPowerTimeAt is computeFullPowerTime for part, and for sites that charge at getPower.
func (s *State) ComputeFullPowerTimeAt(part RefillPart, getPower func(units.SiteIndex) units.Watts) time.Duration {
	return min(refillTimeFactor*s.computeChargingTime(s.GetRefillEnergy(part), getPower), s.Refill.Time)
}

// ReviseFullPowerTime returns Command.RefillFullPowerTime for sites that charge at getPower. It is 0 while the refill
// has at least half of its margin, and once it overrides orders.
func (s *State) ReviseFullPowerTime(now UnixMilli, getPower func(units.SiteIndex) units.Watts) time.Duration {
	if !s.RevisesRefillTimes() || now >= s.Refill.OverridesAt {
		return 0
	}
	// Expired sites also prolong the charging time, but they may return long before the refill needs them.
	ratedTime := s.computeRefillTime(func(site units.SiteIndex) units.Watts { return s.Sites[site].RatedPower })
	planned := max((s.Refill.Deadline - s.Refill.FullPowerAt).GetOffset(), refillTimeFactor*ratedTime)
	chargingTime := s.computeRefillTime(getPower)
	if min(chargingTime*(1+refillTimeFactor)/2, s.Refill.Time) <= planned {
		return 0
	}
	return min(refillTimeFactor*chargingTime, s.Refill.Time)
}

func (s *State) getRefillPower(site units.SiteIndex) units.Watts {
	if limit := s.Economics.GetImportLimit(site); limit.IsSet {
		return min(s.Sites[site].RatedPower, limit.Power)
	}
	return s.Sites[site].RatedPower
}

// computeRefillTime is computeChargingTime for the called energy.
func (s *State) computeRefillTime(getPower func(units.SiteIndex) units.Watts) time.Duration {
	return s.computeChargingTime(s.GetCalledEnergy(), getPower)
}

// computeChargingTime returns the least time, up to Refill.Time, in which the counted sites charge energy.
// Each site contributes only until its share reaches its limit.
func (s *State) computeChargingTime(
	energy units.WattHours, getPower func(units.SiteIndex) units.Watts,
) time.Duration {
	powers, headrooms := make([]units.Watts, len(s.Sites)), make([]units.WattHours, len(s.Sites))
	for site := range units.SiteIndex(len(s.Sites)) {
		if row := &s.Ledger.Rows[site]; row.Counted {
			powers[site] = getPower(site)
			headrooms[site] = max(row.GetReserveLimit(s.Ledger.Policy.Accounting)-row.GetReserve(), 0)
		}
	}
	low, high := int64(0), int64((s.Refill.Time+time.Second-1)/time.Second)
	for low < high {
		seconds, wattSeconds := (low+high)/2, int64(0)
		for site, power := range powers {
			wattSeconds += min(int64(power)*seconds, int64(headrooms[site])*secondsPerHour)
		}
		if wattSeconds >= int64(energy)*secondsPerHour {
			high = seconds
		} else {
			low = seconds + 1
		}
	}
	return time.Duration(high) * time.Second
}
