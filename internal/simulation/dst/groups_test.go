package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestGroupOrdersCountTowardTheOrderAroundThem(t *testing.T) {
	groups := map[string]string{"site-0": "region-0/a/x", "site-1": "region-0/a", "site-2": "region-0/b"}
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		r := startSaleRun(s, 4, func(h *siteHost, _ *siteconfig.Battery) {
			h.definition.Region, h.definition.Group = "region-0", groups[h.definition.ID]
		})
		for _, order := range []fleet.OrderRequest{
			{Region: "region-0/a/x", Power: 100_000}, {Region: "region-0/a", Power: 30_000},
			{Region: "region-0/b", Power: -50_000}, {Region: "region-0", Power: 200_000},
		} {
			r.submitChange(fleet.Change{PlaceOrder: &order})
		}
		r.readMeters(r.getTime().Add(20 * time.Second))
		recorder.checkTracking()
		for index, expected := range []units.Watts{100_000, -70_000, -50_000, 220_000} {
			require.InDelta(t, float64(expected), float64(r.sites[index].battery.ComputeState().Power), 1000)
		}
	})
	require.NoError(t, err)
}

// The site's move, its return, a new leader and the group's order meet in any sequence, while the fleet's order
// changes five times a second.
func TestMovedSiteFollowsItsNewGroupBesideRapidFleetOrders(t *testing.T) {
	const power = 50 * units.Kilowatt
	for seed := range uint64(8) {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
			r := startSaleRun(s, 4, func(h *siteHost, _ *siteconfig.Battery) {
				h.definition.Region, h.definition.Group = "north", "north/a"
			})
			s.faultsEnd = s.now.Add(time.Minute)
			returnAt := s.now.Add(s.drawDuration(5*time.Second, 45*time.Second))
			s.cutLinks("site cut", []*host{&s.sites[0].host}, s.drawNodeHosts(), returnAt)
			r.submitChange(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "b/f"}}})
			s.runUntil(returnAt)
			if s.drawBool(0.5) {
				s.scheduleAfter(nil, s.drawDuration(time.Second), s.crashAllVoters)
			}
			s.scheduleAfter(nil, s.drawDuration(6*time.Second), func() {
				r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "north/b/f", Power: power}})
			})
			for index := range 150 {
				order := &fleet.OrderRequest{Power: units.Watts(index%2*2-1) * units.Megawatt}
				r.submitChange(fleet.Change{PlaceOrder: order})
				s.runFor(200 * time.Millisecond)
			}
			require.InEpsilon(
				t,
				float64(power),
				float64(r.sites[0].battery.ComputeState().Power),
				0.01,
				"seed %d",
				seed,
			)
		})
		require.NoError(t, err)
	}
}

// The move changes no sum around the group, and the region's sale may come from the group's sites.
func TestGroupReturnsToItsOrderAfterAChargingSiteLeavesIt(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		r := startSaleRun(s, 3, func(h *siteHost, _ *siteconfig.Battery) {
			if h.definition.Region = "north"; h.definition.ID != "site-2" {
				h.definition.Group = "north/a"
			}
		})
		start := r.getTime().Add(10 * time.Second)
		r.submitSale(
			t,
			"sale",
			"north",
			fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: 200_000},
		)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "north/a", Power: -100_000}})
		r.readMeters(start.Add(5 * time.Second))
		r.submitChange(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-1"}}})
		r.readMeters(start.Add(12 * time.Second))
		require.InEpsilon(t, -100_000, float64(r.sites[0].battery.ComputeState().Power), 0.01)
	})
	require.NoError(t, err)
}
