package consensus

import "slices"

// entryOverheadBytes is the size of an Entry without its data.
const entryOverheadBytes = 40

// recentEntries holds the newest applied entries, so that an Observer can change voters without a snapshot.
type recentEntries struct {
	entries   []Entry
	byteCount int
}

// addEntries appends consecutive entries, and drops the oldest ones beyond maxBytes or before a gap.
func (r *recentEntries) addEntries(entries []Entry, maxBytes int) {
	for _, entry := range entries {
		if len(r.entries) > 0 && r.entries[len(r.entries)-1].Index+1 != entry.Index {
			*r = recentEntries{}
		}
		r.entries = append(r.entries, entry)
		r.byteCount += entryOverheadBytes + len(entry.Data)
	}
	for r.byteCount > maxBytes {
		r.byteCount -= entryOverheadBytes + len(r.entries[0].Data)
		r.entries[0], r.entries = Entry{}, r.entries[1:]
	}
}

// listEntries returns a copy of the entries from firstIndex to lastIndex, or nil if any is missing.
func (r *recentEntries) listEntries(firstIndex, lastIndex uint64) []Entry {
	if len(r.entries) == 0 || firstIndex < r.entries[0].Index || lastIndex != r.entries[len(r.entries)-1].Index {
		return nil
	}
	return slices.Clone(r.entries[firstIndex-r.entries[0].Index:])
}
