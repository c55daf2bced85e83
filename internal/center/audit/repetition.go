package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/storage/recordstore"
)

// repetitionWindow covers a client's retries, and the difference between two leaders' calendar times.
const repetitionWindow = time.Minute

// FindRequest is NewRequest for a request without an idempotency key. If store has a recent record of the same actor,
// operation and body, the result has that record's keys, and isStored is set. A failed read finds none.
func FindRequest(
	ctx context.Context, store recordstore.Reader, record client.AuditRecord, body []byte,
) (_ Request, isStored bool) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", record.Actor, record.Operation, body))
	source, sequence := binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])
	getKey := func(at time.Time) recordstore.Key { return recordstore.NewKey(at.UnixMilli(), source, sequence, 0) }
	from, to := getKey(record.Time.Add(-repetitionWindow)), getKey(record.Time.Add(repetitionWindow))
	_ = store.ScanRecords(ctx, recordstore.Audit, from, to, func(item recordstore.Item) bool {
		var stored client.AuditRecord
		const timeSize = 8
		if [20]byte(item.Key[timeSize:]) == [20]byte(from[timeSize:]) && json.Unmarshal(item.Value, &stored) == nil {
			record.Time, record.Key, isStored = stored.Time, stored.Key, true
		}
		return !isStored
	})
	return Request{describeRequest(record, body), source, sequence}, isStored
}
