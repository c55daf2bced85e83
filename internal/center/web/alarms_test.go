package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func TestAlarmHistoryShowsHowASplitGrew(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	for _, silentCount := range []units.SiteIndex{0, 9, 20} {
		f.cluster.AdvanceTime(12 * time.Second)
		for site := silentCount; site < 60; site++ {
			f.cluster.ReportSite(site, 400_000, 0)
		}
		require.NoError(t, f.cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
	}
	f.signIn(1, "/alarms", f.cluster.ReadOnlyToken)
	f.WaitForText("History .* Split 9 of 60 sites [^A-Z]* 2027-07-14 16:00:36: 20 of 60 sites")
}

func TestHeldClockStepIsShownAndAccepted(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.cluster.UpdateView(func(view *round.View) { view.HeldStep = 3 * time.Hour })
	f.signIn(1, "/alarms", f.cluster.Profile.Token)
	f.WaitForText("Calendar time is 2027-07-14 16:00:00 UTC, and the clocks of most voters show 2027-07-14 19:00:00")
	f.confirmChange("Accept the step", "Move calendar time forward by 3 h Enforced")
}
