package fleet

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// promptReleaseTime is the time after its start within which a call spends its whole energy from the commitment.
	// One that a split has delayed for longer spends only what it has yet to deliver.
	promptReleaseTime = 5 * time.Second
	// maxCallSampleGap is the longest time without a leader in which sites surely follow their timetables (D2).
	maxCallSampleGap = lease.ContactDuration - lease.ReportInterval
	// catchUpStepCount is the number of steps from no catch-up to double power. Each step changes every timetable.
	catchUpStepCount = 50
)

// CallRound is the leader's decision for an active standby call.
type CallRound struct {
	// ID is zero in a command that decides nothing.
	ID CallID
	// Spends lowers the commitment, unless the call has already done so. It needs Command.EvidenceTerm (E5).
	Spends         bool
	SuspendsOrders bool
	// IsInSplit marks a release that needs StandbyContract.AllowsCallInSplit, which can change while it is in flight.
	IsInSplit bool
	// SpendsOnlyRelease makes a first round in a deficit lower the commitment by no more than the shares. Otherwise a
	// partial release could end the deficit, and the rest would need a new one (P2). It needs cluster version 5.
	SpendsOnlyRelease bool
	// JoinedIDs lists further calls that get their first release from this round. It needs State.JoinsFirstReleases.
	JoinedIDs []CallID
}

// JoinsFirstReleases reports whether one round may spend the commitment for several calls.
func (s *State) JoinsFirstReleases() bool { return s.hasVersion7() }

// getUnreleasedEnergy returns the called energy for which no share has been released.
func (c *Call) getUnreleasedEnergy(now UnixMilli) units.WattHours {
	if (now - c.Start).GetOffset() <= promptReleaseTime {
		return max(c.GetEnergy()-c.Released, 0)
	}
	return max(min(c.GetEnergy(), c.GetRemainingEnergy(now))-c.Released, 0)
}

// GetUnspentCommitment returns the active commitment, less what calls have released for measurement error.
func (s *State) GetUnspentCommitment() units.WattHours {
	unspent := s.Ledger.ActiveCommitment
	if !s.AllowsOverlappingCalls() {
		return unspent
	}
	for _, call := range slices.Concat(s.Calls.ListPredecessors(), s.Calls.ListActive()) {
		unspent -= units.LimitAmount(
			call.Released-call.GetEnergy(),
			call.Power.For(CallEnergyMargin+MaxCallSampleError),
		)
	}
	return max(unspent, 0)
}

// GetCallBacking returns the energy that an open call may yet take from the commitment, even if the fleet has free
// charge for it (D5).
func (s *State) GetCallBacking(call *Call, now UnixMilli) units.WattHours {
	if call.HasSpent {
		return max(call.getUnreleasedEnergy(now)-call.Excess, 0)
	}
	return min(call.getUnreleasedEnergy(now), s.GetUnspentCommitment())
}

// ComputeDeficitAfterReleases returns what the confirmed reserve will lack of the uncalled commitment, once the active
// calls have released what they have spent.
func (s *State) ComputeDeficitAfterReleases(now UnixMilli) units.WattHours {
	return max(s.Ledger.GetUncalledCommitment()-s.Ledger.Confirmed+s.sumUnreleasedEnergy(now), 0)
}

// sumUnreleasedEnergy returns the commitment that the active calls have spent, and for which they have released no share.
func (s *State) sumUnreleasedEnergy(now UnixMilli) (energy units.WattHours) {
	for _, call := range s.Calls.ListActive() {
		if call.HasSpent {
			energy += max(s.GetCallBacking(&call, now)-call.Unspent, 0)
		}
	}
	return energy
}

// ReleasesBesideExpiredShares reports whether a call may release the commitment that it has spent although leases have
// expired since.
func (s *State) ReleasesBesideExpiredShares() bool { return s.hasVersion6() }

