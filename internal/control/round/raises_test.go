package round

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func newRaiseChange(percent float64, readyBy time.Time, duration time.Duration) fleet.Change {
	start := fleet.UnixMilli(readyBy.UnixMilli())
	return fleet.Change{StartRaise: &fleet.RaiseRequest{
		Region: "region-0", Reserve: fleet.Amount{Percent: percent}, ReadyBy: start, Until: start.Add(duration),
	}}
}

// assertReservePercents compares the client reserves of the first sites.
func (f *testFleet) assertReservePercents(expected ...units.WattHours) {
	f.t.Helper()
	for index, percent := range expected {
		require.Equal(f.t, testCapacity*percent/100, f.State.Ledger.Rows[index].ClientReserve,
			"client reserve of site %d", index)
	}
}

func TestRaiseChargesEvenlyAndIsReadyInTime(t *testing.T) {
	m := newEnergyModel(modelFleet{
		siteCounts: []int{4, 4, 4}, capacitySigma: 0.3, minCharge: 0.5, maxCharge: 0.6,
		commitmentPerSite: 50 * units.KilowattHour,
	}, rand.New(rand.NewPCG(1, 1)))
	readyBy := m.getTime().Wall.Add(6 * time.Hour)
	m.submitChange(newRaiseChange(95, readyBy, time.Hour))
	var maxFraction float64
	for m.getTime().Wall.Before(readyBy) {
		m.runStep()
		require.Zero(t, m.State.Ledger.GetDeficit())
		for _, site := range m.sites[:4] {
			maxFraction = max(maxFraction, -float64(site.status.Power)/float64(site.RatedPower))
		}
	}
	t.Logf("highest charging power: %.2f of rated", maxFraction)
	require.Less(t, maxFraction, 0.5)
	siteCount, pendingCount := m.GetView(m.getTime()).CountRaiseSites(m.State.Raises.Find(1))
	require.Equal(t, []int{4, 0}, []int{siteCount, pendingCount})
}

func TestRaiseOutranksAnOrderWhenTimeRunsOut(t *testing.T) {
	m := newEnergyModel(modelFleet{siteCounts: []int{4}, minCharge: 0.5, maxCharge: 0.6}, rand.New(rand.NewPCG(1, 1)))
	readyBy := m.getTime().Wall.Add(2 * time.Hour)
	m.placeOrder(100 * units.Kilowatt)
	m.submitChange(newRaiseChange(80, readyBy, time.Hour))
	m.runStep()
	offer := m.getBlockOffer(dispatch.FleetRegion, readyBy, time.Hour).Up.Power
	require.Less(t, offer.For(time.Hour), 4*testCapacity*20/100, "the target is offered for sale")
	m.runFor(2*time.Hour - modelStep)
	_, pendingCount := m.GetView(m.getTime()).CountRaiseSites(m.State.Raises.Find(1))
	require.Zero(t, pendingCount)
}

func TestRaiseEndsOnlyWithContactAndNoSplit(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newReserveChange(60, "site-2"), "")
	f.assertOutcome(newRaiseChange(50, f.getTime().Wall, 20*time.Second), "")
	f.assertOutcome(newRaiseChange(25, f.getTime().Wall, time.Hour), "")
	f.advanceTime(19 * time.Second)
	require.Zero(t, f.assertOutcome(newReserveChange(30, "site-3"), "").LoweredCount)
	f.setCut(5, true)
	f.advanceTime(time.Minute)
	f.assertReservePercents(50, 50, 60, 50, 50, 50)

	state, err := fleet.ReadSnapshot(bytes.NewReader(f.State.EncodeSnapshot()))
	require.NoError(t, err)
	f.Restore(state, f.now)
	f.electLeader()
	f.setCut(5, false)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(50, 25, 60, 30, 25, 25)
	require.Len(t, f.State.Raises.Open, 2)
	f.setCut(1, false)
	f.assertOutcome(fleet.Change{EndRaise: 2}, "")
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(20, 20, 60, 30, 20, 20)
	require.Empty(t, f.State.Raises.Open)
	require.Equal(t, 2, f.assertOutcome(newReserveChange(25, "site-1", "site-2", "site-3"), "").LoweredCount)
}

