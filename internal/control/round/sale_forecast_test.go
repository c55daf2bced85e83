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
