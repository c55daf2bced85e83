package siteruntime

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketReportsBytesUntilTheyAreRead(t *testing.T) {
	plain, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer plain.Close()
	receiver, err := newSocket(plain)
	require.NoError(t, err)
	_, err = plain.WriteTo([]byte{1}, plain.LocalAddr())
	require.NoError(t, err)
	require.Eventually(t, receiver.hasUnreadBytes, time.Minute, time.Millisecond)
	_, err = receiver.Read(make([]byte, 1))
	require.NoError(t, err)
	require.False(t, receiver.hasUnreadBytes())
}

func TestSocketIsReadWithoutWaitingBesideItsReader(t *testing.T) {
	plain, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer plain.Close()
	receiver, err := newSocket(plain)
	require.NoError(t, err)
	buffer := make([]byte, 8)
	// The callback holds the socket's read lock, as a reader does that the process has yet to run.
	require.NoError(t, receiver.raw.Read(func(uintptr) bool {
		require.Zero(t, receiver.readWithoutWaiting(buffer))
		_, err := plain.WriteTo([]byte{1, 2}, plain.LocalAddr())
		require.NoError(t, err)
		require.Eventually(t, receiver.hasUnreadBytes, time.Minute, time.Millisecond)
		require.Equal(t, []byte{1, 2}, buffer[:receiver.readWithoutWaiting(buffer)])
		return true
	}))
}
