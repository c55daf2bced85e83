package audit

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"sync"

	"golang.org/x/time/rate"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// maxQueueLength bounds the requests whose records a node has yet to save. Further ones are dropped.
	maxQueueLength = 10_000
	// refusalRate, in requests a second, and refusalBurst apply to each actor,
	// so that none can fill the queue or the disk.
	refusalRate  = 1
	refusalBurst = 200
)

// Queue holds the records of requests that the control log did not decide, until they are saved.
// Its zero value is ready for concurrent use.
type Queue struct {
	mutex sync.Mutex
	// records is keyed by the fields that all retries of one request share.
	records  map[client.AuditRecord][]recordstore.Item
	limiters map[string]*rate.Limiter
	// unlogged holds the keys of records that LogUnsavedRecords has not seen.
	unlogged map[client.AuditRecord]bool
	// writeSlot admits one SaveRecords at a time, so that concurrent requests do not each write the whole queue.
	writeSlot chan struct{}
}

// AddRequest queues record with the sites and values of the request's body. It returns false if it drops record.
func (q *Queue) AddRequest(record client.AuditRecord, body []byte) bool {
	return q.AddOutcome(record, func() Request { return NewRequest(record, body) })
}

// AddOutcome is AddRequest for the result of getRequest, whose earlier records it replaces.
func (q *Queue) AddOutcome(record client.AuditRecord, getRequest func() Request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.records == nil {
		q.records, q.limiters = map[client.AuditRecord][]recordstore.Item{}, map[string]*rate.Limiter{}
		q.unlogged = map[client.AuditRecord]bool{}
	}
	identity := client.AuditRecord{
		Actor:     record.Actor,
		Operation: record.Operation,
		Key:       record.Key,
		Outcome:   record.Outcome,
		Code:      record.Code,
	}
	if _, isRetry := q.records[identity]; isRetry {
		return true
	}
	if q.limiters[record.Actor] == nil {
		q.limiters[record.Actor] = rate.NewLimiter(refusalRate, refusalBurst)
	}
	if len(q.records) >= maxQueueLength ||
		record.Outcome != client.OutcomeSaved && !q.limiters[record.Actor].AllowN(record.Time, 1) {
		return false
	}
	q.records[identity], q.unlogged[identity] = getRequest().EncodeRecords(record.Outcome), true
	return true
}

// LogUnsavedRecords writes each queued record to logger once. That needs no quorum, and survives a crash of the node.
func (q *Queue) LogUnsavedRecords(logger *slog.Logger) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for identity := range q.unlogged {
		for _, item := range q.records[identity] {
			logger.Warn("audit record not yet saved", "record", json.RawMessage(item.Value))
		}
	}
	clear(q.unlogged)
}

// Request is an audited request whose records have the same keys under any outcome, so that one can replace another.
type Request struct {
	parts            []client.AuditRecord
	source, sequence uint64
}

// NewRequest returns record with the sites and values of the request's body, under a random key.
func NewRequest(record client.AuditRecord, body []byte) Request {
	return Request{describeRequest(record, body), rand.Uint64(), rand.Uint64()}
}

// EncodeRecords returns the records of the request with outcome.
func (r Request) EncodeRecords(outcome client.Outcome) (items []recordstore.Item) {
	for index, part := range r.parts {
		part.Outcome = outcome
		items = append(items, encodeRecord(part, r.source, r.sequence, uint32(index)))
	}
	return items
}

// SaveRecords writes the queued records to store, and removes them if that succeeds.
func (q *Queue) SaveRecords(ctx context.Context, store recordstore.Writer) error {
	q.mutex.Lock()
	if q.writeSlot == nil {
		q.writeSlot = make(chan struct{}, 1)
	}
	q.mutex.Unlock()
	select {
	case q.writeSlot <- struct{}{}:
		defer func() { <-q.writeSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var identities []client.AuditRecord
	var records []recordstore.Item
	q.mutex.Lock()
	for identity, parts := range q.records {
		identities, records = append(identities, identity), append(records, parts...)
	}
	q.mutex.Unlock()
	if err := store.SaveRecords(ctx, recordstore.Audit, records); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, identity := range identities {
		delete(q.records, identity)
		delete(q.unlogged, identity)
	}
	return nil
}
