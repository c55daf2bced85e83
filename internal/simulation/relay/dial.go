package relay

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// errAbandoned means that the client closed its connection, or sent data, before the SOCKS5 reply.
var errAbandoned = errors.New("client did not wait for the SOCKS5 reply")

// dialWhileClientWaits calls dial, and cancels it as soon as client closes its connection. Otherwise every
// attempt on a target with a full accept queue would hold two descriptors until handshakeTimeout.
func dialWhileClientWaits(client net.Conn, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	readResult := make(chan error, 1)
	_ = client.SetReadDeadline(time.Time{})
	go func() {
		_, err := client.Read(make([]byte, 1))
		cancel()
		readResult <- err
	}()
	target, err := dial(ctx)
	_ = client.SetReadDeadline(time.Now())
	isWaiting := errors.Is(<-readResult, os.ErrDeadlineExceeded)
	_ = client.SetReadDeadline(time.Time{})
	if err == nil && !isWaiting {
		return nil, errors.Join(errAbandoned, target.Close())
	}
	return target, err
}

// dialAfterRoundTrip models the TCP handshake, which needs one round trip with neither direction cut.
func (s *server) dialAfterRoundTrip(ctx context.Context, route route) (net.Conn, error) {
	for isDelayed := false; ; {
		current := s.rules.getConditions(route)
		wait := synRetransmitInterval
		switch {
		case current.cutUplink || current.cutDownlink:
			isDelayed = false
		case isDelayed || current.delay == 0:
			return (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", route.target)
		default:
			wait, isDelayed = 2*current.delay, true
		}
		select {
		case <-ctx.Done():
			return nil, errAbandoned
		case <-time.After(wait):
		}
	}
}

// isResourceExhaustion reports whether a dial failed because of the relay's own limits. Reporting that to the
// client as a refusal would inject a fault that no scenario contains.
func isResourceExhaustion(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}
