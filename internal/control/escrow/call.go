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

// LimitCallDeficit reduces CallDeficit to limit, or to zero once the active commitment is met (P2).
func (l *Ledger) LimitCallDeficit(limit units.WattHours) {
	l.CallDeficit = min(l.CallDeficit, limit)
	if l.GetPossibleDeficit() == 0 {
		l.CallDeficit = 0
	}
}

// PermitCallDeficit sets CallDeficit in the entry that spends the commitment, before its shares are lowered.
func (l *Ledger) PermitCallDeficit(deficit units.WattHours) { l.CallDeficit = deficit }

// SpendCommitment lowers the active commitment by the energy of a standby call, until RestoreCommitment.
func (l *Ledger) SpendCommitment(energy units.WattHours) {
	l.ActiveCommitment = max(l.ActiveCommitment-energy, 0)
	l.Policy.IsCalled, l.Policy.Uncalled = true, l.ActiveCommitment
}

// RestoreCommitment makes the spent part of the commitment a pending raise (E7).
func (l *Ledger) RestoreCommitment() {
	l.Policy.IsCalled, l.Policy.Uncalled, l.CallDeficit = false, 0, 0
}

// ReturnCommitment makes energy, which a standby call has spent and will not deliver, a pending raise (E7).
func (l *Ledger) ReturnCommitment(energy units.WattHours) { l.Policy.Uncalled += energy }
