package siteruntime

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"zephra.example/zephra/internal/protocol/units"
)

// attempt is the way to one node's Welcome: TCP, TLS and Hello.
type attempt struct {
	nodeIndex int
	startedAt units.Instant
	cancel    context.CancelFunc
	// isConnected is set once TCP is established, and hasAnswered once the node has proved to be running.
	isConnected, hasAnswered atomic.Bool

	// connection is set from the start if the attempt promotes a spare connection.
	connection *connection
	err        error
}

// runAttempt returns nil once a.connection is welcomed. The caller closes a.connection.
func (r *runner) runAttempt(ctx context.Context, a *attempt) (err error) {
	isSpare := a.connection != nil
	if !isSpare {
		if a.connection, err = r.dialNode(ctx, a.nodeIndex); err != nil {
			return err
		}
	}
	a.isConnected.Store(true)
	defer a.connection.abortWhenDone(ctx)()
	if err := a.connection.stream.Handshake(); err != nil {
		return fmt.Errorf("TLS handshake: %w", cmp.Or(ctx.Err(), err))
	}
	a.hasAnswered.Store(!isSpare)
	if err := a.connection.exchangeHello(r.readTime(), r.settings.ID); err != nil {
		return fmt.Errorf("wait for Welcome: %w", cmp.Or(ctx.Err(), err))
	}
	return nil
}