func TestEndOfARaiseIsRefusedInASplit(t *testing.T) {
	for name, cutAge := range map[string]time.Duration{"undetected split": 0, "known split": time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			f.assertOutcome(newRaiseChange(50, f.getTime().Wall, time.Hour), "")
			f.advanceTime(19 * time.Second)
			f.setCut(5, true)
			f.advanceTime(cutAge)
			change := fleet.Change{Key: "end", EndRaise: 1}
			f.submitChange(change)
			f.advanceTime(5 * time.Second)
			abandoned := f.TakeAbandonedChanges()
			require.Len(t, abandoned, 1)
			require.Equal(t, change, abandoned[0].Change)
			require.NotEmpty(t, abandoned[0].Split)
			f.setCut(5, false)
			f.advanceTime(10 * time.Second)
			f.assertReservePercents(50, 50, 50, 50, 50, 50)

			f.setCut(1, true) // One silent site is no split.
			f.assertOutcome(change, "")
			f.setCut(5, true)
			f.submitChange(change)
			f.advanceTime(5 * time.Second)
			require.Empty(t, f.TakeAbandonedChanges(), "repetition of a saved change")
		})
	}
}

func TestImpossibleRaisesAreRefused(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(50, f.getTime().Wall, -time.Second), fleet.RefusedInvalid)
	change := newRaiseChange(90, f.getTime().Wall, time.Hour)
	change.StartRaise.Region = ""
	f.assertOutcome(change, fleet.RefusedCapacity)
	f.assertOutcome(fleet.Change{EndRaise: 1}, fleet.RefusedNotFound)
}

func TestSitesUnderAPendingRaiseTakeShares(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{4}, minCharge: 0.3, maxCharge: 0.4})
	m.submitChange(newRaiseChange(60, m.getTime().Wall.Add(48*time.Hour), time.Hour))
	m.runFor(time.Minute)
	commitment := 100 * units.KilowattHour
	m.updateSettings(fleet.SettingsUpdate{Commitment: &commitment})
	m.runFor(2 * time.Hour)
	require.Equal(t, commitment, m.State.Ledger.ActiveCommitment)
}

func TestPendingRaiseTakesNothingFromACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.submitChange(newRaiseChange(50, m.getTime().Wall.Add(48*time.Hour), time.Hour))
	m.runFor(time.Minute)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
	require.InEpsilon(t, callTestCommitment.KWh(), m.meterFor(t, callTestDuration+time.Minute).KWh(), 0.002)
}

func TestCommitmentAndPendingRaiseCompeteForCapacity(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{4}, minCharge: 0.3, maxCharge: 0.4})
	m.submitChange(newRaiseChange(90, m.getTime().Wall.Add(48*time.Hour), time.Hour))
	m.runFor(time.Minute)
	commitment := m.State.ComputeRaisedShareCapacity()
	m.updateSettings(fleet.SettingsUpdate{Commitment: &commitment})
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(commitment + 1)})
	m.runFor(time.Hour)
	require.Equal(t, commitment, m.State.Ledger.Policy.Commitment, "the larger commitment is refused")

	m.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: m.State.Sites[0].ID}})
	m.runFor(time.Hour)
	require.Equal(t, escrow.OutOfService, m.State.Ledger.Rows[0].Service, "the other sites take the share")
	require.GreaterOrEqual(t, m.State.Ledger.Confirmed, commitment)
}

// Site 0 keeps its raised floor out of service, and recharges to it. The other sites must offset that.
func TestOfferLeavesOutTheRechargeOfASiteOutOfService(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{1, 5}, minCharge: 0.9, maxCharge: 0.9})
	m.submitChange(newRaiseChange(80, m.getTime().Wall, time.Hour))
	m.runFor(time.Minute)
	m.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: m.State.Sites[0].ID}})
	m.runFor(time.Minute)
	require.Equal(t, escrow.OutOfService, m.State.Ledger.Rows[0].Service)
	atRest := m.getBlockOffer(dispatch.FleetRegion, m.getTime().Wall, time.Minute).Up.Power
	m.sites[0].chargeWh /= 2
	m.runFor(10 * time.Second)
	recharging := m.getBlockOffer(dispatch.FleetRegion, m.getTime().Wall, time.Minute).Up.Power
	require.InEpsilon(t, m.sites[0].RatedPower.MW(), (atRest - recharging).MW(), 0.05)
}

func TestRegularReserveRisesInASplitUnderAnEndedRaise(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(50, f.getTime().Wall, 20*time.Second), "")
	f.advanceTime(19 * time.Second)
	f.setCut(5, true)
	f.advanceTime(time.Minute)
	f.assertOutcome(newReserveChange(20, "site-5"), "")
	f.assertOutcome(newReserveChange(30, "site-5"), "")
	f.assertReservePercents(50, 50, 50, 50, 50, 50)
	f.setCut(5, false)
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(20, 20, 20, 20, 20, 30)
}
