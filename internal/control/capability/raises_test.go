package capability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// This is the state of the simulated day at 18:19. Site 2 has 33 kWh above its raised floor. The fleet's purchase order
// displaces the schedule, whose sale the other sites can deliver if they charge for their raises before it.
func TestOrderGetsTheChargeThatASaleInTwoHoursDoesNotNeed(t *testing.T) {
	getTime := func(hour, minute float64) fleet.UnixMilli { return getHour(hour + minute/60) }
	present := Raise{ID: 1, ReadyBy: getTime(17, 13), Until: getTime(19, 14)}
	next := Raise{ID: 2, ReadyBy: getTime(21, 9), Until: getTime(23, 46)}
	newRaisedSite := func(region int, floor, charge, capacity, held, nextHeld, nextTarget units.WattHours, power units.Watts) Site {
		present.Held, present.Target, next.Held, next.Target = held, held, nextHeld, nextTarget
		return Site{
			Region: region, Floor: floor, Charge: charge, Capacity: capacity, Efficiency: 0.95,
			Power: lease.PowerRange{Min: -power, Max: power}, Raises: []Raise{present, next},
		}
	}
	f := newTestFleet(
		newRaisedSite(0, 58_074, 421_694, 679_027, 291_387, 192_009, 432_216, 186_278),
		newRaisedSite(1, 76_555, 640_053, 992_294, 434_131, 251_832, 639_930, 300_966),
		newRaisedSite(2, 224_183, 400_202, 712_725, 142_622, 0, 290_440, 225_354),
	)
	now := getTime(18, 19)
	newSale := func(start, end fleet.UnixMilli, power units.Watts) position.Claim {
		return position.Claim{
			Kind: position.KindSchedule, ID: 1, Scope: dispatch.FleetRegion, Start: start, End: end, Power: power,
		}
	}
	order := position.Claim{Kind: position.KindOrder, ID: 1, Scope: 2, End: position.NoEnd, Power: 211_009}
	f.Position = position.New(now, 3, []position.Claim{
		order,
		{Kind: position.KindOrder, ID: 2, Scope: dispatch.FleetRegion, End: position.NoEnd, Power: -290_089},
		{Kind: position.KindRaise, ID: 1, Scope: dispatch.FleetRegion, Start: present.ReadyBy, End: present.Until},
		{Kind: position.KindRaise, ID: 2, Scope: dispatch.FleetRegion, Start: next.ReadyBy, End: next.Until},
		newSale(getTime(18, 56), getTime(19, 36), -155_956),
		newSale(getTime(19, 37), getTime(20, 9), 38_470),
		newSale(getTime(20, 9), getTime(20, 32), -235_423),
		newSale(getTime(20, 32), getTime(20, 44), 427_523),
	})
	reservation := f.ComputeReservation(nil)
	require.False(t, reservation.OverridesOrders)
	bands := slices.Collect(reservation.ListBands(now, now))
	require.Greater(t, f.Sites[2].Charge-bands[2].Min, order.Power.For(8*time.Minute))
}
