package siteserver_test

import (
	"math"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestBadFirstFrameIsRefused(t *testing.T) {
	f := startFixture(t)
	for expected, frame := range map[string][]byte{
		"frame of 65535 bytes exceeds":             {0xff, 0xff, 1},
		"unknown message type 200":                 {0, 0, 200},
		"malformed data":                           {0, 1, 2, 0x80},
		"protocol version is 99":                   wire.AppendFrame(nil, &wire.Hello{ProtocolVersion: 99, SiteID: "subject"}),
		`"control" differs from the certificate's`: wire.AppendFrame(nil, newHello("control")),
		"expected Hello":                           wire.AppendFrame(nil, &wire.Status{}),
	} {
		site := f.dialServer(f.issuer.IssueSite("subject"))
		_, err := site.Write(frame)
		require.NoError(t, err)
		site.requireRefusal(expected)
	}
	f.requireControlIsServed()
}

func TestUnregisteredIdentityIsRefused(t *testing.T) {
	f := startFixture(t)
	for _, message := range []wire.Message{newHello("node-2"), &wire.Spare{Primary: 3}} {
		node, site := f.dialServer(f.issuer.IssueNode(2)), f.dialServer(f.issuer.IssueSite("node-2"))
		node.sendMessage(message)
		node.requireRefusal("not a site certificate")
		site.sendMessage(message)
		site.requireRefusal("not registered")
	}
	f.requireControlIsServed()
}

func TestImpossibleReportIsRefused(t *testing.T) {
	f := startFixture(t)
	for expected, modifyReport := range map[string]func(*wire.Report){
		"4611686018427387904 Wh":       func(r *wire.Report) { r.Reading.Charged = 1 << 62 },
		"load 4611686018427387904 W":   func(r *wire.Report) { r.Status.Load = 1 << 62 },
		"a lease that ends":            func(r *wire.Report) { r.Status.LeaseEnd = 1 << 62 },
		"sequence 4611686018427387904": func(r *wire.Report) { r.Reading.Sequence = 1 << 62 },
		"charge 1101 Wh":               func(r *wire.Report) { r.Reading.Charge = 1101 },
		"charge -1 Wh":                 func(r *wire.Report) { r.Reading.Charge = -1 },
		"power -9223372036854775808 W": func(r *wire.Report) { r.Reading.Power = math.MinInt64 },
		"meter registers":              func(r *wire.Report) { r.Reading.Charged = -1 },
		"sequence 0":                   func(r *wire.Report) { r.Reading.Sequence = 0 },
		"held energy 501 Wh":           func(r *wire.Report) { r.Status.Held = 501 },
		"out of order": func(r *wire.Report) {
			r.Status.Statement.Power.Changes = lease.PowerChanges{{Offset: -time.Second}}
		},
		"rest level -1 Wh": func(r *wire.Report) { r.Status.RestLevel = -1 },
		"power 111 W":      func(r *wire.Report) { r.Status.Available.Max = 111 },
		"mode 9":           func(r *wire.Report) { r.Status.Mode = 9 },
		"echo {Stamp:1 ":   func(r *wire.Report) { r.Status.Echo.Stamp = 1 },
		"contradict":       func(r *wire.Report) { r.Status.SampledAt = siteInstant.Add(time.Hour) },
	} {
		site := f.connectSite(subjectIndex)
		report := site.newReport()
		modifyReport(report)
		site.sendMessage(report)
		site.requireRefusal(expected)
	}
	f.requireControlIsServed()
	require.Empty(t, f.records)
	require.Empty(t, f.submissions)
}

func TestBacklogFlowControlIsEnforced(t *testing.T) {
	f := startFixture(t)
	backlog := &wire.Backlog{Readings: []wire.Reading{{BootID: 4, Sequence: 1}}}
	site := f.connectSite(subjectIndex)
	site.sendMessage(backlog)
	site.requireRefusal("precedes the first live report")

	site = f.connectSite(subjectIndex)
	site.exchangeReport()
	site.sendMessage(backlog)
	site.sendMessage(&wire.Backlog{Readings: []wire.Reading{{BootID: 4, Sequence: 2}}})
	require.Equal(t, []wire.SequenceRange{{BootID: 4, First: 2, Last: 2}}, site.exchangeReport().Dropped)
	require.Len(t, f.submissions, 3, "two reports and the first backlog")
}

func TestFloodingSiteIsRefused(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	site.exchangeReport()
	var frames []byte
	for range 1000 {
		frames = wire.AppendFrame(frames, &site.newReport().Status)
	}
	_, _ = site.Write(frames) // The server may close the connection during the write.
	site.requireRefusal("messages per second")
	f.requireControlIsServed()
}

func TestSiteThatNeverReadsIsDisconnected(t *testing.T) {
	f := startFixture(t)
	// Accepted sockets inherit the small send buffer, which fills within the test's timeout.
	socket, err := f.listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 4096))
	}))
	site := f.connectSite(subjectIndex)
	site.exchangeReport()
	reportTicks, timeout := time.Tick(time.Second), time.After(authtest.Timeout)
	for versionIndex, isDisconnected := uint64(2), false; !isDisconnected; versionIndex++ {
		select {
		case record := <-f.records:
			isDisconnected = record.Disconnected
		case <-reportTicks:
			_ = wire.WriteFrame(site, site.newReport()) // Reports rule out the silence timeout as the cause.
			f.control.exchangeReport()
		case <-timeout:
			t.Fatalf("the site is still connected after %d envelopes", versionIndex)
		default:
			f.sendEnvelope(subjectIndex, versionIndex)
		}
	}
	f.requireControlIsServed()
}

func TestIncompleteFrameTimesOut(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	_, err := site.Write(wire.AppendFrame(nil, site.newReport())[:10])
	require.NoError(t, err)
	f.requireControlIsServed()
	site.requireRefusal("for 15 s")
}
