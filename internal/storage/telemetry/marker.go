package telemetry

import (
	"math"
	"time"
)

// marker is the value of a partition's marker key.
type marker struct {
	// age is the store's age at the last write to the partition.
	age time.Duration
	// firstUnixMilli and lastUnixMilli bound the times of its readings, so that a query can skip it.
	firstUnixMilli, lastUnixMilli int64
}

// unboundedMarker is that of a partition without readings, or of one that an earlier release wrote.
var unboundedMarker = marker{firstUnixMilli: math.MinInt64, lastUnixMilli: math.MaxInt64}

func (m marker) encode() []byte {
	return appendVarints(nil, formatVersion, int64(m.age), m.firstUnixMilli, m.lastUnixMilli)
}

func parseMarker(data []byte) (marker, error) {
	values, err := parseVersioned(data, 1)
	if err != nil {
		return marker{}, err
	}
	parsed := unboundedMarker
	parsed.age = time.Duration(values[0])
	if len(values) >= 3 {
		parsed.firstUnixMilli, parsed.lastUnixMilli = values[1], values[2]
	}
	return parsed, nil
}

func (m marker) overlaps(timeRange TimeRange) bool {
	return m.firstUnixMilli < timeRange.ToUnixMilli && m.lastUnixMilli >= timeRange.FromUnixMilli
}

// markerSet holds the markers of the partitions that a checkpoint writes to.
type markerSet map[partition]marker

// addTimes widens the bounds of target to include those of added.
func (s markerSet) addTimes(target partition, added marker) {
	if existing, exists := s[target]; exists {
		added.firstUnixMilli = min(added.firstUnixMilli, existing.firstUnixMilli)
		added.lastUnixMilli = max(added.lastUnixMilli, existing.lastUnixMilli)
	}
	s[target] = added
}
