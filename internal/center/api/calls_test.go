package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

func TestShortCallWarnsOfThePowerOfSilentSites(t *testing.T) {
	const warning = "sites without contact state 0.050 MW"
	for duration, expectsWarning := range map[time.Duration]bool{30 * time.Second: true, time.Minute: false} {
		f := startAlarmFixture(t)
		f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
		f.cluster.ReportSite(0, 400_000, 50_000)
		f.cluster.UpdateView(func(view *round.View) {
			view.Records[0].Status.Statement.Power = lease.Timetable{Initial: 50_000}
		})
		f.cluster.AdvanceTime(10 * time.Second)
		f.cluster.ReportSite(1, 400_000, 0)
		change := requireValue(f.operator.PlaceStandbyCall(t.Context(), client.StandbyCallRequest{
			Power: 100_000, DurationMS: duration.Milliseconds(),
		}))(t)
		warnings := strings.Join(change.Warnings, "\n")
		require.Equal(t, expectsWarning, strings.Contains(warnings, warning), "call of %s: %s", duration, warnings)
	}
}
