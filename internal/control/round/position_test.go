package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func (m *energyModel) getBlockOffer(scope int, start time.Time, duration time.Duration) capability.IntervalOffers {
	first := fleet.UnixMilli(start.UnixMilli())
	_, block := m.readCapability().ComputeOffers(
		capability.Window{Scope: scope, Start: first, End: first.Add(duration), Step: duration})
	return block
}

// runUntil returns the energy that the fleet delivers until end. It calls step before each step of the model.
func (m *energyModel) runUntil(end time.Time, step func()) units.WattHours {
	var powerSum units.Watts // Watts.For would drop up to 1 Wh of each step.
	for m.getTime().Wall.Before(end) {
		step()
		m.runStep()
		powerSum += m.sumPower((*modelSite).getPower)
	}
	return powerSum.For(modelStep)
}

func TestOrdersAndSignalsTakeSoldEnergyOnlyByOption(t *testing.T) {
	for name, test := range map[string]struct{ isSignal, takesSoldEnergy bool }{
		"order": {}, "signal": {isSignal: true}, "order with option": {takesSoldEnergy: true},
		"signal with option": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := modelFleet{siteCounts: []int{5, 5}, capacitySigma: 1, minCharge: 0.4, maxCharge: 0.5}
			m := newEnergyModel(shape, rand.New(rand.NewPCG(1, 1)))
			start, rated := m.getTime().Wall.Add(30*time.Minute), m.sumPower((*modelSite).getRatedPower)
			power := m.getBlockOffer(dispatch.FleetRegion, m.getTime().Wall, time.Hour).Up.Power / 2
			m.submitChange(newBlockSale("a", start, time.Hour, power))
			m.runStep()
			if !test.isSignal {
				m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
					Power: rated, Duration: start.Sub(m.getTime().Wall), TakesSoldEnergy: test.takesSoldEnergy,
				}})
			}
			ordered := m.runUntil(start, func() {
				if test.isSignal {
					m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
						Power: rated, Timeout: 2 * time.Second, TakesSoldEnergy: test.takesSoldEnergy,
					}})
				}
			})
			require.Equal(t, test.takesSoldEnergy, len(m.State.Schedules.Risks) > 0, "risk of the sold energy")
			sold := m.runUntil(start.Add(time.Hour), func() {})
			if test.takesSoldEnergy {
				require.Less(t, sold, power.For(time.Hour)*95/100)
				return
			}
			require.InEpsilon(t, power.KW(), sold.KWh(), 0.002, "sold energy")
			require.Greater(t, ordered, sold, "the order gets the unsold half")
		})
	}
}

func TestFleetOrderSpendsNoSoldEnergyOnARegionsShortfall(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{5, 5}, minCharge: 0.4, maxCharge: 0.5})
	start, rated := m.getTime().Wall.Add(30*time.Minute), m.sumPower((*modelSite).getRatedPower)
	power := m.getBlockOffer(1, m.getTime().Wall, time.Hour).Up.Power * 3 / 4
	sale := newBlockSale("a", start, time.Hour, power)
	sale.SetSchedule.Region = "region-1"
	m.submitChange(sale)
	m.runStep()
	duration := start.Sub(m.getTime().Wall)
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: rated, Duration: duration}})
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
		Region: "region-0", Power: rated, Duration: duration, TakesSoldEnergy: true,
	}})
	m.runUntil(start, func() {})
	require.InEpsilon(t, power.KW(), m.runUntil(start.Add(time.Hour), func() {}).KWh(), 0.01, "sold energy")
}

func TestRegionsDeliverTheFleetsSaleOnTopOfTheirOwn(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{5, 5}, minCharge: 0.8, maxCharge: 0.9})
	start, rated := m.getTime().Wall, m.sumPower((*modelSite).getRatedPower)
	for _, region := range []string{"", "region-0", "region-1"} {
		sale := newBlockSale("in "+region, start, time.Hour, rated/4)
		sale.SetSchedule.Region = region
		m.submitChange(sale)
	}
	m.submitChange(
		fleet.Change{SetSignal: &fleet.SignalValue{Region: "region-0", Power: 100_000, Timeout: time.Minute}},
	)
	m.runFor(10 * time.Second)
	require.InEpsilon(t, (rated*3/4 + 100_000).KW(), m.sumPower((*modelSite).getPower).KW(), 0.001)
}

