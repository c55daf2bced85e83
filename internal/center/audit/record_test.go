package audit

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/auditlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

func convertToRecords(t *testing.T, change fleet.Change, result fleet.Result) (records []client.AuditRecord) {
	encoded, err := json.Marshal(change)
	require.NoError(t, err)
	keys := map[recordstore.Key]bool{}
	for _, item := range ConvertChange(auditlog.DecidedChange[fleet.Result]{ChangeJSON: encoded, Result: &result}) {
		var record client.AuditRecord
		require.NoError(t, json.Unmarshal(item.Value, &record))
		require.LessOrEqual(t, len(item.Value), recordstore.MaxValueSize)
		require.False(t, keys[item.Key])
		records, keys[item.Key] = append(records, record), true
	}
	return records
}

func createLongSchedule() (change fleet.Change, powers []string) {
	change.SetSchedule = &fleet.ScheduleRequest{}
	for index := range fleet.UnixMilli(2028) {
		interval := fleet.ScheduleInterval{Start: (index + 1) * 300_000, End: (index + 2) * 300_000}
		interval.Power = units.Watts(10_001 + index)
		change.SetSchedule.Intervals = append(change.SetSchedule.Intervals, interval)
		powers = append(powers, fmt.Sprint(int64(interval.Power)))
	}
	return change, powers
}

func TestRecordsOfASavedChangeHoldAllOfItsValues(t *testing.T) {
	change, powers := createLongSchedule()
	var detail string
	for _, record := range convertToRecords(t, change, fleet.Result{}) {
		detail += strings.TrimSuffix(strings.TrimPrefix(record.Detail, "(continued) "), " (continues)")
	}
	require.True(t, strings.HasSuffix(detail, "powers_w="+strings.Join(powers, ",")), "the powers")
}

func TestShortenedTextEndsWithAWholeValueAndAMark(t *testing.T) {
	change, _ := createLongSchedule()
	refusal := &fleet.Refusal{Reason: strings.Repeat("<é", 50_000)}
	records := convertToRecords(t, change, fleet.Result{Refusal: refusal})
	require.Len(t, records, 1)
	require.Regexp(t, `,\d{5}, \(truncated\)$`, records[0].Detail)
	require.Regexp(t, `^(<é)+<? \(truncated\)$`, records[0].Reason)
}
