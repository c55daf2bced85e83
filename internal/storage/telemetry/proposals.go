package telemetry

import (
	"hash/maphash"
	"sync"
)

// proposalSet holds the entries that the leader has proposed and not yet applied. Their origins resend them after a
// second, so a late log would otherwise get each of them up to four times, and never catch up.
type proposalSet struct {
	mutex sync.Mutex
	// terms holds the term of each proposal, by the hash of its entry.
	terms map[uint64]uint64
}

var proposalSeed = maphash.MakeSeed()

func (p *proposalSet) containsEntry(term uint64, entry []byte) bool {
	hash := maphash.Bytes(proposalSeed, entry)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return term != 0 && p.terms[hash] == term
}

func (p *proposalSet) addEntry(term uint64, entry []byte) {
	hash := maphash.Bytes(proposalSeed, entry)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.terms == nil {
		p.terms = map[uint64]uint64{}
	}
	p.terms[hash] = term
}

func (p *proposalSet) removeEntry(entry []byte) {
	hash := maphash.Bytes(proposalSeed, entry)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.terms, hash)
}

func (p *proposalSet) removeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.terms = nil
}
