package relay

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const targetPort = 7001

var packetTarget = netip.AddrPortFrom(CenterAddress, targetPort).String()

func TestLossHasItsRateAndBurstLength(t *testing.T) {
	const packetCount = 1_000_000
	for loss, expectedLength := range map[Loss]float64{{0.02, 0}: 1 / 0.98, {0.02, 1}: 1, {0.05, 4}: 4, {0.5, 1}: 1} {
		random := rand.New(rand.NewPCG(1, 2))
		var lostCount, burstCount float64
		wasLost := false
		for range packetCount {
			isLost := random.Float64() < loss.GetProbability(wasLost)
			if isLost {
				lostCount++
			}
			if isLost && !wasLost {
				burstCount++
			}
			wasLost = isLost
		}
		require.InEpsilon(t, loss.Fraction, lostCount/packetCount, 0.03, "%+v", loss)
		require.InEpsilon(t, expectedLength, lostCount/burstCount, 0.03, "%+v", loss)
	}
}

func FuzzClassifyPacket(f *testing.F) {
	f.Add([]byte("\x45\x00\x00\x1c\x00\x00\x00\x00\x40\x11\x00\x00\x0a\x00\x00\x01\x0a\x80\x00\x00\x9c\x40\x1b\x59"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if route, _, isValid := classifyPacket(packet, []string{packetTarget}); isValid {
			require.Equal(t, packetTarget, route.target)
			exchangeAddresses(packet)
		}
	})
}

// rerunInPrivateNetwork runs the current test in a child process, or skips it if this host does not permit that.
func rerunInPrivateNetwork(t *testing.T) {
	if err := CheckPrivileges(t.Context()); err != nil {
		t.Skip(err)
	}
	output, err := NewPrivateNetworkCommand(t.Context(), "-test.run=^"+t.Name()+"$").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// dialLink applies rule to the link of siteIndex, and connects through that link.
func (f *fixture) dialLink(network string, siteIndex int, rule Rule) (client net.Conn, removeRule func() error) {
	rule.Clients = []string{GetLinkAddress(siteIndex).String()}
	client, err := net.Dial(network, netip.AddrPortFrom(GetLinkAddress(siteIndex), targetPort).String())
	require.NoError(f, err)
	return client, f.addRule(rule)
}

func TestPacketRelay(t *testing.T) {
	if !IsInPrivateNetwork() {
		rerunInPrivateNetwork(t)
		return
	}
	f := &fixture{TB: t}
	f.startRelay(ServePackets, packetTarget)
	listener, err := net.Listen("tcp", packetTarget)
	require.NoError(t, err)
	socket, err := net.ListenPacket("udp", packetTarget)
	require.NoError(t, err)
	datagrams := socket.(*net.UDPConn)

	t.Run("TCP retransmits what a cut has dropped", func(t *testing.T) {
		f.TB = t
		client, remove := f.dialLink("tcp", 0, Rule{CutDownlink: true})
		target, err := listener.Accept()
		require.NoError(t, err)
		f.sendText(client, "up")
		f.expectText(target, "up")
		f.sendText(target, "down")
		f.expectReadError(client, silenceInterval, os.ErrDeadlineExceeded)
		require.NoError(t, remove())
		f.expectText(client, "down")
	})
	t.Run("a cut drops the datagrams of one direction", func(t *testing.T) {
		f.TB = t
		client, remove := f.dialLink("udp", 70_000, Rule{CutUplink: true})
		f.sendText(client, "lost")
		clientPort := client.LocalAddr().(*net.UDPAddr).AddrPort().Port()
		_, err := datagrams.WriteToUDPAddrPort([]byte("down"), netip.AddrPortFrom(GetLinkAddress(70_000), clientPort))
		require.NoError(t, err)
		f.expectText(client, "down")
		require.NoError(t, remove())
		f.sendText(client, "next")
		f.expectText(datagrams, "next")
	})
	t.Run("datagrams are lost and delayed, and stay in order", func(t *testing.T) {
		f.TB = t
		const delay = 50 * time.Millisecond
		alternating := Loss{Fraction: 0.5, MeanBurstLength: 1}
		client, _ := f.dialLink("udp", 255, Rule{Loss: alternating, Delay: delay, Jitter: delay})
		startedAt := time.Now()
		for sequence := range 100 {
			f.sendText(client, strconv.Itoa(sequence))
		}
		for sequence := 1; sequence < 100; sequence += 2 {
			f.expectText(datagrams, strconv.Itoa(sequence))
			require.GreaterOrEqual(t, time.Since(startedAt), delay)
		}
	})
}
