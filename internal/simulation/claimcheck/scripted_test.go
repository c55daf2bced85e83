package claimcheck

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newSiteSpec returns a site of region 0 without a load, a tariff or a client reserve.
func newSiteSpec(ratedKW, capacityKWh, chargeKWh float64) siteSpec {
	return siteSpec{
		SiteDefinition: fleet.SiteDefinition{
			Region: formatRegion(
				0,
			),
			Capacity:   units.WattHours(1000 * capacityKWh),
			RatedPower: units.ConvertKW(ratedKW),
			Terms:      &commercial.TermsUpdate{Import: &lease.MeterLimit{}, Export: &lease.MeterLimit{}},
		},
		initialChargeWh: 1000 * chargeKWh,
	}
}

// newScript returns a workload that only sets up sites in one region, without a commitment.
func newScript(sites ...siteSpec) *workload {
	w := &workload{sites: sites, regionCount: 1}
	for index := range sites {
		sites[index].ID = fmt.Sprint("site-", index)
	}
	w.addSetup(escrow.Contingency{Kind: escrow.ContingencyNone})
	return w
}

func getMinute(minute int) fleet.UnixMilli {
	return convertToTime(0).Add(time.Duration(minute) * time.Minute)
}

func (w *workload) addChangeAt(minute int, change fleet.Change) {
	w.addChange(convertToStep(getMinute(minute)), change)
}

func (w *workload) addSaleAt(minute, startMinute, endMinute int, powerKW float64) {
	interval := fleet.ScheduleInterval{
		Start: getMinute(startMinute),
		End:   getMinute(endMinute),
		Power: units.ConvertKW(powerKW),
	}
	w.addChangeAt(minute, fleet.Change{SetSchedule: &fleet.ScheduleRequest{
		Reference: fmt.Sprint("sale-", minute), Intervals: []fleet.ScheduleInterval{interval},
	}})
}

// The site without a limit loses room at the start of the purchase. All of it then fits only if the small site exceeds
// its demand limit throughout, and the site with an import limit gets more than its forecast with a margin leaves.
func TestPurchaseIsDeliveredAfterTheLossOfItsMargin(t *testing.T) {
	limited, small, unlimited := newSiteSpec(400, 1000, 875), newSiteSpec(100, 1000, 500), newSiteSpec(400, 1000, 890)
	limited.peakLoad, small.peakLoad, limited.peakHour, small.peakHour = 1_000_000, 200_000, 0.4, 0.4
	limited.Terms.Import = &lease.MeterLimit{IsSet: true, Power: 1_300_000}
	limited.Terms.Tariff, small.Terms.Tariff = new("sample"), new("sample")
	limited.Terms.TimeZone, small.Terms.TimeZone = new("Etc/GMT-14"), new("Etc/GMT-14")
	w := newScript(limited, small, unlimited)
	w.addSaleAt(2, 15, 45, -500)
	w.actions = append(w.actions, action{convertToStep(getMinute(15)), func(m *model) fleet.Change {
		m.sites[0].chargeWh, m.sites[1].chargeWh, m.sites[2].chargeWh = 875_000, 500_000, 927_000
		return fleet.Change{}
	}})

	c := checkWorkload(w, 46*time.Minute)
	require.Equal(t, 1, c.CheckCounts["sale_short"])
	require.Empty(t, c.Failures)
}

// The order is a small part of the fleet's power, so it starts in a pool. It ends once it has spent all that the sale leaves.
func TestPooledOrderLastsForItsEstimateAndLeavesTheSoldEnergy(t *testing.T) {
	var sites []siteSpec
	for index := range 300 {
		ratedKW := 10 * math.Pow(1.015, float64(index))
		sites = append(sites, newSiteSpec(ratedKW, ratedKW, ratedKW*(0.08+0.02*float64(index%5))))
	}
	w := newScript(sites...)
	ratedKW := w.sumRatedPower(0).KW()
	w.addSaleAt(2, 33, 43, 0.55*ratedKW)
	w.addChangeAt(3, fleet.Change{PlaceOrder: &fleet.OrderRequest{
		Power: units.ConvertKW(0.08 * ratedKW), Duration: 30 * time.Minute,
	}})

	c := checkWorkload(w, 45*time.Minute)
	require.Empty(t, c.Failures)
	require.Equal(t, []int{1, 1}, []int{c.CheckCounts["sale_short"], c.CheckCounts["order_estimate_optimistic"]})
	require.True(t, c.listAccepted()[1].estimate.YieldsToSales)
	var restingCount int
	for _, state := range c.samples[convertToStep(getMinute(3).Add(10*time.Second))].sites {
		if state.power == 0 {
			restingCount++
		}
	}
	require.Greater(t, restingCount, len(sites)/3, "sites that the pool leaves at rest at the start of the order")
}
