package alarming

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// alarmRecordVersion is the format of an archived alarm, an alarmRecord as JSON. It is a part of the key.
	alarmRecordVersion = 1
	// maxSiteMaskSize leaves room in a record for the messages. It covers 320,000 sites.
	maxSiteMaskSize = 40_000
)

// alarmRecord is an alarm in the history.
type alarmRecord struct {
	client.Alarm
	// SiteMask is alarmlog.Scope.SiteMask if SiteIDs omits some sites.
	SiteMask []byte `json:"site_mask,omitempty"`
}

func encodeAlarm(alarm alarmlog.Alarm) recordstore.Item {
	record := alarmRecord{Alarm: convertAlarm(alarm)}
	record.Revisions = presenter.ConvertAll(alarm.Revisions, func(revision alarmlog.Revision) client.AlarmRevision {
		return client.AlarmRevision{Time: revision.Time.Time(), Message: revision.Message}
	})
	if mask := alarm.Scope.SiteMask; len(record.SiteIDs) < record.SiteCount {
		record.SiteMask = mask[:min(len(mask), maxSiteMaskSize)]
	}
	value, _ := json.Marshal(record) // Only a year after 9999 fails.
	for length := recordstore.MaxValueSize; len(value) > recordstore.MaxValueSize && length > 0; {
		length = length * 3 / 4
		record.Message = shortenMessage(record.Message, length)
		for index := range record.Revisions {
			record.Revisions[index].Message = shortenMessage(record.Revisions[index].Message, length)
		}
		value, _ = json.Marshal(record)
	}
	key := recordstore.NewKey(int64(alarm.Start), alarmRecordVersion, uint64(alarm.ID), 0)
	return recordstore.Item{Key: key, Value: value}
}

// shortenMessage cuts a message after length characters, and marks the cut.
func shortenMessage(message string, length int) string {
	if utf8.RuneCountInString(message) <= length {
		return message
	}
	return fmt.Sprintf("%.*s…", length, message)
}

// historyReader returns each alarm as a client.Alarm that also lists its sites among searchedSites.
type historyReader struct {
	recordstore.Reader
	searchedSites []searchedSite
}

type searchedSite struct {
	index units.SiteIndex
	id    string
}

// OpenHistory returns a reader of the alarms in archive and those that only the control state holds. It reads the
// control state first, because an alarm leaves it only after the record store has it. An alarm's site IDs include some
// that contain search, if it has any.
func OpenHistory(backend controllog.Backend, archive recordstore.Reader, search string) recordstore.Reader {
	unarchived := presenter.ConvertAll(listUnarchivedAlarms(backend), encodeAlarm)
	reader := historyReader{Reader: recordstore.Overlay{Base: archive, Items: unarchived}}
	if search = strings.ToLower(search); search != "" {
		round.VisitSites(backend.ReadApplied, func(view *round.View, index units.SiteIndex) {
			if id := view.State.Sites[index].ID; strings.Contains(strings.ToLower(id), search) {
				reader.searchedSites = append(reader.searchedSites, searchedSite{index, id})
			}
		})
	}
	return reader
}

// ScanRecords implements recordstore.Reader.
func (r historyReader) ScanRecords(
	ctx context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	return r.Reader.ScanRecords(ctx, kind, from, to, func(item recordstore.Item) bool {
		var record alarmRecord
		if bytes.Contains(item.Value, []byte(`"site_mask":`)) && json.Unmarshal(item.Value, &record) == nil {
			r.addSearchedSites(&record)
			item.Value, _ = json.Marshal(record.Alarm) // It was decoded from JSON.
		}
		return visit(item)
	})
}

func (r historyReader) addSearchedSites(record *alarmRecord) {
	scope := alarmlog.Scope{SiteMask: record.SiteMask}
	for _, site := range r.searchedSites {
		if len(record.SiteIDs) >= 2*maxAlarmSiteCount {
			return
		}
		if scope.HasSiteIndex(site.index) && !slices.Contains(record.SiteIDs, site.id) {
			record.SiteIDs = append(record.SiteIDs, site.id)
		}
	}
}
