package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

// A connection starts with three bytes: the protocol version, the channel and the mode.
const (
	protocolVersion = 2
	modeMessages    = 0
	modeStream      = 1

	handshakeTimeout     = 5 * time.Second
	maxPendingHandshakes = 1024
)

// OpenStream opens a reliable two-way connection to a node's stream handler. The caller closes it.
func (t *Transport) OpenStream(ctx context.Context, to units.NodeID, channel Channel) (net.Conn, error) {
	return t.dialNode(ctx, linkKey{node: to, channel: channel}, modeStream)
}

func (t *Transport) dialNode(ctx context.Context, key linkKey, mode byte) (net.Conn, error) {
	address := t.getAddress(key.node)
	if address == "" {
		return nil, fmt.Errorf("node %d has no peer address", key.node)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := auth.DialTCP(ctx, address, t.config.Proxy, auth.FormatNodeName(t.config.ID))
	if err != nil {
		return nil, err
	}
	config := t.config.Credentials.NewClientConfig()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		node, err := t.identifyPeer(state)
		if err == nil && node != key.node {
			return fmt.Errorf("address %s belongs to node %d, expected node %d", address, node, key.node)
		}
		return err
	}
	connection := tls.Client(plain, config)
	err = connection.HandshakeContext(ctx)
	if err == nil {
		_, err = connection.Write([]byte{protocolVersion, byte(key.channel), mode})
	}
	if err != nil {
		_ = plain.Close()
		return nil, err
	}
	return abortingConn{connection}, nil
}

func (t *Transport) identifyPeer(state tls.ConnectionState) (units.NodeID, error) {
	node, err := auth.GetNodeID(state)
	if err != nil {
		return 0, err
	}
	return node, t.config.Credentials.CheckEpoch(state)
}

// abortingConn closes without the TLS closure alert, whose write can block on a cut connection.
type abortingConn struct{ *tls.Conn }

func (c abortingConn) Close() error { return c.NetConn().Close() }

func (t *Transport) acceptConnections() {
	auth.AcceptConnections(
		t.config.Listener,
		maxPendingHandshakes,
		t.config.Logger,
		func(plain net.Conn, markAuthenticated func()) {
			stop := context.AfterFunc(t.ctx, func() { _ = plain.Close() })
			defer stop()
			config := t.config.Credentials.NewMutualServerConfig()
			t.logFailure(
				plain.RemoteAddr().String(),
				t.serveConnection(abortingConn{tls.Server(plain, config)}, markAuthenticated),
			)
		},
	)
}

// logFailure reports errors that an operator must correct, such as a certificate of another cluster.
func (t *Transport) logFailure(address string, err error) {
	if err != nil && !auth.IsConnectionLoss(err) {
		t.failureLog.Do(func() { t.config.Logger.Warn("peer connection refused", "address", address, "error", err) })
	}
}

func (t *Transport) serveConnection(connection abortingConn, markAuthenticated func()) error {
	var header [3]byte
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, err := io.ReadFull(connection, header[:]); err != nil {
		return err
	}
	_ = connection.SetDeadline(time.Time{})
	node, err := t.identifyPeer(connection.ConnectionState())
	if err != nil {
		return err
	}
	markAuthenticated()
	if auth.IsGateway(connection.ConnectionState()) {
		t.gateways.Store(node, nil)
	}
	if header[0] != protocolVersion {
		return fmt.Errorf("node %d uses peer protocol version %d, expected %d", node, header[0], protocolVersion)
	}
	key := linkKey{node: node, channel: Channel(header[1])}
	if header[2] == modeMessages {
		return t.getLink(key).serveAccepted(connection)
	}
	if handler := t.getHandlers(key.channel).stream; handler != nil {
		handler(node, connection)
	}
	return nil
}
