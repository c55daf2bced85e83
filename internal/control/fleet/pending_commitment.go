package fleet

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// MaxCommitmentWait is the time for which a raised commitment charges only with the power that orders leave (D1).
const MaxCommitmentWait = 12 * time.Hour

// PendingCommitment is the oldest raise of the commitment that is not yet active. It is zero without one, and before
// cluster version 5.
type PendingCommitment struct {
	Commitment units.WattHours
	// OverridesAt is the time from which its charging takes precedence over orders.
	OverridesAt UnixMilli
}

// updatePendingCommitment starts the wait of a raise once the earlier ones are active. Called energy has a refill instead.
func (t *transaction) updatePendingCommitment() {
	pending, commitment := &t.PendingCommitment, t.Ledger.Policy.Commitment
	reached := t.Ledger.ActiveCommitment + t.GetCalledEnergy()
	switch {
	case !t.DatesPendingCommitments() || reached >= commitment:
		*pending = PendingCommitment{}
	case reached >= pending.Commitment:
		*pending = PendingCommitment{commitment, t.command.Time.Add(MaxCommitmentWait)}
	default:
		pending.Commitment = min(pending.Commitment, commitment)
	}
}

// GetOverdueCommitment returns the energy of a raised commitment for which charging overrides orders now. An
// outstanding refill comes first, and keeps its own time.
func (s *State) GetOverdueCommitment(now UnixMilli) units.WattHours {
	if now < s.PendingCommitment.OverridesAt || s.GetCalledEnergy() > 0 {
		return 0
	}
	missing := s.PendingCommitment.Commitment - s.Ledger.ActiveCommitment
	if missing <= 0 {
		return 0
	}
	return min(missing+s.Ledger.ShareCapacity/shareStepDivisor, s.Ledger.Policy.Commitment-s.Ledger.ActiveCommitment)
}
