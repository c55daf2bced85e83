package auth

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/proxy"
	"golang.org/x/sys/unix"
)

// siteSegmentSize fits the least MTU of IPv6, 1280 bytes, with the IP and TCP headers.
const siteSegmentSize = 1220

// LimitSegmentSize keeps the TCP segments of a site's connection small in both directions. A cellular path often has
// an MTU below that of the interfaces, and drops larger packets without the ICMP message that would reveal it.
// The socket must not be connected yet.
func LimitSegmentSize(socket syscall.RawConn) error {
	return setSocketOption(socket, unix.IPPROTO_TCP, unix.TCP_MAXSEG, siteSegmentSize)
}

func setSocketOption(socket syscall.RawConn, level, option, value int) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), level, option, value)
	})
	return errors.Join(controlErr, err)
}

// DialFromSite is DialTCP with LimitSegmentSize.
func DialFromSite(ctx context.Context, address, proxyAddress, name string) (net.Conn, error) {
	return DialFromAddress(ctx, netip.Addr{}, address, proxyAddress, name)
}

// DialFromAddress is DialFromSite from the local address source. With the zero value, the kernel selects it.
func DialFromAddress(ctx context.Context, source netip.Addr, address, proxyAddress, name string) (net.Conn, error) {
	direct := &net.Dialer{KeepAlive: -1}
	direct.Control = func(_, _ string, socket syscall.RawConn) error {
		if source.IsValid() {
			// Without this option, bind reserves a port for all destinations.
			if err := setSocketOption(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
				return err
			}
		}
		return LimitSegmentSize(socket)
	}
	if source.IsValid() {
		direct.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	return dialWith(ctx, direct, address, proxyAddress, name)
}

// DialTCP connects to address, through the SOCKS5 proxy at proxyAddress unless that is empty.
// name identifies the caller to the proxy. The result is a *net.TCPConn.
func DialTCP(ctx context.Context, address, proxyAddress, name string) (net.Conn, error) {
	return dialWith(ctx, &net.Dialer{KeepAlive: -1}, address, proxyAddress, name)
}

func dialWith(ctx context.Context, direct *net.Dialer, address, proxyAddress, name string) (net.Conn, error) {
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
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled) ||
		errors.As(err, new(net.Error))
}
