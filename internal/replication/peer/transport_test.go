package peer

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/protocol/units"
)

const testChannel = 1

type testNode struct {
	*Transport
	// senders receives the sender of each one-byte message, and payloads all other messages.
	senders  chan units.NodeID
	payloads chan []byte
}

func startNode(t *testing.T, issuer authtest.Issuer, id units.NodeID, peers ...testNode) testNode {
	config := Config{
		ID:          id,
		Credentials: issuer.IssueNode(id),
		Listener:    authtest.OpenListener(t),
		Logger:      slog.New(slog.DiscardHandler),
	}
	node := testNode{Start(config), make(chan units.NodeID, 10_000), make(chan []byte, 10_000)}
	t.Cleanup(func() { _ = node.Close() })
	node.Handle(testChannel, func(from units.NodeID, payload []byte) {
		if len(payload) == 1 {
			node.senders <- from
		} else {
			node.payloads <- payload
		}
	})
	for _, peer := range peers {
		node.setPeer(peer.config.ID, peer.config.Listener)
	}
	return node
}

func (n testNode) setPeer(id units.NodeID, listener net.Listener) {
	n.SetPeers(map[units.NodeID]string{id: listener.Addr().String()})
}

func (n testNode) waitForDelivery(t *testing.T, to testNode) {
	require.Eventually(t, func() bool {
		n.Send(to.config.ID, testChannel, []byte{0})
		return len(to.senders) > 0
	}, authtest.Timeout, 10*time.Millisecond)
	require.Equal(t, n.config.ID, <-to.senders)
}

// startPair returns a connected pair of nodes. The server has no address for the client.
func startPair(t *testing.T) (issuer authtest.Issuer, client, server testNode) {
	issuer = authtest.NewIssuer(t)
	server = startNode(t, issuer, 1)
	client = startNode(t, issuer, 2, server)
	client.waitForDelivery(t, server)
	return issuer, client, server
}

func TestMessagesArriveInOrderInBothDirections(t *testing.T) {
	_, client, server := startPair(t)
	server.waitForDelivery(t, client)
	for from, to := range map[testNode]testNode{client: server, server: client} {
		// It is dropped without closing the connection.
		from.Send(to.config.ID, testChannel, make([]byte, MaxMessageSize+1))
		var payloads [][]byte
		for index := range 500 {
			payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, 2+index*100))
			from.Send(to.config.ID, testChannel, payloads[index])
		}
		for _, expected := range payloads {
			require.Equal(t, expected, authtest.ReceiveValue(t, to.payloads))
		}
	}
}

func TestBlockedChannelIsBoundedAndBlocksNoOther(t *testing.T) {
	const blockedChannel = 2
	_, client, server := startPair(t)
	server.Handle(blockedChannel, func(units.NodeID, []byte) { <-t.Context().Done() })
	payload := make([]byte, 1<<20)
	for range 2 * maxQueuedCount {
		client.Send(1, blockedChannel, payload)
	}
	require.LessOrEqual(
		t,
		client.getLink(linkKey{1, blockedChannel}).queuedBytes.Load(),
		int64(maxQueuedBytes+len(payload)),
	)
	client.Send(1, testChannel, []byte("control"))
	require.Equal(t, "control", string(authtest.ReceiveValue(t, server.payloads)))
}

func TestClosedPeerIsReportedAndRedialed(t *testing.T) {
	issuer, client, server := startPair(t)
	disconnects := make(chan units.NodeID, 10)
	client.HandleDisconnect(testChannel, func(node units.NodeID) { disconnects <- node })
	require.NoError(t, server.Close())
	require.EqualValues(t, 1, authtest.ReceiveValue(t, disconnects))
	restarted := startNode(t, issuer, 1)
	client.setPeer(1, restarted.config.Listener)
	client.waitForDelivery(t, restarted)
}

func TestSilentConnectionIsReplacedWithoutADisconnect(t *testing.T) {
	issuer, listener := authtest.NewIssuer(t), authtest.OpenListener(t)
	client, server := startNode(t, issuer, 2), startNode(t, issuer, 1)
	disconnects := make(chan units.NodeID, 10)
	client.HandleDisconnect(testChannel, func(node units.NodeID) { disconnects <- node })
	client.setPeer(1, listener)
	client.Send(1, testChannel, []byte{0})
	silent, err := tls.NewListener(listener, server.config.Credentials.NewMutualServerConfig()).Accept()
	require.NoError(t, err)
	defer silent.Close()
	_, err = io.ReadFull(silent, make([]byte, 4))
	require.NoError(t, err)
	client.setPeer(1, server.config.Listener)
	client.waitForDelivery(t, server)
	require.Empty(t, disconnects)
}

func TestStreamVerifiesBothIdentities(t *testing.T) {
	_, client, server := startPair(t)
	server.HandleStream(
		testChannel,
		func(from units.NodeID, stream net.Conn) { _, _ = stream.Write([]byte{byte(from)}) },
	)
	stream, err := client.OpenStream(t.Context(), 1, testChannel)
	require.NoError(t, err)
	defer stream.Close()
	data, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, []byte{2}, data)

	client.setPeer(3, server.config.Listener)
	_, err = client.OpenStream(t.Context(), 3, testChannel)
	require.ErrorContains(t, err, "belongs to node 1, expected node 3")
	require.False(t, auth.IsConnectionLoss(err))
}

func TestBadPeersAreDisconnected(t *testing.T) {
	issuer, _, server := startPair(t)
	for credentials, data := range map[*auth.Credentials][]byte{
		issuer.IssueSite("node-3"): {protocolVersion, testChannel, modeMessages, 0, 2, 'a', 'b'},
		issuer.IssueNode(4):        {protocolVersion + 1, testChannel, modeMessages, 0, 2, 'a', 'b'},
		issuer.IssueNode(5):        {protocolVersion, testChannel, modeMessages, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f},
	} {
		connection := tls.Client(authtest.DialListener(t, server.config.Listener), credentials.NewClientConfig())
		_, err := connection.Write(data)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Empty(t, server.payloads)
	}
}
