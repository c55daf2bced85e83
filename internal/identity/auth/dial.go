package auth

import (
	"context"
	"errors"
	"io"
	"net"

	"golang.org/x/net/proxy"
)

// DialTCP connects to address, through the SOCKS5 proxy at proxyAddress unless that is empty.
// name identifies the caller to the proxy. The result is a *net.TCPConn.
func DialTCP(ctx context.Context, address, proxyAddress, name string) (net.Conn, error) {
	direct := &net.Dialer{KeepAlive: -1}
	if proxyAddress == "" {
		return direct.DialContext(ctx, "tcp", address)
	}
	dialer, err := proxy.SOCKS5("tcp", proxyAddress, &proxy.Auth{User: name, Password: "x"}, direct)
	if err != nil {
		return nil, err
	}
	connection, err := direct.DialContext(ctx, "tcp", proxyAddress)
	if err != nil {
		return nil, err
	}
	if _, err := dialer.(socksDialer).DialWithConn(ctx, connection, "tcp", address); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}

// socksDialer is the method of proxy.SOCKS5's result that does not wrap the connection.
type socksDialer interface {
	DialWithConn(ctx context.Context, connection net.Conn, network, address string) (net.Addr, error)
}

// IsConnectionLoss reports whether err comes from a closed, refused or timed-out connection,
// as opposed to a certificate or protocol error that this end detected.
func IsConnectionLoss(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled) || errors.As(err, new(net.Error))
}
