package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// newTightModel returns two regions of three sites without a contingency. Each site holds a share of 50 kWh, and
// freeEnergy above it.
func newTightModel(freeEnergy units.WattHours) *energyModel {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.9, 0.9, 50 * units.KilowattHour})
	m.setFreeEnergy(freeEnergy)
	return m
}

// setFreeEnergy removes the contingency, and leaves each site freeEnergy above its share.
func (m *energyModel) setFreeEnergy(freeEnergy units.WattHours) {
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(10 * time.Second)
	for index := range m.sites {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel + freeEnergy)
	}
	m.runFor(5 * time.Second)
}

func (m *energyModel) readCapability() *capability.Fleet {
	return ReadCapability(func(read func(*View)) { read(m.GetView(m.getTime())) })
}

func TestOrderLeavesTheEnergyOfAnAnnouncedCall(t *testing.T) {
	m := newTightModel(70 * units.KilowattHour)
	start, power := m.getTime().Wall.Add(time.Hour), 550*units.Kilowatt
	m.placeCall(fleet.CallRequest{Power: power, Duration: time.Hour, Start: fleet.UnixMilli(start.UnixMilli())})
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 3598 * time.Second}})
	m.runStep()
	estimate, _ := m.readCapability().EstimateOrder(1)
	ordered := m.runUntil(start, func() {})
	require.InEpsilon(t, power.KW(), m.runUntil(start.Add(time.Hour), func() {}).KWh(), 0.005, "called energy")
	require.Greater(t, ordered, 100*units.KilowattHour, "the order gets the rest")
	require.True(t, estimate.YieldsToSales)
	require.InEpsilon(t, ordered.KWh(), estimate.Power.For(estimate.Duration).KWh(), 0.1, "estimated energy")
}

func TestSaleIsRefusedWhileARefillWouldOverrideIt(t *testing.T) {
	for _, delay := range []time.Duration{0, 21 * time.Minute} { // The call is active, or has ended.
		for refillTime, expectedCount := range map[time.Duration]int{time.Hour: 0, 12 * time.Hour: 1} {
			m := newTightModel(0)
			call := m.placeCall(
				fleet.CallRequest{Power: 600 * units.Kilowatt, Duration: 20 * time.Minute, RefillTime: refillTime})
			m.runFor(delay)
			m.submitChange(newBlockSale("a", call.End.Time().Add(2*time.Minute), time.Hour, 0))
			m.runStep()
			require.Len(t, m.State.Schedules.Open, expectedCount, "refill within %v, sale after %v", refillTime, delay)
		}
	}
}

func TestSaleIsAtRiskFromTheRefillOfALaterCall(t *testing.T) {
	m := newTightModel(0)
	m.submitChange(newBlockSale("a", m.getTime().Wall.Add(21*time.Minute), time.Hour, 0))
	m.runStep()
	m.placeCall(fleet.CallRequest{Power: 600 * units.Kilowatt, Duration: 20 * time.Minute, RefillTime: time.Hour})
	m.runFor(5 * time.Second)
	require.Len(t, m.State.Schedules.Risks, 1)
	expectedAt := m.State.Schedules.Risks[0].At
	m.runFor(21 * time.Minute)
	require.WithinDuration(t, m.State.Refill.OverridesAt.Time(), expectedAt.Time(), time.Minute)
}

func TestSaleLeavesTheChargeThatReplacesSilentShares(t *testing.T) {
	m := newTightModel(100 * units.KilowattHour)
	m.setRegionCut(1, true)
	m.runFor(12 * time.Second)
	start := m.getTime().Wall.Add(2 * time.Second)
	power := m.getBlockOffer(dispatch.FleetRegion, start, time.Hour).Up.Power * 95 / 100
	m.submitChange(newBlockSale("a", start, time.Hour, power))
	m.runUntil(start, func() {})
	var soldWh float64
	m.runUntil(start.Add(time.Hour), func() {
		for _, site := range m.sites[:3] {
			soldWh += float64(site.status.Power) * modelStep.Hours()
		}
	})
	require.InEpsilon(t, float64(power), soldWh, 0.01, "sold energy")
}

