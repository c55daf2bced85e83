package export

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/atomicfile"
)

const cursorVersion = 1

// Cursor lists the readings that earlier exports have written. It names them by their identity (T1), so it is valid on
// every node, and after a recovery.
type Cursor struct {
	Version int                        `json:"version"`
	Sites   map[string][]exportedRange `json:"sites"`
}

// exportedRange also has the earliest and the latest timestamp of its readings.
type exportedRange struct {
	client.SequenceRange
	MinUnixMilli int64 `json:"min_unix_ms"`
	MaxUnixMilli int64 `json:"max_unix_ms"`
}

// NewCursor returns a cursor without readings.
func NewCursor() *Cursor { return &Cursor{Version: cursorVersion, Sites: map[string][]exportedRange{}} }

// LoadCursor returns NewCursor if no file is at path.
func LoadCursor(path string) (*Cursor, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return NewCursor(), nil
	} else if err != nil {
		return nil, err
	}
	var cursor Cursor
	if json.Unmarshal(data, &cursor) != nil || cursor.Version != cursorVersion || cursor.Sites == nil {
		return nil, fmt.Errorf("%s is not an export's cursor of version %d", path, cursorVersion)
	}
	return &cursor, nil
}

// Save replaces the file at path.
func (c *Cursor) Save(path string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, data)
}

// listRanges returns the ranges of a site that may have a reading in [from, to).
func (c *Cursor) listRanges(siteID string, from, to time.Time) (ranges []client.SequenceRange) {
	for _, exported := range c.Sites[siteID] {
		if exported.MinUnixMilli <= to.UnixMilli() && exported.MaxUnixMilli >= from.UnixMilli() {
			ranges = append(ranges, exported.SequenceRange)
		}
	}
	return ranges
}

// AddRows adds the rows of one request.
func (c *Cursor) AddRows(rows []client.ExportedReading) {
	for len(rows) > 0 {
		siteID := rows[0].SiteID
		ranges := c.Sites[siteID]
		for ; len(rows) > 0 && rows[0].SiteID == siteID; rows = rows[1:] {
			row := &rows[0]
			ranges = appendRange(ranges, exportedRange{
				client.SequenceRange{
					BootID: row.BootID,
					First:  row.Sequence,
					Last:   row.Sequence,
				},
				row.UnixMilli,
				row.UnixMilli,
			})
		}
		slices.SortFunc(ranges, func(a, b exportedRange) int {
			return cmp.Or(cmp.Compare(a.BootID, b.BootID), cmp.Compare(a.First, b.First))
		})
		var merged []exportedRange
		for _, next := range ranges {
			merged = appendRange(merged, next)
		}
		c.Sites[siteID] = merged
	}
}

// appendRange joins next with the last of ranges if it continues that.
func appendRange(ranges []exportedRange, next exportedRange) []exportedRange {
	if len(ranges) > 0 {
		if last := &ranges[len(ranges)-1]; last.BootID == next.BootID && last.Last+1 == next.First {
			last.Last = next.Last
			last.MinUnixMilli = min(last.MinUnixMilli, next.MinUnixMilli)
			last.MaxUnixMilli = max(last.MaxUnixMilli, next.MaxUnixMilli)
			return ranges
		}
	}
	return append(ranges, next)
}
