package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
)

// diskAppendCapacity bounds the appends that wait for a disk read. Raft repeats those dropped on overflow.
const diskAppendCapacity = 1024

// dispatchMessage sends message, or queues it for sendDiskAppends. A follower's later appends queue
// behind its earlier ones, because it would reject them out of order. The caller holds the mutex.
func (g *Group) dispatchMessage(message replica.Message) {
	switch {
	case message.Raft.GetType() != raftpb.MsgApp,
		g.diskAppendCounts[message.To] == 0 && !slices.ContainsFunc(message.Raft.Entries, replica.IsEvicted):
		g.sendMessage(message)
	case len(g.diskAppends) < diskAppendCapacity:
		message.Raft.Entries = slices.Clone(message.Raft.Entries) // loadEvictedEntries replaces elements.
		g.diskAppendCounts[message.To]++
		g.diskAppends <- message
	}
}

func (g *Group) sendMessage(message replica.Message) {
	payload, err := encodeMessage(message)
	if err != nil {
		g.stop(fmt.Errorf("encode a message to node %d: %w", message.To, err))
		return
	}
	g.config.Transport.Send(message.To, g.config.Channel, payload)
}

// sendDiskAppends serves lagging followers from the disk until the Group stops, and returns the reason.
func (g *Group) sendDiskAppends(store *logstore.Store) error {
	for {
		select {
		case <-g.Done():
			return ErrStopped
		case message := <-g.diskAppends:
			if err := loadEvictedEntries(store, message.Raft.Entries); err == nil {
				g.sendMessage(message)
			} else if !errors.Is(err, logstore.ErrNoEntry) {
				return fmt.Errorf("read the log in %s: %w", g.config.Directory, err)
			}
			g.mutex.Lock()
			g.diskAppendCounts[message.To]--
			g.mutex.Unlock()
		}
	}
}

func loadEvictedEntries(store *logstore.Store, entries []*raftpb.Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		if replica.IsEvicted(entries[i]) {
			entries[i], err = store.ReadEntry(entries[i].GetTerm(), entries[i].GetIndex())
		}
	}
	return err
}