// GetPermittedCallDeficit returns what the confirmed reserve may lack of the uncalled commitment after a release.
// An expired site still enforces its share (E4), so its expiry withholds nothing that the active calls have spent.
// A lost share does, because the commitment outranks a call (D1).
func (s *State) GetPermittedCallDeficit() units.WattHours {
	ledger := &s.Ledger
	if !s.ReleasesBesideExpiredShares() || ledger.Enforced == ledger.Confirmed {
		return ledger.CallDeficit
	}
	var unreleased units.WattHours
	for _, call := range s.Calls.ListActive() {
		if call.HasSpent {
			unreleased += max(call.GetEnergy()-call.Excess-call.Unspent-call.Released, 0)
		}
	}
	releasable := min(unreleased, ledger.Enforced+ledger.EnforcedCallDeficit-ledger.ActiveCommitment)
	if releasable <= 0 {
		return ledger.CallDeficit
	}
	return max(ledger.CallDeficit, ledger.GetUncalledCommitment()-ledger.Confirmed+releasable)
}

// recordCallPower divides the command's power among the active calls, and extends each that would end short.
func (t *transaction) recordCallPower() {
	active, now := t.Calls.ListActive(), t.command.Time
	if len(active) == 0 || len(t.command.RegionPower) == 0 {
		return
	}
	// No call catches up with power that another lacks.
	var calledPower, catchUpPower units.Watts
	for _, call := range active {
		calledPower, catchUpPower = calledPower+call.Power, catchUpPower+call.CatchUpPower
	}
	servedPower := t.Calls.getServedPower(t.command.SumRegionPower())
	catchUpFraction := float64(max(servedPower-calledPower, 0)) / float64(max(catchUpPower, 1))
	maxGap := maxCallSampleGap
	if !t.SavesCalendarTime() {
		maxGap = maxPowerSampleGap
		if step := now - max(active[0].Run.SampledUntil, active[0].Start); step < 0 {
			// Up to version 2, only the time of an entry reveals that calendar time has stepped back.
			active[0].Start, active[0].End, active[0].Run.SampledUntil = active[0].Start+step, active[0].End+step, now
		}
	}
	corrections := t.divideCallCorrection(active, calledPower)
	for index := range active {
		call := &active[index]
		part, observed := float64(call.Power)/float64(calledPower), call.Run.Observed
		power := units.Watts(float64(min(servedPower, calledPower))*part + catchUpFraction*float64(call.CatchUpPower))
		call.Run.addSampleWithin(maxGap, call.Start, min(now, call.End), power)
		diverted := min(call.Power-power, units.Watts(float64(t.command.SilentCharging)*part))
		earlier := t.command.findPeriodCorrection(call.ID)
		correction := OrderRun{WattSeconds: corrections[index] + earlier.WattSeconds}
		call.Run.WattSeconds += correction.WattSeconds
		divertedEnergy := diverted.For(call.Run.Observed - observed)
		// A sample's own energy may round to 0 Wh, and the catch-up would never end.
		if diverted < 0 && t.RoundsCatchUpCumulatively() {
			divertedEnergy = diverted.For(call.Run.Observed) - diverted.For(observed)
		}
		if t.CatchesUpForRefutedEnergy() && call.getNeededEnd(now) > call.GetLatestEnd() {
			divertedEnergy += max(-correction.GetEnergy(), 0)
		}
		divertedEnergy -= max(correction.GetEnergy(), 0)
		// The call runs on for the refuted diversion instead, as far as its latest end allows.
		spareEnergy := call.Power.For((call.GetLatestEnd() - now).GetOffset()) + call.Diverted + divertedEnergy -
			call.GetMissingEnergy()
		refutedDiversion := units.WattHours(float64(t.command.CallRefutedDiversion)*part) + earlier.RefutedDiversion
		divertedEnergy -= min(refutedDiversion, max(spareEnergy, 0))
		call.updateCatchUp(divertedEnergy, now)
		if t.command.CallCorrection > 0 || earlier.WattSeconds > 0 {
			// An extension may have been for the energy that the registers have now shown.
			call.End = min(call.End, max(call.GetDueEnd().Add(callResponseTime), call.getNeededEnd(now), now))
		}
		call.extendForMissingEnergy(now)
	}
}

// CatchesUpForRefutedEnergy reports whether a call makes up with power for energy that its samples have counted and the
// registers refute, such as that of a frozen controller, unless it can run on for that energy.
func (s *State) CatchesUpForRefutedEnergy() bool { return s.hasVersion6() }