func TestEndedRaiseIsReleasedBesideADistantOne(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{4}, minCharge: 0.9, maxCharge: 0.9})
	now := m.getTime().Wall
	m.submitChange(newRaiseChange(85, now.Add(480*time.Hour), time.Hour))
	m.submitChange(newRaiseChange(85, now.Add(5*time.Minute), time.Minute))
	start, power := now.Add(7*time.Minute), m.sumPower((*modelSite).getRatedPower)*9/10
	m.submitChange(newBlockSale("a", start, 30*time.Minute, power))
	m.runUntil(start, func() { require.Empty(t, m.State.Schedules.Risks) })
	require.Len(t, m.State.Raises.Open, 1)
	for index, site := range m.sites {
		require.Equal(t, site.ClientReserve, m.State.Ledger.Rows[index].ClientReserve)
	}
	require.InEpsilon(t, power.KW()/2, m.runUntil(start.Add(30*time.Minute), func() {}).KWh(), 0.01, "sold energy")
}

func TestEndedRaiseKeepsWhatANearOneClaims(t *testing.T) {
	m := newSeededModel(modelFleet{siteCounts: []int{1}, minCharge: 0.9, maxCharge: 0.9})
	now, row := m.getTime().Wall, &m.State.Ledger.Rows[0]
	m.submitChange(newRaiseChange(85, now, time.Minute))
	m.submitChange(newRaiseChange(80, now.Add(76*time.Minute), time.Hour))
	m.runFor(70 * time.Second)
	require.InEpsilon(t, (row.Capacity*8/10 - (m.sites[0].RatedPower / 2).For(time.Hour)).KWh(),
		row.ClientReserve.KWh(), 0.01)
	previous := row.ClientReserve
	m.runUntil(now.Add(76*time.Minute), func() {
		require.GreaterOrEqual(t, row.ClientReserve, previous)
		previous = row.ClientReserve
	})
	require.Equal(t, row.Capacity*8/10, row.ClientReserve)
}

func TestScheduleShowsOnlyWhatACallHasSuspended(t *testing.T) {
	m := newTightModel(50 * units.KilowattHour)
	start, power := m.getTime().Wall.Add(2*time.Second), 260*units.Kilowatt
	m.submitChange(newBlockSale("a", start, time.Hour, power))
	m.runStep()
	m.placeCall(fleet.CallRequest{Power: 400 * units.Kilowatt, Duration: time.Hour})
	delivered := m.runUntil(start.Add(time.Hour), func() {}) - 400*units.KilowattHour
	m.runFor(time.Minute)
	var displaced units.WattHours
	for _, displacement := range m.State.ListDisplacements(m.State.Schedules.Find(1)) {
		displaced += displacement.Energy
	}
	require.InEpsilon(t, (power.For(time.Hour) - delivered).KWh(), displaced.KWh(), 0.02)
}

func TestOrderLeavesOnlyTheEnergyOfTheNextOfDailyCalls(t *testing.T) {
	m := newTightModel(70 * units.KilowattHour)
	for day := range time.Duration(3) {
		start := fleet.UnixMilli(m.getTime().Wall.Add((day + 1) * 24 * time.Hour).UnixMilli())
		m.placeCall(fleet.CallRequest{Power: 700 * units.Kilowatt, Duration: 30 * time.Minute, Start: start})
	}
	m.placeOrder(600 * units.Kilowatt)
	m.runFor(2 * time.Second)
	m.assertPowerFor(t, 600*units.Kilowatt, 20*time.Minute)
}

