package siteruntime

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
)

// startHandshake returns the node's side of a connection, which has not read yet, and the result of the site's side.
func startHandshake(ctx context.Context, t *testing.T, queue *handshakeQueue) (*tls.Conn, <-chan error) {
	issuer, listener := authtest.NewIssuer(t), authtest.OpenListener(t)
	plain, err := newSocket(authtest.DialListener(t, listener).(*net.TCPConn))
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	stream, result := tls.Client(plain, issuer.IssueSite("a").NewClientConfig()), make(chan error, 1)
	go func() { result <- queue.runHandshake(ctx, stream, plain) }()
	return tls.Server(accepted, issuer.IssueNode(1).NewMutualServerConfig()), result
}

func TestHandshakeWithASilentNodeHoldsNoSlot(t *testing.T) {
	queue := newHandshakeQueue(1)
	silentNode, _ := startHandshake(t.Context(), t, queue)
	_, err := silentNode.NetConn().Read(make([]byte, 1))
	require.NoError(t, err)

	node, result := startHandshake(t.Context(), t, queue)
	require.NoError(t, node.SetDeadline(time.Now().Add(time.Minute)))
	require.NoError(t, node.Handshake())
	require.NoError(t, <-result)
	require.True(t, queue.slots.TryAcquire(1))
}

func TestCancelledHandshakeLeavesTheQueueForASlot(t *testing.T) {
	queue := newHandshakeQueue(1)
	require.True(t, queue.slots.TryAcquire(1))
	ctx, cancel := context.WithCancel(t.Context())
	_, result := startHandshake(ctx, t, queue)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.False(t, queue.slots.TryAcquire(1))
	require.True(t, queue.admission.TryAcquire(1))
}

func TestQueueHasABacklogOnlyWhileManyHandshakesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(1)
		require.True(t, queue.slots.TryAcquire(1))
		ctx, cancel := context.WithCancel(t.Context())
		for range maxWaitingCount + 1 {
			require.False(t, queue.hasBacklog())
			go func() { _ = queue.admitHandshake(&handshakeSlot{ctx: ctx, slots: queue.slots}) }()
			synctest.Wait()
		}
		require.True(t, queue.hasBacklog())
		cancel()
		synctest.Wait()
		require.False(t, queue.hasBacklog())
	})
}
