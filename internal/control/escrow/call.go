package escrow

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// GetCommitment returns the reserve that shares must hold now: Commitment, less what a standby call spends (D5).
func (p Policy) GetCommitment() units.WattHours {
	if p.IsCalled {
		return min(p.Commitment, p.Uncalled)
	}
	return p.Commitment
}

// GetReleasableReserve returns the part of the row's reserve that a standby call can spend: that above the base.
func (r *Row) GetReleasableReserve(accounting lease.Accounting) units.WattHours {
	return r.Delivery.ComputeReserve(max(r.Confirmed-accounting.GetOverlap(r.GetBase()), 0))
}

// SpendCommitment lowers the active commitment by the energy of a standby call, until RestoreCommitment.
func (l *Ledger) SpendCommitment(energy units.WattHours) {
	l.ActiveCommitment = max(l.ActiveCommitment-energy, 0)
	l.Policy.IsCalled, l.Policy.Uncalled = true, l.ActiveCommitment
}

// RestoreCommitment makes the spent part of the commitment a pending raise (E7).
func (l *Ledger) RestoreCommitment() { l.Policy.IsCalled, l.Policy.Uncalled = false, 0 }