// The sites have less than overrideRampTime of their power above the raised shares, but the sale ends sooner.
func TestSaleThatFitsBesideExpiredSharesIsNotRampedDown(t *testing.T) {
	m := newTightModel(100 * units.KilowattHour)
	const duration = 55 * time.Second
	start, power := m.getTime().Wall.Add(2*time.Second), 300*units.Kilowatt
	sale := newBlockSale("a", start, duration, power)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runUntil(start, func() {})
	require.Len(t, m.State.Schedules.Open, 1)
	var silentShares units.WattHours
	for _, row := range m.State.Ledger.Rows[3:] {
		silentShares += row.Granted
	}
	for index := range m.sites[:3] {
		site := &m.sites[index]
		site.chargeWh = float64(site.status.RestLevel + (silentShares+power.For(duration)*5/4)/3)
	}
	m.setRegionCut(1, true)
	sold := m.runUntil(start.Add(duration-2*time.Second), func() {})
	require.InEpsilon(t, power.For(duration-2*time.Second).KWh(), sold.KWh(), 0.01, "sold energy")
}

func TestEndedRaiseAndSuspensionsLeaveNoStateBeforeVersion4(t *testing.T) {
	f := newTestFleet(t)
	now := f.getTime().Wall
	f.assertOutcome(newRaiseChange(50, now.Add(480*time.Hour), time.Hour), "")
	f.assertOutcome(newRaiseChange(50, now, time.Hour), "")
	f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Megawatt, Duration: time.Hour}}, "")
	f.advanceTime(3 * time.Second)
	for version, isChanged := range map[fleet.ClusterVersion]bool{3: false, 4: true} {
		state := f.State.Clone()
		call := state.Calls.GetActive()
		state.ClusterVersion, call.SuspensionChanges = version, nil
		state.Apply(f.index+1, f.term, &fleet.Command{
			Kind: fleet.KindOperator, Time: state.Calendar.Time,
			Requests: []fleet.Request{{Change: fleet.Change{Key: "end", EndRaise: 2}}},
			Call:     fleet.CallRound{ID: call.ID, SuspendsOrders: !call.SuspendsOrders},
		})
		require.Equal(t, isChanged, state.GetExcessReserve(0) > 0, "excess reserve at version %d", version)
		require.Equal(t, isChanged, len(call.SuspensionChanges) > 0, "suspensions at version %d", version)
		require.Equal(t, isChanged, !state.GetCallClaim(call).DisplacesWholeScope, "claim at version %d", version)
	}
}

func TestEstimateBlamesNoAnnouncedCallForALackOfPower(t *testing.T) {
	m := newTightModel(200 * units.KilowattHour)
	rated, start := m.sumPower((*modelSite).getRatedPower), m.getTime().Wall.Add(15*time.Second)
	m.placeCall(
		fleet.CallRequest{Power: rated / 2, Duration: 10 * time.Second, Start: fleet.UnixMilli(start.UnixMilli())},
	)
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: rated * 9 / 10, Duration: 40 * time.Second}})
	m.runStep()
	estimate, _ := m.readCapability().EstimateOrder(1)
	require.False(t, estimate.YieldsToSales)
	require.Equal(t, 40*time.Second, estimate.Duration)
}

// runRegionalSaleAfterCall sells in region 0 from 5 minutes after an announced call of callPower, and then calls
// placeOrder. It returns the delivered fraction of that sale.
func runRegionalSaleAfterCall(t *testing.T, callPower units.Watts, placeOrder func(*energyModel)) float64 {
	t.Helper()
	m := newTightModel(5 * units.KilowattHour)
	callStart, power := m.getTime().Wall.Add(time.Hour), 300*units.Kilowatt
	m.placeCall(fleet.CallRequest{
		Power: callPower, Duration: 20 * time.Minute, Start: fleet.UnixMilli(callStart.UnixMilli()),
	})
	start := callStart.Add(25 * time.Minute)
	sale := newBlockSale("a", start, 5*time.Minute, power)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runStep()
	require.Len(t, m.State.Schedules.Open, 1)
	placeOrder(m)
	return m.measureRegionalSale(start, 5*time.Minute, power)
}

