package main

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
)

// moveFixture is one site whose configuration lists only the first of two nodes.
type moveFixture struct {
	*fixture
	first net.Conn
	// messages holds what the first node has received, and secondAddress is that of the other node.
	messages      chan wire.Message
	secondAddress string
	// isSecondAdmitting is closed to let the second node answer.
	isSecondAdmitting chan struct{}
}

func startMoveFixture(t *testing.T) *moveFixture {
	t.Parallel()
	f := &moveFixture{
		fixture: newFixture(t, 1), messages: make(chan wire.Message, 1000), isSecondAdmitting: make(chan struct{}),
	}
	f.config.Nodes = nil
	sockets := make(chan net.Conn, 10)
	f.addNode(func(socket net.Conn) error {
		sockets <- socket
		return f.serveMessages(socket, func(message wire.Message) error {
			f.messages <- message
			return nil
		})
	})
	f.secondAddress = f.startListener(func(socket net.Conn) error {
		<-f.isSecondAdmitting
		return f.serveSite(tls.Server(socket, f.serverTLS))
	})
	f.startProcess()
	require.True(t, waitForMessage[*wire.Hello](f).CanMove)
	waitForMessage[*wire.Report](f)
	f.first = <-sockets
	return f
}

func waitForMessage[T wire.Message](f *moveFixture) (message T) {
	f.t.Helper()
	f.waitUntil("the first node receives the expected message", func() (isExpected bool) {
		for len(f.messages) > 0 && !isExpected {
			message, isExpected = (<-f.messages).(T)
		}
		return isExpected
	})
	return message
}

func TestSiteKeepsItsSessionUntilAnotherNodeAnswers(t *testing.T) {
	f := startMoveFixture(t)
	require.NoError(t, wire.WriteFrame(f.first, &wire.Move{Address: f.secondAddress}))
	waitForMessage[*wire.Report](f)
	close(f.isSecondAdmitting)
	require.True(t, waitForMessage[*wire.CloseNotice](f).HasMoved)
}

func TestSiteMovesAfterAFailedMove(t *testing.T) {
	f := startMoveFixture(t)
	close(f.isSecondAdmitting)
	refusingAddress := f.startListener(func(net.Conn) error { return nil })
	require.NoError(t, wire.WriteFrame(f.first, &wire.Move{Address: refusingAddress}))
	waitForMessage[*wire.Report](f)
	waitForMessage[*wire.Report](f)
	require.NoError(t, wire.WriteFrame(f.first, &wire.Move{Address: f.secondAddress}))
	require.True(t, waitForMessage[*wire.CloseNotice](f).HasMoved)
}
