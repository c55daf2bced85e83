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

func TestTradeNamesTheSitesThatMayFollowATimetableThatARecoveryLost(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	var latestEnd time.Time
	f.cluster.UpdateView(func(view *round.View) {
		recoveredAt := view.Time.Truncate(time.Second)
		view.State.RecoveredAt, latestEnd = fleet.UnixMilli(recoveredAt.UnixMilli()), recoveredAt.Add(4*time.Hour)
		view.State.Ledger.Rows[1].AwaitsFloors = true
	})
	listWarnings := func() string {
		request := client.StandbyCallRequest{Power: 10_000, DurationMS: time.Minute.Milliseconds()}
		return strings.Join(requireValue(f.operator.PlaceStandbyCall(t.Context(), request))(t).Warnings, "\n")
	}
	require.Regexp(t, "(?m)^1 sites have had no contact since the recovery, .* until "+
		latestEnd.UTC().Format(time.RFC3339)+": site-1$", listWarnings())
	f.cluster.AdvanceTime(lease.MaxOfflineDuration)
	require.NotContains(t, listWarnings(), "since the recovery")
}
