package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
