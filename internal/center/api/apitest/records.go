package apitest

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
)

// memoryRecords is an api.RecordStore that holds audit records only.
type memoryRecords struct {
	mutex   sync.Mutex
	records []telemetry.Record
	changes []fleet.DecidedChange
}

func (m *memoryRecords) addChanges(changes []fleet.DecidedChange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changes = append(m.changes, changes...)
}

func (m *memoryRecords) SaveRecords(_ context.Context, _ telemetry.RecordKind, records []telemetry.Record) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.records = append(m.records, records...)
	return nil
}

func (m *memoryRecords) ScanRecords(_ context.Context, kind telemetry.RecordKind, from, to telemetry.RecordKey, visit func(telemetry.Record) bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	records := slices.Clone(m.records)
	for _, change := range m.changes {
		records = append(records, audit.ConvertChange(change)...)
	}
	slices.SortFunc(records, func(a, b telemetry.Record) int { return bytes.Compare(b.Key[:], a.Key[:]) })
	for _, record := range records {
		isInRange := bytes.Compare(record.Key[:], from[:]) >= 0 && bytes.Compare(record.Key[:], to[:]) < 0
		if kind == telemetry.AuditRecords && isInRange && !visit(record) {
			break
		}
	}
	return nil
}

func (*memoryRecords) IsCaughtUp() bool { return true }