func TestDistantRaiseLeavesThePresentAlone(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{4}, minCharge: 0.5, maxCharge: 0.6})
	start := m.getTime().Wall
	before := m.getBlockOffer(dispatch.FleetRegion, start, 10*time.Minute).Up.Power
	m.submitChange(newRaiseChange(80, start.Add(18*time.Hour), time.Hour))
	m.submitChange(newBlockSale("a", start, 10*time.Minute, before))
	sold := m.runUntil(start.Add(10*time.Minute), func() { require.Empty(t, m.State.Schedules.Risks) })
	require.InEpsilon(t, before.For(10*time.Minute).KWh(), sold.KWh(), 0.005)
	require.Equal(t, before, m.getBlockOffer(dispatch.FleetRegion, start.Add(20*time.Hour), 10*time.Minute).Up.Power)
}

func TestDistantRaiseMovesNoShareButClaimsTheRoomForIt(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{8, 8, 8, 8}, 0, 0.7, 0.8, 150 * units.KilowattHour})
	readyBy := m.getTime().Wall.Add(15 * time.Hour)
	m.runFor(time.Minute)
	before := m.getBlockOffer(1, readyBy, 4*time.Hour).Up.Power
	m.shareChangeCount = 0
	m.submitChange(newRaiseChange(85, readyBy, 15*time.Hour))
	m.runFor(time.Minute)
	require.Zero(t, m.shareChangeCount)
	require.Less(t, m.getBlockOffer(1, readyBy, 4*time.Hour).Up.Power, before*9/10)
}

func TestOpenOrderBlocksNoMoveOfShares(t *testing.T) {
	weights := []fleet.SiteWeight{{Site: "site-0"}, {Site: "site-1"}}
	for name, test := range map[string]struct {
		change fleet.Change
		isDone func(*fleet.State) bool
	}{
		"drain": {
			fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}},
			func(state *fleet.State) bool { return state.Ledger.Rows[0].Service == escrow.OutOfService },
		},
		"raise": {
			newReserveChange(80, "site-0"),
			func(state *fleet.State) bool { return state.GetFloors(0).Total() <= state.Ledger.Rows[0].Capacity },
		},
		"raise above the charge": {
			newReserveChange(50, "site-0"),
			func(state *fleet.State) bool { return !state.Ledger.Rows[0].HasPendingBase() },
		},
		"rebalance": {
			fleet.Change{Rebalance: &fleet.RebalanceStart{Weights: weights}},
			func(state *fleet.State) bool { return !state.Rebalance.Running && state.Ledger.Rows[0].Granted == 0 },
		},
	} {
		m := newSeededModel(modelFleet{[]int{8, 8, 8}, 0, 0.7, 0.8, 150 * units.KilowattHour})
		m.placeOrder(m.sumPower((*modelSite).getRatedPower) * 9 / 10)
		m.runFor(5 * time.Second)
		m.submitChange(test.change)
		m.runFor(10 * time.Second)
		require.True(t, test.isDone(m.State), "the move for a %s", name)
		require.Zero(t, m.State.Ledger.GetRequirementShortfall(), name)
	}
}

// This is the counterexample to a rule that no sale charges against an order. The accepted sale needs more than the
// free energy, and the order lasts until its start, so such a rule would lose it (D4).
func TestOrdersAndSignalsYieldToTheRechargeOfASale(t *testing.T) {
	for name, power := range map[string]units.Watts{"order": 10_000, "order of zero": 0, "signal": -10_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newSeededModel(modelFleet{siteCounts: []int{3, 3}, minCharge: 0.31, maxCharge: 0.32})
			start, sold := m.getTime().Wall.Add(time.Hour), m.sumPower((*modelSite).getRatedPower)*3/4
			m.submitChange(newBlockSale("a", start, time.Hour, sold))
			m.runStep()
			if name != "signal" {
				m.submitChange(
					fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 3599 * time.Second}},
				)
			}
			var free units.WattHours
			for _, site := range m.sites {
				free += site.status.Charge - site.status.RestLevel
			}
			require.Less(t, free, sold.For(time.Hour)/2, "free energy")
			charged := -m.runUntil(start, func() {
				if name == "signal" {
					m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: 2 * time.Second}})
				}
			})
			require.InEpsilon(t, sold.KW(), m.runUntil(start.Add(time.Hour), func() {}).KWh(), 0.01, "sold energy")
			lackingKWh := (sold.KW()/modelEfficiency - free.KWh()) / modelEfficiency
			require.InEpsilon(t, lackingKWh, charged.KWh(), 0.1, "charge against the order")
		})
	}
}

