package siteserver_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/center/siteserver"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// The subject is the site under test. The control site is valid, and must stay unaffected.
const (
	subjectIndex units.SiteIndex = iota
	controlIndex

	siteInstant   = units.Instant(1000 * time.Hour)
	siteUnixMilli = 1_000_000_000
)

var siteIDs = []string{"subject", "control"}

type submission struct {
	priority telemetry.Priority
	readings []telemetry.Reading
	done     func(error)
}

// fixture is a Server on a loopback TLS socket, with its Handler and Ingest. It records the subject's data.
type fixture struct {
	*siteserver.Server
	t           *testing.T
	issuer      authtest.Issuer
	listener    net.Listener
	control     *testSite
	records     chan contact.StatusRecord
	submissions chan submission
}

func startFixture(t *testing.T) *fixture { return startLimitedFixture(t, 20_000) }

func startLimitedFixture(t *testing.T, descriptorLimit int) *fixture {
	t.Parallel()
	// The UDP port that matches an ephemeral TCP port may be in use.
	listener, err := net.Listen("tcp", loopbacktest.ReserveAddresses(t, 1)[0])
	require.NoError(t, err)
	f := &fixture{
		t: t, issuer: authtest.NewIssuer(t), listener: listener,
		records: make(chan contact.StatusRecord, 4096), submissions: make(chan submission, 4096),
	}
	f.Server = siteserver.New(siteserver.Config{
		Sessions: session.Config{ClusterID: 7, Node: 1, Handler: f, Ingest: f},
		TLS:      f.issuer.IssueNode(1).NewMutualServerConfig(), Logger: slog.New(slog.DiscardHandler),
		DescriptorLimit: descriptorLimit,
	})
	f.SetServing(true)
	result := make(chan error, 1)
	go func() { result <- f.Serve(t.Context(), f.listener) }()
	t.Cleanup(func() { require.NoError(t, authtest.ReceiveValue(t, result)) })
	f.control = f.connectSite(controlIndex)
	return f
}

func (f *fixture) AdmitSite(id string, _ auth.SiteKey) (session.Site, error) {
	index := slices.Index(siteIDs, id)
	if index < 0 {
		return session.Site{}, fmt.Errorf("site %q is not registered", id)
	}
	return session.Site{Index: units.SiteIndex(index), Capacity: 1000, RatedPower: 100}, nil
}

func (f *fixture) GetEnvelope(units.SiteIndex) (lease.Envelope, bool) {
	return lease.Envelope{Version: lease.Version{Index: 1}}, true
}

func (*fixture) HandleEnvelopeSent(units.SiteIndex, lease.Version, units.Instant) {}

func (*fixture) PrefetchRecords([session.PrefetchCount]units.SiteIndex) {}

func (*fixture) DetectTimeouts(units.Instant) {}

func (f *fixture) HandleRecord(record *contact.StatusRecord, _ bool) {
	if record.Site == subjectIndex {
		f.records <- *record
	}
}

func (f *fixture) ConvertToFleetTime(instant units.Instant) time.Time {
	return time.Unix(1_800_000_000, int64(instant))
}

func (f *fixture) Submit(
	site units.SiteIndex,
	priority telemetry.Priority,
	readings []telemetry.Reading,
	done telemetry.Completion,
) {
	if site == subjectIndex {
		f.submissions <- submission{priority, slices.Clone(readings), func(err error) { done(0, err) }}
	}
}

func (f *fixture) sendEnvelope(site units.SiteIndex, versionIndex uint64) {
	f.SendEnvelopes([]units.SiteIndex{site}, func(units.SiteIndex) (lease.Envelope, bool) {
		return lease.Envelope{Version: lease.Version{Index: versionIndex}}, true
	})
}

func (f *fixture) requireControlIsServed() {
	f.control.exchangeReport()
	f.sendEnvelope(controlIndex, 2)
	require.EqualValues(f.t, 2, receiveMessage[*wire.Grant](f.control).Envelope.Version.Index)
}

type testSite struct {
	*tls.Conn
	t        *testing.T
	stamp    units.Instant
	sequence uint64
}

func (f *fixture) dialServer(credentials *auth.Credentials) *testSite {
	return &testSite{t: f.t, Conn: tls.Client(authtest.DialListener(f.t, f.listener), credentials.NewClientConfig())}
}

func (f *fixture) connectSite(index units.SiteIndex) *testSite {
	site := f.dialServer(f.issuer.IssueSite(siteIDs[index]))
	site.startSession(siteIDs[index])
	return site
}

func newHello(id string) *wire.Hello {
	return &wire.Hello{ProtocolVersion: wire.ProtocolVersion, SiteID: id}
}

func (s *testSite) startSession(id string) {
	startedAt := clock.Now()
	s.sendMessage(newHello(id))
	s.stamp = receiveMessage[*wire.Welcome](s).Stamp
	require.GreaterOrEqual(s.t, s.stamp, startedAt)
	require.EqualValues(s.t, 1, receiveMessage[*wire.Grant](s).Envelope.Version.Index)
}

func (s *testSite) newReport() *wire.Report {
	s.sequence++
	return &wire.Report{
		Status: wire.Status{
			Anchor:   lease.Anchor{BootID: 5, Sequence: s.sequence},
			Sequence: s.sequence,
			Charge:   500,
			Held:     400,
			Echo: lease.Echo{
				Stamp:      s.stamp,
				ReceivedAt: siteInstant,
			},
			SampledAt:     siteInstant,
			SiteUnixMilli: siteUnixMilli,
		},
		Reading: wire.Reading{
			BootID:        5,
			Sequence:      s.sequence,
			Charge:        500,
			SampledAt:     siteInstant,
			SiteUnixMilli: siteUnixMilli,
		},
	}
}

func (s *testSite) sendMessage(message wire.Message) {
	require.NoError(s.t, wire.WriteFrame(s, message))
}

func (s *testSite) exchangeReport() *wire.Receipt {
	s.sendMessage(s.newReport())
	return receiveMessage[*wire.Receipt](s)
}

func receiveMessage[T wire.Message](site *testSite) T {
	site.t.Helper()
	message, err := wire.ReadFrame(site)
	require.NoError(site.t, err)
	require.IsType(site.t, *new(T), message, "%+v", message)
	return message.(T)
}

// requireRefusal checks the reason, and that the server then closes the connection.
func (s *testSite) requireRefusal(expected string) {
	s.t.Helper()
	require.Contains(s.t, receiveMessage[*wire.Refusal](s).Reason, expected)
	_, err := wire.ReadFrame(s)
	require.Error(s.t, err)
	require.NotErrorIs(s.t, err, os.ErrDeadlineExceeded)
}
