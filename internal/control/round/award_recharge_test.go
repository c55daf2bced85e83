package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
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

func TestKnownIssueFirstAwardIsRefusedWhileItsSitesMustRecharge(t *testing.T) {
	t.Parallel()
	m := newRechargingModel(t)
	refusal := m.submitAwardIntervals("region-0", time.Minute, m.newAwardInterval(0, time.Minute, 0, testAwardPower))
	expectedfailure.Run(t, "refusal during the recharge", func(t require.TestingT) {
		require.NotNil(t, refusal, "refusal during the recharge")
		require.Equal(t, fleet.RefusedCapacity, refusal.Code)
	})
}

func TestAwardThatOtherSitesCanHoldFollowsItsSignalBesideARecharge(t *testing.T) {
	t.Parallel()
	m := newRechargingModel(t)
	require.Nil(t, m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, time.Minute, 0, testAwardPower)))
	require.InEpsilon(t, -testAwardPower.KW(), m.measureAwardResponse(-testAwardPower, m.getFleetPower).KW(), 0.02)
	later := m.newAwardInterval(2*time.Hour, 3*time.Hour, 0, 4*testAwardPower)
	require.Nil(t, m.submitAwardIntervals("", time.Minute, later), "refusal after the recharge")
}
