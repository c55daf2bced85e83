package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/proxy"
)

const (
	// silenceInterval is how long a test observes that nothing arrives.
	silenceInterval = 150 * time.Millisecond
	deliveryTimeout = 20 * time.Second
)

// fixture is a relay in front of one listener.
type fixture struct {
	testing.TB
	controller *Controller
	listener   net.Listener
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t}
	f.listener = f.openListener()
	f.startRelay(Serve, f.listener.Addr().String())
	return f
}

func (f *fixture) startRelay(serve func([]string, io.Reader, io.Writer) error, target string) {
	commandReader, commandWriter := io.Pipe()
	replyReader, replyWriter := io.Pipe()
	go func() {
		replyWriter.CloseWithError(serve([]string{target}, commandReader, replyWriter))
	}()
	f.Cleanup(func() { _ = commandWriter.Close() })
	var err error
	f.controller, err = NewController(commandWriter, replyReader)
	if errors.Is(err, os.ErrPermission) {
		f.Skipf("the relay lacks a privilege: %v", err)
	}
	require.NoError(f, err)
}

func (f *fixture) openListener() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	f.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (f *fixture) dialTarget(username string, target net.Listener, timeout time.Duration) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", f.controller.Address, &proxy.Auth{User: username, Password: "x"}, nil)
	require.NoError(f, err)
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", target.Addr().String())
}

func (f *fixture) openConnection(username string) (client, target net.Conn) {
	client, err := f.dialTarget(username, f.listener, deliveryTimeout)
	require.NoError(f, err)
	target, err = f.listener.Accept()
	require.NoError(f, err)
	f.Cleanup(func() { _, _ = client.Close(), target.Close() })
	return client, target
}

func (f *fixture) addRule(rule Rule) func() error {
	remove, err := f.controller.AddRule(rule)
	require.NoError(f, err)
	return remove
}

func (f *fixture) sendText(connection net.Conn, text string) {
	f.Helper()
	_, err := io.WriteString(connection, text)
	require.NoError(f, err)
}

func (f *fixture) expectText(connection net.Conn, expected string) {
	f.Helper()
	require.NoError(f, connection.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
		f.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
	}
}

func (f *fixture) expectReadError(connection net.Conn, timeout time.Duration, expected error) {
	f.Helper()
	require.NoError(f, connection.SetReadDeadline(time.Now().Add(timeout)))
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expected) {
		f.Fatalf("read: expected %v, actual %v", expected, err)
	}
}

func TestUplinkCutAffectsOneDirectionOfOneClient(t *testing.T) {
	f := newFixture(t)
	client, target := f.openConnection("north-0")
	remove := f.addRule(Rule{Clients: []string{"north-0"}, CutUplink: true})
	f.addRule(Rule{Targets: []string{f.controller.Address}, CutUplink: true, CutDownlink: true})
	f.sendText(client, "up")
	f.sendText(target, "down")
	f.expectText(client, "down")
	otherClient, otherTarget := f.openConnection("south-0")
	f.sendText(otherClient, "other")
	f.expectText(otherTarget, "other")
	f.expectReadError(target, silenceInterval, os.ErrDeadlineExceeded)
	require.NoError(f, remove())
	f.expectText(target, "up")
}

func TestCloseCrossesOnlyAfterLastCutEnds(t *testing.T) {
	f := newFixture(t)
	client, target := f.openConnection("north-0")
	cut := Rule{CutUplink: true, CutDownlink: true}
	removeFirst, removeSecond := f.addRule(cut), f.addRule(cut)
	f.sendText(client, "last")
	require.NoError(f, client.Close())
	f.sendText(target, "unread")
	require.NoError(f, removeFirst())
	f.expectReadError(target, silenceInterval, os.ErrDeadlineExceeded)
	require.NoError(f, removeSecond())
	f.expectText(target, "last")
	f.expectReadError(target, deliveryTimeout, io.EOF)
}

func TestCutAppliesToNewConnections(t *testing.T) {
	f := newFixture(t)
	remove := f.addRule(Rule{CutDownlink: true})
	require.NoError(f, f.listener.Close())
	var networkError net.Error
	_, err := f.dialTarget("north-0", f.listener, silenceInterval)
	if !errors.As(err, &networkError) || !networkError.Timeout() {
		t.Fatalf("dial during the cut: expected a timeout, actual %v", err)
	}
	require.NoError(f, remove())
	_, err = f.dialTarget("north-0", f.listener, deliveryTimeout)
	if !errors.As(err, &networkError) || networkError.Timeout() {
		t.Fatalf("dial after the cut: expected a refusal, actual %v", err)
	}
}

