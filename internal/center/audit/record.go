// Package audit produces the records of the audit log.
package audit

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/auditlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// maxTextLength bounds each free-text field of a record, in bytes. With maxDetailLength it keeps a record within
	// recordstore.MaxValueSize, although JSON can expand a byte to six.
	maxTextLength = 1000
	// maxDetailLength is that bound for the values of a change, and for the previous ones.
	maxDetailLength = 3000
	continuedMark   = "(continued) "
	continuesMark   = " (continues)"
)

// cutText splits text within maxLength bytes, after the last whole value unless that wastes over half of them.
func cutText(text string, maxLength int) (head, rest string) {
	if len(text) <= maxLength {
		return text, ""
	}
	end := strings.LastIndexAny(text[:maxLength], " ,") + 1
	if end < maxLength/2 {
		for end = maxLength; end > maxLength-utf8.UTFMax && !utf8.RuneStart(text[end]); end-- {
		}
	}
	return text[:end], text[end:]
}

// splitDetail returns the details of as many records as detail needs.
func splitDetail(detail string) (parts []string) {
	for len(detail) > maxDetailLength {
		head, rest := cutText(detail, maxDetailLength-len(continuesMark))
		parts, detail = append(parts, head+continuesMark), continuedMark+rest
	}
	return append(parts, detail)
}

// sanitizeText shortens text to maxLength bytes and a mark, and replaces the characters that a terminal would interpret.
func sanitizeText(text string, maxLength int) string {
	if head, rest := cutText(text, maxLength); rest != "" {
		text = strings.TrimSuffix(head, " ") + " (truncated)"
	}
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, text)
}

func encodeRecord(record client.AuditRecord, source, sequence uint64, part uint32) recordstore.Item {
	record.Time = record.Time.Truncate(time.Millisecond).UTC()
	for _, text := range []*string{&record.Operation, &record.SiteID, &record.Reason, &record.Key} {
		*text = sanitizeText(*text, maxTextLength)
	}
	for _, text := range []*string{&record.Detail, &record.Previous} {
		*text = sanitizeText(*text, maxDetailLength)
	}
	value, _ := json.Marshal(record) // Only a year after 9999 fails.
	return recordstore.Item{Key: recordstore.NewKey(record.Time.UnixMilli(), source, sequence, part), Value: value}
}

// ConvertChange returns one record for each site that a change names, or else one record. The values of a
// saved change continue in further records.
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
		parts := []string{detail}
		if record.Outcome == client.OutcomeSaved {
			parts = splitDetail(detail)
		}
		for _, record.Detail = range parts {
			part := uint32(len(records))
			records = append(records, encodeRecord(record, result.Version.Epoch, decided.Sequence, part))
			record.Previous = ""
		}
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
