package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// evictedData stands for the data of evicted entries. A placeholder keeps the entry's length, on which
// the library's flow control and compaction depend. It is never written, so it takes no physical memory.
var evictedData [MaxEntrySize]byte

// createPlaceholders returns copies of entries for which IsEvicted is true, unless they have no data.
func createPlaceholders(entries []*raftpb.Entry) []*raftpb.Entry {
	placeholders := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		placeholders[i] = CreatePlaceholder(entry)
	}
	return placeholders
}

// CreatePlaceholder is createPlaceholders for one entry. Disk.Entries may hold one for each normal entry that the
// state machine contains.
func CreatePlaceholder(entry *raftpb.Entry) *raftpb.Entry {
	return &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: evictedData[:len(entry.Data)]}
}

// IsEvicted reports whether the data of entry is only on disk.
func IsEvicted(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &evictedData[0]
}

// residentEntries is the suffix of the log whose data is in memory. The library and the driver share
// the entries, so an eviction only drops a reference and never modifies one.
type residentEntries struct {
	entries   []*raftpb.Entry
	byteCount int
}

// appendEntries replaces the suffix from the first index in entries.
func (r *residentEntries) appendEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		for last := len(r.entries) - 1; last >= 0 && r.entries[last].GetIndex() >= entry.GetIndex(); last-- {
			r.byteCount -= GetEntrySize(r.entries[last])
			r.entries = r.entries[:last]
		}
		r.byteCount += GetEntrySize(entry)
		r.entries = append(r.entries, entry)
	}
}

// evictEntries drops the oldest entries up to lastIndex, until at most maxBytes remain.
func (r *residentEntries) evictEntries(lastIndex uint64, maxBytes int) {
	for r.byteCount > maxBytes && r.entries[0].GetIndex() <= lastIndex {
		r.byteCount -= GetEntrySize(r.entries[0])
		r.entries[0] = nil
		r.entries = r.entries[1:]
	}
}

// replacePlaceholders returns a copy of placeholders in which the resident entries have their data.
func (r *residentEntries) replacePlaceholders(placeholders []*raftpb.Entry) []*raftpb.Entry {
	entries := slices.Clone(placeholders)
	for i, entry := range entries {
		if len(r.entries) > 0 && entry.GetIndex() >= r.entries[0].GetIndex() {
			entries[i] = r.entries[entry.GetIndex()-r.entries[0].GetIndex()]
		}
	}
	return entries
}
