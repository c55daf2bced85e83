package escrow

import (
	"errors"
	"math/rand/v2"
	"testing"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// testLedger gives each operation a new version.
type testLedger struct {
	Ledger
	t       *testing.T
	version lease.Version
}

// newTestLedger returns one leased site in each of three regions, with capacity 1000 Wh and base 100 Wh.
func newTestLedger(t *testing.T, policy Policy) *testLedger {
	t.Helper()
	l := &testLedger{t: t, version: lease.Version{Epoch: 1}}
	for region := range 3 {
		l.AddSite(region, 1000, 50, 100, l.advanceVersion())
		l.Renew(units.SiteIndex(region), lease.Anchor{BootID: 1, Sequence: 1})
	}
	l.assertError(l.SetPolicy(policy, 0, l.advanceVersion()), nil)
	return l
}

func (l *testLedger) advanceVersion() lease.Version {
	l.version.Index++
	return l.version
}

func (l *testLedger) acknowledgeHeld(site units.SiteIndex, held units.WattHours) {
	l.Acknowledge(site, Acknowledgement{Version: l.advanceVersion(), Held: held})
	l.Activate(0)
}

func (l *testLedger) confirmShares(share units.WattHours) {
	l.t.Helper()
	for site := range units.SiteIndex(len(l.Rows)) {
		l.assertError(l.SetShare(site, share, l.advanceVersion()), nil)
		l.acknowledgeHeld(site, l.Rows[site].GetFloors(l.Policy.Accounting).Total())
	}
}

func (l *testLedger) assertError(actual, expected error) {
	l.t.Helper()
	if !errors.Is(actual, expected) {
		l.t.Fatalf("error: expected %v, actual %v", expected, actual)
	}
}

func (l *testLedger) assertTotals(confirmed, enforced units.WattHours) {
	l.t.Helper()
	if l.Confirmed != confirmed || l.Enforced != enforced {
		l.t.Fatalf(
			"confirmed, enforced: expected %d, %d Wh, actual %d, %d Wh",
			confirmed,
			enforced,
			l.Confirmed,
			l.Enforced,
		)
	}
}

func newPolicy(commitment units.WattHours) Policy {
	return Policy{Commitment: commitment, Contingency: Contingency{Kind: ContingencyNone}}
}

func TestRaiseCountsOnlyAcknowledgedEnergy(t *testing.T) {
	l := newTestLedger(t, newPolicy(300))
	l.assertError(l.SetShare(0, 400, l.advanceVersion()), nil)
	l.assertTotals(0, 0)
	l.acknowledgeHeld(0, 350)
	l.assertTotals(250, 250)
	if l.ActiveCommitment != 250 {
		t.Fatalf("active commitment: expected 250 Wh, actual %d Wh", l.ActiveCommitment)
	}
	l.acknowledgeHeld(0, 900)
	l.assertTotals(400, 400)
}

func TestLoweringCountsAtOnceAndVoidsOlderAcknowledgements(t *testing.T) {
	l := newTestLedger(t, newPolicy(300))
	l.confirmShares(200)
	delayed := Acknowledgement{Version: l.advanceVersion(), Held: 300}
	l.assertError(l.SetShare(0, 0, l.advanceVersion()), nil)
	l.assertTotals(400, 400)
	l.assertError(l.SetShare(0, 200, l.advanceVersion()), nil)
	l.Acknowledge(0, delayed)
	l.assertTotals(400, 400)
}

func TestLoweringStopsAtCommitment(t *testing.T) {
	l := newTestLedger(t, newPolicy(500))
	l.confirmShares(200)
	l.assertError(l.SetShare(0, 99, l.advanceVersion()), ErrCommitment)
	l.assertError(l.Retire(0), ErrCommitment)
	l.assertError(l.SetShare(0, 100, l.advanceVersion()), nil)
	l.assertTotals(500, 500)
}

func TestUnconfirmedShareIsNotRemovedInADeficit(t *testing.T) {
	l := newTestLedger(t, newPolicy(500))
	l.confirmShares(200)
	l.Acknowledge(0, Acknowledgement{}) // The first report after a restart.
	l.Expire(0, l.Rows[0].Anchor, l.advanceVersion())
	l.assertError(l.ValidateRemoval(0), ErrCommitment)
	l.assertError(l.StartDraining(0), nil)
	if l.FinishDraining(0, true) {
		t.Fatal("site 0 is out of service, although the commitment needs its share")
	}
	l.assertError(l.SetShare(1, 300, l.advanceVersion()), nil)
	l.acknowledgeHeld(1, 400)
	l.assertError(l.ValidateRemoval(0), nil)
}

func TestRetiredSiteKeepsItsBase(t *testing.T) {
	l := newTestLedger(t, newPolicy(0))
	l.assertError(l.Retire(0), nil)
	l.assertError(l.SetBase(0, 50, 500, l.advanceVersion()), ErrSiteState)
	l.assertError(l.CheckInvariants(), nil)
}

func TestLoweringKeepsContingencyThatWasMet(t *testing.T) {
	l := newTestLedger(t, Policy{Commitment: 390})
	l.confirmShares(200)
	l.assertError(l.SetShare(0, 189, l.advanceVersion()), ErrContingency)
	l.assertError(l.SetShare(0, 190, l.advanceVersion()), nil)
	l.acknowledgeHeld(1, 293)
	if actual := l.GetRequirementShortfall(); actual != 7 {
		t.Fatalf("shortfall: expected 7 Wh, actual %d Wh", actual)
	}
}

func TestLossCountsAtOnceEvenAfterSiteRestart(t *testing.T) {
	l := newTestLedger(t, newPolicy(600))
	l.confirmShares(200)
	beforeLoss := Acknowledgement{Version: l.advanceVersion(), Held: 300}
	l.acknowledgeHeld(0, 0)
	l.Acknowledge(0, beforeLoss)
	l.Acknowledge(1, Acknowledgement{Held: 150})
	l.Acknowledge(1, Acknowledgement{Held: 900})
	l.assertTotals(250, 250)
}

func TestExpiryKeepsShareAndNeedsNewAcknowledgement(t *testing.T) {
	l := newTestLedger(t, newPolicy(300))
	l.confirmShares(200)
	delayed := Acknowledgement{Version: l.advanceVersion(), Held: 300}
	l.Renew(0, lease.Anchor{BootID: 1, Sequence: 2})
	l.Expire(0, lease.Anchor{BootID: 1, Sequence: 1}, l.advanceVersion())
	l.assertTotals(600, 600)
	l.Expire(0, lease.Anchor{BootID: 1, Sequence: 2}, l.advanceVersion())
	l.Renew(0, lease.Anchor{BootID: 1, Sequence: 2})
	l.assertError(l.SetShare(0, 0, l.advanceVersion()), ErrSiteState)
	l.Renew(0, lease.Anchor{BootID: 1, Sequence: 3})
	l.Acknowledge(0, delayed)
	l.assertTotals(400, 600)
	l.acknowledgeHeld(0, 300)
	l.assertTotals(600, 600)
}

func TestPendingBaseDoesNotDisplaceShare(t *testing.T) {
	l := newTestLedger(t, newPolicy(600))
	l.confirmShares(200)
	l.assertError(l.SetBase(0, 50, 991, l.advanceVersion()), ErrCapacity)
	l.assertError(l.SetBase(0, 50, 400, l.advanceVersion()), nil)
	l.acknowledgeHeld(0, 420)
	l.assertTotals(600, 600)
	if actual := l.Rows[0].ActiveBase; actual != 220 {
		t.Fatalf("active base: expected 220 Wh, actual %d Wh", actual)
	}
	l.assertError(l.SetShare(0, 201, l.advanceVersion()), ErrSiteState)
}

func TestTargetBeyondCapacityIsRefused(t *testing.T) {
	l := newTestLedger(t, newPolicy(3*890))
	l.assertError(l.SetPolicy(newPolicy(3*890+1), 0, l.advanceVersion()), ErrCapacity)
	l.assertError(l.SetBase(0, 50, 101, l.advanceVersion()), ErrCapacity)
}

func TestStackedAccountingIsPendingUntilCharged(t *testing.T) {
	policy := newPolicy(600)
	policy.Accounting = lease.Overlapping
	l := newTestLedger(t, policy)
	l.confirmShares(200)
	l.assertError(l.SetPolicy(newPolicy(600), 0, l.advanceVersion()), nil)
	for site := range units.SiteIndex(3) {
		if l.ActiveAccounting != lease.Overlapping {
			t.Fatalf("stacked accounting is active with %d of 3 sites charged", site)
		}
		l.acknowledgeHeld(site, 300)
		l.assertTotals(600, 600)
	}
	if l.ActiveAccounting != lease.Stacked {
		t.Fatal("stacked accounting is pending with all sites charged")
	}
}

func TestRandomOperationsKeepTotalsConsistent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	l := newTestLedger(t, newPolicy(500))
	for step := range uint64(50_000) {
		site, energy := units.SiteIndex(random.IntN(3)), units.WattHours(random.IntN(1100))
		before, mayLose := l.Confirmed, false
		switch random.IntN(6) {
		case 0:
			l.Renew(site, lease.Anchor{BootID: 1, Sequence: step})
		case 1:
			l.Expire(site, l.Rows[site].Anchor, l.advanceVersion())
			mayLose = true
		case 2:
			_ = l.SetBase(site, 50, energy/4, l.advanceVersion())
		case 3:
			_ = l.SetShare(site, energy, l.advanceVersion())
		default:
			l.acknowledgeHeld(site, energy)
			mayLose = true
		}
		var confirmed, enforced units.WattHours
		for _, row := range l.Rows {
			if row.Confirmed > row.Granted || row.ActiveBase > row.GetBase() || row.Counted && row.State != Leased {
				t.Fatalf("step %d: inconsistent row %+v", step, row)
			}
			enforced += row.Confirmed
			confirmed += getCountedDecrease(&row, 0)
		}
		l.assertTotals(confirmed, enforced)
		if !mayLose && l.Confirmed < min(before, 500) || l.ShareCapacity != l.computeShareCapacity(lease.Stacked) {
			t.Fatalf(
				"step %d: confirmed went from %d to %d Wh, share capacity is %d Wh",
				step,
				before,
				l.Confirmed,
				l.ShareCapacity,
			)
		}
	}
}
