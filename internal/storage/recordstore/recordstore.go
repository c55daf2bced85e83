// Package recordstore defines the replicated store of fleet-wide records, such as the audit log. The packages that
// produce records and the package that stores them depend on this one, and not on each other.
package recordstore

import (
	"context"
	"encoding/binary"
)

// Kind names a time-ordered collection of records. It is the first byte of their stored keys.
type Kind byte

// Values of Kind.
const (
	Audit   Kind = 'a'
	Alarm   Kind = 'l'
	Standby Kind = 'r'
	// Settlement holds the metered energy of trades, and MonthRecord the closed months, which retention never deletes.
	Settlement  Kind = 'e'
	MonthRecord Kind = 'f'
)

// Kinds lists every Kind.
var Kinds = []Kind{Audit, Alarm, Standby, Settlement, MonthRecord}

// Key identifies a record, and sorts by its time.
type Key [28]byte

// NewKey returns a key. The other arguments order and distinguish the records of one millisecond.
func NewKey(unixMilli int64, source, sequence uint64, part uint32) (key Key) {
	binary.BigEndian.PutUint64(key[:], uint64(max(unixMilli, 0)))
	binary.BigEndian.PutUint64(key[8:], source)
	binary.BigEndian.PutUint64(key[16:], sequence)
	binary.BigEndian.PutUint32(key[24:], part)
	return key
}

// WithPart returns the key that differs from k only in the last argument of NewKey.
func (k Key) WithPart(part uint32) Key {
	binary.BigEndian.PutUint32(k[24:], part)
	return k
}

// MaxValueSize is the largest size of Item.Value, in bytes.
const MaxValueSize = 64 << 10

// Item is an encoded record, which the store does not interpret. It replaces an earlier one with the same key.
type Item struct {
	Key   Key
	Value []byte
}

// Writer saves records.
type Writer interface {
	// SaveRecords returns nil once a majority of voters has saved records. After an error any of them may be saved.
	SaveRecords(ctx context.Context, kind Kind, records []Item) error
}

// Reader reads saved records linearizably.
type Reader interface {
	// ScanRecords calls visit for the records in [from, to), newest first, until it returns false.
	// visit must not retain the value.
	ScanRecords(ctx context.Context, kind Kind, from, to Key, visit func(Item) bool) error
}
