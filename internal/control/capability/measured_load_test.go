package capability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// The second interval needs the full power of the site that has room for only that interval. By the forecast, that site
// must also charge in the first, but the other site's present load leaves enough of its import limit.
func TestPurchaseWithoutItsMarginUsesThePowerThatThePresentLoadLeaves(t *testing.T) {
	limited, nearlyFull := newSite(100), newSite(477)
	limited.Import, limited.Load = lease.MeterLimit{IsSet: true, Power: 200_000}, 100_000
	limited.Outlook = newConstantOutlook(OutlookSlot{LoadKW: 150})
	f := newTestFleet(limited, nearlyFull)
	f.Position = newRequest(0, 0.25, -90, -130).addTo(f.Position)

	allowances := f.ComputeReservation(nil).ListAllowances(testTime)
	require.LessOrEqual(t, allowances[0].Duty, -90*units.Kilowatt)
	require.Greater(t, allowances[1].Power.Min, -5*units.Kilowatt)
}
