package contact

import (
	"slices"

	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// recordsPerShard is the number of records, about 0.2 ms of cache misses, that is worth a goroutine.
	recordsPerShard = 512
	// shardBlockLength is the number of consecutive sites in one shard. Their revisions fill a cache line.
	shardBlockLength = 16
)

// recordMerge is the storing of the record at index.
type recordMerge struct {
	index        int
	site         units.SiteIndex
	kind         changeKind
	previousNode units.NodeID
	node         units.NodeID
}

// Store saves each record that is newer than the stored one. Storing a record again changes nothing.
func (t *Table) Store(records []StatusRecord) {
	shardCount := len(records) / recordsPerShard
	if shardCount > 1 {
		shardCount = min(shardCount, parallel.CountHalfOfProcessors())
	}
	t.storeInShards(records, max(shardCount, 1))
}

// storeInShards has the same result for any shardCount, except for the order of TakeChangedSites.
// See journal/million-on-several-machines.md.
func (t *Table) storeInShards(records []StatusRecord, shardCount int) {
	for len(t.merges) < shardCount {
		t.merges = append(t.merges, nil)
	}
	shards := t.merges[:shardCount]
	for shard := range shards {
		shards[shard] = slices.Grow(shards[shard][:0], len(records)/shardCount)
	}
	for index := range records {
		site := records[index].Site
		t.extendRecords(int(site) + 1) // The sender may have applied more of the log than this node.
		shard := &shards[uint32(site/shardBlockLength)%uint32(shardCount)]
		*shard = append(*shard, recordMerge{index: index, site: site})
	}
	if shardCount == 1 {
		t.mergeRecords(records, shards[0])
	} else {
		parallel.RunParts(shardCount, 1, shardCount, func(shard, _ int) { t.mergeRecords(records, shards[shard]) })
	}
	for _, merges := range shards {
		for index := range merges {
			if ahead := index + 4*prefetchDistance; ahead < len(merges) {
				prefetch.Value(&t.changeKinds[merges[ahead].site])
			}
			merge := &merges[index]
			t.markChanged(merge.site, merge.kind)
			if merge.node != merge.previousNode {
				t.nodes[merge.site] = merge.node
				t.moveSite(merge.previousNode, merge.node)
			}
		}
	}
}

// mergeRecords writes only merges, and the records and revisions of their sites.
func (t *Table) mergeRecords(records []StatusRecord, merges []recordMerge) {
	for index := range merges {
		if ahead := index + 2*prefetchDistance; ahead < len(merges) {
			prefetch.Value(&t.Records[merges[ahead].site])
			prefetch.Value(&t.Revisions[merges[ahead].site])
		}
		merge := &merges[index]
		record, stored := &records[merge.index], &t.Records[merge.site]
		merge.kind, merge.previousNode = changeSignificant, stored.Node
		if record.isRoutineAfter(stored) {
			merge.kind = changeRoutine
		}
		stored.merge(record)
		merge.node = stored.Node
		t.Revisions[merge.site]++
	}
}
