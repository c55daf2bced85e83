package openadr_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestCallsFollowTheOfflineDurationOfTheirMapping(t *testing.T) {
	f := startFixture(t)
	index := slices.IndexFunc(f.Settings.Mappings, func(mapping client.OpenADRMapping) bool {
		return mapping.PayloadType == setpoint
	})
	f.Settings.Mappings[index].OfflineDurationMS = 600_000
	f.saveSettings()
	f.setValue("a", setpoint, 0, "PT1H", -5, 9)
	f.requireCallsAfter(0, "active 5kW 3600s")
	f.requireCallsAfter(time.Minute, "active 5kW 3600s")

	f.Settings.Mappings[index].OfflineDurationMS = 0
	f.saveSettings()
	f.requireCallsAfter(time.Minute, "active 5kW 3480s", "ended_early 5kW 3600s")
	list, err := f.operator.ListStandbyCalls(t.Context())
	require.NoError(t, err)
	require.Equal(t, []int64{0, 600_000}, []int64{list.Calls[0].OfflineDurationMS, list.Calls[1].OfflineDurationMS})

	f.Settings.Mappings[index].Action, f.Settings.Mappings[index].OfflineDurationMS = client.OpenADRIgnore, 600_000
	_, err = f.operator.SetOpenADR(t.Context(), f.Settings)
	require.ErrorContains(t, err, "only the action standby_call")
}
