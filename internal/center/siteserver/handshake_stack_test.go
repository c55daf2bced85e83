package siteserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

func newWaitingConnection(offset time.Duration) waitingConnection {
	return waitingConnection{acceptedAt: units.Instant(offset)}
}

func TestNewestConnectionGetsTheNextHandshake(t *testing.T) {
	stack := newHandshakeStack()
	for offset := range time.Duration(3) {
		require.NoError(t, stack.push(newWaitingConnection(offset)))
	}
	stack.close()
	for _, expected := range []time.Duration{2, 1, 0} {
		actual, _ := stack.takeNewest()
		require.Equal(t, newWaitingConnection(expected), actual)
	}
	_, exists := stack.takeNewest()
	require.False(t, exists)
}

func TestFullStackRefusesUntilAConnectionExpires(t *testing.T) {
	stack := newHandshakeStack()
	for offset := range time.Duration(MaxHandshakeCount) {
		require.NoError(t, stack.push(newWaitingConnection(offset)))
	}
	require.ErrorIs(t, stack.push(newWaitingConnection(time.Second)), errOverloaded)
	require.Empty(t, stack.takeExpired(units.Instant(maxQueueWait)))
	require.Equal(t, []waitingConnection{newWaitingConnection(0)}, stack.takeExpired(units.Instant(maxQueueWait+1)))
	require.NoError(t, stack.push(newWaitingConnection(maxQueueWait)))
}

func newIdleLoop() *loop {
	server := &Server{Table: session.NewTable(session.Config{})}
	return &loop{Server: server, acceptTokens: make(chan struct{}, acceptsPerPoll)}
}

func TestLongPassAdmitsMoreSitesUnlessTheNodeIsOverloadedOrFull(t *testing.T) {
	prompt, overloaded, full := newIdleLoop(), newIdleLoop(), newIdleLoop()
	lateAt := clock.Now().Add(time.Hour) // The overload then outlasts the test.
	overloaded.RecordLag(lateAt, lateAt.Add(-time.Second))
	full.isFull.Store(true)
	for l, expected := range map[*loop]int{prompt: maxCatchUpPollCount, overloaded: 1, full: 0} {
		require.Eventually(t, func() bool { // A pause of this test beyond maxAdmissionLag grants nothing.
			l.acceptsGrantedAt = clock.Now().Add(-10 * pollInterval)
			l.grantAccepts(1)
			return len(l.acceptTokens) > 0 || expected == 0
		}, 10*time.Second, pollInterval)
		require.Len(t, l.acceptTokens, expected)
	}
}

func TestOverloadedLoopAnswersBeforeItReadsAgain(t *testing.T) {
	address := authtest.OpenListener(t).Addr().(*net.TCPAddr)
	socket, err := openDatagramSocket(address)
	require.NoError(t, err)
	defer socket.Close()
	l := newIdleLoop()
	l.datagrams = socket
	site, err := net.Dial("udp", address.String())
	require.NoError(t, err)
	defer site.Close()
	_, err = site.Write([]byte("a retry"))
	require.NoError(t, err)

	l.readInterval, l.readable = pollInterval, []*connection{{readableAt: clock.Now().Add(-time.Second)}}
	require.Eventually(t, func() (isUnread bool) {
		l.readAhead()
		for range l.datagrams.ReceiveDatagrams {
			isUnread = true
		}
		return isUnread
	}, 10*time.Second, pollInterval)
}

func TestLateLoopStartsNoHandshake(t *testing.T) {
	l := newIdleLoop()
	l.acceptsGrantedAt = clock.Now().Add(-2 * maxAdmissionLag)
	l.grantAccepts(acceptsPerPoll)
	require.Empty(t, l.acceptTokens)
	require.Eventually(t, func() bool {
		l.grantAccepts(acceptsPerPoll)
		return len(l.acceptTokens) == acceptsPerPoll
	}, 10*time.Second, pollInterval)
}

func TestNodeWithASurplusAdmitsSlowly(t *testing.T) {
	l := newIdleLoop()
	l.hasLargeSurplus.Store(true)
	l.grantAccepts(acceptsPerPoll)
	require.Len(t, l.acceptTokens, surplusAcceptsPerPoll)
}

func TestClosedConnectionsLeaveTheStackFromAnyPosition(t *testing.T) {
	stack, listener := newHandshakeStack(), authtest.OpenListener(t)
	var sites []net.Conn
	var accepted []waitingConnection
	for range 3 {
		sites = append(sites, authtest.DialListener(t, listener))
		connection, err := listener.Accept()
		require.NoError(t, err)
		defer connection.Close()
		accepted = append(accepted, describeAccepted(connection, 0))
		require.NoError(t, stack.push(accepted[len(accepted)-1]))
	}
	_, err := sites[0].Write([]byte("ClientHello"))
	require.NoError(t, err)
	require.NoError(t, sites[1].Close())
	_, err = accepted[1].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, accepted[1:2], stack.takeAbandoned())
	require.Equal(t, []waitingConnection{accepted[0], accepted[2]}, stack.connections)
}

func TestOnlyALargeGatewayAcceptsConnectionsBeyondItsCapacity(t *testing.T) {
	require.Equal(t, 18_976, computeAcceptLimit(20_000, true))
	require.Equal(t, 18_000, computeAcceptLimit(20_000, false))
	require.Equal(t, ComputeConnectionLimit(4096), computeAcceptLimit(4096, true))
}
