package siteserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

func newWaitingConnection(offset time.Duration) waitingConnection {
	return waitingConnection{acceptedAt: units.Instant(offset)}
}

func TestNewestConnectionGetsTheNextHandshake(t *testing.T) {
	stack := newHandshakeStack()
	for offset := range time.Duration(3) {
		require.Empty(t, stack.push(newWaitingConnection(offset), false))
	}
	stack.close()
	for _, expected := range []time.Duration{2, 1, 0} {
		actual, _ := stack.takeNewest()
		require.Equal(t, newWaitingConnection(expected), actual)
	}
	_, exists := stack.takeNewest()
	require.False(t, exists)
}

func TestOldestConnectionsAreEvicted(t *testing.T) {
	stack := newHandshakeStack()
	requireEviction := func(added time.Duration, mustEvict bool, expected time.Duration) {
		t.Helper()
		actual := stack.push(newWaitingConnection(added), mustEvict)
		require.Equal(t, []waitingConnection{newWaitingConnection(expected)}, actual)
	}
	requireEviction(1, true, 1)
	for offset := range time.Duration(MaxHandshakeCount) {
		require.Empty(t, stack.push(newWaitingConnection(offset), false))
	}
	requireEviction(time.Second, false, 0)
	requireEviction(time.Second, true, 1)
	require.Len(t, stack.push(newWaitingConnection(maxQueueWait+time.Second), false), MaxHandshakeCount-2)
}

func TestLateLoopStartsNoHandshake(t *testing.T) {
	l := &loop{Server: &Server{}, acceptTokens: make(chan struct{}, acceptsPerPoll)}
	l.acceptsGrantedAt = clock.Now().Add(-2 * maxAdmissionLag)
	l.grantAccepts(acceptsPerPoll)
	require.Empty(t, l.acceptTokens)
	require.Eventually(t, func() bool {
		l.grantAccepts(acceptsPerPoll)
		return len(l.acceptTokens) == acceptsPerPoll
	}, 10*time.Second, pollInterval)
}
