package auth

import (
	"context"
	"errors"
	"io"
	"net"

	"golang.org/x/net/proxy"
)

// DialTCP connects to address, through the SOCKS5 proxy at proxyAddress unless that is empty.
// name identifies the caller to the proxy.
func DialTCP(ctx context.Context, address, proxyAddress, name string) (net.Conn, error) {
	direct := &net.Dialer{KeepAlive: -1}
	if proxyAddress == "" {
		return direct.DialContext(ctx, "tcp", address)
	}
	dialer, err := proxy.SOCKS5("tcp", proxyAddress, &proxy.Auth{User: name, Password: "x"}, direct)
	if err != nil {
		return nil, err
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}

// IsConnectionLoss reports whether err comes from a closed, refused or timed-out connection,
// as opposed to a certificate or protocol error that this end detected.
func IsConnectionLoss(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled) || errors.As(err, new(net.Error))
}
