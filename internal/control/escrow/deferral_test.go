package escrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// requireEnvelopesCoverLedger checks that each site's envelope protects what the ledger counts there (E1).
func (l *testLedger) requireEnvelopesCoverLedger() {
	l.t.Helper()
	for site := range units.SiteIndex(len(l.Rows)) {
		row := &l.Rows[site]
		counted := lease.Floors{ClientReserve: row.ActiveBase, Share: row.Confirmed, Accounting: l.ActiveAccounting}
		require.GreaterOrEqual(l.t, l.GetEnvelopeFloors(site).Total(), counted.Total(), "site %d", site)
	}
}

// newDeferredLedger returns a ledger under overlapping accounting, in which site 0 holds 500 Wh and defers a client
// reserve of 700 Wh.
func newDeferredLedger(t *testing.T, share units.WattHours) *testLedger {
	policy := newPolicy(100)
	policy.Accounting = lease.Overlapping
	l := newTestLedger(t, policy)
	l.assertError(l.SetShare(0, share, l.advanceVersion()), nil)
	l.assertError(l.SetBase(0, 50, 700, l.advanceVersion()), nil)
	l.acknowledgeHeld(0, 500)
	require.True(t, l.DeferPendingFloors(0, l.advanceVersion()))
	return l
}

func TestStackedAccountingWaitsForTheEndOfADeferral(t *testing.T) {
	l := newDeferredLedger(t, 400)
	l.assertError(l.SetPolicy(newPolicy(100), 0, l.advanceVersion()), nil)
	l.assertError(l.SetBase(0, 50, 100, l.advanceVersion()), nil)
	l.Activate(0)
	l.requireEnvelopesCoverLedger()
	l.assertError(l.SetShare(0, 200, l.advanceVersion()), nil)
	l.requireEnvelopesCoverLedger()

	// The envelope has protected 200 Wh, of which 100 Wh are the client's.
	require.True(t, l.EndDeferral(0))
	l.Activate(0)
	require.Equal(t, lease.Stacked, l.ActiveAccounting)
	l.assertTotals(100, 100)
}

func TestDeferredClientReserveStaysPending(t *testing.T) {
	l := newDeferredLedger(t, 800)
	l.acknowledgeHeld(0, 800)
	l.assertError(l.SetShare(0, 100, l.advanceVersion()), nil)
	l.requireEnvelopesCoverLedger()
}

func TestDeferralKeepsTheReserveThatAMakerMinimumHasCovered(t *testing.T) {
	l := newDeferredLedger(t, 0)
	l.assertError(l.SetBase(0, 600, 700, l.advanceVersion()), nil)
	l.acknowledgeHeld(0, 600)
	l.assertError(l.SetBase(0, 50, 700, l.advanceVersion()), nil)
	require.Equal(t, units.WattHours(600), l.Rows[0].ActiveBase)
	l.requireEnvelopesCoverLedger()
}
