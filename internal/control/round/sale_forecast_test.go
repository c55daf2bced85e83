package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestOfferExcludesEnergyDischargedSinceTheStatus(t *testing.T) {
	m := newTightModel(0)
	call := m.placeCall(fleet.CallRequest{Power: 900 * units.Kilowatt, Duration: time.Minute})
	m.runFor(30 * time.Second)
	start := call.End.Time().Add(65 * time.Second)
	expected := m.getBlockOffer(dispatch.FleetRegion, start, time.Minute).Up.Power
	require.Positive(t, expected)
	m.now = m.now.Add(lease.ReportInterval)
	require.InEpsilon(t, expected.KW(), m.getBlockOffer(dispatch.FleetRegion, start, time.Minute).Up.Power.KW(), 0.01)
}

func TestEstimatedChargeEndsAtTheCapacity(t *testing.T) {
	m := newTightModel(0)
	view := m.GetView(m.getTime())
	status := &view.Records[0].Status
	status.Charge, status.Power = view.GetCapacity(0)-1, -view.getRatedPower(0)
	view.Now = view.Now.Add(lease.ReportInterval)
	require.Equal(t, view.GetCapacity(0), view.estimateCharge(0))
}

func TestSilentSharesPutNoSaleAtRiskBeforeTheyExpire(t *testing.T) {
	m := newTightModel(20 * units.KilowattHour)
	const duration = 10 * time.Minute
	start := m.getTime().Wall.Add(5 * time.Second)
	sale := newBlockSale("a", start, duration, m.getBlockOffer(0, start, duration).Up.Power/2)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runFor(10 * time.Second)
	require.Len(t, m.State.Schedules.Open, 1)
	m.setRegionCut(1, true)
	m.runFor(12 * time.Second)
	require.Empty(t, m.State.Schedules.Risks, "before the expiry")
	m.runFor(2 * time.Minute)
	require.Len(t, m.State.Schedules.Risks, 1, "after the expiry")
}

func TestSitesChargeBeforeAnAnnouncedCallForTheRefillOfOthers(t *testing.T) {
	const callDuration, saleDuration = 20 * time.Minute, 5 * time.Minute
	for _, test := range []struct{ callDelay, saleDelay time.Duration }{
		{10 * time.Minute, 10 * time.Minute},
		{20 * time.Minute, time.Minute},
		{2 * time.Hour, time.Minute},
	} {
		t.Run(test.callDelay.String(), func(t *testing.T) {
			m := newTightModel(0)
			m.limitImport("region-1", 20*units.Kilowatt)
			callStart := fleet.UnixMilli(m.getTime().Wall.Add(test.callDelay).UnixMilli())
			m.placeCall(fleet.CallRequest{Power: 600 * units.Kilowatt, Duration: callDuration, Start: callStart})
			start := callStart.Add(callDuration + test.saleDelay).Time()
			power := min(m.getBlockOffer(dispatch.FleetRegion, start, saleDuration).Up.Power*9/10, 200*units.Kilowatt)
			require.Positive(t, power)
			m.submitChange(newBlockSale("a", start, saleDuration, power))
			m.runUntil(callStart.Time(), func() {})
			called := m.runUntil(callStart.Add(callDuration).Time(), func() {})
			require.InEpsilon(t, 200, called.KWh(), 0.005, "called energy")
			m.runUntil(start, func() {})
			sold := m.runUntil(start.Add(saleDuration), func() {})
			require.InEpsilon(t, power.For(saleDuration).KWh(), sold.KWh(), 0.01, "sold energy")
		})
	}
}