// updateCatchUp adds diverted, which is negative for energy that was made up, and spreads the sum over the rest of the
// call's duration. A call outranks the order that a silent site still follows (D1). A shortfall that the samples show
// for another reason is not made up with power, because the utility asked for no more than Power.
func (c *Call) updateCatchUp(diverted units.WattHours, now UnixMilli) {
	c.Diverted = min(max(c.Diverted+diverted, 0), c.Power.For(lease.Duration))
	remaining := max((c.GetDueEnd() - now).GetOffset(), callResponseTime)
	step := max(c.Power/catchUpStepCount, 1)
	c.CatchUpPower = min((c.Diverted.Over(remaining)+step-1)/step*step, c.Power)
}

// GetMaxRunOn returns the time by which missing energy can extend the call.
func (c *Call) GetMaxRunOn() time.Duration {
	return (c.GetLatestEnd() - c.GetDueEnd()).GetOffset() - callResponseTime
}

// getNeededEnd returns the time at which the call has its energy, if it gets its power from now on.
func (c *Call) getNeededEnd(now UnixMilli) UnixMilli {
	return now.Add(time.Duration(float64(c.GetMissingEnergy()) / float64(c.GetPower()) * float64(time.Hour)))
}

func (c *Call) extendForMissingEnergy(now UnixMilli) {
	if neededEnd := c.getNeededEnd(now); now < c.End && c.End < neededEnd {
		// Each new end changes every timetable, so it moves in steps.
		c.End = min(max(neededEnd, c.End.Add(callResponseTime/2)), c.GetLatestEnd())
	}
}

// applyCallRound applies the leader's decision for an active call, and the shares of the same command.
func (t *transaction) applyCallRound() {
	round, active := t.command.Call, t.Calls.ListActive()
	call := active.Find(round.ID)
	if call == nil || round.IsInSplit && !t.Standby.AllowsCallInSplit {
		return
	}
	joined := make([]*Call, len(round.JoinedIDs))
	for index, id := range round.JoinedIDs {
		if joined[index] = active.Find(id); joined[index] == nil {
			return // The shares include the energy of a call that has ended since the planning.
		}
	}
	for index := range active {
		t.setSuspension(&active[index], round.SuspendsOrders)
	}
	var extraDeficit units.WattHours
	var remainder spentRemainder
	if round.Spends && t.command.EvidenceTerm == t.term && !t.AwaitsCommitment {
		spendable := units.WattHours(math.MaxInt64)
		if round.SpendsOnlyRelease && t.Ledger.GetDeficit() > 0 {
			spendable = t.sumLoweredReserve(t.command.Shares)
		}
		if !call.HasSpent {
			spendable -= t.spendCommitment(call, spendable)
		} else if call.Unspent > 0 {
			remainder, extraDeficit = t.spendRemainder(call)
		}
		for _, other := range joined {
			if !other.HasSpent {
				spendable -= t.spendCommitment(other, spendable)
			}
		}
	}
	if call.HasSpent && t.AllowsOverlappingCalls() {
		for _, share := range t.command.Shares {
			site := &t.Sites[share.Site]
			site.ShareBeforeCalls = max(site.ShareBeforeCalls, t.Ledger.Rows[share.Site].Confirmed)
		}
	}
	for _, site := range t.command.Deferrals {
		if call.HasSpent && t.command.EvidenceTerm == t.term && t.Ledger.DeferPendingFloors(site, t.Version) {
			t.issueEnvelope(site)
		}
	}
	confirmed := t.Ledger.Confirmed
	extraDeficit = max(extraDeficit, t.GetPermittedCallDeficit()-t.Ledger.CallDeficit)
	extraDeficit += t.Ledger.Blocked.Confirmed // A stop withholds no other site's share from a call (G3).
	t.Ledger.CallDeficit += extraDeficit
	t.applyAllocation()
	t.Ledger.CallDeficit -= extraDeficit
	t.divideRelease(confirmed-t.Ledger.Confirmed, call, joined)
	t.limitSpentRemainder(call, remainder, confirmed-t.Ledger.Confirmed)
}

