package api_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/protocol/units"
)

func TestExportLeavesOutExactlyTheSkippedReadings(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	bootID, sequence := uint64(apitest.StoredReading.BootID), apitest.StoredReading.Sequence
	for _, test := range []struct {
		skip          []client.SequenceRange
		expectedCount int
	}{
		{nil, 1},
		{[]client.SequenceRange{{BootID: bootID, First: sequence, Last: sequence}}, 0},
		{[]client.SequenceRange{{BootID: bootID, First: sequence}, {BootID: bootID, Last: sequence + 5}}, 0},
		{[]client.SequenceRange{{BootID: bootID, First: sequence + 1, Last: 1 << 63}, {BootID: bootID, Last: sequence - 1}}, 1},
		{[]client.SequenceRange{{BootID: bootID - 1, Last: 1 << 63}, {BootID: bootID + 1, Last: 1 << 63}}, 1},
	} {
		for _, node := range []units.NodeID{2, apitest.GatewayID} {
			var body bytes.Buffer
			require.NoError(t, cluster.NewClient(t, node).ExportReadings(t.Context(), client.ReadingExportRequest{
				From: apitest.StartTime.Add(-time.Hour), To: apitest.StartTime,
				Sites: []client.ExportSite{{SiteID: "site-0", Skip: test.skip}},
			}, &body))
			rows, err := parquet.Read[client.ExportedReading](bytes.NewReader(body.Bytes()), int64(body.Len()))
			require.NoError(t, err)
			require.Len(t, rows, test.expectedCount, "skip %v at node %d", test.skip, node)
		}
	}
}

func TestExportRefusesAnUnknownSiteAndALongPeriod(t *testing.T) {
	_, operator := startFleet(t, 2)
	for expected, request := range map[string]client.ReadingExportRequest{
		`"absent"`: {To: apitest.StartTime.Add(time.Hour), Sites: []client.ExportSite{{SiteID: "absent"}}},
		"the limit is 500h": {
			To: apitest.StartTime.Add(251 * time.Hour), Sites: []client.ExportSite{{SiteID: "site-0"}, {SiteID: "site-1"}},
		},
	} {
		request.From = apitest.StartTime
		require.ErrorContains(t, operator.ExportReadings(t.Context(), request, &bytes.Buffer{}), expected)
	}
}
