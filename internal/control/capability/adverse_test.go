package capability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

// The purchase stores 90 kWh, of which the pending commitment takes 80.
func TestMarginOfAPurchasePaysForNoPendingCommitment(t *testing.T) {
	site := newSite(100)
	site.ShareHeadroom, site.Power = 400_000, lease.PowerRange{Min: -200_000, Max: 200_000}
	f := newTestFleet(site)
	f.Supply = NewSupply(f.Sites, Reserve{Pending: 72_000})
	require.Nil(t, f.AdmitSchedule(newRequest(0, 1, -100, 8.6)).Refusal)
	require.NotNil(t, f.AdmitSchedule(newRequest(0, 1, -100, 9.1)).Refusal, "10 kWh give only 9 kWh after losses")
}

// The south's site lies 50 kWh below its floor, so the allocator moves its share of 40 kWh to the north.
func TestRegionSellsNoChargeThatReplacesAnUncoveredShare(t *testing.T) {
	north, south := newSite(200), newSite(50)
	north.ShareHeadroom, south.Region, south.Share = 400_000, 1, 40_000
	window := newWindow(0, 1, time.Hour)
	window.Scope = 0
	_, block := newTestFleet(north, south).ComputeOffers(window)
	requireFirmPower(t, 54, block.Up.Power)
}

func TestPurchaseLeavesTheLoadOfASiteWithoutAForecastItsMargin(t *testing.T) {
	site := newSite(100)
	site.Load, site.Import = 200_000, lease.MeterLimit{IsSet: true, Power: 280_000}
	_, block := newTestFleet(site).ComputeOffers(newWindow(1, 2, time.Hour))
	requireFirmPower(t, -60, block.Down.Power)
}
