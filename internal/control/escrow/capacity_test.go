package escrow

import "testing"

func TestContingencyYieldsToBaseAtFullSite(t *testing.T) {
	l := newTestLedger(t, Policy{Commitment: 2200, Contingency: Contingency{Kind: ContingencyFixed, Energy: 400}})
	l.confirmShares(890)
	l.assertError(l.SetBase(0, 50, 400, l.advanceVersion()), nil)
	l.assertError(l.SetShare(0, 589, l.advanceVersion()), ErrContingency)
	l.assertError(l.SetShare(0, 590, l.advanceVersion()), nil)
	l.assertTotals(2370, 2370)
}

func TestCommitmentDoesNotYieldToBase(t *testing.T) {
	l := newTestLedger(t, newPolicy(1500))
	l.confirmShares(500)
	l.assertError(l.SetBase(0, 50, 600, l.advanceVersion()), nil)
	l.assertError(l.SetShare(0, 390, l.advanceVersion()), ErrCommitment)
}

func TestRetirementKeepsCapacityForCommitment(t *testing.T) {
	l := newTestLedger(t, newPolicy(1781))
	l.assertError(l.Retire(0), ErrCapacity)
	l.assertError(l.SetPolicy(newPolicy(1780), 0, l.advanceVersion()), nil)
	l.assertError(l.Retire(0), nil)
}

func TestShareBesideAPendingBaseRespectsOnlyTheActiveCommitment(t *testing.T) {
	l := newTestLedger(t, newPolicy(1400))
	l.confirmShares(500)
	l.assertError(l.SetPolicy(newPolicy(2000), 0, l.advanceVersion()), nil)
	l.assertError(l.SetBase(0, 50, 600, l.advanceVersion()), nil)
	l.Activate(l.SumBlockingReserve())
	l.assertError(l.SetShareBesideBase(0, 399, l.advanceVersion()), ErrCommitment)
	l.assertError(l.SetShareBesideBase(1, 400, l.advanceVersion()), ErrCommitment)
	l.assertError(l.SetShare(0, 400, l.advanceVersion()), ErrCommitment)
	l.assertError(l.SetShareBesideBase(0, 400, l.advanceVersion()), nil)
}
