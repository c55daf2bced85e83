package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// newSweptFleet returns a fleet with the limits of a large one, whose renewals have joined the sweep. Each later
// renewal must follow its predecessor within maxGap.
func newSweptFleet(t *testing.T, maxGap time.Duration, visit func(*fleet.Command)) *testFleet {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits = ScanLimits{len(f.sites), time.Second}
	f.advanceTime(3 * renewalCycle)
	f.beforeCommit = func(command *fleet.Command) {
		for _, renewal := range command.Renewals {
			require.LessOrEqual(t, f.now.Sub(f.anchorAppliedAt[renewal.Site]), maxGap, "site %d", renewal.Site)
		}
		visit(command)
	}
	return f
}

func TestLargeFleetIsRenewedInTheOrderOfItsIndexes(t *testing.T) {
	var sites []units.SiteIndex
	f := newSweptFleet(t, lease.RenewalInterval, func(command *fleet.Command) {
		for _, renewal := range command.Renewals {
			sites = append(sites, renewal.Site)
		}
	})
	f.advanceTime(2 * renewalCycle)
	require.InDelta(t, 2*len(f.sites), len(sites), float64(len(f.sites)/renewalSliceCount))
	jumpCount := 0
	for position := 1; position < len(sites); position++ {
		if sites[position] != sites[position-1]+1 {
			jumpCount++
		}
	}
	require.LessOrEqual(t, jumpCount, 6, "a round that ends a cycle lists the start of the next one first")
}

func TestNewLeaderContinuesTheRenewalSweep(t *testing.T) {
	renewalCount := 0
	f := newSweptFleet(t, maxRenewalAge, func(command *fleet.Command) { renewalCount += len(command.Renewals) })
	f.advanceTime(renewalCycle / 3)
	f.electLeader()
	renewalCount = 0
	f.advanceTime(2 * renewalCycle)
	require.InDelta(t, 2*len(f.sites), renewalCount, float64(len(f.sites)/renewalSliceCount))
}

func TestRenewalSweepExpiresASilentSiteOnTime(t *testing.T) {
	f := newSweptFleet(t, lease.RenewalInterval, func(*fleet.Command) {})
	f.setCut(1, true)
	f.advanceTime(2 * renewalCycle)
	f.advanceTime(f.anchorAppliedAt[0].Add(lease.ExpiryWait - testStep).Sub(f.now))
	require.Equal(t, escrow.Leased, f.State.Ledger.Rows[0].State)
	f.advanceTime(2 * testStep)
	require.Equal(t, escrow.Expired, f.State.Ledger.Rows[0].State)
}

func TestRenewalSweepSpreadsAShortStallAndEndsALongOne(t *testing.T) {
	f := newSweptFleet(t, lease.Duration, func(*fleet.Command) {})
	countDueSites := func(stall time.Duration) (count int) {
		var changed siteSet
		f.now = f.now.Add(stall)
		f.leader.leases.sweep.advance(f.GetView(f.getTime()), &changed)
		for range changed.listBelow(len(f.sites)) {
			count++
		}
		return count
	}
	require.InDelta(t, len(f.sites)/renewalSliceCount, countDueSites(time.Second), 1)
	require.Equal(t, len(f.sites), countDueSites(3*renewalCycle))
}

// Each report differs from its predecessor only by noise, so no routine status is examined before its renewal.
func TestRenewalShowsDispatchTheDriftOfARestingSite(t *testing.T) {
	f := newSweptFleet(t, lease.RenewalInterval, func(*fleet.Command) {})
	f.setRampless(true)
	f.advanceTime(renewalCycle)
	const noise, driftingSite, steadySite = testRatedPower / 100, 1, 2
	for _, site := range []units.SiteIndex{driftingSite, steadySite} {
		require.True(t, f.leader.dispatch.isRestingAsCounted(site, &f.Contacts.Records[site].Status))
	}
	f.ScanLimits.RoutineInterval = time.Hour
	f.sendStatus(steadySite, func(status *wire.Status) { status.Power = noise })
	for range 3 {
		f.sendStatus(driftingSite, func(status *wire.Status) { status.Power += noise })
	}
	for _, site := range []units.SiteIndex{driftingSite, steadySite} {
		f.sendStatus(site, func(status *wire.Status) { status.Anchor.Sequence++ })
		f.leader.leases.sweep.due.add(site)
		f.leader.leases.changed.add(site)
	}
	command := f.leader.planLeases(f.GetView(f.getTime()))
	f.index++
	f.Apply(f.index, f.term, command, f.now)
	f.leader.planDispatch(f.GetView(f.getTime()))
	require.Equal(t, 3*noise, f.leader.dispatch.inputs[driftingSite].power)
	require.Zero(t, f.leader.dispatch.inputs[steadySite].power)
}
