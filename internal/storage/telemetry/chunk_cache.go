package telemetry

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/protocol/units"
)

// maxCachedChunkBytes is the size from which a chunkCache loads no further partition.
const maxCachedChunkBytes = 1 << 20

// diskVersions issues the values of store.diskVersion. They are unique among all stores, which share meterCurvePool.
var diskVersions atomic.Uint64

// chunkCache holds the stored chunks of one page of sites. Settlement reads the sites in order, and each from a partition
// for every minute. A seek in a partition costs more than decoding the chunk. See journal/million-sites.md.
type chunkCache struct {
	diskVersion uint64
	page        units.SiteIndex
	// markers holds the partitions of a range of chunk periods.
	markers    map[[2]int64][]markedPartition
	partitions map[partition]*pageChunks
	// data holds the bytes of all chunks, and chunks their positions.
	data   []byte
	chunks []chunkPosition
}

type markedPartition struct {
	partition
	marker
}

type chunkPosition struct{ start, end int }

// pageChunks holds, for each site of a page and then for its end, an index into chunkCache.chunks.
type pageChunks [sitePageLength + 1]int32

// scanChunks visits the chunks of site that have readings in timeRange. The caller holds s.diskMutex.
func (c *chunkCache) scanChunks(s *store, site units.SiteIndex, timeRange TimeRange, visit func([]byte) error) error {
	if c.diskVersion != s.diskVersion || c.page != site/sitePageLength {
		*c = chunkCache{
			diskVersion: s.diskVersion, page: site / sitePageLength, data: c.data[:0], chunks: c.chunks[:0],
			markers: map[[2]int64][]markedPartition{}, partitions: map[partition]*pageChunks{},
		}
	}
	sources, err := c.listPartitions(s, timeRange)
	for index := 0; err == nil && index < len(sources); index++ {
		if sources[index].overlaps(timeRange) {
			err = c.scanPartition(s, &sources[index], site, timeRange, visit)
		}
	}
	return err
}

func (c *chunkCache) listPartitions(s *store, timeRange TimeRange) ([]markedPartition, error) {
	periods := [2]int64{
		computePeriod(timeRange.FromUnixMilli, chunkPeriod), computePeriod(timeRange.ToUnixMilli, chunkPeriod),
	}
	sources, exists := c.markers[periods]
	if exists {
		return sources, nil
	}
	err := scanRange(s.db, buildMarkerRange(prefixChunk, chunkPeriod, timeRange), func(key, value []byte) error {
		stored, err := parseMarker(value)
		sources = append(sources, markedPartition{partition(key[1:]), stored})
		return err
	})
	if err == nil {
		c.markers[periods] = sources
	}
	return sources, err
}

func (c *chunkCache) scanPartition(
	s *store, source *markedPartition, site units.SiteIndex, timeRange TimeRange, visit func([]byte) error,
) (err error) {
	starts := c.partitions[source.partition]
	if starts == nil {
		if len(c.data) >= maxCachedChunkBytes {
			return s.scanChunks(source.partition, site, timeRange, visit)
		}
		if starts, err = c.loadPartition(s, source.partition); err != nil {
			return err
		}
	}
	isCovered := timeRange.contains(source.firstUnixMilli) && timeRange.contains(source.lastUnixMilli)
	for _, position := range c.chunks[starts[site%sitePageLength]:starts[site%sitePageLength+1]] {
		if chunk := c.data[position.start:position.end]; err == nil && (isCovered || mayOverlap(chunk, timeRange)) {
			err = visit(chunk)
		}
	}
	return err
}

func (c *chunkCache) loadPartition(s *store, source partition) (*pageChunks, error) {
	starts, firstSite, count := new(pageChunks), c.page*sitePageLength, 0
	setStarts := func(end int) {
		for ; count < end; count++ {
			starts[count] = int32(len(c.chunks))
		}
	}
	keys := pebble.KeyRange{
		Start: source.buildSiteKey(firstSite),
		End:   buildPrefixRange(source.buildSiteKey(firstSite + sitePageLength - 1)...).End,
	}
	err := scanRange(s.db, keys, func(key, chunk []byte) error {
		setStarts(int(binary.BigEndian.Uint32(key[len(source):])%sitePageLength) + 1)
		c.chunks = append(c.chunks, chunkPosition{len(c.data), len(c.data) + len(chunk)})
		c.data = append(c.data, chunk...)
		return nil
	})
	if err == nil {
		setStarts(len(starts))
		c.partitions[source] = starts
	}
	return starts, err
}
