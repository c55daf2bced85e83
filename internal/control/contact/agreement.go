package contact

import (
	"maps"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// maxStateHashCount bounds the hashes kept of each node. Replicas that are further apart are not compared.
const maxStateHashCount = 16

// StateHash is a replica's hash of its state after the log entry at Index.
type StateHash struct {
	Index, Value uint64
}

// Divergence records that the state of Node differed from this node's after the log entry at Index.
type Divergence struct {
	Node  units.NodeID
	Index uint64
}

// Agreement tracks whether the other nodes can apply the same log entries as this one, and whether they reach the
// same state (R4). Its zero value is ready for use.
type Agreement struct {
	// Divergences lists the nodes that have differed since they last started.
	Divergences []Divergence

	hashes stateHashes
	peers  map[units.NodeID]*peerAgreement
}

type peerAgreement struct {
	incarnation      uint64
	supportedVersion uint32
	hashes           stateHashes
}

// stateHashes holds the newest hashes of one node, oldest first.
type stateHashes []StateHash

func (h *stateHashes) addHash(hash StateHash) (isNew bool) {
	if hash.Index == 0 || slices.Contains(*h, hash) {
		return false
	}
	*h = append((*h)[max(len(*h)+1-maxStateHashCount, 0):], hash)
	return true
}

// FillBatch adds this node's supported cluster version and newest hash to an outgoing batch.
func (a *Agreement) FillBatch(batch *Batch, supportedVersion uint32) {
	batch.SupportedVersion = supportedVersion
	if len(a.hashes) > 0 {
		batch.StateHash = a.hashes[len(a.hashes)-1]
	}
}

// AddOwnHash records a hash of this node's state, and returns the divergences that it reveals.
func (a *Agreement) AddOwnHash(hash StateHash) []Divergence {
	a.hashes.addHash(hash)
	return a.compareHashes()
}

// HandleBatch records what a batch says about its sender, and returns the divergences that it reveals.
func (a *Agreement) HandleBatch(from units.NodeID, batch *Batch) []Divergence {
	peer := a.peers[from]
	if peer == nil || peer.incarnation != batch.Incarnation {
		a.ForgetNode(from)
		if a.peers == nil {
			a.peers = map[units.NodeID]*peerAgreement{}
		}
		peer = &peerAgreement{incarnation: batch.Incarnation, supportedVersion: batch.SupportedVersion}
		a.peers[from] = peer
	}
	if !peer.hashes.addHash(batch.StateHash) {
		return nil
	}
	return a.compareHashes()
}

// ForgetNode discards what is known of a node that has restarted or was removed.
func (a *Agreement) ForgetNode(node units.NodeID) {
	delete(a.peers, node)
	a.Divergences = slices.DeleteFunc(a.Divergences, func(known Divergence) bool { return known.Node == node })
}

func (a *Agreement) compareHashes() (found []Divergence) {
	for _, node := range slices.Sorted(maps.Keys(a.peers)) {
		isKnown := slices.ContainsFunc(a.Divergences, func(known Divergence) bool { return known.Node == node })
		if index := findDifferentHash(a.hashes, a.peers[node].hashes); index != 0 && !isKnown {
			found = append(found, Divergence{Node: node, Index: index})
		}
	}
	a.Divergences = append(a.Divergences, found...)
	return found
}

// findDifferentHash returns the first log index for which the lists have different values, or 0.
func findDifferentHash(own, other stateHashes) uint64 {
	for _, first := range own {
		for _, second := range other {
			if first.Index == second.Index && first.Value != second.Value {
				return first.Index
			}
		}
	}
	return 0
}

// ListVotersBelow returns the other members that have not announced support for a cluster version.
func (e *Exchange) ListVotersBelow(agreement *Agreement, version uint32) (voters []units.NodeID) {
	for _, voter := range e.members {
		if peer := agreement.peers[voter]; voter != e.self && (peer == nil || peer.supportedVersion < version) {
			voters = append(voters, voter)
		}
	}
	return voters
}