// divideRelease adds released to the joined calls, up to what each has spent, and the rest to call.
func (t *transaction) divideRelease(released units.WattHours, call *Call, joined []*Call) {
	for _, other := range joined {
		part := min(max(released, 0), t.GetCallBacking(other, t.command.Time)-other.Unspent)
		other.Released, released = other.Released+part, released-part
	}
	call.Released += released
}

// spendCommitment lowers the commitment by the backing of call, up to limit, and returns that energy.
func (t *transaction) spendCommitment(call *Call, limit units.WattHours) units.WattHours {
	energy := t.GetCallBacking(call, t.command.Time)
	if t.AllowsOverlappingCalls() {
		call.Excess = call.getUnreleasedEnergy(t.command.Time) - energy
	}
	call.Unspent = max(energy-limit, 0)
	enforcedDeficit := max(t.Ledger.GetDeficit(), t.Ledger.EnforcedCallDeficit)
	t.lowerCommitment(energy-call.Unspent, call.RefillTime, call.Excess)
	call.HasSpent = true
	if t.TracksCallDeficits() {
		ledger, deficit := &t.Ledger, t.ComputeDeficitAfterReleases(t.command.Time)
		if t.LimitsCallDeficitByTheActiveCommitment() {
			pending, expired := ledger.GetUncalledCommitment()-ledger.ActiveCommitment, ledger.Enforced-ledger.Confirmed
			deficit = min(deficit, pending+expired+enforcedDeficit)
		}
		ledger.PermitCallDeficit(deficit, enforcedDeficit)
	}
	return energy - call.Unspent
}

// LimitsCallDeficitByTheActiveCommitment reports whether a call may leave only the deficit of the active commitment that
// it found (P2). Otherwise the shares that an earlier call has yet to release could count as one.
func (s *State) LimitsCallDeficitByTheActiveCommitment() bool { return s.hasVersion6() }

// LimitFirstRelease removes the last lowerings from a call's first round in a deficit, until the rest fit into what its
// calls spend at command.Time. That falls after the planning, and the ledger would reject a lowering that
// spendCommitment has counted. A later round releases the rest.
func (s *State) LimitFirstRelease(command *Command) {
	call := s.Calls.ListActive().Find(command.Call.ID)
	if call == nil || !command.Call.SpendsOnlyRelease || s.Ledger.GetDeficit() == 0 {
		return
	}
	backing := s.GetCallBacking(call, command.Time)
	for _, id := range command.Call.JoinedIDs {
		if other := s.Calls.ListActive().Find(id); other != nil {
			backing = min(backing+s.GetCallBacking(other, command.Time), s.GetUnspentCommitment())
		}
	}
	excess := s.sumLoweredReserve(command.Shares) - backing
	for count := len(command.Shares); excess > 0; count-- {
		excess -= s.sumLoweredReserve(command.Shares[count-1:])
		command.Shares = command.Shares[:count-1]
	}
}

// spentRemainder is the energy that spendRemainder has spent, with the values that lowerCommitment has replaced.
type spentRemainder struct {
	energy, activeCommitment, pendingReturn units.WattHours
	policy                                  escrow.Policy
	refill                                  Refill
}

// spendRemainder spends Call.Unspent as far as the command lowers shares. It returns the confirmed deficit beyond
// CallDeficit, such as that of a lease that has expired since the first release. The ledger must permit it for this
// entry, or it would reject lowerings that leave every deficit unchanged, after the commitment has fallen for them.
func (t *transaction) spendRemainder(call *Call) (spent spentRemainder, extraDeficit units.WattHours) {
	energy := min(t.GetSpendableRemainder(call), t.sumLoweredReserve(t.command.Shares))
	spent = spentRemainder{
		energy: energy, activeCommitment: t.Ledger.ActiveCommitment, pendingReturn: t.Ledger.PendingReturn,
		policy: t.Ledger.Policy, refill: t.Refill,
	}
	call.Unspent -= energy
	t.lowerCommitment(energy, call.RefillTime, 0)
	if energy == 0 {
		return spent, 0
	}
	return spent, max(t.Ledger.GetUncalledCommitment()-(t.Ledger.Confirmed-energy)-t.Ledger.CallDeficit, 0)
}

// SpendsOnlyAcceptedLowerings reports whether a lowering that the ledger rejects spends nothing of Call.Unspent (E7).
func (s *State) SpendsOnlyAcceptedLowerings() bool { return s.hasVersion6() }

