package telemetry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/center/recordstore"
)

const (
	// MinRetention is the lowest nonzero value of a Retention field.
	MinRetention = time.Minute

	// generationsPerRetention bounds how long readings outlive Retention.Readings, as a fraction of it.
	generationsPerRetention = 8
)

// resolveDefaults replaces zero fields with their defaults and validates the result.
func (r Retention) resolveDefaults() (Retention, error) {
	r = Retention{cmp.Or(r.Readings, DefaultReadingRetention), cmp.Or(r.Totals, DefaultTotalRetention)}
	if min(r.Readings, r.Totals) < MinRetention {
		return r, fmt.Errorf("%w: retention of readings (%v) and of totals (%v) must be at least %v", ErrInvalidArgument, r.Readings, r.Totals, MinRetention)
	}
	return r, nil
}

func (r Retention) computeGenerationLength() time.Duration {
	return r.Readings / generationsPerRetention
}

// applyRetention marks the written partitions with age and deletes those whose mark is older than their
// retention. No wall clock takes part, so a reading with a wrong time is kept as long as any other.
func (s *store) applyRetention(batch *pebble.Batch, written map[partition]bool, age time.Duration) error {
	for target := range written {
		if err := batch.Set(target.buildMarkerKey(), appendVarints(nil, formatVersion, int64(age)), nil); err != nil {
			return err
		}
	}
	return scanRange(s.db, buildPrefixRange(prefixPartition), func(key, value []byte) error {
		values, err := parseVersioned(value, 1)
		if err != nil {
			return err
		}
		target, retention := partition(key[1:]), s.retention.Totals
		if target[0] == prefixChunk {
			retention = s.retention.Readings
		}
		isPermanent := recordstore.Kind(target[0]) == recordstore.Statement
		if isPermanent || written[target] || age-time.Duration(values[0]) <= retention {
			return nil
		}
		if target[0] == prefixTotals {
			defer s.usageGeneration.Add(1)
		}
		// Excise releases disk space without a compaction, unlike DeleteRange (journal/telemetry-retention.md).
		// After a crash before the commit of batch, the marker remains and the excise is repeated.
		return errors.Join(s.db.Excise(context.Background(), buildPrefixRange(target[:]...)), batch.Delete(key, nil))
	})
}
