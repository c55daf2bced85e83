// Package audit produces the records of the audit log.
package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/auditlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/storage/recordstore"
)

// maxTextLength bounds each free-text field of a record, in characters.
const maxTextLength = 1000

// sanitizeText shortens text and replaces the characters that a terminal would interpret.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, fmt.Sprintf("%.*s", maxTextLength, text))
}

func encodeRecord(record client.AuditRecord, source, sequence uint64, part uint32) recordstore.Item {
	record.Time = record.Time.Truncate(time.Millisecond).UTC()
	texts := []*string{&record.Operation, &record.SiteID, &record.Detail, &record.Previous, &record.Reason, &record.Key}
	for _, text := range texts {
		*text = sanitizeText(*text)
	}
	value, _ := json.Marshal(record) // Only a year after 9999 fails.
	return recordstore.Item{Key: recordstore.NewKey(record.Time.UnixMilli(), source, sequence, part), Value: value}
}

// ConvertChange returns one record for each site that a change names, or else one record.
// Every replica derives the same keys, so a new leader can save them again.
func ConvertChange(decided auditlog.DecidedChange[fleet.Result]) []recordstore.Item {
	var change fleet.Change
	_ = json.Unmarshal(decided.ChangeJSON, &change) // The outbox encoded it.
	result, siteRefusals := decided.Result, map[string]*fleet.Refusal{}
	for _, refusal := range result.SiteRefusals {
		siteRefusals[refusal.Site] = &refusal
	}
	var records []recordstore.Item
	previous := describePrevious(decided.PreviousJSON)
	describeChange(&change, result, func(siteID, detail string) {
		record := client.AuditRecord{
			Time:      time.UnixMilli(int64(result.Time)),
			Actor:     change.Actor,
			Operation: string(result.Operation),
			SiteID:    siteID,
			Detail:    detail,
			Outcome:   client.OutcomeSaved,
			Key:       change.Key,
			Version:   client.Version(result.Version),
			Previous:  previous[siteID],
		}
		if record.Operation == "" {
			record.Operation = "reuse_idempotency_key"
		}
		for _, refusal := range []*fleet.Refusal{result.Refusal, siteRefusals[siteID]} {
			if refusal != nil {
				record.Outcome = client.OutcomeRefused
				record.Code, record.Reason = client.Code(refusal.Code), refusal.Reason
			}
		}
		records = append(records, encodeRecord(record, result.Version.Epoch, decided.Sequence, uint32(len(records))))
	})
	return records
}

// describePrevious returns the previous values by site ID. The empty ID has the distinct values of all sites.
func describePrevious(previousJSON []byte) map[string]string {
	var changes []fleet.Change
	_ = json.Unmarshal(previousJSON, &changes) // It is empty for a change without previous values.
	details := map[string]string{}
	for _, change := range changes {
		result := &fleet.Result{Order: change.CancelOrder, Call: change.EndCall}
		describeChange(&change, result, func(siteID, detail string) {
			details[siteID] = detail
		})
	}
	details[""] = strings.Join(slices.Compact(slices.Sorted(maps.Values(details))), " or ")
	return details
}
