package settlement

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// MonthLayout is the time layout of a month's name.
	MonthLayout = planner.MonthLayout
	// pagedVersion is the version of a month record with Pages.
	pagedVersion = 2
	// monthRecordPartSize is below the largest size of a record.
	monthRecordPartSize = 32 << 10
)

// MonthRecord holds all that a closed month freezes. It is stored as compressed JSON, and is immutable.
type MonthRecord struct {
	Version int
	Lines   []Line
	// Pages holds the lines of a month that has more than one report can read, in place of Lines.
	Pages    []LinePage `json:",omitempty"`
	Earnings client.EarningsReport
	// TimeZones holds the time zone of each site of Earnings by its ID. Records of earlier releases have none.
	TimeZones map[string]string `json:",omitempty"`
	// Sites is zero in the records of earlier releases.
	Sites ClosedSites `json:",omitzero"`

	digest string
}

// LinePage refers to a further MonthRecord, which has only Lines.
type LinePage struct {
	// Period covers the intervals of those lines.
	Period
	Digest string
}

// GetMonthPeriod returns the month in UTC that has the year and month of at.
func GetMonthPeriod(at time.Time) Period {
	start := time.Date(at.Year(), at.Month(), 1, 0, 0, 0, 0, time.UTC)
	return Period{fleet.UnixMilli(start.UnixMilli()), fleet.UnixMilli(start.AddDate(0, 1, 0).UnixMilli())}
}

// GetClosedPeriod returns the month of closure in UTC.
func GetClosedPeriod(closure commercial.MonthClosure) Period {
	month, _ := time.Parse(MonthLayout, closure.Month) // The API has validated the month.
	return GetMonthPeriod(month)
}

// describeGap names the first readings or price that lines lack. It is empty if none is missing.
func describeGap(inputs *Inputs, lines []Line) string {
	for index := range lines {
		line := &lines[index]
		if line.isComplete() && !line.Amounts.LacksPrice {
			continue
		}
		missing := "a price"
		if !line.isComplete() {
			missing = "readings"
		}
		return fmt.Sprintf(
			"%s lacks %s at %s",
			inputs.formatName(&line.Trade),
			missing,
			line.Spans[0].Start.FormatRFC3339(),
		)
	}
	return ""
}

// buildPartKey includes the digest, so that concurrent attempts to close a month do not overwrite each other.
func buildPartKey(closure commercial.MonthClosure, part uint32) recordstore.Key {
	attempt := crc64.Checksum([]byte(closure.Digest), crc64.MakeTable(crc64.ECMA))
	return recordstore.NewKey(int64(GetClosedPeriod(closure).Start), attempt, 0, part)
}

func computeDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// SaveMonthRecord stores a month record on a majority.
// It takes effect once the control log has saved the returned closure.
func (s *Service) SaveMonthRecord(
	ctx context.Context,
	month string,
	monthRecord MonthRecord,
) (commercial.MonthClosure, error) {
	monthRecord.Version = formatVersion
	if len(monthRecord.Pages) > 0 {
		monthRecord.Version = pagedVersion
	}
	var data bytes.Buffer
	writer := gzip.NewWriter(&data)
	if err := errors.Join(json.NewEncoder(writer).Encode(monthRecord), writer.Close()); err != nil {
		return commercial.MonthClosure{}, err
	}
	closure := commercial.MonthClosure{Month: month, Digest: computeDigest(data.Bytes())}
	var items []recordstore.Item
	for part := range slices.Chunk(data.Bytes(), monthRecordPartSize) {
		items = append(items, recordstore.Item{Key: buildPartKey(closure, uint32(len(items))), Value: part})
	}
	return closure, s.records.SaveRecords(ctx, recordstore.MonthRecord, items)
}

// LoadMonthRecord returns the month record of closure, which the caller must not modify.
func (s *Service) LoadMonthRecord(ctx context.Context, closure commercial.MonthClosure) (*MonthRecord, error) {
	if cached := s.newestMonthRecord.Load(); cached != nil && cached.digest == closure.Digest {
		return cached, nil
	}
	var parts [][]byte
	from, to := buildPartKey(closure, 0), buildPartKey(closure, math.MaxUint32)
	err := s.records.ScanRecords(ctx, recordstore.MonthRecord, from, to, func(item recordstore.Item) bool {
		parts = append(parts, slices.Clone(item.Value))
		return true
	})
	if err != nil {
		return nil, err
	}
	slices.Reverse(parts)
	monthRecord, err := decodeMonthRecord(slices.Concat(parts...), closure.Digest)
	if err != nil {
		return nil, fmt.Errorf("%w: month %s: %w", ErrUnreadable, closure.Month, err)
	}
	s.newestMonthRecord.Store(monthRecord)
	return monthRecord, nil
}

// LoadTimeZones returns MonthRecord.TimeZones, or nil for a month that is open or unreadable.
// The caller must not modify the result.
func (s *Service) LoadTimeZones(ctx context.Context, months commercial.ClosedMonths, month time.Time,
) (map[string]string, error) {
	closed := months.Find(month.Format(MonthLayout))
	if closed == nil {
		return nil, nil
	}
	if zones, exists := s.timeZones.Load(closed.Digest); exists {
		return zones.(map[string]string), nil
	}
	monthRecord, err := s.LoadMonthRecord(ctx, closed.MonthClosure)
	if errors.Is(err, ErrUnreadable) {
		return nil, nil // Its own reports show that error, which must not block the later months.
	} else if err != nil {
		return nil, err
	}
	s.timeZones.Store(closed.Digest, monthRecord.TimeZones)
	return monthRecord.TimeZones, nil
}

// ErrUnreadable means that the stored month record of a closed month is missing, damaged or of a newer version.
var ErrUnreadable = errors.New("the stored month record is unreadable")

func decodeMonthRecord(data []byte, expectedDigest string) (*MonthRecord, error) {
	monthRecord := &MonthRecord{digest: computeDigest(data)}
	if monthRecord.digest != expectedDigest {
		return nil, fmt.Errorf(
			"its %d bytes have SHA-256 %s, expected %s",
			len(data),
			monthRecord.digest,
			expectedDigest,
		)
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		err = json.NewDecoder(reader).Decode(monthRecord)
	}
	if err == nil && monthRecord.Version != formatVersion && monthRecord.Version != pagedVersion {
		err = fmt.Errorf("its version is %d, expected at most %d", monthRecord.Version, pagedVersion)
	}
	return monthRecord, err
}

// listClosedLines takes a period within one closed month.
func (s *Service) listClosedLines(ctx context.Context, inputs *Inputs, period Period) ([]Line, error) {
	closed := inputs.ClosedMonths.Find(period.Start.Time().Format(MonthLayout))
	monthRecord, err := s.LoadMonthRecord(ctx, closed.MonthClosure)
	if err != nil {
		return nil, err
	}
	isOutside := func(line Line) bool { return line.getExtent().intersect(period).isEmpty() }
	lines := slices.DeleteFunc(slices.Clone(monthRecord.Lines), isOutside)
	for _, page := range monthRecord.Pages {
		if page.intersect(period).isEmpty() {
			continue
		}
		loaded, err := s.LoadMonthRecord(ctx, commercial.MonthClosure{Month: closed.Month, Digest: page.Digest})
		if err != nil {
			return nil, err
		}
		lines = append(lines, slices.DeleteFunc(slices.Clone(loaded.Lines), isOutside)...)
		if len(lines) > s.maxLineCount {
			return nil, ErrTooLarge
		}
	}
	return lines, nil
}
