package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestSiteThatKeepsFloorsIsPendingAndConfirmsNoShareFromItsKeptBase(t *testing.T) {
	f := newTestFleet(t)
	row := &f.State.Ledger.Rows[0]
	confirmed := row.Confirmed
	f.sites[0].status.KeepsFloors, f.sites[0].status.KeptShareOffset = true, row.GetBase()+2*units.KilowattHour
	f.commitCommand(&fleet.Command{
		Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: confirmed + units.KilowattHour}},
	})
	version := f.State.Version
	f.commitLeaseRound()
	require.Equal(t, confirmed, row.Confirmed)
	require.Equal(t, ProgressPending, f.GetView(f.getTime()).GetSiteProgress(0, version))

	f.sendStatus(0, func(status *wire.Status) { status.KeepsFloors, status.KeptShareOffset = false, 0 })
	f.commitLeaseRound()
	require.Equal(t, confirmed+units.KilowattHour, row.Confirmed)
	require.Equal(t, ProgressEnforced, f.GetView(f.getTime()).GetSiteProgress(0, version))
}

func TestShareWaitsForTheAcknowledgementOfAPreviousTermsLowering(t *testing.T) {
	f := newTestFleet(t)
	canIncrease := func() bool { return f.GetView(f.getTime()).describeShare(0, yieldNothing, time.Second).CanIncrease }
	share := f.State.Ledger.Rows[0].Granted
	f.commitCommand(&fleet.Command{Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: 2 * share}}})
	f.sites[0].downlinkCutAt = f.now
	f.commitCommand(&fleet.Command{
		Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: share}}, EvidenceTerm: f.term,
	})
	require.Equal(t, f.State.Version, f.State.Ledger.Rows[0].FloorsVersion)
	require.True(t, canIncrease())
	f.electLeader()
	require.False(t, canIncrease())
	f.sendStatus(0, func(status *wire.Status) { status.Version = f.State.Version })
	require.True(t, canIncrease())
}

func (m *energyModel) setKeepsFloors(keepsFloors bool) {
	for index := range m.sites {
		m.sites[index].keepsFloors = keepsFloors
	}
}

func TestReplacementSharesFitBesideKeptReservesAndAreConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		commitmentPerSite units.WattHours
		isReplaceable     bool
	}{
		"with spare capacity":    {100 * units.KilowattHour, true},
		"without spare capacity": {280 * units.KilowattHour, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newSeededModel(modelFleet{[]int{5, 5}, 0, 0.9, 0.9, test.commitmentPerSite})
			m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
			m.runFor(time.Minute)
			m.setKeepsFloors(true)
			m.submitChange(newReserveChange(0, "site-0", "site-1", "site-2", "site-3", "site-4"))
			m.runFor(3 * time.Second)
			m.setRegionCut(1, true)
			for range 120 {
				m.runFor(30 * time.Second)
				for index, site := range m.sites[:5] {
					require.True(t, site.status.KeepsFloors)
					require.LessOrEqual(t, site.floors.Total(), escrow.GetUsableCapacity(site.Capacity))
					require.LessOrEqual(t, m.State.Ledger.Rows[index].Confirmed, site.status.Charge-site.ClientReserve)
				}
			}
			for _, row := range m.State.Ledger.Rows[:5] {
				require.Equal(t, row.Granted, row.Confirmed)
			}
			require.Equal(t, test.isReplaceable, m.State.Ledger.Confirmed >= m.State.Ledger.Policy.Commitment)
		})
	}
}

func TestCallDoesNotRepeatAReleaseThatSitesKeep(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.setKeepsFloors(true)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	require.True(t, m.sites[0].status.KeepsFloors)
	m.setKeepsFloors(false)
	m.runFor(10 * time.Second)
	require.InEpsilon(t, call.GetEnergy().KWh(), m.State.Calls.GetActive().Released.KWh(), 0.01)
	require.InEpsilon(t, call.Power.KW(), m.sumPower((*modelSite).getPower).KW(), 0.01)
}
