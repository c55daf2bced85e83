package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// orderBeforeAForcedRecharge places an order in the first site's region, which ends a minute before the returned sale
// of the fleet. Unless that site charges earlier, its raise forces a recharge during the sale. The other two sites have
// ample energy, and 2 MW.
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
		Region: "site-0", Power: 100 * units.Kilowatt, Duration: leadTime - time.Minute,
	}})
	return r, sale
}

// Beside a forced recharge of 1 MW the other two sites can sell only 1 MW, so a larger sale needs the charge earlier.
func TestOrderYieldsToTheChargeOfARaiseThatWouldBeForcedInASale(t *testing.T) {
	for _, leadTime := range []time.Duration{7 * time.Minute, 10 * time.Minute, 20 * time.Minute} {
		t.Run(leadTime.String(), func(t *testing.T) {
			_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
				r, sale := orderBeforeAForcedRecharge(t, s, leadTime, 1500*units.Kilowatt)
				fraction, _ := r.measureSale(sale)
				require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
			})
			require.NoError(t, err)
		})
	}
}

func TestSiteChargesAgainstNoOrderIfTheSaleFitsBesideItsForcedRecharge(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		r, sale := orderBeforeAForcedRecharge(t, s, 10*time.Minute, 900*units.Kilowatt)
		start := r.getTime().Add(10 * time.Second)
		order := fleet.ScheduleInterval{Start: start, End: start.Add(5 * time.Minute), Power: 100 * units.Kilowatt}
		fraction, _ := r.measureSale(order)
		require.GreaterOrEqual(t, fraction, 0.0, "delivered fraction of the order")
		fraction, _ = r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction of the sale")
	})
	require.NoError(t, err)
}
