package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// startNearRaise holds the fleet at 0 W, and starts a raise to 50% that shares make room for, but that claims no
// charge yet. It returns the time at which the raise is due.
func (m *energyModel) startNearRaise(t *testing.T) time.Time {
	t.Helper()
	m.placeOrder(0)
	readyBy, reserve := m.getTime().Wall.Add(235*time.Minute), m.State.Ledger.Rows[0].ClientReserve
	raise := newRaiseChange(50, readyBy, time.Hour)
	raise.StartRaise.Region = ""
	m.submitChange(raise)
	m.runFor(5 * time.Second)
	require.True(t, m.GetView(m.getTime()).hasNearRaise(0))
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ClientReserve)
	return readyBy
}

func TestLostShareIsReplacedFromTheChargeOfANearRaise(t *testing.T) {
	m := newTightModel(30 * units.KilowattHour)
	readyBy := m.startNearRaise(t)
	m.sites[0].chargeWh = float64(m.sites[0].ClientReserve)
	m.runFor(10 * time.Second)
	require.Zero(t, m.State.Ledger.GetDeficit())
	m.runFor(readyBy.Sub(m.getTime().Wall))
	require.Equal(t, testCapacity/2, m.State.Ledger.Rows[1].ActiveBase)
}

func TestRefillMeetsItsDeadlineBeforeANearRaise(t *testing.T) {
	m := newTightModel(0)
	m.startNearRaise(t)
	m.placeCall(fleet.CallRequest{
		Power: 600 * units.Kilowatt, Duration: 5 * time.Minute, RefillTime: 20 * time.Minute,
	})
	m.runFor(26 * time.Minute)
	require.Equal(t, m.State.Ledger.Policy.Commitment, m.State.Ledger.ActiveCommitment)
}

// The other batteries cannot hold the commitment beside the raise, which outranks it (D1).
func TestLostShareIsReplacedOnlyBesideTheTargetOfANearRaise(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.99, 0.99, 250 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(10 * time.Second)
	readyBy := m.startNearRaise(t)
	m.sites[0].failBattery()
	m.runFor(10 * time.Second)
	fitting := 5 * (escrow.GetUsableCapacity(testCapacity) - testCapacity/2).KWh() * modelEfficiency
	require.InDelta(t, fitting, m.State.Ledger.Confirmed.KWh(), 1, "confirmed reserve")
	m.runFor(readyBy.Sub(m.getTime().Wall))
	for index, row := range m.State.Ledger.Rows[1:] {
		require.Equal(t, testCapacity/2, row.ActiveBase, "active base of site %d", index+1)
	}
}

// The deficit confirms no share in the raise's capacity, but the charge there still outranks an order (D1).
func TestOrderLeavesADeficitTheChargeInTheCapacityOfANearRaise(t *testing.T) {
	const commitment, order = 1500 * units.KilowattHour, 900 * units.Kilowatt
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.99, 0.99, commitment / 6})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(10 * time.Second)
	m.startNearRaise(t)
	m.sites[0].failBattery()
	m.runFor(10 * time.Second)
	m.placeOrder(order)
	m.runFor(10 * time.Second)
	m.assertPowerFor(t, order, 20*time.Minute)
	m.runFor(40 * time.Minute)
	require.Zero(t, m.sumPower((*modelSite).getPower), "power of the order")
	require.Positive(t, m.State.Ledger.GetDeficit())
	var callableWh float64
	for _, site := range m.sites[1:] {
		callableWh += (site.chargeWh - float64(site.ClientReserve)) * modelEfficiency
	}
	require.InEpsilon(t, float64(commitment), callableWh, 0.01, "charge above the client reserves")
}

// An empty battery has capacity, but would need hours to charge the lost share.
func TestLostShareDoesNotWaitForAnEmptyBatteryBesideANearRaise(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{5, 1}, 0, 0.99, 0.99, 210 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(10 * time.Second)
	m.sites[5].chargeWh = float64(m.sites[5].ClientReserve)
	m.runFor(10 * time.Second)
	m.startNearRaise(t)
	m.sites[0].failBattery()
	m.runFor(10 * time.Second)
	require.Zero(t, m.State.Ledger.GetDeficit())
}

func TestShareThatBlocksAFloorMovesToTheChargeOfANearRaise(t *testing.T) {
	m := newTightModel(30 * units.KilowattHour)
	m.startNearRaise(t)
	reserve := m.raiseFullSite()
	m.runFor(20 * time.Second)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase)
}

// Region 0 is full, but the allocator leaves it the raise's target. So the commitment takes what region 1 charges.
func TestNoSaleCountsOnTheChargeOfANearRaiseForAPendingCommitment(t *testing.T) {
	m := newTightModel(0)
	m.submitChange(newRaiseChange(85, m.getTime().Wall.Add(235*time.Minute), time.Hour))
	m.runFor(5 * time.Second)
	for index := range 3 {
		m.sites[index].chargeWh = float64(testCapacity)
	}
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(1000 * units.KilowattHour)})
	m.runFor(5 * time.Second)
	sale := newBlockSale("a", m.getTime().Wall.Add(20*time.Minute), 10*time.Minute, 600*units.Kilowatt)
	sale.SetSchedule.Region = "region-1"
	m.submitChange(sale)
	m.runFor(5 * time.Second)
	require.Empty(t, m.State.Schedules.Open)
}

