package netpoll_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/netpoll"
)

func TestSendStateFollowsAcknowledgements(t *testing.T) {
	listener := authtest.OpenListener(t)
	receiver := authtest.DialListener(t, listener)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	sender := &netpoll.Conn{Conn: accepted}
	require.NoError(t, sender.Detach())
	isAcknowledged := func() bool {
		result, _ := sender.ReadSendState()
		return result
	}
	for data := make([]byte, 1<<16); err == nil; {
		_, err = sender.Write(data)
	}
	require.False(t, isAcknowledged(), "the send buffer is full")

	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	require.Eventually(t, isAcknowledged, 30*time.Second, time.Millisecond)
	_, minRoundTrip := sender.ReadSendState()
	require.Positive(t, minRoundTrip)
	require.NoError(t, sender.Close())
	require.False(t, isAcknowledged(), "the socket is closed")
}
