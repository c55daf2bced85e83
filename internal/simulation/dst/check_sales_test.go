package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestReturnToServiceIsADisruptionOnlyUnderARaise(t *testing.T) {
	const returnTime = fleet.UnixMilli(2000)
	window := tracking.Interval{Start: units.Instant(time.Second), End: units.Instant(3 * time.Second)}
	for name, test := range map[string]struct {
		until        fleet.UnixMilli
		refusal      *fleet.Refusal
		isDisruption bool
	}{
		"open raise":    {returnTime + 1, nil, true},
		"ended raise":   {returnTime, nil, false},
		"refused raise": {returnTime + 1, &fleet.Refusal{}, false},
	} {
		raise := &request{
			change: fleet.Change{StartRaise: &fleet.RaiseRequest{Until: test.until}},
			result: &fleet.Result{Refusal: test.refusal},
		}
		service := &request{
			change: fleet.Change{SetService: &fleet.ServiceUpdate{IsInService: true}},
			result: &fleet.Result{Time: returnTime}, answeredAt: units.Instant(2 * time.Second),
		}
		observer := saleObserver{sim: &simulation{requests: []*request{raise, service}}}
		assert.Equal(t, test.isDisruption, observer.listDisruptions().Affects(window), name)
	}
}

// A raise forces sites 0 and 1 to charge at 1 MW each, and site 2 offsets 300 kW. The schedules sum to -1,090 kW.
// Settlement, the alarm and the check give the whole error to the sale of site 0, and none to that of the fleet.
func TestCheckGivesTheRechargeOfARegionToTheSaleThatIsSettledShort(t *testing.T) {
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		if h.definition.ID == "site-2" {
			battery.InitialCharge, h.definition.RatedPower = 950*units.KilowattHour, 300*units.Kilowatt
		}
	}
	var sales []tracking.SaleOutcome
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder, r := s.startTracking(), startSaleRun(s, 3, configure)
		observer, now := s.startSaleObserver(), r.getTime()
		start := now.Add(10 * time.Second)
		newInterval := func(power units.Watts) fleet.ScheduleInterval {
			return fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: power}
		}
		r.submitSale(t, "purchase", "", newInterval(-1200*units.Kilowatt))
		r.submitSale(t, "fleet sale", "", newInterval(100*units.Kilowatt))
		r.submitSale(t, "regional sale", "site-0", newInterval(10*units.Kilowatt))
		r.readMeters(start.Add(5 * time.Second))
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Reserve: fleet.Amount{Percent: 75}, ReadyBy: now, Until: start.Add(20 * time.Second),
		}})
		r.readMeters(start.Add(65 * time.Second))
		tracked, result := recorder.checkTracking()
		sales = result.Sales
		settledWh, _, _ := observer.settleSales(recorder, tracked)
		require.InEpsilon(t, sales[1].NetWh, settledWh[2], 0.01, "settled energy of the fleet's sale")
		require.Negative(t, settledWh[3], "settled energy of the regional sale")
		require.Equal(t, map[fleet.ScheduleID]bool{3: true}, observer.isNamed)
	})
	require.NoError(t, err)
	require.NoError(t, sales[1].CheckDelivery(true, false), "the fleet's sale")
	require.ErrorContains(t, sales[2].CheckDelivery(true, false), "no alarm named schedule 3")
}

// Site 1 carries the fleet's sale beside its own purchase. A stop ends the purchase of site 0, whose 0 W are within the
// range that the fleet's sale gives its target. Settlement, the alarm and the check give that error to site 0 alone.
func TestCheckGivesUnreachablePowerToTheRegionThatLacksIt(t *testing.T) {
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-2" {
			h.definition.RatedPower = 50 * units.Kilowatt
		}
	}
	var sales []tracking.SaleOutcome
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder, r := s.startTracking(), startSaleRun(s, 3, configure)
		observer, start := s.startSaleObserver(), r.getTime().Add(10*time.Second)
		newInterval := func(power units.Watts) fleet.ScheduleInterval {
			return fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: power}
		}
		r.submitSale(t, "stopped purchase", "site-0", newInterval(-100*units.Kilowatt))
		r.submitSale(t, "purchase", "site-1", newInterval(-50*units.Kilowatt))
		r.submitSale(t, "fleet sale", "", newInterval(600*units.Kilowatt))
		s.saveStop(t, scopetree.Scope{Path: "site-0"})
		r.readMeters(start.Add(65 * time.Second))
		tracked, result := recorder.checkTracking()
		sales = result.Sales
		settledWh, _, _ := observer.settleSales(recorder, tracked)
		require.Zero(t, settledWh[1], "settled energy of the stopped purchase")
		require.InEpsilon(t, sales[1].NetWh, settledWh[2], 0.01, "settled energy of the other purchase")
		require.Equal(t, map[fleet.ScheduleID]bool{1: true}, observer.isNamed)
	})
	require.NoError(t, err)
	require.InEpsilon(t, sales[0].SoldWh, sales[0].MissingWh, 0.05, "missing energy of the stopped purchase")
	require.NoError(t, sales[1].CheckDelivery(false, false), "the other purchase")
	require.NoError(t, sales[2].CheckDelivery(false, false), "the fleet's sale")
}
