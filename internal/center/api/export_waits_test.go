package api_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
)

func TestExportWaitsOnceForAMajority(t *testing.T) {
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
	require.EqualValues(t, 1, cluster.ReadingQueryCount.Load())
}
