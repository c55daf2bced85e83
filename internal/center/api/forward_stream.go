package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

// streamTimeout bounds the opening of a stream, after which a node tries the leader's API port.
const streamTimeout = 2 * time.Second

// formatForwardingOrigin returns the start of a URL for the transport of newForwardingTransport.
func formatForwardingOrigin(node units.NodeID) string { return fmt.Sprint("http://", node) }

// newForwardingTransport returns a transport that speaks HTTP/2 to a node, on a connection that is already encrypted.
// It prefers the peer port: a leader keeps its term only while that port works, whatever happens to its API port.
func (s *Server) newForwardingTransport(settings Config) *http.Transport {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			host, _, _ := net.SplitHostPort(address)
			id, _ := strconv.ParseUint(host, 10, 64)
			member := s.findMember(units.NodeID(id))
			if member == nil {
				return nil, fmt.Errorf("node %s is not a member", host)
			}
			stream, streamErr := openAcceptedStream(ctx, settings, member.ID)
			if streamErr == nil {
				return stream, nil
			}
			connection, err := dialAPIPort(ctx, settings, member.APIAddress)
			if err != nil {
				return nil, errors.Join(streamErr, err)
			}
			return connection, nil
		},
		// Without a limit, every request that waited for a new leader starts its own TLS handshake there.
		MaxConnsPerHost: 4,
		Protocols:       new(http.Protocols),
		HTTP2:           &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

// openAcceptedStream waits for the first byte of ServeStream. A node of an earlier release closes the stream instead.
func openAcceptedStream(ctx context.Context, settings Config, to units.NodeID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	stream, err := settings.OpenStream(ctx, to)
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	_ = stream.SetReadDeadline(deadline)
	if _, err := io.ReadFull(stream, make([]byte, 1)); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	_ = stream.SetReadDeadline(time.Time{})
	return newOpaqueConn(stream), nil
}

func dialAPIPort(ctx context.Context, settings Config, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	plain, err := settings.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config := settings.NewClientTLS()
	config.NextProtos = []string{"h2"}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	connection := tls.Client(plain, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = plain.Close()
		return nil, err
	}
	return newOpaqueConn(connection), nil
}

// ServeStream serves the requests that another node forwards on stream, and returns when stream is closed.
// Each request needs its token, as on the API port.
func (s *Server) ServeStream(_ units.NodeID, stream net.Conn) {
	if _, err := stream.Write([]byte{0}); err == nil {
		_ = s.server.Serve(&streamListener{stream: newOpaqueConn(stream)})
	}
}

// connectionKey is the context key of a request's net.Conn.
type connectionKey struct{}

func withConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// isFromNode reports whether request arrived on the peer port, or with a node's certificate on the API port.
// request.TLS cannot show that: HTTP/2 leaves it nil for the scheme of formatForwardingOrigin.
func isFromNode(request *http.Request) bool {
	switch connection := request.Context().Value(connectionKey{}).(type) {
	case *opaqueConn:
		return true
	case *tls.Conn:
		_, err := auth.GetNodeID(connection.ConnectionState())
		return err == nil
	default:
		return false
	}
}

// opaqueConn hides a connection's TLS from net/http, and reports its end.
type opaqueConn struct {
	net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newOpaqueConn(connection net.Conn) *opaqueConn {
	return &opaqueConn{Conn: connection, closed: make(chan struct{})}
}

func (c *opaqueConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// streamListener accepts one stream, and ends with it.
type streamListener struct {
	stream     *opaqueConn
	isAccepted bool
}

func (l *streamListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		<-l.stream.closed
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.stream, nil
}

func (l *streamListener) Close() error {
	_ = l.stream.Close() // The server may have closed it already.
	return nil
}

func (l *streamListener) Addr() net.Addr { return l.stream.LocalAddr() }
