package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRecordOfAnEarlierBootIsNotCounted(t *testing.T) {
	const statedPower = 77 * units.Kilowatt
	for mode, expected := range map[wire.Mode]units.Watts{wire.ModeLeased: 0, wire.ModeHold: statedPower} {
		f := newTestFleet(t)
		f.setCut(1, true)
		f.now = f.now.Add(contact.Timeout)
		status := &f.Contacts.Records[0].Status
		status.Anchor.BootID++
		status.Mode, status.Statement.Power.Initial = mode, statedPower
		require.Equal(t, expected, f.GetView(f.getTime()).GetStatedPower(0, 0).Expected, "mode %v", mode)
	}
}

func TestRechargeOfARetiredSiteIsNotCounted(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.advanceTime(lease.ExpiryWait + lease.RenewalInterval)
	f.Contacts.Records[0] = contact.StatusRecord{}
	f.State.Sites[0].Statement = &fleet.SavedStatement{Power: -testRatedPower}
	require.Equal(t, -testRatedPower, f.GetView(f.getTime()).GetStatedPower(0, 0).Expected)
	f.assertOutcome(fleet.Change{RetireSite: "site-0"}, "")
	require.Zero(t, f.GetView(f.getTime()).GetStatedPower(0, 0).Expected)
}
