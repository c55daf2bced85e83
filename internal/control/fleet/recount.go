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
	return !t.ChecksRecounts() || t.command.EvidenceTerm == t.term && t.command.Call.ID == 0 ||
		slices.ContainsFunc(t.command.Requests, hasEvidence)
}

// activateLedger advances the pending commitment and, with evidence, the pending accounting mode.
func (t *transaction) activateLedger() {
	var withheld units.WattHours
	if t.YieldsSharesToPendingBase() {
		withheld = t.Ledger.SumBlockingReserve()
	}
	if t.permitsRecount() {
		t.Ledger.Activate(withheld)
	} else {
		t.Ledger.ActivateCommitment(withheld)
	}
}
