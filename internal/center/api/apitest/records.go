package apitest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/control/auditlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/storage/recordstore"
)

// memoryRecords is an api.RecordStore in memory.
type memoryRecords struct {
	mutex   sync.Mutex
	records map[recordstore.Kind][]recordstore.Item
	changes []auditlog.DecidedChange[fleet.Result]
	// settlementErr, if set, is the result of saving a settlement record.
	settlementErr error
}

func (m *memoryRecords) addChanges(changes []auditlog.DecidedChange[fleet.Result]) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changes = append(m.changes, changes...)
}

func (m *memoryRecords) SaveRecords(_ context.Context, kind recordstore.Kind, records []recordstore.Item) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if kind == recordstore.Settlement && m.settlementErr != nil {
		return m.settlementErr
	}
	if m.records == nil {
		m.records = map[recordstore.Kind][]recordstore.Item{}
	}
	for _, record := range records {
		if len(record.Value) > recordstore.MaxValueSize {
			return fmt.Errorf("record size %d exceeds %d", len(record.Value), recordstore.MaxValueSize)
		}
		isReplaced := func(stored recordstore.Item) bool { return stored.Key == record.Key }
		m.records[kind] = append(slices.DeleteFunc(m.records[kind], isReplaced), record)
	}
	return nil
}

func (m *memoryRecords) ScanRecords(
	_ context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	records := slices.Clone(m.records[kind])
	if kind == recordstore.Audit {
		for _, change := range m.changes {
			records = append(records, audit.ConvertChange(change)...)
		}
	}
	slices.SortFunc(records, func(a, b recordstore.Item) int { return bytes.Compare(b.Key[:], a.Key[:]) })
	for _, record := range records {
		isInRange := bytes.Compare(record.Key[:], from[:]) >= 0 && bytes.Compare(record.Key[:], to[:]) < 0
		if isInRange && !visit(record) {
			break
		}
	}
	return nil
}

func (*memoryRecords) IsCaughtUp() bool { return true }
