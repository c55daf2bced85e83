package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
)

// newRechargingModel returns a model in which a raise forces every site of region-0 to charge at its rated power.
func newRechargingModel(t *testing.T) *energyModel {
	m := newTightModel(20_000)
	m.submitChange(newRaiseChange(90, m.getTime().Wall, time.Hour))
	m.runFor(15 * time.Second)
	require.Equal(t, -m.sumOverRegion("region-0", (*modelSite).getRatedPower),
		m.sumOverRegion("region-0", (*modelSite).getPower), "forced recharge")
	return m
}

func TestFirstAwardIsRefusedWhileItsSitesMustRecharge(t *testing.T) {
	t.Parallel()
	m := newRechargingModel(t)
	refusal := m.submitAwardIntervals("region-0", time.Minute, m.newAwardInterval(0, time.Minute, 0, testAwardPower))
	require.NotNil(t, refusal, "refusal during the recharge")
	require.Equal(t, fleet.RefusedCapacity, refusal.Code)
}

func TestAwardThatOtherSitesCanHoldFollowsItsSignalBesideARecharge(t *testing.T) {
	t.Parallel()
	m := newRechargingModel(t)
	require.Nil(t, m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, time.Minute, 0, testAwardPower)))
	recharge := m.sumOverRegion("region-0", (*modelSite).getPower)
	require.InEpsilon(t, recharge.KW(), m.getAward().Bases[0].Plans.KW(), 0.02, "base")
	m.sendAwardValue(-testAwardPower)
	m.runFor(3 * time.Second)
	require.InEpsilon(t, (recharge - testAwardPower).KW(), m.getFleetPower().KW(), 0.02, "power of the fleet")
	later := m.newAwardInterval(2*time.Hour, 3*time.Hour, 0, 4*testAwardPower)
	require.Nil(t, m.submitAwardIntervals("", time.Minute, later), "refusal after the recharge")
}

// Site 0 could hold the award, but not offset the other two, whose recharges end within the first base.
func TestAwardIsRefusedIfARechargeExceedsItsBase(t *testing.T) {
	t.Parallel()
	m := newUncommittedModel(20_000)
	m.submitChange(newRaiseChange(90, m.getTime().Wall, time.Hour))
	m.runFor(15 * time.Second)
	for index, energy := range []float64{10_000, -5000, -5000} {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel) + energy
	}
	m.runFor(3 * time.Second)
	interval := m.newAwardInterval(0, 5*time.Minute, 0, testAwardPower/10)
	require.NotNil(t, m.submitAwardIntervals("region-0", time.Minute, interval), "refusal during the recharge")
	m.runFor(2 * time.Minute)
	interval = m.newAwardInterval(0, 5*time.Minute, 0, testAwardPower/10)
	require.Nil(t, m.submitAwardIntervals("region-0", time.Minute, interval), "refusal after the recharge")
}
