package standby

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

// Outbox holds the records of spans until they are saved, also after their term has ended.
// Its zero value is ready for concurrent use.
type Outbox struct {
	mutex  sync.Mutex
	values map[recordstore.Key][]byte
}

// AddSpans queues spans that node observed in term, in place of their earlier states.
func (o *Outbox) AddSpans(spans []Span, node units.NodeID, term uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.values == nil {
		o.values = map[recordstore.Key][]byte{}
	}
	for _, span := range spans {
		record := span.EncodeRecord(node, term)
		o.values[record.Key] = record.Value
	}
}

// AddDeficits is AddSpans for the spans that have a deficit. No quorum needs to confirm their term, because a deficit
// comes from committed entries.
func (o *Outbox) AddDeficits(spans []Span, node units.NodeID, term uint64) {
	o.AddSpans(slices.DeleteFunc(slices.Clone(spans), func(span Span) bool { return span.MaxDeficit == 0 }), node, term)
}

// SaveRecords writes the queued records to store, and removes them if that succeeds.
func (o *Outbox) SaveRecords(ctx context.Context, store recordstore.Writer) error {
	var records []recordstore.Item
	o.mutex.Lock()
	saved := maps.Clone(o.values)
	o.mutex.Unlock()
	for key, value := range saved {
		records = append(records, recordstore.Item{Key: key, Value: value})
	}
	if err := store.SaveRecords(ctx, recordstore.Standby, records); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.values, func(key recordstore.Key, value []byte) bool { return bytes.Equal(saved[key], value) })
	return nil
}
