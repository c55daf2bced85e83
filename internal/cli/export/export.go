// Package export writes the stored readings of many sites to one file.
package export

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/client"
)

const (
	// maxWindow is the longest period of one request.
	maxWindow = 24 * time.Hour
	// prefetchCount is the number of requests that run while the rows of an earlier one are written.
	prefetchCount = 2
)

// Source is the part of client.Client that an export uses.
type Source interface {
	ExportReadings(ctx context.Context, export client.ReadingExportRequest, destination io.Writer) error
}

// ListRequests divides the period and the sites among requests that skip the readings of cursor.
func ListRequests(siteIDs []string, from, to time.Time, cursor *Cursor) (requests []client.ReadingExportRequest) {
	for start := from; start.Before(to); start = start.Add(maxWindow) {
		length := min(to.Sub(start), maxWindow)
		for batch := range slices.Chunk(siteIDs, int(min(client.MaxExportSiteTime/length, client.MaxExportSiteCount))) {
			request := client.ReadingExportRequest{From: start, To: start.Add(length)}
			for _, id := range batch {
				skipped := cursor.listRanges(id, request.From, request.To)
				request.Sites = append(request.Sites, client.ExportSite{SiteID: id, Skip: skipped})
			}
			requests = append(requests, request)
		}
	}
	return requests
}

// VisitRows passes the rows of each request to visit, in the order of the requests.
func VisitRows(
	ctx context.Context,
	source Source,
	requests []client.ReadingExportRequest,
	visit func([]client.ExportedReading) error,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	results := make(chan chan []client.ExportedReading, prefetchCount)
	tasks.Go(func() error {
		defer close(results)
		for _, request := range requests {
			result := make(chan []client.ExportedReading, 1)
			select {
			case results <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
			tasks.Go(func() error {
				rows, err := fetchRows(ctx, source, request)
				if err == nil {
					result <- rows
				}
				return err
			})
		}
		return nil
	})
	tasks.Go(func() error {
		for result := range results {
			select {
			case rows := <-result:
				if err := visit(rows); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return tasks.Wait()
}

// fetchRows repeats a failed request once, so that the loss of a node does not end a long export.
func fetchRows(
	ctx context.Context,
	source Source,
	request client.ReadingExportRequest,
) ([]client.ExportedReading, error) {
	var body bytes.Buffer
	if source.ExportReadings(ctx, request, &body) != nil {
		body.Reset()
		if err := source.ExportReadings(ctx, request, &body); err != nil {
			return nil, err
		}
	}
	return parquet.Read[client.ExportedReading](bytes.NewReader(body.Bytes()), int64(body.Len()))
}