// limitSpentRemainder reduces spent.energy to released, the reserve that the accepted lowerings gave up. The ledger
// rejects some if an acknowledgement has raised a confirmed share between the planning of the round and its entry.
func (t *transaction) limitSpentRemainder(call *Call, spent spentRemainder, released units.WattHours) {
	released = max(released, 0)
	if released >= spent.energy || !t.SpendsOnlyAcceptedLowerings() {
		return
	}
	t.Ledger.ActiveCommitment, t.Ledger.PendingReturn = spent.activeCommitment, spent.pendingReturn
	t.Ledger.Policy, t.Refill = spent.policy, spent.refill
	call.Unspent += spent.energy - released
	t.lowerCommitment(released, call.RefillTime, 0)
}

// GetSpendableRemainder returns the part of Call.Unspent that other calls have left of the commitment.
func (s *State) GetSpendableRemainder(call *Call) units.WattHours {
	return min(call.Unspent, s.Ledger.ActiveCommitment)
}

// lowerCommitment lowers the active commitment by energy until the refill. What earlier calls have returned stays
// pending, less excess.
func (t *transaction) lowerCommitment(energy units.WattHours, refillTime time.Duration, excess units.WattHours) {
	t.startRefill(energy, refillTime)
	unconfirmed := max(t.Ledger.Policy.Uncalled-t.Ledger.ActiveCommitment, t.Ledger.PendingReturn)
	t.Ledger.SpendCommitment(energy)
	if t.TracksCallDeficits() {
		t.Ledger.ReturnCommitment(max(unconfirmed-excess, 0))
	}
}

// sumLoweredReserve returns the reserve that shares take from the confirmed ones.
func (s *State) sumLoweredReserve(shares SiteValues[units.WattHours]) (energy units.WattHours) {
	for _, share := range shares {
		row := &s.Ledger.Rows[share.Site]
		energy += max(row.GetReserve()-row.Delivery.ComputeReserve(share.Value), 0)
	}
	return energy
}

// getUndeliveredRelease returns the energy that was released for the call, and that it has not delivered.
func (c *Call) getUndeliveredRelease() units.WattHours {
	return max(c.Released-max(c.Run.GetEnergy(), 0), 0)
}

// SumUndeliveredRelease returns the released energy that the active calls hold, with that for the calls that follow.
func (s *State) SumUndeliveredRelease() (energy units.WattHours) {
	for _, call := range s.Calls.ListActive() {
		energy += call.getUndeliveredRelease() + call.Carried
	}
	return energy
}

// getMaxSiteRelease returns the most stored energy that a site may hold of the active calls' undelivered release.
func (s *State) getMaxSiteRelease(site units.SiteIndex) units.WattHours {
	row := &s.Ledger.Rows[site]
	if !s.ProtectsUndeliveredRelease() || !row.Counted {
		return 0
	}
	return units.LimitAmount(
		s.Sites[site].ShareBeforeCalls-row.Granted,
		row.Delivery.AddLoss(s.SumUndeliveredRelease()),
	)
}

// checkReleaseDelivery refuses a site's new delivery if the other shares could not replace the released energy that it
// takes from the active calls (D5). That energy is at least minReleaseLoss.
func (t *transaction) checkReleaseDelivery(
	site units.SiteIndex, delivery escrow.Delivery, minReleaseLoss units.WattHours,
) *Refusal {
	row, release := &t.Ledger.Rows[site], t.getMaxSiteRelease(site)
	loss := row.Delivery.ComputeReserve(row.Confirmed+release) - delivery.ComputeReserve(row.Confirmed+release)
	shareLoss := row.GetReserve() - delivery.ComputeReserve(row.Confirmed)
	if minReleaseLoss > 0 {
		loss = max(loss, shareLoss+minReleaseLoss)
	}
	surplus := max(t.Ledger.Confirmed-t.Ledger.Policy.GetCommitment()-t.lostRelease, 0)
	if release == 0 || loss <= surplus {
		t.lostRelease += loss - shareLoss
		return nil
	}
	return newRefusal(RefusedCommitment,
		"site %q holds up to %d Wh for the commitment and the active standby calls, and other shares can replace "+
			"%d Wh; repeat the change after the calls", t.Sites[site].ID, loss, surplus)
}

