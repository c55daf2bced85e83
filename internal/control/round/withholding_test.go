package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const withheldSalePower = 300 * units.Kilowatt

// announceCallAfterSale sells for an hour from now, and then announces a call for the next hour.
func announceCallAfterSale(callPower units.Watts) (m *energyModel, callStart time.Time) {
	m = newTightModel(70 * units.KilowattHour)
	start := m.getTime().Wall.Add(5 * time.Second)
	m.submitChange(newBlockSale("a", start, time.Hour, withheldSalePower))
	m.runStep()
	callStart = start.Add(time.Hour)
	m.placeCall(fleet.CallRequest{Power: callPower, Duration: time.Hour, Start: fleet.UnixMilli(callStart.UnixMilli())})
	m.runFor(3 * time.Second)
	return m, callStart
}

func TestSaleIsWithheldAsLateAsALaterCallAllows(t *testing.T) {
	const callPower = 550 * units.Kilowatt
	m, callStart := announceCallAfterSale(callPower)
	require.Len(t, m.State.Schedules.Risks, 1)
	risk := m.State.Schedules.Risks[0]
	require.Equal(t, fleet.ScheduleRisk{
		Schedule: 1, At: risk.At, Shortfall: withheldSalePower, YieldsTo: position.KindCall, YieldsToID: 1,
	}, risk)
	require.Equal(t, m.State.Schedules.Risks[0].YieldsToID, m.readCapability().ListRisks()[0].YieldsToID)
	var stopTimes []time.Time
	wasSelling := false
	m.runUntil(callStart.Add(-2*time.Second), func() {
		isSelling := m.sumPower((*modelSite).getPower) > withheldSalePower*99/100
		if wasSelling && !isSelling {
			stopTimes = append(stopTimes, m.getTime().Wall)
		}
		wasSelling = isSelling
	})
	require.Len(t, stopTimes, 1, "times at which the sale stopped")
	require.WithinDuration(t, risk.At.Time(), stopTimes[0], time.Minute)
	require.Less(t, callStart.Sub(stopTimes[0]), 12*time.Minute, "time in which the sale is withheld")
	m.runUntil(callStart, func() {})
	require.InEpsilon(t, callPower.KW(), m.runUntil(callStart.Add(time.Hour), func() {}).KWh(), 0.005, "called energy")
}

func TestSaleIsDeliveredBeforeACallThatFits(t *testing.T) {
	m, callStart := announceCallAfterSale(300 * units.Kilowatt)
	sold := m.runUntil(callStart, func() { require.Empty(t, m.State.Schedules.Risks) })
	require.InEpsilon(t, withheldSalePower.KW(), sold.KWh(), 0.005, "sold energy")
}

func TestWithheldSaleResumesWhenTheCallIsCancelled(t *testing.T) {
	m, callStart := announceCallAfterSale(550 * units.Kilowatt)
	m.runUntil(callStart.Add(-2*time.Minute), func() {})
	require.Negative(t, m.sumPower((*modelSite).getPower), "power while the sale is withheld")
	m.submitChange(fleet.Change{EndCall: 1})
	m.runFor(10 * time.Second)
	require.InEpsilon(t, withheldSalePower.KW(), m.sumPower((*modelSite).getPower).KW(), 0.005)
	require.Empty(t, m.State.Schedules.Risks)
}

func TestNewLeaderContinuesAWithholding(t *testing.T) {
	m, callStart := announceCallAfterSale(550 * units.Kilowatt)
	m.runUntil(callStart.Add(-2*time.Minute), func() {})
	m.StartLeading(1, 2, m.now)
	command := newCommand(fleet.KindDispatch, m.GetView(m.getTime()))
	intervals, _ := m.leader.newClaimFilter().projectRequests(m.State, command)
	require.Empty(t, intervals[0].Targets, "targets before the first reservation")
}