// At their expiry, the silent shares take the charge and the capacity that the raise does not claim yet.
func TestNoSaleTakesTheChargeOfANearRaiseThatSilentSharesNeed(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.99, 0.99, 200 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.submitChange(newRaiseChange(85, m.getTime().Wall.Add(235*time.Minute), time.Hour))
	m.runFor(10 * time.Second)
	m.setRegionCut(1, true)
	m.runFor(8 * time.Second)
	sale := newBlockSale("a", m.getTime().Wall.Add(time.Minute), 45*time.Minute, 600*units.Kilowatt)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runFor(10 * time.Second)
	require.Empty(t, m.State.Schedules.Open)
}

func TestDeficitLeavesTheCapacityThatARaiseClaims(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.2, 0.2, 15 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.placeOrder(0)
	m.runFor(10 * time.Second)
	m.submitChange(newRaiseChange(98, m.getTime().Wall.Add(14*time.Minute), time.Hour))
	m.sites[1].failBattery()
	m.sites[2].chargeWh = float64(m.sites[2].ClientReserve)
	m.runFor(2 * time.Second)
	view := m.GetView(m.getTime())
	require.Positive(t, m.State.Ledger.GetDeficit())
	require.Less(t, view.describeShare(0, view.getRaiseYield(), 0).Limit, testCapacity/50)
}

func TestForecastLeavesANearRaiseItsCapacityBesideABlockedFloor(t *testing.T) {
	m := newTightModel(0)
	m.startNearRaise(t)
	m.raiseFullSite()
	m.runFor(10 * time.Second)
	require.Equal(t, yieldCapacity, m.GetView(m.getTime()).getRaiseYield())
	site := m.readCapability().Sites[1]
	require.Zero(t, site.NearTarget)
	require.Equal(t, testCapacity/2-m.sites[1].ClientReserve, site.NearCapacity)
}

// The expiry of the small silent share would put the whole pending commitment on the charge of region 0's raise. The
// site returns first, so the commitment takes what region 1 charges.
func TestSaleBesideASilentShareAndAPendingCommitmentIsDeliveredIfAccepted(t *testing.T) {
	for notice, isAccepted := range map[time.Duration]bool{20 * time.Minute: false, 100 * time.Minute: true} {
		m := newSeededModel(modelFleet{[]int{3, 3, 1}, 0, 0.9, 0.9, 50 * units.KilowattHour})
		m.setFreeEnergy(0)
		m.submitChange(newRaiseChange(85, m.getTime().Wall.Add(235*time.Minute), time.Hour))
		m.runFor(5 * time.Second)
		for index := range 3 {
			m.sites[index].chargeWh = float64(testCapacity)
		}
		m.updateSettings(fleet.SettingsUpdate{Commitment: new(1100 * units.KilowattHour)})
		m.setRegionCut(2, true)
		m.runFor(8 * time.Second)
		const duration, power = 10 * time.Minute, 600 * units.Kilowatt
		start := m.getTime().Wall.Add(notice)
		sale := newBlockSale("a", start, duration, power)
		sale.SetSchedule.Region = "region-1"
		m.submitChange(sale)
		m.runFor(5 * time.Second)
		m.setRegionCut(2, false)
		require.Equal(t, isAccepted, len(m.State.Schedules.Open) == 1, "notice of %v", notice)
		if isAccepted {
			sumExport := func() float64 { return m.sites[3].exportedWh + m.sites[4].exportedWh + m.sites[5].exportedWh }
			m.runUntil(start, func() {})
			before := sumExport()
			m.runUntil(start.Add(duration), func() {})
			require.InEpsilon(t, float64(power.For(duration)), sumExport()-before, 0.01, "sold energy")
		}
	}
}

// failBesideARaise starts a raise of the full site 0 that is due in 30 minutes. After delay, site 1 fails and site 2 is
// empty, so that no site could replace a share of site 0 in time.
func failBesideARaise(delay time.Duration) (m *energyModel, shareAtFailure units.WattHours) {
	m = newSeededModel(modelFleet{[]int{1, 2}, 0, 0.99, 0.99, 80 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.placeOrder(0)
	m.runFor(10 * time.Second)
	m.submitChange(newRaiseChange(90, m.getTime().Wall.Add(30*time.Minute), time.Hour))
	m.runFor(delay)
	m.sites[1].failBattery()
	m.sites[2].chargeWh = float64(m.sites[2].ClientReserve)
	shareAtFailure = m.State.Ledger.Rows[0].Granted
	m.runFor(30*time.Minute - delay)
	return m, shareAtFailure
}

func TestDeficitLeavesARaiseTheCapacityThatNoSiteCanReplaceInTime(t *testing.T) {
	m, _ := failBesideARaise(10 * time.Second)
	require.Equal(t, testCapacity*90/100, m.State.Ledger.Rows[0].ActiveBase, "active base of site 0")
	require.Positive(t, m.State.Ledger.GetDeficit())
	m.runFor(30 * time.Minute)
	require.Zero(t, m.State.Ledger.GetDeficit(), "deficit once site 2 has charged")
}

// No share is lowered in a deficit (E3).
func TestRaiseInADeficitLacksAtMostTheShareThatHadNotMoved(t *testing.T) {
	m, share := failBesideARaise(0)
	row := &m.State.Ledger.Rows[0]
	require.GreaterOrEqual(t, row.ActiveBase, escrow.GetUsableCapacity(testCapacity)-share, "active base of site 0")
	m.runFor(45 * time.Minute)
	require.Equal(t, testCapacity*90/100, row.ActiveBase, "active base once site 2 has charged")
}