// measureRegionalSale returns the delivered fraction of a sale of region 0, which has three sites.
func (m *energyModel) measureRegionalSale(start time.Time, duration time.Duration, power units.Watts) float64 {
	m.runUntil(start, func() {})
	var soldWh float64
	m.runUntil(start.Add(duration), func() {
		for _, site := range m.sites[:3] {
			soldWh += float64(site.status.Power) * modelStep.Hours()
		}
	})
	return soldWh / float64(power.For(duration))
}

func TestRegionalSaleAfterACallIsDeliveredBesideTheRefill(t *testing.T) {
	require.InDelta(t, 1, runRegionalSaleAfterCall(t, 1150*units.Kilowatt, func(*energyModel) {}), 0.02)
}

// If the order kept its region from the refill, the refill would take the sold charge of the other.
func TestOrderElsewhereYieldsToTheRefillThatARegionalSaleNeeds(t *testing.T) {
	fraction := runRegionalSaleAfterCall(t, 900*units.Kilowatt, func(m *energyModel) {
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: 300 * units.Kilowatt}})
	})
	require.InDelta(t, 1, fraction, 0.02, "delivered fraction")
}

// runSaleInCut sells a discharge 8 s into a cut, which needs a recharge beside the silent shares, and then calls
// placeOrder. It returns the delivered fraction. The sale is about as small as the margins that the sites keep above a
// raised share, which cost it up to a tenth.
func runSaleInCut(t *testing.T, placeOrder func(*energyModel)) float64 {
	t.Helper()
	m := newTightModel(52 * units.KilowattHour)
	m.setRegionCut(1, true)
	m.runFor(8 * time.Second)
	const duration = 45 * time.Second
	start := m.getTime().Wall.Add(22 * time.Second)
	power := m.getBlockOffer(dispatch.FleetRegion, start, duration).Up.Power / 2
	m.submitChange(newBlockSale("a", start, duration, power))
	m.runStep()
	require.Len(t, m.State.Schedules.Open, 1)
	placeOrder(m)
	m.runUntil(start, func() {})
	return m.runUntil(start.Add(duration), func() {}).KWh() / power.For(duration).KWh()
}

func TestSitesChargeAheadForTheSilentSharesThatASaleWasAdmittedBeside(t *testing.T) {
	require.InDelta(t, 1, runSaleInCut(t, func(*energyModel) {}), 0.15)
}

func TestOrderYieldsToTheRechargeOfASaleThatWasAdmittedInACut(t *testing.T) {
	fraction := runSaleInCut(t, func(m *energyModel) {
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Kilowatt, Duration: 20 * time.Second}})
	})
	require.InDelta(t, 1, fraction, 0.15, "delivered fraction")
}

// At the expiry the commitment takes all the charge that is present, so every region must have charged by then.
func TestRegionalSaleInACutIsDeliveredAfterTheSilentSharesExpire(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Second, 50 * time.Second, 70 * time.Second} {
		m := newSeededModel(modelFleet{[]int{3, 3, 3, 3}, 0, 0.9, 0.9, 50 * units.KilowattHour})
		m.setFreeEnergy(16 * units.KilowattHour)
		m.setRegionCut(3, true)
		m.runFor(8 * time.Second)
		const duration = 40 * time.Second
		start := m.getTime().Wall.Add(delay)
		power := m.getBlockOffer(0, start, duration).Up.Power * 8 / 10
		sale := newBlockSale("a", start, duration, power)
		sale.SetSchedule.Region = "region-0"
		m.submitChange(sale)
		// The model's sites have no timetables, so they start one modelStep late.
		fraction := m.measureRegionalSale(start.Add(modelStep), duration-modelStep, power)
		require.InDelta(t, 1, fraction, 0.01, "sale after %v", delay)
	}
}

