package api

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"zephra.example/zephra/internal/storage/recordstore"
)

// maxScanCount bounds the records that one page examines.
const maxScanCount = 250_000

// RecordQuery is the query parameters of a page of JSON records, newest first.
type RecordQuery struct {
	Period
	Search    string `query:"search" maxLength:"200" doc:"Substring of any value, in any case. Spaces match underscores."`
	Limit     int    `query:"limit" default:"100" minimum:"1" maximum:"10000"`
	PageToken string `query:"page_token" pattern:"^[0-7][0-9a-f]{55}$"`

	// matchesSite, unless nil, is a further condition on each encoded record.
	matchesSite func(encoded []byte) bool
}

// recordFilter examines encoded records, which is several times faster than decoding them. It ignores case.
type recordFilter struct {
	// search is the text as typed, and identifier has underscores for its spaces, as in the name of an alarm.
	search, identifier []byte
	// fields are names with their values. Quotes inside JSON strings are escaped, so only a field can match one.
	fields [][]byte
}

func encodeLowerCase(text string) []byte {
	encoded, _ := json.Marshal(text) // Encoding a string cannot fail.
	return bytes.ToLower(encoded[1 : len(encoded)-1])
}

func newRecordFilter(search string, fields map[string]string) recordFilter {
	filter := recordFilter{search: encodeLowerCase(search)}
	filter.identifier = bytes.ReplaceAll(filter.search, []byte(" "), []byte("_"))
	for name, value := range fields {
		if value != "" {
			filter.fields = append(filter.fields, fmt.Appendf(nil, `%q:"%s"`, name, encodeLowerCase(value)))
		}
	}
	return filter
}

func (f recordFilter) matchesRecord(encoded []byte) bool {
	encoded = bytes.ToLower(encoded)
	for _, field := range f.fields {
		if !bytes.Contains(encoded, field) {
			return false
		}
	}
	return len(f.search) == 0 || containsInValue(encoded, f.search) ||
		!bytes.Equal(f.identifier, f.search) && containsInValue(encoded, f.identifier)
}

// containsInValue reports whether text occurs in the JSON object encoded, other than in the name of a field.
func containsInValue(encoded, text []byte) bool {
	for {
		_, rest, isFound := bytes.Cut(encoded, text)
		if !isFound || !bytes.HasPrefix(bytes.TrimLeft(rest, "abcdefghijklmnopqrstuvwxyz_"), []byte(`":`)) {
			return isFound
		}
		encoded = rest
	}
}

// readRecordPage returns the records that match query and have each non-empty value of fields.
func readRecordPage[Record any](
	ctx context.Context, reader recordstore.Reader, kind recordstore.Kind, query *RecordQuery, fields map[string]string,
) (records []Record, nextPageToken string, err error) {
	period, err := query.resolveRange()
	if err != nil {
		return nil, "", err
	}
	from, to := recordstore.NewKey(period.FromUnixMilli, 0, 0, 0), recordstore.NewKey(period.ToUnixMilli, 0, 0, 0)
	if token, _ := hex.DecodeString(query.PageToken); len(token) == len(to) && bytes.Compare(token, to[:]) < 0 {
		to = recordstore.Key(token)
	}
	records = []Record{}
	filter, scanCount, previousKey := newRecordFilter(query.Search, fields), 0, to
	scanErr := reader.ScanRecords(ctx, kind, from, to, func(stored recordstore.Item) bool {
		if len(records) == query.Limit || scanCount == maxScanCount {
			nextPageToken = hex.EncodeToString(previousKey[:])
			return false
		}
		scanCount++
		previousKey = stored.Key
		if filter.matchesRecord(stored.Value) && (query.matchesSite == nil || query.matchesSite(stored.Value)) {
			var record Record
			err = json.Unmarshal(stored.Value, &record)
			records = append(records, record)
		}
		return err == nil
	})
	if scanErr != nil {
		return nil, "", convertBackendError(scanErr)
	}
	return records, nextPageToken, err
}
