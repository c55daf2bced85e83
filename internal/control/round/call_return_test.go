package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newLimitedModel is newCallModel without its order. The first limitedCount sites of region 0 are full, and have export
// limits that keep them from holding larger shares. It also returns their summed power.
func newLimitedModel(t *testing.T, limitedCount int) (m *energyModel, limitedPower units.Watts) {
	t.Helper()
	m = newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(callTestCommitment / 2)})
	m.runFor(10 * time.Minute)
	for index := range limitedCount {
		site := &m.sites[index]
		site.RatedPower = m.State.Ledger.Rows[index].GetReserve().Over(fleet.DefaultCallDuration) + 1
		limit := lease.MeterLimit{IsSet: true, Power: site.RatedPower}
		m.submitChange(newTermsChange(commercial.TermsUpdate{Sites: []string{site.ID}, Export: &limit}))
		limitedPower += site.RatedPower
	}
	m.runFor(time.Hour)
	m.submitChange(fleet.Change{CancelOrder: 1})
	for index := range limitedCount {
		m.sites[index].chargeWh = float64(m.sites[index].Capacity)
	}
	m.runFor(10 * time.Second)
	return m, limitedPower
}

func TestCallSuspendsNoSaleThatLeavesItsRelease(t *testing.T) {
	for name, test := range map[string]struct {
		region       string
		limitedCount int
	}{
		"limited region": {"region-0", 5}, "mixed region": {"region-0", 3}, "fleet": {"", 5},
	} {
		t.Run(name, func(t *testing.T) {
			m, limitedPower := newLimitedModel(t, test.limitedCount)
			sale := newBlockSale("a", m.getTime().Wall.Add(15*time.Second), 10*time.Minute, limitedPower/2)
			sale.SetSchedule.Region = test.region
			m.submitChange(sale)
			m.runFor(5 * time.Second)
			require.Len(t, m.State.Schedules.Open, 1)
			call := *m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Hour})
			m.runFor(15 * time.Second)
			m.assertDischarge(t, 9*time.Minute, call.Power+limitedPower/2)
			delivered := m.State.Calls.Find(call.ID).Run.GetEnergy()
			m.submitChange(fleet.Change{EndCall: call.ID})
			m.runFor(10 * time.Second)
			require.Less(t, m.State.GetCalledEnergy(), delivered+call.GetEnergy()/10, "called energy")
		})
	}
}

func TestCallSuspendsAnOrderForTheReleaseOfAnotherRegion(t *testing.T) {
	m, limitedPower := newLimitedModel(t, 5)
	call := *m.placeCall(fleet.CallRequest{Power: limitedPower / 2, Duration: 12 * time.Hour})
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: limitedPower}})
	m.runFor(10 * time.Second)
	require.True(t, m.State.Calls.Find(call.ID).SuspendsOrders)
}

// The limits leave only the full sites of region 0, whose shares can take no more whatever the trades discharge.
func TestCallSuspendsNoFleetOrderThatSpendsOnlyChargeBeyondTheShareLimits(t *testing.T) {
	m, limitedPower := newLimitedModel(t, 5)
	call := *m.placeCall(fleet.CallRequest{Power: limitedPower / 4, Duration: time.Hour})
	m.runFor(5 * time.Second)
	for _, region := range []string{"region-1", "region-2", "region-3"} {
		limit := newLimit(0, 0)
		limit.SetLimit.Name, limit.SetLimit.Scope.Path = region, region
		m.submitChange(limit)
	}
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: limitedPower / 2}})
	m.runFor(10 * time.Second)
	m.assertDischarge(t, 10*time.Second, call.Power+limitedPower/2)
	m.placeOrder(limitedPower / 2)
	m.runFor(10 * time.Second)
	require.False(t, m.State.Calls.Find(call.ID).SuspendsOrders)
	m.assertDischarge(t, time.Minute, call.Power+limitedPower/2)
}