// transferReleasedEnergy gives an active successor the energy that was released for the call that it replaces. The
// successor spends only what it needs beyond that, and needs no contact check to deliver it (D5).
func (t *transaction) transferReleasedEnergy(replaced, successor *Call) {
	var transferred units.WattHours
	if successor.State == CallActive {
		available := replaced.getUndeliveredRelease() + replaced.Carried
		transferred = min(available, successor.GetEnergy()+successor.FollowingEnergy)
		successor.inheritEnergy(transferred)
		carried := min(replaced.Carried, transferred)
		replaced.Carried, transferred = replaced.Carried-carried, transferred-carried
		replaced.Released -= transferred
	} else {
		t.limitCarriedEnergy(successor.FollowingEnergy)
	}
	t.returnUnusedEnergy(replaced, transferred)
}

// inheritEnergy takes over released energy, and carries what the call does not need for those that follow it.
func (c *Call) inheritEnergy(energy units.WattHours) {
	needed := min(energy, max(c.GetEnergy()-c.Released, 0))
	c.HasInherited, c.Released, c.Carried = true, c.Released+needed, c.Carried+energy-needed
}

// returnUnusedEnergy gives back the commitment that call has spent for the time from its End to its due end, less what
// it has transferred to a successor. Active calls that found too little commitment get it first, and the rest undoes
// the spending, also for earlier refills (D5).
func (t *transaction) returnUnusedEnergy(call *Call, transferred units.WattHours) {
	if !call.HasSpent && !call.HasInherited || !t.ReturnsUnusedCallEnergy() {
		return
	}
	unused := call.Power.For((call.GetDueEnd() - call.End).GetOffset() - callResponseTime)
	unused = max(unused-call.Excess-call.Unspent-transferred, 0)
	if !call.HasSpent { // It holds only what its predecessor has spent.
		unused = min(unused, call.getUndeliveredRelease())
	}
	unused, call.Released, call.Carried = unused+call.Carried, call.Released+call.Carried, 0
	active := t.Calls.ListActive()
	for index := range active {
		other := &active[index]
		covered := min(unused, other.Excess)
		released := min(call.getUndeliveredRelease(), covered)
		other.Excess, unused = other.Excess-covered, unused-covered
		other.Released, call.Released = other.Released+released, call.Released-released
	}
	call.Returned = unused
	t.UnusedRelease += call.getUndeliveredRelease()
	t.returnCommitment(unused)
}

// limitCarriedEnergy gives back the commitment for what an active call carries beyond limit.
func (t *transaction) limitCarriedEnergy(limit units.WattHours) {
	active := t.Calls.ListActive()
	for index := range active {
		if surplus := active[index].Carried - limit; surplus > 0 {
			t.returnSurplus(&active[index], surplus)
		}
	}
}

// returnCarriedEnergy gives back the commitment for what calls carry beyond the needs of the calls that follow them.
func (t *transaction) returnCarriedEnergy() {
	active := t.Calls.ListActive()
	for index := range active {
		call := &active[index]
		if call.Carried == 0 {
			continue
		}
		surplus, end := call.Carried, call.GetDueEnd()
		for _, other := range t.Calls.ListOpen() { // Scheduled calls are in the order of their starts.
			if other.State == CallScheduled && other.Start == end {
				surplus, end = max(surplus-other.GetEnergy(), 0), other.GetDueEnd()
			}
		}
		t.returnSurplus(call, surplus)
	}
}

func (t *transaction) returnSurplus(carrier *Call, surplus units.WattHours) {
	carrier.Carried -= surplus
	t.UnusedRelease += surplus
	t.returnCommitment(surplus)
}

func (t *transaction) returnCommitment(unused units.WattHours) {
	if unused > 0 && slices.ContainsFunc(t.Ledger.Rows, func(row escrow.Row) bool { return row.Deferral.IsActive }) {
		t.Refill.DefersUntil = t.command.Time.Add(UnusedReleaseTimeout)
	}
	t.Ledger.ReturnCommitment(unused)
	for index := range t.Refill.Earlier {
		t.Refill.Earlier[index].Commitment += unused
	}
}
