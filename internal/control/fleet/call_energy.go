package fleet

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// promptReleaseTime is the time after its start within which a call spends its whole energy from the commitment.
	// One that a split has delayed for longer spends only what it has yet to deliver.
	promptReleaseTime = 5 * time.Second
	// A refill overrides orders for refillTimeFactor times the least charging time, plus refillRampTime.
	refillTimeFactor = 2
	refillRampTime   = 2 * time.Minute
)

// CallRound is the leader's decision for the active standby call.
type CallRound struct {
	// ID is zero in a command that decides nothing.
	ID CallID
	// Spends lowers the commitment, unless the call has already done so. It needs Command.EvidenceTerm (E5).
	Spends         bool
	SuspendsOrders bool
	// IsInSplit marks a release that needs StandbyContract.AllowsCallInSplit, which can change while it is in flight.
	IsInSplit bool
}

// Refill is the return of the commitment after standby calls. It is zero if none is outstanding.
type Refill struct {
	// Commitment is the active commitment before the calls.
	Commitment units.WattHours
	// Time is the time from the end of the last call to Deadline.
	Time time.Duration
	// From OverridesAt on, charging takes precedence over orders. Both times are zero until the call has ended.
	OverridesAt, Deadline UnixMilli
}

// GetCalledEnergy returns the part of the commitment that standby calls have spent and that is not yet refilled.
func (s *State) GetCalledEnergy() units.WattHours {
	return max(min(s.Refill.Commitment, s.Ledger.Policy.Commitment)-s.Ledger.ActiveCommitment, 0)
}

// GetReleasableEnergy returns the energy that the call may yet release although the fleet has free charge for it.
func (c *Call) GetReleasableEnergy(now UnixMilli) units.WattHours {
	if (now - c.Start).GetOffset() <= promptReleaseTime {
		return max(c.GetEnergy()-c.Released, 0)
	}
	return max(min(c.GetEnergy(), c.GetRemainingEnergy(now))-c.Released, 0)
}

// getPower returns the part of the fleet's power that serves the call, which has the first claim on it.
func (c *Call) getPower(regionPower []units.Watts) units.Watts {
	return min(max(sumScopePower(dispatch.FleetRegion, regionPower), 0), c.Power)
}

// GetTradedPower returns the power of scope that does not serve a standby call, so that none is counted twice (P6).
func (l CallLog) GetTradedPower(scope int, regionPower []units.Watts) units.Watts {
	switch call, power := l.GetActive(), sumScopePower(scope, regionPower); {
	case call != nil && call.SuspendsOrders:
		return 0
	case call != nil && scope == dispatch.FleetRegion:
		return power - call.getPower(regionPower)
	case call != nil:
		return min(power, l.GetTradedPower(dispatch.FleetRegion, regionPower))
	default:
		return power
	}
}

// recordCallPower adds the command's power to the active call, and extends a call that would end short of its energy.
func (t *transaction) recordCallPower() {
	call, now := t.Calls.GetActive(), t.command.Time
	if call == nil || len(t.command.RegionPower) == 0 {
		return
	}
	if step := now - max(call.Run.SampledUntil, call.Start); step < 0 {
		// Calendar time has stepped back. The call moves with it, or it would run on for as long, uncounted.
		call.Start, call.End, call.Run.SampledUntil = call.Start+step, call.End+step, now
	}
	call.Run.addSample(call.Start, min(now, call.End), call.getPower(t.command.RegionPower))
	missingTime := time.Duration(float64(call.GetMissingEnergy()) / float64(call.Power) * float64(time.Hour))
	neededEnd := now + UnixMilli(missingTime.Milliseconds())
	if now < call.End && call.End < neededEnd {
		// Each new end changes every timetable, so it moves in steps.
		call.End = min(max(neededEnd, call.End+UnixMilli(callResponseTime.Milliseconds()/2)), call.GetLatestEnd())
	}
}

// applyCallRound applies the leader's decision for the active call, and the shares of the same command.
func (t *transaction) applyCallRound() {
	call, round, ledger := t.Calls.GetActive(), t.command.Call, &t.Ledger
	if call == nil || call.ID != round.ID || round.IsInSplit && !t.Standby.AllowsCallInSplit {
		return
	}
	call.SuspendsOrders = round.SuspendsOrders
	if round.Spends && !call.HasSpent && t.command.EvidenceTerm == t.term && !t.AwaitsCommitment {
		t.Refill = Refill{Commitment: max(t.Refill.Commitment, ledger.ActiveCommitment), Time: call.RefillTime}
		ledger.SpendCommitment(call.GetReleasableEnergy(t.command.Time))
		call.HasSpent = true
	}
	confirmed := ledger.Confirmed
	t.applyAllocation()
	call.Released += confirmed - ledger.Confirmed
}

// updateRefill returns the commitment as a pending raise once no call is active, and notes when it is reached (D5).
func (t *transaction) updateRefill() {
	switch {
	case t.Calls.GetActive() != nil:
	case t.Ledger.Policy.IsCalled:
		t.Ledger.RestoreCommitment()
		t.Ledger.Activate()
		t.Refill.Deadline = t.command.Time + UnixMilli(t.Refill.Time.Milliseconds())
		t.Refill.OverridesAt = t.Refill.Deadline - UnixMilli(t.computeRefillLeadTime().Milliseconds())
	case t.GetCalledEnergy() == 0:
		t.Refill = Refill{}
	}
}

// computeRefillLeadTime returns the time before the deadline from which charging must not yield to orders.
func (s *State) computeRefillLeadTime() time.Duration {
	var power units.Watts
	for site := range units.SiteIndex(len(s.Sites)) {
		sitePower := s.Sites[site].RatedPower
		if limit := s.Economics.GetTerms(site).Import; limit.IsSet {
			sitePower = min(sitePower, limit.Power)
		}
		if s.Ledger.Rows[site].Counted {
			power += sitePower
		}
	}
	hours := min(refillTimeFactor*float64(s.GetCalledEnergy())/float64(max(power, 1)), s.Refill.Time.Hours())
	return min(time.Duration(hours*float64(time.Hour))+refillRampTime, s.Refill.Time)
}
