package api_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

func TestKnownIssueExportWaitsForEachSite(t *testing.T) {
	const siteCount = 50
	cluster, operator := startFleet(t, siteCount)
	request := client.ReadingExportRequest{From: apitest.StartTime.Add(-time.Hour), To: apitest.StartTime}
	for index := range siteCount {
		request.Sites = append(request.Sites, client.ExportSite{SiteID: fmt.Sprint("site-", index)})
	}
	var body bytes.Buffer
	require.NoError(t, operator.ExportReadings(t.Context(), request, &body))
	rows, err := parquet.Read[client.ExportedReading](bytes.NewReader(body.Bytes()), int64(body.Len()))
	require.NoError(t, err)
	require.Len(t, rows, siteCount)
	require.Equal(t, "site-49", rows[49].SiteID)
	expectedfailure.Run(t, "Not equal", func(t require.TestingT) {
		require.EqualValues(t, 1, cluster.ReadingQueryCount.Load())
	})
}

func TestKnownIssueTimeoutBlamesThePresentMajority(t *testing.T) {
	cluster := apitest.StartCluster(t)
	cluster.InterceptSubmit = func(context.Context, units.NodeID) error { return context.DeadlineExceeded }
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := cluster.NewClient(t, 1).PlaceOrder(ctx, client.OrderRequest{})
	expectedfailure.Run(t, "should not contain", func(t require.TestingT) {
		require.NotContains(t, err.Error(), "majority")
		require.ErrorContains(t, err, "did not finish before its timeout")
	})
}
