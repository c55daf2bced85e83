package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestShortCallDoesNotCountOnSitesThatFellSilentBeforeIt(t *testing.T) {
	for name, test := range map[string]struct {
		earlierPower units.Watts
		silence      time.Duration
		losesRecords bool
	}{
		"beside an earlier call":        {earlierPower: units.Kilowatt, silence: 5 * time.Second},
		"with only a saved statement":   {silence: 5 * time.Second, losesRecords: true},
		"without a record or statement": {silence: 500 * time.Millisecond, losesRecords: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			placeCall := func(power units.Watts, duration time.Duration) {
				f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: duration}}, "")
			}
			f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 4 * units.Megawatt}}, "")
			if test.earlierPower > 0 {
				placeCall(test.earlierPower, time.Minute)
			}
			f.advanceTime(12 * time.Second)
			f.setCut(testRegionSize, true)
			f.advanceTime(test.silence)
			if test.losesRecords {
				clear(f.Contacts.Records[:testRegionSize])
				f.outbox = testOutbox{}
				f.electLeader()
				f.advanceTime(time.Second)
			}
			f.assertOutcome(fleet.Change{CancelOrder: 1}, "")
			placeCall(units.Megawatt, lease.ContactDuration)
			f.advanceTime(3 * time.Second)
			for index := range testRegionSize { // Their controllers are frozen.
				f.sites[index].status.Power = 0
			}
			f.assertPower(len(f.sites), units.Megawatt+test.earlierPower)
		})
	}
}

// The site still counts as reachable when the call is placed, and only the contact check shows its silence (E5).
func TestCallSpendsNoShareOfASiteThatHasJustFallenSilent(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(3 * time.Second)
	share := m.State.Ledger.Rows[0].Granted
	m.setRegionCut(0, true)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
	m.runFor(10 * time.Second)
	require.Positive(t, call.Released)
	require.Equal(t, share, m.State.Ledger.Rows[0].Granted, "share of the silent site")
}
