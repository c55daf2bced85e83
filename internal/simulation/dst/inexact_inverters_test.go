package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/site/siteconfig"
)

// runInexactInverters runs script on four full batteries that have a SunSpec battery's measurement error.
func runInexactInverters(t *testing.T, script func(*simulation)) {
	t.Helper()
	profile := Profile{MaxChargeTime: 10 * time.Minute, hasInexactInverters: true}
	_, err := runScript(profile, 1, nil, func(s *simulation) {
		s.regionCount = 1
		s.addSites(4)
		s.runFor(10 * time.Second)
		for _, h := range s.sites {
			h.injectBatteryEvent(
				siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: h.definition.Capacity},
			)
		}
		s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}, ChurnMarginPercent: new(0.0),
		}})
		s.runFor(10 * time.Second)
		script(s)
	})
	require.NoError(t, err)
}

// isChangeAccepted submits change, and waits for its result.
func (s *simulation) isChangeAccepted(change fleet.Change) bool {
	s.submitChange(change)
	submitted := s.requests[len(s.requests)-1]
	s.runFor(3 * time.Second)
	return submitted.result.Refusal == nil
}

func TestInexactInvertersHoldTheHighestAcceptedCommitment(t *testing.T) {
	runInexactInverters(t, func(s *simulation) {
		ledger := &s.findLeader().control.State.Ledger
		commitment := ledger.ShareCapacity
		for !s.isChangeAccepted(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(commitment)}}) {
			commitment -= ledger.ShareCapacity / 500
		}
		s.runFor(time.Minute)
		require.GreaterOrEqual(t, commitment, ledger.ShareCapacity*95/100, "accepted commitment")
		require.GreaterOrEqual(t, ledger.Confirmed, commitment, "confirmed reserve")
		for index, record := range s.findLeader().control.Contacts.Records {
			require.GreaterOrEqual(t, record.Status.Charge, record.Status.RestLevel, "charge of site %d", index)
		}
	})
}

func TestRaiseToFullCapacityBecomesReadyOnInexactInverters(t *testing.T) {
	runInexactInverters(t, func(s *simulation) {
		now := s.findLeader().control.State.Calendar.Time
		require.True(t, s.isChangeAccepted(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Reserve: fleet.Amount{Percent: 100}, ReadyBy: now.Add(time.Minute), Until: now.Add(time.Hour),
		}}))
		s.runFor(time.Minute)
		for index, row := range s.findLeader().control.State.Ledger.Rows {
			require.False(t, row.HasPendingBase(), "site %d: the base is pending", index)
			require.Greater(t, row.ActiveBase, row.Capacity*98/100, "site %d", index)
		}
	})
}

func TestInexactInverterHoldsEachAcceptedClientReserve(t *testing.T) {
	runInexactInverters(t, func(s *simulation) {
		setReserve := func(percent float64) bool {
			update := fleet.ReserveUpdate{Site: "site-0", ClientReserve: &fleet.Amount{Percent: percent}}
			return s.isChangeAccepted(fleet.Change{SetReserves: []fleet.ReserveUpdate{update}})
		}
		require.True(t, setReserve(98.5))
		require.False(t, s.findLeader().control.State.Ledger.Rows[0].HasPendingBase())
		isAccepted := setReserve(98.95)
		require.False(t, isAccepted, "a reserve within the guard band is accepted")
	})
}
