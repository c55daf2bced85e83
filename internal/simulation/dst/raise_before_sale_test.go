package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// orderBeforeAForcedRecharge places an order of 9 minutes in the first site's region. Unless that site charges earlier,
// its raise forces a recharge during the returned sale of the fleet. The other two sites have ample energy, and 2 MW.
func orderBeforeAForcedRecharge(
	t *testing.T, s *simulation, leadTime time.Duration, salePower units.Watts,
) (*marketRun, fleet.ScheduleInterval) {
	t.Helper()
	r := startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
	start := r.getTime().Add(leadTime)
	r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
		Region: "site-0", Reserve: fleet.Amount{Percent: 60},
		ReadyBy: start.Add(6 * time.Minute), Until: start.Add(time.Hour),
	}})
	r.runFor(2 * time.Second)
	sale := fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: salePower}
	r.submitSale(t, "sale", "", sale)
	r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
		Region: "site-0", Power: 100 * units.Kilowatt, Duration: 9 * time.Minute,
	}})
	return r, sale
}

// The order keeps its site from charging, so the other two give 2 MW beside a forced recharge of 1 MW.
func TestKnownIssueOrderDelaysTheChargeOfARaiseIntoASale(t *testing.T) {
	var fraction float64
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		r, sale := orderBeforeAForcedRecharge(t, s, 10*time.Minute, 1500*units.Kilowatt)
		fraction, _ = r.measureSale(sale)
	})
	require.NoError(t, err)
	expectedfailure.Run(t, "delivered fraction", func(t require.TestingT) {
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
	})
}
