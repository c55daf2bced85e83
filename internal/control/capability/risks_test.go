package capability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestRiskOfAScheduleIsAtMostItsPower(t *testing.T) {
	f := newTestFleet(newSite(400))
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 60)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 10)).Refusal)
	f.Supply = newTestFleet(newSite(100)).Supply
	f.newest = nil
	risks := f.ListRisks()
	require.Len(t, risks, 2)
	require.Equal(t, 60*units.Kilowatt, risks[0].Shortfall)
	require.Equal(t, 10*units.Kilowatt, risks[1].Shortfall)
}

func TestNoSaleIsAddedToATargetThatFallsShort(t *testing.T) {
	f := newTestFleet(newSite(400))
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 90)).Refusal)
	f.Fleet = Fleet{Supply: newTestFleet(newSite(150)).Supply, Position: f.Position}
	require.NotNil(t, f.submitSchedule(newRequest(0, 1, 0.005)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, -10)).Refusal, "a purchase reduces the shortfall")
}

// The second site charges at 100 kW for 400 s. Its mean over the quarter hour would leave 55 kW to sell.
func TestRechargeCountsAtFullPower(t *testing.T) {
	f := newTestFleet(newSite(400), newSite(90))
	require.NotNil(t, f.submitSchedule(newRequest(0, 0.25, 40)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0.125, 0.125, 90)).Refusal)
}
