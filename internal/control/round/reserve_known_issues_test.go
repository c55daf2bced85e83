package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// Serving the call would lower reserves in a split (P4), which only standby_call_in_split permits.
func TestKnownIssueCallInASplitGetsNoShare(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.setRegionCut(0, true)
	m.runFor(time.Minute)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration})
	m.runFor(10 * time.Second)
	expectedfailure.Run(t, "power of the call", func(t require.TestingT) {
		require.InEpsilon(t, call.Power.KW(), m.sumPower((*modelSite).getPower).KW(), 0.01, "power of the call")
	})
}

func TestKnownIssueRaisedCommitmentStaysPendingUnderAContinuousOrder(t *testing.T) {
	m := newTightModel(0)
	m.placeOrder(units.Megawatt)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(2 * m.State.Ledger.Policy.Commitment)})
	m.runFor(commitmentChargeTime + time.Hour)
	expectedfailure.Run(t, "active commitment", func(t require.TestingT) {
		require.Equal(t, m.State.Ledger.Policy.Commitment, m.State.Ledger.ActiveCommitment, "active commitment")
	})
}

// A discharging site keeps overrideRampTime of its power above a raised share, although this sale ends sooner.
func TestKnownIssueSaleIsRampedDownAlthoughItFitsBesideExpiredShares(t *testing.T) {
	m := newTightModel(100 * units.KilowattHour)
	const duration = 55 * time.Second
	start, power := m.getTime().Wall.Add(2*time.Second), 300*units.Kilowatt
	sale := newBlockSale("a", start, duration, power)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runUntil(start, func() {})
	require.Len(t, m.State.Schedules.Open, 1)
	var silentShares units.WattHours
	for _, row := range m.State.Ledger.Rows[3:] {
		silentShares += row.Granted
	}
	for index := range m.sites[:3] {
		site := &m.sites[index]
		site.chargeWh = float64(site.status.RestLevel + (silentShares+power.For(duration)*5/4)/3)
	}
	m.setRegionCut(1, true)
	sold := m.runUntil(start.Add(duration-2*time.Second), func() {})
	expectedfailure.Run(t, "sold energy", func(t require.TestingT) {
		require.InEpsilon(t, power.For(duration-2*time.Second).KWh(), sold.KWh(), 0.01, "sold energy")
	})
}
