package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/parquet-go/parquet-go"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	exportPath       = "/v1/readings.parquet"
	exportOperation  = "export-readings"
	parquetMediaType = "application/vnd.apache.parquet"
	// exportSlotCount bounds the exports that a node encodes at once. Each takes one core.
	exportSlotCount = 2
)

func (s *Server) registerExport(api huma.API) {
	huma.Register(api, huma.Operation{
		Method: http.MethodPost, Path: exportPath, OperationID: exportOperation,
		Summary: "Stored readings of many sites, as Parquet", MaxBodyBytes: -1, BodyReadTimeout: -1,
	}, s.exportReadings)
}

// routeExport leaves no audit record, because an export is a read. Every voter has the readings.
func (s *Server) routeExport(request *http.Request, _ string, body []byte) ([]byte, *client.Error) {
	if s.node.IsGateway() {
		return s.routeToLeader(request, body)
	}
	return s.executeLocally(request, body)
}

func (s *Server) exportReadings(
	ctx context.Context, input *struct{ Body client.ReadingExportRequest },
) (*fileOutput, error) {
	export := &input.Body
	period, err := Period{export.From, export.To}.resolveRange()
	if err != nil {
		return nil, err
	}
	length := export.To.Sub(export.From)
	if export.To.IsZero() || length > client.MaxExportSiteTime/time.Duration(len(export.Sites)) {
		return nil, newFinalRefusal(
			client.CodeInvalid,
			"from and to span %v for each of %d sites, and the limit is %v in all",
			length,
			len(export.Sites),
			client.MaxExportSiteTime,
		)
	}
	indexes, err := readAppliedView(s.backend, func(view *round.View) (indexes []units.SiteIndex, _ error) {
		for _, site := range export.Sites {
			index, err := (&SitePath{SiteID: site.SiteID}).findSite(view)
			if err != nil {
				return nil, err
			}
			indexes = append(indexes, index)
		}
		return indexes, nil
	})
	if err != nil {
		return nil, err
	}
	slots := s.reads.getSlots(readQueue{operationID: exportOperation}, exportSlotCount)
	if slots.Acquire(ctx, 1) != nil {
		return nil, newRefusal(
			client.CodeOverloaded,
			"the request waited too long behind other exports; send fewer at once",
		)
	}
	defer slots.Release(1)
	var body bytes.Buffer
	if err := s.writeReadings(ctx, &body, export.Sites, indexes, period); err != nil {
		return nil, convertBackendError(err)
	}
	return &fileOutput{ContentType: parquetMediaType, Body: body.Bytes()}, nil
}

func (s *Server) writeReadings(
	ctx context.Context,
	output io.Writer,
	sites []client.ExportSite,
	indexes []units.SiteIndex,
	period telemetry.TimeRange,
) error {
	writer := parquet.NewGenericWriter[client.ExportedReading](output, parquet.Compression(&parquet.Zstd))
	queries, skipped := make([]telemetry.ReadingQuery, len(sites)), make([]readingSet, len(sites))
	for number, site := range sites {
		queries[number] = telemetry.ReadingQuery{Site: indexes[number], Range: period, Limit: telemetry.MaxPageSize}
		skipped[number] = newReadingSet(site.Skip)
	}
	var rows []client.ExportedReading
	copiedSites := s.reports.ListCopiedSites()
	err := s.telemetry.VisitAllPages(ctx, queries, func(number int, page telemetry.ReadingPage) error {
		if _, isCopied := slices.BinarySearch(copiedSites, indexes[number]); isCopied {
			return nil
		}
		rows = rows[:0]
		for index := range page.Readings {
			if reading := &page.Readings[index]; !skipped[number].contains(uint64(reading.BootID), reading.Sequence) {
				rows = append(rows, presenter.ConvertExportedReading(sites[number].SiteID, reading))
			}
		}
		_, err := writer.Write(rows)
		return err
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

// readingSet holds ranges in ascending order of their boot and start. Within a boot, their ends ascend too.
type readingSet []client.SequenceRange

func compareRangeStarts(a, b client.SequenceRange) int {
	return cmp.Or(cmp.Compare(a.BootID, b.BootID), cmp.Compare(a.First, b.First))
}

// newReadingSet modifies ranges.
func newReadingSet(ranges []client.SequenceRange) readingSet {
	slices.SortFunc(ranges, func(a, b client.SequenceRange) int {
		return cmp.Or(compareRangeStarts(a, b), cmp.Compare(b.Last, a.Last))
	})
	for index := 1; index < len(ranges); index++ {
		if ranges[index].BootID == ranges[index-1].BootID {
			ranges[index].Last = max(ranges[index].Last, ranges[index-1].Last)
		}
	}
	return ranges
}

func (s readingSet) contains(bootID, sequence uint64) bool {
	index, isStart := slices.BinarySearchFunc(
		s,
		client.SequenceRange{BootID: bootID, First: sequence},
		compareRangeStarts,
	)
	if !isStart {
		index--
	}
	return index >= 0 && s[index].BootID == bootID && sequence <= s[index].Last
}
