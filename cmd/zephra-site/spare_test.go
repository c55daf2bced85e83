package main

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/dialer"
)

// nodeConnection is a mock node's end of a connection.
type nodeConnection struct {
	net.Conn
	isSilent atomic.Bool
}

// endSession sends the end of the stream. The fixture closes the socket once the site has, so Close would race with it.
func (c *nodeConnection) endSession() error { return c.Conn.(*tls.Conn).CloseWrite() }

// spareFixture is one site and two nodes. Its channels receive a connection at each Hello or Spare.
type spareFixture struct {
	*fixture
	hellos, spares chan *nodeConnection
}

func newSpareFixture(t *testing.T) *spareFixture {
	t.Parallel()
	f := &spareFixture{newFixture(t, 1), make(chan *nodeConnection, 100), make(chan *nodeConnection, 100)}
	f.config.Nodes = nil
	for range 2 {
		f.addNode(func(socket net.Conn) error {
			connection := &nodeConnection{Conn: socket}
			return f.serveMessages(socket, func(message wire.Message) error {
				if connection.isSilent.Load() {
					<-t.Context().Done()
				}
				switch message.(type) {
				case *wire.Hello:
					f.hellos <- connection
				case *wire.Spare:
					f.spares <- connection
				}
				return t.Context().Err()
			})
		})
	}
	return f
}

func (f *spareFixture) receiveConnection(connections <-chan *nodeConnection) *nodeConnection {
	f.t.Helper()
	f.waitUntil("the site sends Hello or Spare", func() bool { return len(connections) > 0 })
	return <-connections
}

func (f *spareFixture) connectSite() (primary, spare *nodeConnection) {
	f.startProcess()
	return f.receiveConnection(f.hellos), f.receiveConnection(f.spares)
}

func (f *spareFixture) assertNoSpare() {
	f.t.Helper()
	time.Sleep(4 * time.Second)
	if len(f.spares) > 0 {
		f.t.Error("the site opened a spare connection, expected none")
	}
}

func TestFailoverUsesOnlyALiveSpare(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault     func(primary, spare *nodeConnection) error
		isSpareExpected bool
	}{
		"reset":    {func(primary, _ *nodeConnection) error { return primary.endSession() }, true},
		"refusal":  {func(primary, _ *nodeConnection) error { return wire.WriteFrame(primary, &wire.Refusal{}) }, true},
		"takeover": {func(_, spare *nodeConnection) error { return wire.WriteFrame(spare, &wire.Takeover{}) }, true},
		"silent primary": {func(primary, _ *nodeConnection) error {
			primary.isSilent.Store(true)
			return nil
		}, false},
		"silent spare": {func(primary, spare *nodeConnection) error {
			spare.isSilent.Store(true)
			return primary.endSession()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSpareFixture(t)
			primary, spare := f.connectSite()
			injectedAt := time.Now()
			require.NoError(f.t, test.injectFault(primary, spare))
			if isSpare := f.receiveConnection(f.hellos) == spare; isSpare != test.isSpareExpected {
				t.Errorf("Hello is on the spare connection: %v, expected %v", isSpare, test.isSpareExpected)
			}
			assertNoHandshakeTimeout(t, injectedAt)
		})
	}
}

func assertNoHandshakeTimeout(t *testing.T, start time.Time) {
	t.Helper()
	if elapsed := time.Since(start); elapsed >= dialer.HandshakeTimeout {
		t.Errorf("connecting took %v, expected less than the handshake timeout", elapsed)
	}
}

func TestSpareIsReopenedUnlessTheNodeIsFull(t *testing.T) {
	f := newSpareFixture(t)
	_, spare := f.connectSite()
	require.NoError(f.t, wire.WriteFrame(spare, &wire.Refusal{Reason: "no quorum"}))
	require.NoError(f.t, wire.WriteFrame(f.receiveConnection(f.spares), &wire.Refusal{IsSpareLimit: true}))
	f.assertNoSpare()
}

func TestSpareCanBeDisabled(t *testing.T) {
	f := newSpareFixture(t)
	f.config.DisableSpare = true
	f.startProcess()
	f.receiveConnection(f.hellos)
	f.assertNoSpare()
}

// addPausedNode adds a node that accepts TCP and never answers. It returns the count of its connections.
func (f *fixture) addPausedNode() *atomic.Int32 {
	var connectionCount atomic.Int32
	f.config.Nodes = append(f.config.Nodes, f.startListener(func(socket net.Conn) error {
		connectionCount.Add(1)
		_, err := io.Copy(io.Discard, socket)
		return err
	}))
	return &connectionCount
}

func TestPausedNodeDoesNotHoldADialingSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 10)
	connectionCount, start := f.addPausedNode(), time.Now()
	f.startProcess()
	f.waitForStatuses("delivers its setpoint", func(status wire.Status) bool { return status.Power == testSetpoint })
	assertNoHandshakeTimeout(t, start)
	if connectionCount.Load() == 0 {
		t.Error("no site dialed the paused node")
	}
}

func TestSlowNodesGetOneHandshakeEach(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.config.Nodes = nil
	first, second := f.addPausedNode(), f.addPausedNode()
	f.startProcess()
	f.waitUntil("both nodes are dialed", func() bool { return first.Load() > 0 && second.Load() > 0 })
	time.Sleep(dialer.BusyInterval + 2*dialer.DialInterval)
	if count := first.Load() + second.Load(); count != 2 {
		t.Errorf("connection count is %d, expected 2", count)
	}
}
