package auth

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"
)

const acceptRetryDelay = 50 * time.Millisecond

// AcceptConnections runs serve in a goroutine for each connection until listener is closed, and closes
// the connection when serve returns. serve calls markAuthenticated once it knows the client's identity.
//
// An unauthenticated connection is closed when pendingLimit newer ones have arrived. Evicting the
// oldest bounds memory and file descriptors, and idle connections cannot lock out a valid client.
func AcceptConnections(
	listener net.Listener,
	pendingLimit int,
	logger *slog.Logger,
	serve func(connection net.Conn, markAuthenticated func()),
) {
	pending := make([]atomic.Pointer[net.Conn], pendingLimit)
	replacePending := func(index int, connection *net.Conn) {
		evicted := pending[index].Swap(connection)
		if evicted != nil {
			_ = (*evicted).Close()
		}
	}
	for index := 0; ; index = (index + 1) % pendingLimit {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil {
			logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		replacePending(index, &connection)
		go func() {
			defer connection.Close()
			markAuthenticated := func() { pending[index].CompareAndSwap(&connection, nil) }
			serve(connection, markAuthenticated)
		}()
	}
	for index := range pending {
		replacePending(index, nil)
	}
}
