package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/simulation/deployment"
)

func TestReadBackWaitsForALiveStatusAndItsReadings(t *testing.T) {
	cluster := apitest.StartCluster(t)
	operator := cluster.NewClient(t, 1)
	spec := client.SiteSpec{ID: "north-0", Region: "north", Capacity: 1_000_000, RatedPower: 250_000}
	_, err := operator.AddSites(t.Context(), []client.SiteSpec{spec})
	require.NoError(t, err)
	listed, err := operator.GetSite(t.Context(), spec.ID)
	require.NoError(t, err)
	reader := readBack{voters: []*deployment.Node{{Client: operator}}}
	sites := []client.Site{listed}
	require.NoError(t, reader.readMissingStatuses(t.Context(), sites))
	require.ErrorContains(t, reader.checkDrained(&sites[0], nil), "has no live status")

	cluster.ReportSite(0, 500_000, 0)
	cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Anchor.Sequence = 2 })
	require.NoError(t, reader.readMissingStatuses(t.Context(), sites))
	// A status that is newer than the stored readings must not count against them.
	cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Anchor.Sequence = 3 })
	require.ErrorContains(t, reader.checkDrained(&sites[0], nil), "0 of the 2 readings")
	stored := client.MeterRun{BootID: sites[0].Reading.BootID, FirstSequence: 1, Charge: make([]client.WattHours, 2)}
	require.NoError(t, reader.checkDrained(&sites[0], []client.MeterRun{stored}))
}
