package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

var startTime = time.Date(2027, 7, 14, 0, 0, 0, 0, time.UTC)

func TestRequestsCoverEachSiteAndTimeOnceWithinTheLimits(t *testing.T) {
	siteIDs := make([]string, 2_500)
	for index := range siteIDs {
		siteIDs[index] = fmt.Sprint("site-", index)
	}
	for _, length := range []time.Duration{time.Second, time.Hour, 49 * time.Hour} {
		ends := map[string]time.Time{}
		for _, request := range ListRequests(siteIDs, startTime, startTime.Add(length), NewCursor()) {
			require.LessOrEqual(t, len(request.Sites), client.MaxExportSiteCount)
			require.LessOrEqual(
				t,
				request.To.Sub(request.From)*time.Duration(len(request.Sites)),
				client.MaxExportSiteTime,
			)
			for _, site := range request.Sites {
				if _, exists := ends[site.SiteID]; !exists {
					ends[site.SiteID] = startTime
				}
				require.Equal(t, ends[site.SiteID], request.From)
				ends[site.SiteID] = request.To
			}
		}
		for _, id := range siteIDs {
			require.Equal(t, startTime.Add(length), ends[id])
		}
	}
}

func createRows(siteID string, bootID uint64, sequences ...uint64) (rows []client.ExportedReading) {
	for _, sequence := range sequences {
		at := startTime.Add(time.Duration(sequence) * time.Minute)
		rows = append(
			rows,
			client.ExportedReading{SiteID: siteID, BootID: bootID, Sequence: sequence, UnixMilli: at.UnixMilli()},
		)
	}
	return rows
}

func TestCursorLeavesAGapOpenUntilItsBacklogIsExported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor.json")
	listSkipped := func(from time.Duration, rows []client.ExportedReading) []client.SequenceRange {
		cursor, err := LoadCursor(path)
		require.NoError(t, err)
		cursor.AddRows(rows)
		require.NoError(t, cursor.Save(path))
		return ListRequests([]string{"a"}, startTime.Add(from), startTime.Add(time.Hour), cursor)[0].Sites[0].Skip
	}
	const bootID = 1 << 63
	require.Equal(t,
		[]client.SequenceRange{{BootID: bootID, First: 1, Last: 2}, {BootID: bootID, First: 5, Last: 6}},
		listSkipped(0, slices.Concat(createRows("a", bootID, 1, 2, 6, 5), createRows("b", bootID, 3))))
	require.Equal(t, []client.SequenceRange{{BootID: bootID, First: 5, Last: 6}}, listSkipped(6*time.Minute, nil))
	require.Equal(t,
		[]client.SequenceRange{{BootID: 2, First: 7, Last: 7}, {BootID: bootID, First: 1, Last: 6}},
		listSkipped(0, slices.Concat(createRows("a", bootID, 3, 4), createRows("a", 2, 7))))
}

func TestAnotherFileIsNoCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "site.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1}`), 0o600))
	_, err := LoadCursor(path)
	require.ErrorContains(t, err, "is not an export's cursor")
}

// interruptedSource answers with one reading of the first site. It interrupts the first failureCount answers for b.
type interruptedSource struct{ failureCount atomic.Int64 }

func (s *interruptedSource) ExportReadings(
	_ context.Context,
	request client.ReadingExportRequest,
	body io.Writer,
) error {
	writer := NewParquetWriter(body)
	_, err := writer.Write(createRows(request.Sites[0].SiteID, 1, 1))
	if err = errors.Join(err, writer.Close()); request.Sites[0].SiteID == "b" && s.failureCount.Add(-1) >= 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

func TestRowsArriveInOrderThroughOneInterruption(t *testing.T) {
	var requests []client.ReadingExportRequest
	expected := []string{"a", "b", "c", "d", "e", "f"}
	for _, id := range expected {
		requests = append(requests, client.ReadingExportRequest{Sites: []client.ExportSite{{SiteID: id}}})
	}
	var source interruptedSource
	var actual []string
	visit := func(rows []client.ExportedReading) error {
		for _, row := range rows {
			actual = append(actual, row.SiteID)
		}
		return nil
	}
	source.failureCount.Store(1)
	require.NoError(t, VisitRows(t.Context(), &source, requests, visit))
	require.Equal(t, expected, actual)
	source.failureCount.Store(2)
	require.ErrorIs(t, VisitRows(t.Context(), &source, requests, visit), io.ErrUnexpectedEOF)
}
