package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// newRegionalAwardModel returns a fleet whose region-0 holds power up for an hour.
func newRegionalAwardModel(t *testing.T, power units.Watts) *energyModel {
	m := newTightModel(200 * units.KilowattHour)
	require.Nil(t, m.submitAwardIntervals("region-0", time.Minute, m.newAwardInterval(0, time.Hour, power, 0)))
	return m
}

func TestCallTakesThePowerOfLowerTradesBeforeThatOfAnAward(t *testing.T) {
	t.Parallel()
	const power = 2 * testAwardPower
	for name, order := range map[string]fleet.OrderRequest{
		"other region":             {Region: "region-1", Power: power},
		"other region, over reach": {Region: "region-1", Power: 5 * power},
		"fleet":                    {Power: power},
	} {
		m := newRegionalAwardModel(t, power)
		m.submitChange(fleet.Change{PlaceOrder: &order})
		m.placeCall(fleet.CallRequest{Power: power, Duration: 10 * time.Minute})
		m.runFor(5 * time.Second)
		require.GreaterOrEqual(t, m.getFleetPower(), power, "power for the call beside an order of the %s", name)
		response := m.measureAwardResponse(power, func() units.Watts {
			return m.sumOverRegion("region-0", (*modelSite).getPower)
		})
		require.InEpsilon(t, power.KW(), response.KW(), 0.02, "response beside an order of the %s", name)
		m.runFor(5 * time.Second)
		records := m.sumAwardRecords()
		require.Less(t, records.Error, records.Signal/10, "reported error beside an order of the %s", name)
		require.Positive(t, records.Curtailed, "stated curtailment of an order of the %s", name)
	}
}

func TestCallTakesThePowerOfAnAwardIfNoOtherRemains(t *testing.T) {
	t.Parallel()
	m := newRegionalAwardModel(t, 2*testAwardPower)
	power := 2*m.sumOverRegion("region-1", (*modelSite).getRatedPower) - testAwardPower
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: testAwardPower}})
	m.placeCall(fleet.CallRequest{Power: power, Duration: 10 * time.Minute})
	m.runFor(5 * time.Second)
	require.InEpsilon(t, power.KW(), m.getFleetPower().KW(), 0.005, "power of the call")
}

func TestCallGetsTheEnergyOfAnAwardsScopeThatItNeeds(t *testing.T) {
	t.Parallel()
	const power, duration = 2 * testAwardPower, 40 * time.Minute
	m := newRegionalAwardModel(t, 5*testAwardPower/2)
	m.setSiteFreeEnergy(5*units.KilowattHour, 3, 4, 5)
	m.placeCall(fleet.CallRequest{Power: power, Duration: duration})
	m.runFor(5 * time.Second)
	lowestPower := power
	m.runUntil(m.getTime().Wall.Add(duration-10*time.Second), func() {
		lowestPower = min(lowestPower, m.getFleetPower())
	})
	require.InEpsilon(t, power.KW(), lowestPower.KW(), 0.02, "lowest power of the call")
}
