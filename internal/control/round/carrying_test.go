package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	innerTradePower = 180 * units.Kilowatt
	outerTradePower = -200 * units.Kilowatt
)

// newTwoRegionModel returns a fleet without a commitment, in which the first three sites form region 0.
func newTwoRegionModel() *energyModel {
	return newSeededModel(modelFleet{siteCounts: []int{3, 3}, minCharge: 0.6, maxCharge: 0.6})
}

func (m *energyModel) sumRegionPower(region int, getPower func(*modelSite) units.Watts) (sum units.Watts) {
	for index := range m.sites {
		if m.State.Ledger.Rows[index].Region == region {
			sum += getPower(&m.sites[index])
		}
	}
	return sum
}

func (m *energyModel) submitScopeSale(region string, delay time.Duration, power units.Watts) *fleet.Refusal {
	sale := newBlockSale("sale in "+region, m.getTime().Wall.Add(delay), 10*time.Minute, power)
	sale.SetSchedule.Region = region
	return m.awaitRefusal(sale)
}

func (m *energyModel) sendFleetSignal(power units.Watts) {
	m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: time.Minute}})
}

func TestEmptyRegionsOrderRecordsNoPowerBesideAnOppositeSignal(t *testing.T) {
	for _, fleetPower := range []units.Watts{300 * units.Kilowatt, 0} {
		m := newTwoRegionModel()
		m.setSiteFreeEnergy(0, 0, 1, 2)
		m.placeOrder(fleetPower)
		m.sendFleetSignal(outerTradePower)
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: innerTradePower}})
		m.runFor(40 * time.Second)
		require.Zero(t, m.State.Orders.Open[1].Run.GetMeanPower()/units.Kilowatt, "power of the order")
		require.Zero(t, m.sumRegionPower(0, (*modelSite).getPower), "power of the region")
	}
}

func TestOtherRegionsDeliverTheFleetsPurchaseBesideAnEmptyRegionsSale(t *testing.T) {
	m := newTwoRegionModel()
	require.Nil(t, m.submitScopeSale("region-0", 0, innerTradePower))
	require.Nil(t, m.submitScopeSale("", 0, outerTradePower))
	m.setSiteFreeEnergy(0, 0, 1, 2)
	m.runFor(40 * time.Second)
	otherPower := m.sumRegionPower(1, (*modelSite).getPower)
	require.InDelta(t, outerTradePower.KW(), otherPower.KW(), 2, "power of the other region")
	require.NotNil(t, m.State.Schedules.FindRisk(1), "risk of the region's sale")
	require.Nil(t, m.State.Schedules.FindRisk(2), "risk of the fleet's purchase")
}

func TestRegionsSaleMustFitWithoutTheFleetsPurchase(t *testing.T) {
	m := newTwoRegionModel()
	rated, start := m.sumRegionPower(0, (*modelSite).getRatedPower), m.getTime().Wall.Add(time.Minute)
	require.Nil(t, m.submitScopeSale("", time.Minute, -rated))
	first := fleet.UnixMilli(start.UnixMilli())
	intervals, block := m.readCapability().ComputeOffers(
		capability.Window{Scope: 0, Start: first, End: first.Add(10 * time.Minute), Step: 5 * time.Minute})
	require.InEpsilon(t, rated.KW(), block.Up.Power.KW(), 0.05, "offer of the block")
	require.InEpsilon(t, rated.KW(), intervals[0].Up.Power.KW(), 0.05, "offer of an interval")
	require.NotNil(t, m.submitScopeSale("region-0", time.Minute, rated*3/2))
	require.NotNil(t, m.submitAward("region-0", time.Minute, 5*time.Minute, rated*3/2))
	require.Nil(t, m.submitScopeSale("region-0", time.Minute, rated*9/10))
}

func TestRegionReturnsToItsOrderAfterAPeakOfTheFleetsSignal(t *testing.T) {
	m := newTwoRegionModel()
	const ordered = 20 * units.Kilowatt
	rated := m.sumRegionPower(1, (*modelSite).getRatedPower)
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: ordered}})
	m.sendFleetSignal(rated * 3 / 2)
	m.runFor(3 * time.Second)
	require.InEpsilon(t, (ordered + rated/2).KW(), m.sumRegionPower(0, (*modelSite).getPower).KW(), 0.01)
	m.sendFleetSignal(rated / 2)
	m.runFor(2 * time.Second)
	require.InDelta(t, ordered.KW(), m.sumRegionPower(0, (*modelSite).getPower).KW(), 1, "power after the peak")
}

func TestStoppedAwardHasNoPrecisionBesideAnOppositeSignal(t *testing.T) {
	m := newTwoRegionModel()
	require.Nil(t, m.submitAward("region-0", 0, time.Hour, innerTradePower))
	m.submitChange(newStop(scopetree.Scope{Path: "region-0"}, "inspection"))
	m.placeOrder(300 * units.Kilowatt)
	m.sendFleetSignal(outerTradePower)
	m.runFor(2 * time.Second)
	m.sendAwardValue(innerTradePower)
	m.runFor(20 * time.Second)
	require.Zero(t, m.sumRegionPower(0, (*modelSite).getPower))
	record := m.sumAwardRecords()
	require.InEpsilon(t, float64(record.Signal), float64(record.Error), 0.01, "error of the award")
}

func TestRegionChargesForItsSaleAlthoughTheFleetBuysAtThatTime(t *testing.T) {
	m := newTwoRegionModel()
	m.setSiteFreeEnergy(0, 0, 1, 2)
	m.runStep()
	require.Nil(t, m.submitScopeSale("", 20*time.Minute, outerTradePower))
	require.Nil(t, m.submitScopeSale("region-0", 20*time.Minute, innerTradePower))
	m.runFor(20 * time.Minute)
	for range 9 {
		m.runFor(time.Minute)
		power := m.sumRegionPower(0, (*modelSite).getPower)
		require.InEpsilon(t, innerTradePower.KW(), power.KW(), 0.01, "power of the sale")
	}
}

// The other region can take only a part of the purchase.
func TestRegionThatCarriesAnOppositeTradeDeliversItsOwn(t *testing.T) {
	m := newTwoRegionModel()
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: innerTradePower}})
	require.Nil(t, m.submitScopeSale("", 0, outerTradePower-m.sumRegionPower(1, (*modelSite).getRatedPower)))
	m.runFor(time.Minute)
	require.InDelta(t, (innerTradePower + outerTradePower).KW(), m.sumRegionPower(0, (*modelSite).getPower).KW(), 5)
	require.InEpsilon(t, innerTradePower.KW(), m.State.Orders.Open[0].Run.GetMeanPower().KW(), 0.03)
	require.Empty(t, m.State.Schedules.Risks)
}

func TestOrderLeavesARegionTheEnergyOfASaleThatTheFleetsPurchaseWouldCancel(t *testing.T) {
	m := newTwoRegionModel()
	m.setSiteFreeEnergy(20*units.KilowattHour, 0, 1, 2)
	m.runStep()
	require.Nil(t, m.submitScopeSale("", 20*time.Minute, outerTradePower))
	require.Nil(t, m.submitScopeSale("region-0", 20*time.Minute, innerTradePower))
	order := fleet.OrderRequest{Region: "region-0", Power: 2 * innerTradePower, Duration: 20*time.Minute - 2*modelStep}
	m.submitChange(fleet.Change{PlaceOrder: &order})
	m.runFor(20 * time.Minute)
	for range 9 {
		m.runFor(time.Minute)
		require.InEpsilon(t, innerTradePower.KW(), m.sumRegionPower(0, (*modelSite).getPower).KW(), 0.01)
	}
}
