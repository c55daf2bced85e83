package telemetry

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// MinRetention is the lowest nonzero value of a Retention field.
	MinRetention = time.Minute

	// generationsPerRetention bounds how long readings outlive Retention.Readings, as a fraction of it.
	generationsPerRetention = 8
)

// Validate returns the error with which a service would refuse r.
func (r Retention) Validate() error {
	_, err := r.resolveDefaults()
	return err
}

// resolveDefaults replaces zero fields with their defaults and validates the result. It raises Totals to Readings,
// because a MeterReader needs the totals of the readings that it reads.
func (r Retention) resolveDefaults() (Retention, error) {
	r = Retention{cmp.Or(r.Readings, DefaultReadingRetention), cmp.Or(r.Totals, DefaultTotalRetention)}
	if min(r.Readings, r.Totals) < MinRetention {
		return r, fmt.Errorf(
			"%w: retention of readings (%v) and of totals (%v) must be at least %v",
			ErrInvalidArgument,
			r.Readings,
			r.Totals,
			MinRetention,
		)
	}
	r.Totals = max(r.Totals, r.Readings)
	return r, nil
}

func (r Retention) computeGenerationLength() time.Duration {
	return r.Readings / generationsPerRetention
}

// RetentionHold names the times whose readings and totals outlive their retention, because settlement needs them.
type RetentionHold struct {
	// Unsettled is kept without a limit.
	Unsettled TimeRange
	// Awaited is kept for DefaultReadingRetention, in which a site's spool can deliver its backlog.
	Awaited TimeRange
	// ClosedMonths are the periods whose settlement records are also in a month record. Those of any other time are
	// kept for DefaultTotalRetention.
	ClosedMonths []TimeRange
}

// HoldAll returns the hold for a time at which the progress of settlement is unknown.
func HoldAll() RetentionHold {
	return RetentionHold{Unsettled: TimeRange{math.MinInt64, math.MaxInt64}}
}

// keepsPartition reports whether the hold applies to a partition that was last written idleTime ago.
func (h RetentionHold) keepsPartition(target partition, stored marker, idleTime time.Duration) bool {
	length := totalsPeriod.Milliseconds()
	if target[0] == prefixChunk {
		length = chunkPeriod.Milliseconds()
	}
	start := int64(binary.BigEndian.Uint64(target[1:])^1<<63) * length
	stored.firstUnixMilli = max(stored.firstUnixMilli, start)
	stored.lastUnixMilli = min(stored.lastUnixMilli, start+length-1)
	isOnlyCopy := recordstore.Kind(target[0]) == recordstore.Settlement &&
		!slices.ContainsFunc(h.ClosedMonths, func(month TimeRange) bool { return month.contains(start) })
	return isOnlyCopy && idleTime <= DefaultTotalRetention ||
		stored.overlaps(h.Unsettled) || stored.overlaps(h.Awaited) && idleTime <= DefaultReadingRetention
}

// applyRetention marks the written partitions with age and deletes those whose mark is older than their
// retention. No wall clock takes part, so a reading with a wrong time is kept as long as any other.
func (b *checkpointBuilder) applyRetention(age time.Duration) error {
	s := b.store
	var updates []tableRecord
	var hold RetentionHold
	if s.getHold != nil {
		hold = s.getHold()
	}
	err := scanRange(s.db, buildPrefixRange(prefixPartition), func(key, value []byte) error {
		stored, err := parseMarker(value)
		if err != nil {
			return err
		}
		target, retention := partition(key[1:]), s.retention.Totals
		if target[0] == prefixChunk {
			retention = s.retention.Readings
		}
		if _, isWritten := b.markers[target]; isWritten {
			b.markers.addTimes(target, stored)
			return nil
		}
		isPermanent := recordstore.Kind(target[0]) == recordstore.MonthRecord
		if isPermanent || age-stored.age <= retention || hold.keepsPartition(target, stored, age-stored.age) {
			return nil
		}
		if target[0] == prefixTotals {
			defer s.usageGeneration.Add(1)
		}
		// Excise releases disk space without a compaction, unlike DeleteRange (journal/telemetry-retention.md).
		// After a crash before the ingestion, the marker remains and the excise is repeated.
		updates = append(updates, tableRecord{kind: pebble.InternalKeyKindDelete, key: target.buildMarkerKey()})
		return s.db.Excise(context.Background(), buildPrefixRange(target[:]...))
	})
	for target, written := range b.markers {
		written.age = age
		updates = append(updates, tableRecord{pebble.InternalKeyKindSet, target.buildMarkerKey(), written.encode()})
	}
	slices.SortFunc(updates, func(a, b tableRecord) int { return bytes.Compare(a.key, b.key) })
	for index := 0; err == nil && index < len(updates); index++ {
		err = b.addRecord(1, updates[index])
	}
	return err
}
