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
	"zephra.example/zephra/internal/site/controller"
)

// nodeConnection is a mock node's end of a connection.
type nodeConnection struct {
	net.Conn
	isSilent atomic.Bool
}

// endSession sends the end of the stream. The fixture closes the socket once the site has, so Close would race with it.
func (c *nodeConnection) endSession() error { return c.Conn.(*tls.Conn).CloseWrite() }

// standbyFixture is one site and two nodes. Its channels receive a connection at each Hello or Standby.
type standbyFixture struct {
	*fixture
	hellos, standbys chan *nodeConnection
}

func newStandbyFixture(t *testing.T) *standbyFixture {
	t.Parallel()
	f := &standbyFixture{newFixture(t, 1), make(chan *nodeConnection, 100), make(chan *nodeConnection, 100)}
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
				case *wire.Standby:
					f.standbys <- connection
				}
				return t.Context().Err()
			})
		})
	}
	return f
}

func (f *standbyFixture) receiveConnection(connections <-chan *nodeConnection) *nodeConnection {
	f.t.Helper()
	f.waitUntil("the site sends Hello or Standby", func() bool { return len(connections) > 0 })
	return <-connections
}

func (f *standbyFixture) connectSite() (primary, standby *nodeConnection) {
	f.startProcess()
	return f.receiveConnection(f.hellos), f.receiveConnection(f.standbys)
}

func (f *standbyFixture) assertNoStandby() {
	f.t.Helper()
	if time.Sleep(4 * time.Second); len(f.standbys) > 0 {
		f.t.Error("the site opened a standby connection, expected none")
	}
}

func TestFailoverUsesOnlyALiveStandby(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault       func(primary, standby *nodeConnection) error
		isStandbyExpected bool
	}{
		"reset":    {func(primary, _ *nodeConnection) error { return primary.endSession() }, true},
		"refusal":  {func(primary, _ *nodeConnection) error { return wire.WriteFrame(primary, &wire.Refusal{}) }, true},
		"takeover": {func(_, standby *nodeConnection) error { return wire.WriteFrame(standby, &wire.Takeover{}) }, true},
		"silent primary": {func(primary, _ *nodeConnection) error {
			primary.isSilent.Store(true)
			return nil
		}, false},
		"silent standby": {func(primary, standby *nodeConnection) error {
			standby.isSilent.Store(true)
			return primary.endSession()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStandbyFixture(t)
			primary, standby := f.connectSite()
			injectedAt := time.Now()
			require.NoError(f.t, test.injectFault(primary, standby))
			if isStandby := f.receiveConnection(f.hellos) == standby; isStandby != test.isStandbyExpected {
				t.Errorf("Hello is on the standby connection: %v, expected %v", isStandby, test.isStandbyExpected)
			}
			assertNoHandshakeTimeout(t, injectedAt)
		})
	}
}

func assertNoHandshakeTimeout(t *testing.T, start time.Time) {
	t.Helper()
	if elapsed := time.Since(start); elapsed >= controller.HandshakeTimeout {
		t.Errorf("connecting took %v, expected less than the handshake timeout", elapsed)
	}
}

func TestStandbyIsReopenedUnlessTheNodeIsFull(t *testing.T) {
	f := newStandbyFixture(t)
	_, standby := f.connectSite()
	require.NoError(f.t, wire.WriteFrame(standby, &wire.Refusal{Reason: "no quorum"}))
	require.NoError(f.t, wire.WriteFrame(f.receiveConnection(f.standbys), &wire.Refusal{Reason: wire.ReasonStandbyFull}))
	f.assertNoStandby()
}

func TestStandbyCanBeDisabled(t *testing.T) {
	f := newStandbyFixture(t)
	f.config.DisableStandby = true
	f.startProcess()
	f.receiveConnection(f.hellos)
	f.assertNoStandby()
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
	time.Sleep(controller.BusyInterval + 2*controller.DialInterval)
	if count := first.Load() + second.Load(); count != 2 {
		t.Errorf("connection count is %d, expected 2", count)
	}
}
