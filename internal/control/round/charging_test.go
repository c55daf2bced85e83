package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func newSeededModel(shape modelFleet) *energyModel {
	return newEnergyModel(shape, rand.New(rand.NewPCG(1, 0)))
}

func (m *energyModel) updateSettings(update fleet.SettingsUpdate) {
	m.submitChange(fleet.Change{SetSettings: &update})
}

// assertPowerFor runs for duration and requires the fleet's power within 1% of expected after every step.
func (m *energyModel) assertPowerFor(t *testing.T, expected units.Watts, duration time.Duration) {
	t.Helper()
	for step := range duration / modelStep {
		m.runStep()
		actual := m.sumPower((*modelSite).getPower)
		require.InEpsilon(t, float64(expected), float64(actual), 0.01, "power after %s", (step+1)*modelStep)
	}
}

func TestHeldOrderOutranksRestoringTheContingency(t *testing.T) {
	m := newSeededModel(shortFleet)
	order := m.sumPower((*modelSite).getRatedPower) / 2
	m.placeOrder(order)
	m.runFor(5 * time.Second)
	m.setRegionCut(0, true)
	m.runFor(lease.Duration)
	m.assertPowerFor(t, order, 10*time.Minute)
	require.Positive(t, m.State.Ledger.GetRequirementShortfall())
	m.submitChange(fleet.Change{CancelOrder: 1})
	m.runFor(30 * time.Minute)
	require.Zero(t, m.State.Ledger.GetRequirementShortfall())
}

func TestFirstSitesBackKeepTheirFreeCharge(t *testing.T) {
	m := newSeededModel(shortFleet)
	order := m.sumPower((*modelSite).getRatedPower) / 5
	m.placeOrder(order)
	m.runFor(time.Minute)
	for region := range shortFleet.siteCounts {
		m.setRegionCut(region, true)
	}
	m.runFor(45 * time.Second)
	m.shareChangeCount = 0
	for region := range shortFleet.siteCounts {
		m.setRegionCut(region, false)
		m.runFor(2 * time.Second)
		require.Zero(t, m.shareChangeCount, "share changes")
		m.assertPowerFor(t, order, 3*time.Second)
		require.Zero(t, m.shareChangeCount, "share changes")
	}
}

func TestUncoveredCommitmentChargesAgainstOrderOnARamp(t *testing.T) {
	m := newSeededModel(shortFleet)
	rated, ledger := m.sumPower((*modelSite).getRatedPower), &m.State.Ledger
	m.placeOrder(rated * 3 / 10)
	m.runFor(time.Minute)
	m.setRegionCut(0, true)
	m.setRegionCut(1, true)
	m.runFor(lease.Duration)
	previous := m.sumPower((*modelSite).getPower)
	for range 3 * time.Minute / modelStep {
		m.runStep()
		power := m.sumPower((*modelSite).getPower)
		require.Less(t, (power - previous).Abs(), rated/50, "step from %d W", previous)
		previous = power
	}
	require.Less(t, previous, -rated*4/10)
	require.Positive(t, m.GetView(m.getTime()).GetUncoveredCommitment())
	m.runFor(30 * time.Minute)
	require.GreaterOrEqual(t, ledger.Confirmed, ledger.Policy.Commitment)
	require.GreaterOrEqual(t, m.sumPower((*modelSite).getPower), units.Watts(0), "the contingency overrides no order")
}

func TestPendingCommitmentWaitsForOrderAndIsThenReached(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{5, 5}, 0, 0.6, 0.7, 100 * units.KilowattHour})
	ledger := &m.State.Ledger
	m.placeOrder(0)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(ledger.ShareCapacity)})
	m.runFor(3 * time.Minute)
	require.InDelta(t, 0, m.sumPower((*modelSite).getPower).KW(), m.sumPower((*modelSite).getRatedPower).KW()/100)
	m.submitChange(fleet.Change{CancelOrder: 1})
	m.runFor(2 * time.Hour)
	require.Equal(t, ledger.ShareCapacity, ledger.ActiveCommitment)
}

// sumDeliverable returns what the shares would export in callDuration, from the sites' terms and not from the ledger.
func (m *energyModel) sumDeliverable(t *testing.T, callDuration time.Duration) (totalWh float64) {
	t.Helper()
	for index, row := range m.State.Ledger.Rows {
		terms, power := m.State.Economics.GetTerms(units.SiteIndex(index)), m.sites[index].RatedPower
		if terms.Export.IsSet {
			power = min(power, terms.Export.Power)
		}
		deliveredWh := float64(row.Granted) * terms.Efficiency
		require.LessOrEqual(t, deliveredWh, float64(power)*callDuration.Hours()+1, "share of site %d", index)
		totalWh += deliveredWh
	}
	return totalWh
}