func TestFleetSaleIsDeliveredBesideTheChargeOrderOfAFullRegion(t *testing.T) {
	const power = 100 * units.Kilowatt
	m := newTightModel(100 * units.KilowattHour)
	for index := range m.sites[:3] {
		m.sites[index].chargeWh = float64(m.sites[index].Capacity)
	}
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: -3 * power}})
	m.submitChange(newBlockSale("a", m.getTime().Wall.Add(5*time.Second), time.Minute, power))
	m.runFor(10 * time.Second)
	actual := m.sumPower(func(site *modelSite) units.Watts { return site.status.Power })
	require.InEpsilon(t, power.KW(), actual.KW(), 0.01)
}

func TestOnlyAFleetOrderReplacesThePowerThatARegionLacks(t *testing.T) {
	const power = 100 * units.Kilowatt
	for name, placeTrade := range map[string]func(*energyModel){
		"call": func(m *energyModel) { m.placeCall(fleet.CallRequest{Power: power, Duration: time.Minute}) },
		"sale": func(m *energyModel) {
			m.submitChange(newBlockSale("a", m.getTime().Wall.Add(2*time.Second), time.Minute, power))
		},
		"order": func(m *energyModel) { m.placeOrder(power) },
	} {
		m := newTightModel(100 * units.KilowattHour)
		m.updateSettings(fleet.SettingsUpdate{Commitment: new(units.WattHours(0))})
		m.runFor(10 * time.Second)
		for index := range m.sites[:3] {
			m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel)
		}
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: 3 * power}})
		m.runFor(5 * time.Second)
		placeTrade(m)
		m.runFor(4 * time.Second)
		actual := m.sumPower(func(site *modelSite) units.Watts { return site.status.Power })
		require.InEpsilon(t, power.KW(), actual.KW(), 0.01, name)
		for _, site := range m.sites {
			require.GreaterOrEqual(t, site.status.Power, units.Watts(0), "%s: power of %s", name, site.ID)
		}
	}
}

func TestOutdatedReservationMakesNoSiteChargeInACut(t *testing.T) {
	m := newTightModel(200 * units.KilowattHour)
	m.submitChange(newBlockSale("a", m.getTime().Wall.Add(time.Hour), time.Minute, units.Kilowatt))
	m.setRegionCut(1, true)
	m.runFor(8 * time.Second)
	m.State.Schedules.Revision++
	view := m.GetView(m.getTime())
	requirement := allocator.Requirement{RegionCount: 2, Commitment: m.State.Ledger.ActiveCommitment, IsSplit: true}
	m.leader.planCharging(view, m.leader.describeShares(view, true), requirement)
	require.NotContains(t, m.leader.allocation.charging.effects, allocator.ReducesDeficit)
}

func TestDistantSaleInACutMakesNoOrderYield(t *testing.T) {
	const power = 50 * units.Kilowatt
	m := newSeededModel(modelFleet{[]int{3, 3, 3}, 0, 0.9, 0.9, 50 * units.KilowattHour})
	m.setFreeEnergy(23 * units.KilowattHour)
	sale := newBlockSale("a", m.getTime().Wall.Add(50*time.Second), time.Minute, 2*power)
	m.submitChange(sale)
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 48 * time.Second}})
	m.runFor(2 * time.Second)
	m.setRegionCut(2, true)
	m.runFor(8 * time.Second)
	m.submitChange(newBlockSale("b", m.getTime().Wall.Add(2*time.Hour), time.Minute, units.Kilowatt))
	m.runFor(5 * time.Second)
	require.Len(t, m.State.Schedules.Open, 2)
	require.False(t, m.leader.sales.reservation.OverridesOrders)
}

func TestRegionalSaleFitsIfItsRegionCanChargeThePendingCommitment(t *testing.T) {
	m := newTightModel(0)
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: 300 * units.Kilowatt}})
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(330 * units.KilowattHour)})
	m.runFor(3 * time.Second)
	start, power := m.getTime().Wall.Add(10*time.Minute), 100*units.Kilowatt
	sale := newBlockSale("a", start, 2*time.Minute, power)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runStep()
	require.Len(t, m.State.Schedules.Open, 1)
	require.InDelta(t, 1, m.measureRegionalSale(start, 2*time.Minute, power), 0.02)
}

