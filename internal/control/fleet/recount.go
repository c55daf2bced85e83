package fleet

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// HasPendingRecount reports whether a saved call duration or accounting mode has yet to change how shares count.
func (s *State) HasPendingRecount() bool {
	return s.Standby.HasPendingCallDuration() || s.Ledger.ActiveAccounting != s.Ledger.Policy.Accounting
}

// permitsRecount reports whether the entry has evidence of a fleet that is not split. A pending recount can reduce the
// reserve that counts, long after the evidence of its request (E5). A call's evidence may come from a split.
func (t *transaction) permitsRecount() bool {
	hasEvidence := func(request Request) bool {
		return request.Evidence != nil && request.Evidence.Term == t.term && request.Evidence.Split == ""
	}
	return !t.HasVersion3() || t.command.EvidenceTerm == t.term && t.command.Call.ID == 0 ||
		slices.ContainsFunc(t.command.Requests, hasEvidence)
}

// MovesSharesBesidePendingCommitment reports whether a share that keeps its site from a pending base is replaced and
// lowered against the active commitment. Before version 6 it stayed until a pending commitment was complete.
func (s *State) MovesSharesBesidePendingCommitment() bool { return s.hasVersion6() }

// activateLedger advances the pending commitment and, with evidence, the pending accounting mode.
func (t *transaction) activateLedger() {
	var withheld units.WattHours
	if t.MovesSharesBesidePendingCommitment() {
		withheld = t.Ledger.SumBlockingReserve()
	}
	if t.permitsRecount() {
		t.Ledger.Activate(withheld)
	} else {
		t.Ledger.ActivateCommitment(withheld)
	}
}
