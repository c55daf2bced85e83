package dst

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// callTruth follows the standby calls through the committed entries (D5).
type callTruth struct {
	// spentIDs lists the calls that have lowered the commitment.
	spentIDs []fleet.CallID
	// unspent is the energy of deficitIDs, the calls that began in a deficit, less the decreases of the commitment since.
	unspent    units.WattHours
	deficitIDs []fleet.CallID
	// earlyEndCount calls have ended early, the last of them at endedAt. That time excludes accepted clock steps.
	earlyEndCount int
	endedAt       fleet.UnixMilli
}

// maxReturnTime is the time after the early end of a call for which pending floors may wait for its unused energy to
// return to the shares.
const maxReturnTime = 10 * time.Second

// updateEarlyEnds reports whether a call has ended early within maxReturnTime.
func (c *callTruth) updateEarlyEnds(state *fleet.State) bool {
	now, count := state.Calendar.Time.Add(-state.Calendar.Steps.Accepted), 0
	for _, call := range state.Calls {
		if call.State == fleet.CallEndedEarly {
			count++
		}
	}
	if count > c.earlyEndCount {
		c.endedAt = now
	}
	c.earlyEndCount = count
	return now < c.endedAt.Add(maxReturnTime)
}

// placeCall calls up to 1.2 times the largest usual commitment, for at most half of the charge time.
func (s *simulation) placeCall() {
	duration := 5*time.Second + s.drawDuration(s.profile.MaxChargeTime/2)
	s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{
		Power: s.drawEnergy(s.sumCapacity(), 0.01, 0.42).Over(duration), Duration: duration,
		RefillTime: drawElement(s.random, 0, s.profile.MaxChargeTime), OfflineDuration: s.drawOfflineDuration(),
	}})
}

func (s *simulation) endCall() {
	s.submitChange(fleet.Change{EndCall: fleet.CallID(max(s.counts["saved "+string(fleet.OperationPlaceCall)], 1))})
}

func (s *simulation) setCallInSplit() {
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{AllowsCallInSplit: new(s.drawBool(0.8))}})
}

// checkCall checks what the entry that produced state does for a standby call. It returns the amount by which the
// entry may lower the active commitment, and the evidence that applies to its shares.
func (s *simulation) checkCall(state *fleet.State, evidence *contactEvidence) (units.WattHours, *contactEvidence) {
	active, before, after := state.Calls.ListActive(), &s.reserve.published, &state.Ledger
	followsEarlyEnd := s.calls.updateEarlyEnds(state)
	if len(active) == 0 {
		if after.Policy.GetCommitment() != after.Policy.Commitment {
			reportViolation("P2", "the commitment stays at %d Wh without a standby call", after.Policy.GetCommitment())
		}
		isDeferred := slices.ContainsFunc(after.Rows, func(row escrow.Row) bool { return row.Deferral.IsActive })
		if isDeferred && !followsEarlyEnd {
			reportViolation("P1", "a pending floor stays deferred without a standby call")
		}
		s.calls.unspent = 0
		return 0, evidence
	}
	var released, called, spent units.WattHours
	startsDeferral := false
	for index, row := range before.Rows {
		startsDeferral = startsDeferral || after.Rows[index].Deferral != row.Deferral
		released += row.GetReserve() - row.Delivery.ComputeReserve(min(row.Confirmed, after.Rows[index].Granted))
	}
	var spendingCalled, deficitCalled units.WattHours
	for _, call := range active {
		limit := call.GetEnergy() + call.Power.For(time.Second/2)
		called += limit
		if call.HasSpent && !slices.Contains(s.calls.spentIDs, call.ID) {
			s.calls.spentIDs = append(s.calls.spentIDs, call.ID)
			spent, spendingCalled = spent+call.GetEnergy(), spendingCalled+limit
			if before.GetDeficit() > 0 {
				s.calls.deficitIDs = append(s.calls.deficitIDs, call.ID)
			}
		}
		if slices.Contains(s.calls.deficitIDs, call.ID) {
			deficitCalled += call.GetEnergy()
		}
	}
	isSpending := spendingCalled > 0
	if isSpending { // A call's first release is for that call alone. A later one may replace what any call has lost.
		called = spendingCalled
	}
	// In a deficit, a call lowers the commitment in step with its releases, and only while it is active.
	s.calls.unspent = min(s.calls.unspent, deficitCalled)
	decrease := max(min(before.ActiveCommitment, after.Policy.Commitment)-after.ActiveCommitment, 0)
	if isSpending && before.GetDeficit() > 0 {
		s.calls.unspent += max(spent-decrease, 0)
	} else if !isSpending && decrease > 0 {
		spent, isSpending = min(decrease, s.calls.unspent, released), true
		s.calls.unspent -= spent
	}
	if released > called {
		reportViolation("P6", "a standby call for %d Wh, with its margin, releases %d Wh", called, released)
	}
	if evidence != nil && state.Standby.AllowsCallInSplit && (isSpending || released > 0 || startsDeferral) {
		evidence = &contactEvidence{isSilent: evidence.isSilent}
	}
	if isSpending {
		s.recordEvent("commitment called", "%d Wh", spent)
		evidence.checkLowering(nil)
	}
	return spent, evidence
}