// The center has yet to see that the sites are silent. The sale fits only with their shares.
func TestSaleInTheFirstSecondsOfACutWaitsForTheSilentSites(t *testing.T) {
	for _, returns := range []bool{false, true} {
		m := newSeededModel(modelFleet{[]int{3, 3, 3, 3}, 0, 0.9, 0.9, 50 * units.KilowattHour})
		m.setFreeEnergy(10 * units.KilowattHour)
		m.setRegionCut(3, true)
		m.runStep()
		start, power := m.getTime().Wall.Add(50*time.Second), 500*units.Kilowatt
		sale := newBlockSale("a", start, 2*time.Minute, power)
		sale.SetSchedule.Region = "region-0"
		m.submitChange(sale)
		key := fmt.Sprint("key-", m.requestCount)
		m.runStep()
		require.Nil(t, m.State.Results.Find(key), "the verdict is early")
		m.setRegionCut(3, !returns)
		m.runFor(contact.Timeout)
		require.Equal(t, returns, m.State.Results.Find(key).Refusal == nil, "is accepted")
		if returns {
			require.InDelta(t, 1, m.measureRegionalSale(start, 2*time.Minute, power), 0.02, "delivered fraction")
		}
	}
}

func TestRevokedSitePutsASaleAtRiskBeforeItsConnectionCloses(t *testing.T) {
	m := newTightModel(20 * units.KilowattHour)
	power := m.sumPower((*modelSite).getRatedPower) * 9 / 10
	m.submitChange(newBlockSale("a", m.getTime().Wall.Add(time.Hour), time.Minute, power))
	m.runFor(3 * time.Second)
	require.Len(t, m.State.Schedules.Open, 1)
	require.Empty(t, m.readCapability().ListRisks())
	m.submitChange(fleet.Change{RevokeCertificate: "site-0"})
	m.runStep()
	require.True(t, m.State.Credentials.Get(0).IsRevoked)
	require.Len(t, m.readCapability().ListRisks(), 1)
}

// The order's target keeps the sites from recharging between the calls, which together exceed the commitment.
func TestOrderLeavesTheEnergyOfACallThatPrecedesTheRefillOfAnother(t *testing.T) {
	m := newTightModel(70 * units.KilowattHour)
	first, power := m.getTime().Wall.Add(20*time.Minute), 600*units.Kilowatt
	second := first.Add(time.Hour)
	for _, start := range []time.Time{first, second} {
		m.placeCall(
			fleet.CallRequest{Power: power, Duration: 30 * time.Minute, Start: fleet.UnixMilli(start.UnixMilli())},
		)
	}
	m.placeOrder(power)
	ordered := m.runUntil(first, func() {})
	m.runUntil(second, func() {})
	called := m.runUntil(second.Add(30*time.Minute), func() {})
	require.GreaterOrEqual(t, called.KWh(), 0.995*power.For(30*time.Minute).KWh(), "energy during the second call")
	require.Greater(t, ordered, 50*units.KilowattHour, "the order gets the rest")
}

// Each call starts before the previous one's deadline, but the refills restore the commitment for all later ones.
func TestOrderRunsBesideASeriesOfCallsThatRefillsCover(t *testing.T) {
	m := newTightModel(70 * units.KilowattHour)
	for index := range time.Duration(8) {
		start := fleet.UnixMilli(m.getTime().Wall.Add((index + 1) * 10 * time.Hour).UnixMilli())
		m.placeCall(fleet.CallRequest{Power: 280 * units.Kilowatt, Duration: 30 * time.Minute, Start: start})
	}
	m.placeOrder(600 * units.Kilowatt)
	m.runFor(2 * time.Second)
	m.assertPowerFor(t, 600*units.Kilowatt, 20*time.Minute)
}
