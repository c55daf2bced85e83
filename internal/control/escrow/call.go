package escrow

import "zephra.example/zephra/internal/protocol/units"

// GetCommitment returns the reserve that shares must hold now: Commitment, less what a standby call spends (D5).
func (p Policy) GetCommitment() units.WattHours {
	if p.IsCalled {
		return min(p.Commitment, p.Uncalled)
	}
	return p.Commitment
}

// GetUncalledCommitment returns the active commitment, with the pending part that ended standby calls have returned.
func (l *Ledger) GetUncalledCommitment() units.WattHours {
	if l.Policy.IsCalled {
		return l.Policy.GetCommitment()
	}
	return l.ActiveCommitment
}

// LimitCallDeficit reduces CallDeficit and EnforcedCallDeficit to what remains of them once the active calls have
// released unreleased, or to zero once the active commitment is met (P2).
func (l *Ledger) LimitCallDeficit(unreleased units.WattHours) {
	l.CallDeficit = units.LimitAmount(l.GetUncalledCommitment()-l.Confirmed+unreleased, l.CallDeficit)
	l.EnforcedCallDeficit = units.LimitAmount(l.ActiveCommitment-l.Enforced+unreleased, l.EnforcedCallDeficit)
	if l.GetPossibleDeficit() == 0 || !l.Policy.IsCalled && l.PendingReturn == 0 {
		l.CallDeficit, l.EnforcedCallDeficit = 0, 0
	}
	if l.EnforcedCallDeficit == 0 {
		l.PendingReturn = 0
	}
}

// PermitCallDeficit sets CallDeficit and EnforcedCallDeficit in the entry that spends the commitment, before its shares
// are lowered.
func (l *Ledger) PermitCallDeficit(deficit, enforcedDeficit units.WattHours) {
	l.CallDeficit, l.EnforcedCallDeficit = deficit, enforcedDeficit
}

// SpendCommitment lowers the active commitment by the energy of a standby call, until RestoreCommitment.
func (l *Ledger) SpendCommitment(energy units.WattHours) {
	l.ActiveCommitment = max(l.ActiveCommitment-energy, 0)
	l.Policy.IsCalled, l.Policy.Uncalled, l.PendingReturn = true, l.ActiveCommitment, 0
}

// RestoreCommitment makes the spent part of the commitment a pending raise (E7).
func (l *Ledger) RestoreCommitment() {
	l.Policy.IsCalled, l.Policy.Uncalled, l.CallDeficit = false, 0, 0
}

// ReturnCommitment makes energy, which a standby call has spent and will not deliver, a pending raise (E7).
func (l *Ledger) ReturnCommitment(energy units.WattHours) {
	l.Policy.Uncalled += energy
	if l.EnforcedCallDeficit > 0 {
		l.PendingReturn += energy
	}
}