// No site can hold its part for sustainHorizon, and a division by rated power would empty some of them early.
func TestShortSaleAtTheEdgeIsDividedAsItWasAdmitted(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{4}, minCharge: 0.5, maxCharge: 0.5})
	for index := range m.sites {
		site := &m.sites[index]
		site.chargeWh = float64(site.ClientReserve + site.RatedPower.For(time.Duration(10+15*index)*time.Second))
	}
	m.runFor(10 * time.Second)
	start, duration := m.getTime().Wall, 50*time.Second
	power := m.getBlockOffer(dispatch.FleetRegion, start, duration).Up.Power
	m.submitChange(newBlockSale("a", start.Add(2*modelStep), duration, power))
	m.runFor(2 * modelStep)
	const steadyTime = 45 * time.Second // The model's sites reduce their power in the last 4 s of their energy.
	sold := m.runUntil(m.getTime().Wall.Add(steadyTime), func() {})
	require.InEpsilon(t, power.For(steadyTime).KWh(), sold.KWh(), 0.01, "sold energy")
}

func TestSupplyFollowsALoweredFloorBeforeItsSiteAnswers(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{1}, minCharge: 0.9, maxCharge: 0.9})
	getFloor := func() units.WattHours { return m.GetView(m.getTime()).appendSupply(nil, 0, yieldNothing)[0].Floor }
	expected := getFloor()
	m.sites[0].status.RestLevel += 100_000
	m.sites[0].status.Version.Index = m.State.Ledger.Rows[0].FloorsVersion.Index - 1
	m.sendStatus(0)
	require.InDelta(t, expected.KWh(), getFloor().KWh(), 1)
}

func TestUncoveredCommitmentSpeedsUpARefillToAPendingBase(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{2}, minCharge: 0.6, maxCharge: 0.6, commitmentPerSite: 100_000})
	site := &m.sites[0]
	site.isRefilling, site.chargeWh, m.sites[1].chargeWh = true, 0, 0
	m.submitChange(newReserveChange(35, site.ID))
	m.runFor(2 * overrideRampTime)
	require.True(t, m.State.Ledger.Rows[0].HasPendingBase())
	require.Equal(t, -site.RatedPower, site.status.Power)
}

// The first region loses its free charge, but its shares hold enough for the sale, and the second has charge to spare.
func TestSharesMoveAwayFromASaleThatLacksCharge(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{2, 6}, minCharge: 0.9, maxCharge: 0.9, commitmentPerSite: 100_000})
	none := escrow.Contingency{Kind: escrow.ContingencyNone}
	m.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Contingency: &none}})
	m.runFor(10 * time.Second)
	start, duration := m.getTime().Wall.Add(time.Minute), 10*time.Minute
	power := (m.sites[0].RatedPower + m.sites[1].RatedPower) * 3 / 4
	sale := newBlockSale("a", start, duration, power)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runStep()
	for index := range m.sites[:2] {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel)
	}
	m.runUntil(start, func() {})
	sold := m.runUntil(start.Add(duration), func() {
		require.GreaterOrEqual(t, m.State.Ledger.Confirmed, m.State.Ledger.Policy.Commitment)
	})
	require.InEpsilon(t, power.For(duration).KWh(), sold.KWh(), 0.01, "sold energy")
}

