package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestSiteIsDrainingUntilItReportsARest(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	requireValue(f.operator.SetSiteService(t.Context(), "site-0", false))(t)
	f.runSeconds(1)
	for limit, cause := range map[wire.Limit]client.DrainCause{
		wire.LimitRecharge: client.DrainOldRelease, wire.LimitStopping: client.DrainNotAtRest, wire.LimitStopped: "",
	} {
		expected := client.ConditionDraining
		if cause == "" {
			expected = client.ConditionOutOfService
		}
		f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Limit = limit })
		sites := requireValue(f.operator.ListSites(t.Context(), client.SiteQuery{Condition: expected}))(t).Sites
		require.Len(t, sites, 1)
		require.Equal(t, []client.SiteCondition{expected}, sites[0].Conditions)
		require.EqualValues(t, expected, sites[0].Service)
		require.Equal(t, cause, sites[0].DrainCause)
	}
}

func TestStoppedSiteRaisesAlarmsForItsChargeAndItsPower(t *testing.T) {
	f := startAlarmFixture(t)
	f.runSeconds(1)
	requireValue(f.operator.SetSiteService(t.Context(), "site-0", false))(t)
	listAlarms := func(charge units.WattHours, power units.Watts, limit wire.Limit) string {
		for range 12 {
			f.cluster.ReportSite(0, charge, power)
			f.cluster.ReportSite(1, 400_000, 0)
			f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Limit = limit })
			for _, recorder := range f.cluster.AlarmRecorders {
				require.NoError(t, recorder.SaveTransitions(t.Context()))
			}
			f.cluster.AdvanceTime(time.Second)
		}
		return fmt.Sprint(f.listActive())
	}
	require.NotContains(t, listAlarms(400_000, 0, wire.LimitStopped), "stopped_site")
	require.Contains(t, listAlarms(1_000, 0, wire.LimitStopped), "stopped_site_below_floor")
	require.Contains(t, listAlarms(400_000, -20_000, wire.LimitStopping), "stopped_site_running")
}