func newModelWithoutContingency() *energyModel {
	m := newSeededModel(modelFleet{[]int{10}, 0, 0.9, 0.9, 150 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(5 * time.Second)
	return m
}

func TestOnlyDeliverableEnergyIsReserve(t *testing.T) {
	m := newModelWithoutContingency()
	for _, update := range []commercial.TermsUpdate{
		{Sites: []string{"site-0"}, Export: &lease.MeterLimit{IsSet: true}},
		{Sites: []string{"site-1"}, Export: &lease.MeterLimit{IsSet: true, Power: 10 * units.Kilowatt}},
		{Sites: []string{"site-2"}, Efficiency: new(0.6)},
	} {
		m.submitChange(fleet.Change{Economics: &commercial.Update{SetTerms: &update}})
	}
	ledger := &m.State.Ledger
	assertDeliverable := func(callDuration time.Duration) {
		deliverableWh := m.sumDeliverable(t, callDuration)
		require.GreaterOrEqual(t, deliverableWh, float64(ledger.Policy.Commitment))
		require.InDelta(t, deliverableWh, float64(ledger.Enforced), float64(len(m.sites)))
		require.NoError(t, ledger.CheckInvariants())
	}
	m.runFor(10 * time.Second)
	assertDeliverable(fleet.DefaultCallDuration)

	m.Submit(fleet.Change{Key: "short", SetSettings: &fleet.SettingsUpdate{CallDuration: new(30 * time.Minute)}})
	m.updateSettings(fleet.SettingsUpdate{CallDuration: new(time.Hour)})
	for range 10 {
		m.runStep()
		require.Zero(t, ledger.GetDeficit())
	}
	require.Equal(t, fleet.RefusedCapacity, m.State.Results.Find("short").Refusal.Code)
	assertDeliverable(time.Hour)
}

func TestUpgradedLedgerCountsLossesWithoutDeficit(t *testing.T) {
	m := newModelWithoutContingency()
	ledger := &m.State.Ledger
	// This is the state that log format 1 leaves: the stored energy equals the commitment.
	for site := range units.SiteIndex(len(m.sites)) {
		ledger.SetDelivery(site, escrow.Delivery{})
	}
	m.State.Standby = fleet.StandbyContract{}
	ledger.Policy.Commitment, ledger.ActiveCommitment = ledger.Enforced, ledger.Enforced
	for range 5 {
		m.runStep()
		require.Zero(t, ledger.GetDeficit())
	}
	require.False(t, m.State.Standby.HasPendingCallDuration())
	require.GreaterOrEqual(t, m.sumDeliverable(t, fleet.DefaultCallDuration), float64(ledger.Policy.Commitment))
}

func TestOnlyTheCommitmentChargesAboveDemandLimits(t *testing.T) {
	for name, test := range map[string]struct {
		update             fleet.SettingsUpdate
		load               units.Watts
		expectedPower      units.Watts
		expectedLimitCount int
	}{
		"contingency":             {fleet.SettingsUpdate{Commitment: new(13 * units.MegawattHour)}, 50_000, 0, 40},
		"commitment with room":    {fleet.SettingsUpdate{Commitment: new(17 * units.MegawattHour)}, 30_000, 0, 40},
		"commitment without room": {fleet.SettingsUpdate{Commitment: new(17 * units.MegawattHour)}, 50_000, -160_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			for index := range f.sites {
				f.sites[index].status.Load = test.load
			}
			f.setSitePlans(time.Hour)
			f.assertOutcome(fleet.Change{SetSettings: &test.update}, "")
			f.advanceTime(3 * time.Second)
			require.Equal(t, test.expectedLimitCount, f.countDemandLimits())
			if test.expectedLimitCount == 0 { // A site with a limit holds it whatever its setpoint is.
				f.assertPower(len(f.sites), test.expectedPower)
			}
		})
	}
}

func TestRaisedCommitmentIsReachedUnderAContinuousOrder(t *testing.T) {
	m := newTightModel(0)
	m.placeOrder(units.Megawatt)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(2 * m.State.Ledger.Policy.Commitment)})
	m.runFor(fleet.MaxCommitmentWait - time.Minute)
	require.GreaterOrEqual(t, m.sumPower((*modelSite).getPower), units.Watts(0), "power during the wait")
	m.StartLeading(1, 2, m.now)
	m.runFor(time.Hour + time.Minute)
	require.Equal(t, m.State.Ledger.Policy.Commitment, m.State.Ledger.ActiveCommitment, "active commitment")
}