// The sale needs the power of both sites. The large one could deliver the call alone until then.
func TestCallLeavesTheEnergyThatASaleNeedsAtASmallSite(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{2}, minCharge: 0.9, maxCharge: 0.9})
	small, large := &m.sites[0], &m.sites[1]
	small.chargeWh = float64(small.status.RestLevel + small.RatedPower.For(5*time.Minute))
	m.runFor(10 * time.Second)
	start, duration := m.getTime().Wall.Add(30*time.Minute), 5*time.Minute
	power := large.RatedPower + small.RatedPower*3/4
	m.placeCall(fleet.CallRequest{Power: large.RatedPower * 9 / 10, Duration: 1795 * time.Second})
	m.submitChange(newBlockSale("a", start, duration, power))
	m.runUntil(start, func() {})
	sold := m.runUntil(start.Add(duration), func() {})
	require.InEpsilon(t, power.For(duration).KWh(), sold.KWh(), 0.01, "sold energy")
}

// The cut region is not in the reservation, which so keeps all energy of the other for the sale.
func TestOrderResumesAsSoonAsReturningSitesCanDeliverASale(t *testing.T) {
	for delay := time.Duration(0); delay < minReservationInterval; delay += modelStep {
		m := newSeededModel(modelFleet{siteCounts: []int{1, 4}, minCharge: 0.4, maxCharge: 0.4})
		start, rated := m.getTime().Wall.Add(2*time.Minute), m.sites[0].RatedPower
		m.sites[0].chargeWh = float64(m.sites[0].status.RestLevel + (rated / 2).For(64*time.Minute))
		m.submitChange(newBlockSale("a", start, time.Hour, rated/2))
		m.runStep()
		m.setRegionCut(1, true)
		m.runFor(10 * time.Second)
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
			Region: "region-0", Power: rated / 2, Duration: start.Sub(m.getTime().Wall),
		}})
		m.runFor(6*time.Second + delay)
		require.Less(t, m.sites[0].status.Power, rated/4)
		m.setRegionCut(1, false)
		m.runFor(3 * time.Second)
		require.Equal(t, rated/2, m.sites[0].status.Power, "after a further cut of %v", delay)
	}
}

func TestOrderBesideAmpleEnergyCostsNoPassOverTheFleet(t *testing.T) {
	f := newScaledFleet(t, 10)
	f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(time.Minute), time.Minute, 20*testRatedPower), "")
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 20 * testRatedPower}}, "")
	f.advanceTime(2 * time.Second)
	for range 3 * time.Second / testStep {
		f.advanceTime(testStep)
		require.Less(t, f.leader.dispatch.visitCount, len(f.sites))
	}
}

// The reservation dates from before the base fell, when the site had no capacity to spare for a sold charge.
func TestNoShareTakesTheRoomThatALowerBaseFreesForASoldCharge(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(time.Hour), time.Minute, -testRatedPower), "")
	f.advanceTime(time.Second)
	holding := &f.leader.sales.reservation.Holdings[0]
	holding.MaxFloor, holding.MaxShare = testCapacity, f.State.Ledger.Rows[0].Granted
	site := f.leader.describeShares(f.GetView(f.getTime()), false)[0]
	require.Equal(t, site.Present-site.Granted, site.Sold)
}

// Region 0 may give 110 W of its 1,000 W, so the banded site must offset the recharge of 50 W for the fleet's call.
func TestBandsYieldToFirmPowerThatARegionWithATargetMayNotGive(t *testing.T) {
	available := []lease.PowerRange{{Min: -1000, Max: 1000}, {Min: -50, Max: -50}, {Min: -1000, Max: 1000}}
	sites := []dispatch.Site{
		{
			Region:    0,
			Available: available[0],
		},
		{Region: 1, Available: available[1]},
		{Region: 1, Available: available[2]},
	}
	targets := []dispatch.Target{{Region: 0, Power: 10}, {Region: dispatch.FleetRegion, Power: 110, OnTop: 100}}
	// A band in region 0 widens too, but that region still may give no more.
	for _, regionalMax := range []units.Watts{1000, 110, 100, 10} {
		ranges := []lease.PowerRange{{Min: -1000, Max: regionalMax}, available[1], {Min: -1000}}
		state := dispatchState{zones: []*zoneState{
			{sites: []units.SiteIndex{0}}, {index: 1, scope: 1, sites: []units.SiteIndex{1, 2}},
		}}
		state.sites = sites
		state.widenForFirmPower(targets, ranges, true, nil)
		require.EqualValues(t, 110, min(ranges[0].Max, 110)+ranges[1].Max+ranges[2].Max,
			"usable power with a band of %d W in region 0", regionalMax)
	}
}
