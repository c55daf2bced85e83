package runner

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrafficIsThatOfTheInterfaceTowardThePeer(t *testing.T) {
	peer, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer peer.Close()
	device, err := findInterface(peer.LocalAddr().String())
	require.NoError(t, err)
	require.NotZero(t, device.Flags&net.FlagLoopback)

	before, err := readInterfaceTraffic(device.Name)
	require.NoError(t, err)
	payload := make([]byte, 1000)
	_, err = peer.WriteTo(payload, peer.LocalAddr())
	require.NoError(t, err)
	_, _, err = peer.ReadFrom(payload)
	require.NoError(t, err)
	after, err := readInterfaceTraffic(device.Name)
	require.NoError(t, err)
	require.GreaterOrEqual(t, after.receivedBytes, before.receivedBytes+1000)
	require.GreaterOrEqual(t, after.packetCount, before.packetCount+2)
}
