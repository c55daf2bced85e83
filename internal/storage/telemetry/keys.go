package telemetry

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

// The first byte of each key. docs/telemetry.md lists the keys and their values.
const (
	prefixChunk     = 'c'
	prefixMetadata  = 'm'
	prefixPartition = 'p'
	prefixSite      = 's'
	prefixTotals    = 't'
)

// keySizes maps a key's first byte to its length.
var keySizes = func() map[byte]int {
	sizes := map[byte]int{prefixChunk: 33, prefixMetadata: 1, prefixPartition: 18, prefixSite: 5, prefixTotals: 21}
	for _, kind := range recordstore.Kinds {
		sizes[byte(kind)] = recordKeySize
	}
	return sizes
}()

const (
	chunkPeriod        = time.Hour
	totalsPeriod       = 24 * time.Hour
	intervalsPerPeriod = int64(totalsPeriod / TotalInterval)

	// fleetIndex is the site index under which the sum of all sites' totals is stored.
	fleetIndex units.SiteIndex = math.MaxUint32
)

// allKeys contains every key of the store.
var allKeys = pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}

// computePeriod returns the number of the period of the given length that contains unixMilli.
func computePeriod(unixMilli int64, length time.Duration) int64 {
	return divideFloor(unixMilli, length.Milliseconds())
}

func divideFloor(dividend, divisor int64) int64 {
	if dividend%divisor < 0 {
		return dividend/divisor - 1
	}
	return dividend / divisor
}

// partition is the key prefix that all sites' chunks of one hour, or totals of one day, share.
// It is the unit of retention. New keys are adjacent, so compactions rarely rewrite old partitions.
type partition [17]byte

// newPartition returns the partition of prefixChunk or prefixTotals for period. The generation separates
// late chunks from the rest of their hour, whose retention they would otherwise extend.
func newPartition(prefix byte, period int64, generation time.Duration) partition {
	p := partition{prefix}
	binary.BigEndian.PutUint64(p[1:], uint64(period)^1<<63)
	binary.BigEndian.PutUint64(p[9:], uint64(generation))
	return p
}

func (p partition) hasSamePeriod(other partition) bool { return [9]byte(p[:]) == [9]byte(other[:]) }

// buildMarkerKey returns the key of the marker of p.
func (p partition) buildMarkerKey() []byte { return append([]byte{prefixPartition}, p[:]...) }

// buildSiteKey returns the key of a site's totals, or the key prefix of its chunks.
func (p partition) buildSiteKey(site units.SiteIndex) []byte {
	return binary.BigEndian.AppendUint32(p[:], uint32(site))
}

func (p partition) buildChunkKey(site units.SiteIndex, logIndex uint64, chunkIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(p.buildSiteKey(site), logIndex), chunkIndex)
}

func buildStateKey(site units.SiteIndex) []byte {
	return binary.BigEndian.AppendUint32([]byte{prefixSite}, uint32(site))
}

// buildPrefixRange returns the range of keys that start with prefix, whose first byte must be below 0xff.
func buildPrefixRange(prefix ...byte) pebble.KeyRange {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return pebble.KeyRange{Start: prefix, End: end}
}

// keyVisitor receives a key and its value, which it must not retain.
type keyVisitor func(key, value []byte) error

// errStopScan is returned by a keyVisitor to end a scan without an error.
var errStopScan = errors.New("stop scan")

func scanRange(db *pebble.DB, keys pebble.KeyRange, visit keyVisitor) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err != nil {
		return err
	}
	return errors.Join(scanIterator(iterator, visit), iterator.Close())
}

func scanIterator(iterator *pebble.Iterator, visit keyVisitor) error {
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if errors.Is(err, errStopScan) {
			break
		}
		if err != nil {
			return err
		}
	}
	return iterator.Error()
}
