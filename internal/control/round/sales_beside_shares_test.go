package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const offeredSaleDuration = 10 * time.Minute

// sellOffer sells 95% of the offer for a block that starts after delay, and returns its start and power.
func (m *energyModel) sellOffer(t *testing.T, delay time.Duration) (time.Time, units.Watts) {
	t.Helper()
	start := fleet.UnixMilli(m.getTime().Wall.Add(delay).UnixMilli())
	_, block := m.readCapability().ComputeOffers(capability.Window{
		Scope: dispatch.FleetRegion, Start: start, End: start.Add(offeredSaleDuration), Step: offeredSaleDuration,
	})
	power := block.Up.Power * 95 / 100
	require.Greater(t, power, 10*units.Kilowatt)
	m.submitChange(newBlockSale("a", start.Time(), offeredSaleDuration, power))
	m.runFor(3 * time.Second)
	require.Len(t, m.State.Schedules.Open, 1)
	return start.Time(), power
}

func (m *energyModel) requireDeliveredSale(t *testing.T, start time.Time, power units.Watts) {
	t.Helper()
	m.runUntil(start, func() {})
	sold := m.runUntil(start.Add(offeredSaleDuration), func() {})
	require.InEpsilon(t, power.For(offeredSaleDuration).KWh(), sold.KWh(), 0.01)
}

func TestOfferLeavesTheChargeThatReplacesALostOrMisplacedShare(t *testing.T) {
	for name, prepare := range map[string]func(*energyModel){
		"failed battery": func(m *energyModel) { m.sites[0].failBattery() },
		"client reserve": func(m *energyModel) { m.submitChange(newReserveChange(98, "site-0")) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newTightModel(0)
			prepare(m)
			m.runFor(5 * time.Second)
			start, power := m.sellOffer(t, 10*time.Minute)
			m.requireDeliveredSale(t, start, power)
		})
	}
}

func TestDrainWaitsForChargeThatIsNotSold(t *testing.T) {
	m := newTightModel(20 * units.KilowattHour)
	start, power := m.sellOffer(t, 30*time.Second)
	m.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}})
	m.requireDeliveredSale(t, start, power)
	m.runFor(10 * time.Minute)
	require.Equal(t, escrow.OutOfService, m.State.Ledger.Rows[0].Service)
}

func (s *modelSite) failBattery() {
	s.status.Flags |= wire.FlagDeviceFault
	s.chargeWh, s.RatedPower = 0, 0
}

func TestSaleBlocksNoFloorThatNeedsItsShareMoved(t *testing.T) {
	for name, isDraining := range map[string]bool{"in service": false, "draining": true} {
		t.Run(name, func(t *testing.T) {
			m := newTightModel(20 * units.KilowattHour)
			for region := range 2 {
				m.limitImport(fmt.Sprint("region-", region), units.Kilowatt)
			}
			m.sites[0].chargeWh = float64(testCapacity)
			m.runFor(5 * time.Second)
			m.sellOffer(t, 10*time.Minute)
			if isDraining {
				m.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}})
				m.runFor(10 * time.Second)
			}
			m.submitChange(newReserveChange(98, "site-0"))
			m.runFor(40 * time.Second)
			require.Equal(t, testCapacity*98/100, m.State.Ledger.Rows[0].ActiveBase)
		})
	}
}

// Each site's free charge is below the step in which shares follow it.
func TestLostShareIsReplacedBesideADrain(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{20, 20}, 0, 0.9, 0.9, 10 * units.KilowattHour})
	m.placeOrder(0)
	m.setFreeEnergy(700)
	for index := 2; index < 8; index++ {
		m.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: m.sites[index].ID}})
	}
	m.runFor(10 * time.Second)
	m.sites[1].failBattery()
	m.runFor(5 * time.Minute)
	require.Zero(t, m.State.Ledger.GetDeficit())
}
