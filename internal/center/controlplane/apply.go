package controlplane

import (
	"fmt"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxAppliedByteCount is the size of the entries after which ApplyEntries releases the lock.
	maxAppliedByteCount = 256 << 10
	// maxInnerEntrySize bounds an entry that is not the last of its hold. The feed has a short form only for the envelopes
	// of the newest entry.
	maxInnerEntrySize = 2 << 10
)

// Entry is a committed entry of the control log.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// ApplyEntries applies the first of entries in one hold of the lock, sends the resulting envelopes to gateways and to
// this node's sites (L1), and returns the other entries. Each wait for the lock can last a whole plan, so with a hold
// for each entry, lease rounds and orders would queue behind small changes. See journal/leader-overload.md.
func (n *Node) ApplyEntries(entries []Entry) (remaining []Entry, err error) {
	startedAt := tracing.ReadTime()
	commands, err := n.decodeEntries(entries)
	if err != nil {
		return nil, err
	}
	n.recordEvidence(commands)
	effects := make([]fleet.Effect, len(commands))
	decodedAt := n.host.ReadClocks().Now
	n.Lock()
	lockedAt := n.host.ReadClocks().Now
	n.recordDelay(lockedAt.Sub(decodedAt), lockedAt)
	for position, command := range commands {
		n.stateMutex.Lock()
		n.recordsMutex.Lock() // An entry can add sites.
		effects[position] = n.Apply(entries[position].Index, entries[position].Term, command, n.host.ReadClocks().Now)
		n.recordsMutex.Unlock()
		n.stateMutex.Unlock()
		n.host.HandleEntry(command, &effects[position])
	}
	n.Unlock()
	appliedAt := tracing.ReadTime()

	// Only this goroutine changes the state, so it reads it without the lock.
	merged := n.mergeEffects(entries, effects)
	n.Publisher.PublishEffect(n.host.ReadClocks().Now, n.State, merged)
	n.deliverChanges(merged.Updated, merged.Revoked, func(site units.SiteIndex) (lease.Envelope, bool) {
		return n.State.GetEnvelope(n.clusterID, site)
	})
	traceEntries(entries[len(commands)-1].Index, commands[len(commands)-1], len(merged.Updated),
		[...]units.Instant{startedAt, decodedAt, lockedAt, appliedAt, tracing.ReadTime()})
	for position := range effects {
		for _, site := range effects[position].Revoked {
			// docs/recovery.md reads these lines to repeat the changes that a backup lacks.
			n.logger.Info("site key changed", "site", n.State.Sites[site].ID, "index", entries[position].Index,
				"epoch", n.State.Version.Epoch)
		}
	}
	n.host.RequestPlan()
	if last := commands[len(commands)-1]; n.isHashDue(last) {
		n.hashState(last)
	}
	return entries[len(commands):], nil
}

// decodeEntries returns the commands of the first entries, which share a hold of the lock. They end with a dispatch
// round, whose envelopes must not wait for later entries, with a large entry, and with one whose state is hashed.
func (n *Node) decodeEntries(entries []Entry) (commands []*fleet.Command, _ error) {
	byteCount := 0
	for _, entry := range entries {
		command, err := fleet.DecodeCommand(entry.Data)
		if err != nil {
			return nil, fmt.Errorf(
				"cannot decode control entry %d, which may need a newer program: %w",
				entry.Index,
				err,
			)
		}
		commands, byteCount = append(commands, command), byteCount+len(entry.Data)
		isLarge := len(entry.Data) > maxInnerEntrySize || byteCount >= maxAppliedByteCount
		if isLarge || command.Kind == fleet.KindDispatch || n.isHashDue(command) {
			break
		}
	}
	return commands, nil
}

// mergeEffects returns the updated and revoked sites of the effects of the first entries. It lists an updated site once,
// because only its newest envelope is sent.
func (n *Node) mergeEffects(entries []Entry, effects []fleet.Effect) *fleet.Effect {
	if len(effects) == 1 {
		return &effects[0]
	}
	var merged fleet.Effect
	for position := range effects {
		for _, site := range effects[position].Updated {
			if position == len(effects)-1 || n.State.Sites[site].Version.Index == entries[position].Index {
				merged.Updated = append(merged.Updated, site)
			}
		}
		merged.Revoked = append(merged.Revoked, effects[position].Revoked...)
	}
	return &merged
}
