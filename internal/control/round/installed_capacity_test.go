package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestCommitmentIsCheckedAgainstInstalledCapacity(t *testing.T) {
	f := newTestFleet(t)
	// The batteries shrink until less than 100 kWh of share capacity exceeds the commitment.
	for capacity, spare := testCapacity, testCommitment; spare >= 100*units.KilowattHour; {
		capacity -= max(spare/50-2*units.KilowattHour, 100)
		for index := range f.sites {
			f.sites[index].status.Capacity = capacity
		}
		f.advanceTime(3 * time.Second)
		missing := f.GetView(f.getTime()).GetMissingReserve(0, f.State.Ledger.Policy.Accounting)
		spare = f.State.Ledger.ShareCapacity - units.WattHours(len(f.sites))*missing - testCommitment
	}
	raise := &fleet.RaiseRequest{
		Reserve: fleet.Amount{Percent: 25}, Until: fleet.UnixMilli(f.getTime().Wall.Add(time.Hour).UnixMilli()),
	}
	f.assertOutcome(fleet.Change{StartRaise: raise}, fleet.RefusedCapacity)
	f.assertOutcome(fleet.Change{RetireSite: "site-0"}, fleet.RefusedCapacity)
	f.assertOutcome(newServiceChange(0, false), fleet.RefusedCapacity)
	// Each raise takes 60 kWh, so only the first fits.
	result := f.assertOutcome(newReserveChange(30, "site-0", "site-1"), "")
	require.Equal(t, []units.SiteIndex{0}, result.Sites)
	require.Equal(t, fleet.RefusedCapacity, result.SiteRefusals[0].Code)
	f.assertOutcome(newReserveChange(20, "site-0"), "")
}

// restartCenter replaces the engine with one that has the saved state, and no status of any site.
func (f *testFleet) restartCenter() {
	state := f.State
	f.Engine, f.outbox = NewEngine(contact.NewExchange(1, 1)), testOutbox{}
	f.Restore(state, f.now)
	f.electLeader()
}

// newSmallBatteryFleet returns a fleet whose first site has two thirds of its registered capacity.
func newSmallBatteryFleet(t *testing.T) *testFleet {
	f := newTestFleet(t)
	f.sites[0].status.Capacity = testCapacity * 2 / 3
	f.advanceTime(3 * time.Second)
	return f
}

func TestRestartKeepsARaiseWithinTheInstalledCapacity(t *testing.T) {
	f := newSmallBatteryFleet(t)
	f.assertOutcome(newRaiseChange(75, f.getTime().Wall, time.Hour), "")
	f.advanceTime(3 * time.Second)
	f.assertReservePercents(50, 75)
	f.setCut(1, true)
	f.restartCenter()
	f.advanceTime(5 * time.Second)
	f.assertReservePercents(50, 75)
}

// A restart of all voters loses the statuses. Clients resolve a percentage with the result of GetCapacity.
func TestInstalledCapacityOfAnOfflineSiteSurvivesARestart(t *testing.T) {
	f := newSmallBatteryFleet(t)
	f.setCut(1, true)
	f.restartCenter()
	f.advanceTime(5 * time.Second)
	require.Equal(t, testCapacity*2/3, f.GetView(f.getTime()).GetCapacity(0))
	f.assertOutcome(newReserveChange(75, "site-0"), fleet.RefusedCapacity)
	reserve := &fleet.Amount{Energy: f.GetView(f.getTime()).GetCapacity(0) * 3 / 4}
	f.assertOutcome(fleet.Change{SetReserves: []fleet.ReserveUpdate{{Site: "site-0", ClientReserve: reserve}}}, "")
	require.Equal(t, testCapacity/2, f.State.Ledger.Rows[0].ClientReserve, "client reserve")

	f.sites[0].status.Capacity = testCapacity
	f.setCut(1, false)
	f.advanceTime(10 * time.Second)
	require.Zero(t, f.State.Sites[0].InstalledCapacity)
}

func TestRaiseCountsTheErrorMarginOfARaisedSiteOnce(t *testing.T) {
	t.Parallel()
	for excess, expected := range map[units.WattHours]fleet.RefusalCode{-1_000: "", 1_000: fleet.RefusedCapacity} {
		f := newTestFleet(t)
		now := fleet.UnixMilli(f.getTime().Wall.UnixMilli())
		raise := &fleet.RaiseRequest{
			Reserve: fleet.Amount{Percent: 100}, ReadyBy: now.Add(time.Hour), Until: now.Add(2 * time.Hour),
		}
		for index := range f.sites {
			if f.sites[index].status.MeasurementError = 6_800; index >= testRegionSize {
				raise.Sites = append(raise.Sites, f.State.Sites[index].ID)
			}
		}
		f.advanceTime(5 * time.Second)
		row := f.State.Ledger.Rows[0]
		row.Capacity -= 2 * 6_800
		commitment := testRegionSize*row.GetReserveLimit(f.State.Ledger.Policy.Accounting) + excess
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: &commitment}}, "")
		f.assertOutcome(fleet.Change{StartRaise: raise}, expected)
		if expected == "" {
			change := fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(commitment + 500)}}
			f.assertOutcome(change, "")
			change.SetSettings = &fleet.SettingsUpdate{Commitment: new(commitment + 2_000)}
			f.assertOutcome(change, fleet.RefusedCapacity)
		}
	}
}
