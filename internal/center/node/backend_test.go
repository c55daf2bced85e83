package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/readreplica"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/consensus"
)

// leadingLog reports that this node leads term 1.
type leadingLog struct{ logReader }

func (leadingLog) WatchStatus() (consensus.Status, <-chan struct{}) {
	return consensus.Status{IsLeader: true, Term: 1}, nil
}

func TestFleetReadThatOutlastsItsTermIsRefused(t *testing.T) {
	for viewTerm, expected := range map[uint64]error{0: consensus.ErrNotLeader, 1: nil, 2: consensus.ErrNotLeader} {
		engine := round.NewEngine(contact.NewExchange(1, 1))
		if viewTerm != 0 {
			engine.StartLeading(viewTerm, 0, 1)
		}
		readLive := func(read func(*round.View)) { read(engine.GetView(contact.Time{Now: 1, Wall: time.Now()})) }
		backend := &apiBackend{reads: readreplica.New(readLive, nil)}
		backend.barrier.log = &controlLog{logReader: leadingLog{}}
		backend.barrier.passedTerm.Store(1)
		hasRead := false
		require.Equal(t, expected, backend.ReadFleet(t.Context(), func(*round.View) { hasRead = true }))
		require.Equal(t, expected == nil, hasRead, "a view of term %d", viewTerm)
	}
}
