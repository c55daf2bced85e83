package replica

import "go.etcd.io/raft/v3/raftpb"

// evictedData replaces the data of evicted entries. The replacement keeps the entry's length, on which
// the library's flow control and compaction depend. It is never written, so it takes no physical memory.
var evictedData [MaxEntrySize]byte

// residentEntries are the applied entries whose data is still in memory, oldest first.
type residentEntries struct {
	entries   []*raftpb.Entry
	byteCount int
}

// addEntries adds applied entries, and evicts the data of the oldest beyond maxBytes.
func (r *residentEntries) addEntries(applied []*raftpb.Entry, maxBytes int) {
	for _, entry := range applied {
		r.entries, r.byteCount = append(r.entries, entry), r.byteCount+GetEntrySize(entry)
	}
	for ; r.byteCount > maxBytes; r.entries = r.entries[1:] {
		oldest := r.entries[0]
		r.byteCount -= GetEntrySize(oldest)
		oldest.Data = evictedData[:len(oldest.Data)]
	}
}

// IsEvicted reports whether the data of entry is only on disk.
func IsEvicted(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &evictedData[0]
}
