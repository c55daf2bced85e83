package api_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestExportOmitsALostSiteWhoseReadingsAreSavedAgain(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	request := client.ReadingExportRequest{From: apitest.StartTime.Add(-time.Hour), To: apitest.StartTime}
	cluster.UpdateView(func(view *round.View) {
		view.State.ReserveIdentifiers(fleet.UsedIdentifiers{SiteCount: 2})
		request.Sites = []client.ExportSite{{SiteID: view.State.Sites[1].ID}, {SiteID: "site-0"}}
	})
	var body bytes.Buffer
	require.NoError(t, operator.ExportReadings(t.Context(), request, &body))
	rows, err := parquet.Read[client.ExportedReading](bytes.NewReader(body.Bytes()), int64(body.Len()))
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Equal(t, "site-0", rows[0].SiteID)
}