func TestDelayAppliesToEachDirection(t *testing.T) {
	f := newFixture(t)
	client, target := f.openConnection("north-0")
	const delay = 100 * time.Millisecond
	f.addRule(Rule{Delay: delay})
	for _, ends := range [][2]net.Conn{{client, target}, {target, client}} {
		start := time.Now()
		f.sendText(ends[0], "data")
		f.expectText(ends[1], "data")
		if elapsed := time.Since(start); elapsed < delay {
			t.Errorf("expected a delay of at least %v, actual %v", delay, elapsed)
		}
	}
}

// A listener that accepts nothing and has a backlog of zero drops handshakes, as a paused node does.
func TestAbandonedAttemptsReleaseTheirDescriptors(t *testing.T) {
	f := newFixture(t)
	socket, err := f.listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	clearBacklog := func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 0)) }
	require.NoError(t, socket.Control(clearBacklog))
	countDescriptors := func() int {
		entries, _ := os.ReadDir("/proc/self/fd")
		return len(entries)
	}
	queued, err := f.dialTarget("north-0", f.listener, deliveryTimeout)
	require.NoError(t, err)
	defer queued.Close()
	initialCount := countDescriptors()
	for range 20 {
		_, err := f.dialTarget("north-0", f.listener, 20*time.Millisecond)
		require.Error(t, err)
	}
	require.Eventually(t, func() bool { return countDescriptors() <= initialCount }, deliveryTimeout, time.Millisecond)
}

func TestUnlistedTargetIsRejected(t *testing.T) {
	f := newFixture(t)
	if _, err := f.dialTarget("north-0", f.openListener(), deliveryTimeout); err == nil {
		t.Fatal("expected an error for a target outside allowedTargets")
	}
}

func TestReadConnectHost(t *testing.T) {
	for expected, address := range map[string]string{
		"127.0.0.1": "\x01\x7f\x00\x00\x01", "localhost": "\x03\x09localhost", "::1": "\x04" + string(net.IPv6loopback),
	} {
		actual, err := readConnectHost(bytes.NewBufferString("\x05\x01\x00" + address))
		if err != nil || actual != expected {
			t.Errorf("expected host %q, actual %q and error %v", expected, actual, err)
		}
	}
}

func FuzzReadRoute(f *testing.F) {
	f.Add([]byte("\x05\x02\x00\x02\x01\x03a-0\x01x\x05\x01\x00\x01\x7f\x00\x00\x01\x30\x39"))
	f.Fuzz(func(t *testing.T, data []byte) {
		route, err := readRoute(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard})
		if err == nil && (route.target == "" || route.client == anyClient) {
			t.Fatalf("accepted invalid route %+v", route)
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	f := newFixture(b)
	relayedClient, relayedTarget := f.openConnection("north-0")
	directClient, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f, err)
	defer directClient.Close()
	directTarget, err := f.listener.Accept()
	require.NoError(f, err)
	defer directTarget.Close()
	connectionPairs := map[string][2]net.Conn{
		"direct":  {directClient, directTarget},
		"relayed": {relayedClient, relayedTarget},
	}
	for name, ends := range connectionPairs {
		b.Run(name, func(b *testing.B) {
			f := &fixture{TB: b}
			for b.Loop() {
				f.sendText(ends[0], "request")
				f.expectText(ends[1], "request")
				f.sendText(ends[1], "reply")
				f.expectText(ends[0], "reply")
			}
		})
	}
}

func TestCutHoldsOnlyDataThatHasNotPassedItsPosition(t *testing.T) {
	// The cut began 40 minutes ago, so data with a transit of an hour had then covered a third of the link.
	for _, c := range []struct {
		position           float64
		isUplink, expected bool
	}{{0.2, false, false}, {0.5, false, true}, {0.5, true, true}, {0.8, true, false}} {
		rule := Rule{
			CutUplink:   true,
			CutDownlink: true,
			Position:    &c.position,
			addedAt:     time.Now().Add(-40 * time.Minute),
		}
		require.Equal(t, c.expected, rule.cuts(transit{isUplink: c.isUplink, duration: time.Hour}), "%+v", c)
	}
}
