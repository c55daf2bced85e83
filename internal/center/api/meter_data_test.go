package api_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestMeterDataFollowsTheRequestedSites(t *testing.T) {
	_, operator := startFleet(t, 3)
	list, err := operator.ListMeterData(t.Context(), []string{"site-2", "site-0"}, "")
	require.NoError(t, err)
	lifetime := client.Energy(apitest.StoredEnergy)
	expected := client.MeterData{SiteID: "site-2", Lifetime: lifetime, Runs: []client.MeterRun{{
		BootID: math.MaxUint64, FirstSequence: 7,
		Charge: []client.WattHours{321_000}, Charged: []client.WattHours{0}, Discharged: []client.WattHours{0},
	}}}
	require.Len(t, list.Sites, 2)
	require.Equal(t, expected, list.Sites[0])
	require.Equal(t, "site-0", list.Sites[1].SiteID)

	_, err = operator.ListMeterData(t.Context(), []string{"site-0", "absent"}, "")
	require.ErrorContains(t, err, "absent")
	_, err = operator.ListMeterData(t.Context(), []string{"site-0", "site-1"}, "token")
	require.ErrorContains(t, err, "page_token requires 1 site")
	_, err = operator.ListMeterData(t.Context(), nil, "")
	require.ErrorContains(t, err, "site")
}

func TestMeterRunEndsAtEveryDiscontinuity(t *testing.T) {
	var readings []telemetry.Reading
	for _, reading := range []wire.Reading{
		{BootID: 1, Sequence: 1}, {BootID: 1, Sequence: 2},
		{BootID: 1, Sequence: 2},                // a duplicate
		{BootID: 1, Sequence: 4},                // a gap
		{BootID: 1, Sequence: 5, MeterEpoch: 1}, // a new meter
		{BootID: 2, Sequence: 6, MeterEpoch: 1}, // a new boot
	} {
		readings = append(readings, telemetry.Reading{Reading: reading})
	}
	var firstSequences []uint64
	for _, run := range api.GroupMeterRuns(readings) {
		firstSequences = append(firstSequences, run.FirstSequence)
	}
	require.Equal(t, []uint64{1, 2, 4, 5, 6}, firstSequences)
}
