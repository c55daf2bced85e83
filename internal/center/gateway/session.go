package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// handshakeTimeout is long, because abandoning handshakes under load would multiply them.
	handshakeTimeout = 30 * time.Second
	// unsolicitedRate and unsolicitedBurst limit the messages per second that answer no Grant or Probe.
	unsolicitedRate   = 10
	unsolicitedBurst  = 100
	maxSolicitedCount = 4096
	// backlogRate and backlogBurst limit the Backlog messages per second that are answered at once.
	backlogRate  = 2
	backlogBurst = 16
)

// session is one site's connection.
type session struct {
	server *Server
	// id and key identify the site's certificate. identifySite sets them.
	id  string
	key auth.SiteKey
	// site and primary change only under Server.mutex. primary is nonzero while the connection is a spare.
	site    Site
	primary units.NodeID

	// After the handshake, the loop owns these fields.
	socket                        netpoll.Conn
	connection                    *tls.Conn
	reader                        wire.FrameReader
	frames                        []byte
	limiter, backlogLimiter       *rate.Limiter
	welcomedAt, heardAt           units.Instant
	record                        contact.Record
	siteClock                     siteClock
	hasNewRecord, isRecordUrgent  bool
	isStarted, isReportUnanswered bool
	// receiptThreshold is that of the newest report.
	receiptThreshold units.Instant
	// isReceiptHeld is true while the session is in loop.held.
	isReceiptHeld bool
	// failure is set when the connection must be closed.
	failure error
	// solicitedCount is the number of messages that the site may send outside the rate limit.
	solicitedCount    int
	isBacklogInFlight bool

	isQueued atomic.Bool

	// mutex protects outbox.
	mutex  sync.Mutex
	outbox outbox
}

// authenticateConnection runs the TLS handshake, and passes the connection to the loop.
func (s *Server) authenticateConnection(ctx context.Context, plain net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	session := &session{server: s, socket: netpoll.Conn{Conn: plain}, limiter: rate.NewLimiter(unsolicitedRate, unsolicitedBurst)}
	session.backlogLimiter = rate.NewLimiter(backlogRate, backlogBurst)
	session.connection = tls.Server(&session.socket, s.config.TLS)
	err := s.countConnection()
	if err == nil {
		err = session.connection.HandshakeContext(ctx)
	}
	if err == nil && session.connection.ConnectionState().NegotiatedProtocol != "" {
		err = cmp.Or(s.config.ServeEnrollment(ctx, session.connection), io.EOF)
	}
	if err == nil {
		err = session.socket.Detach()
	}
	if err != nil {
		s.logRefusal(session, err)
		_ = session.socket.Close()
		s.connectionCount.Add(-1)
		return
	}
	s.queueSession(session)
}

func (s *session) readMessages() {
	for s.failure == nil {
		message, err := s.reader.ReadFrame(s.connection)
		if errors.Is(err, netpoll.ErrWouldBlock) {
			return
		}
		if err == nil {
			err = s.handleMessage(message)
		}
		if err != nil {
			s.refuse(err)
			return
		}
	}
}

func (s *session) handleMessage(message wire.Message) error {
	if s.solicitedCount > 0 {
		s.solicitedCount = min(s.solicitedCount-1, maxSolicitedCount)
	} else if !s.limiter.Allow() {
		return fmt.Errorf("the site exceeds %d unsolicited messages per second", unsolicitedRate)
	}
	if _, isGoodbye := message.(*wire.Goodbye); isGoodbye {
		return errGoodbye
	}
	if s.welcomedAt == 0 {
		return s.admitSite(message)
	}
	return s.ingestMessage(message)
}

// identifySite reads the site's certificate once for each connection.
func (s *session) identifySite() (err error) {
	if s.id != "" {
		return nil
	}
	state := s.connection.ConnectionState()
	if s.id, err = auth.GetSiteID(state); err != nil {
		return err
	}
	s.key = auth.GetSiteKey(state)
	return nil
}

func (s *session) admitSite(message wire.Message) error {
	if err := s.identifySite(); err != nil {
		return err
	}
	config, id, key := &s.server.config, s.id, s.key
	var primary units.NodeID
	switch message := message.(type) {
	case *wire.Hello:
		if message.ProtocolVersion != wire.ProtocolVersion {
			return fmt.Errorf("protocol version is %d, expected %d", message.ProtocolVersion, wire.ProtocolVersion)
		}
		if message.SiteID != id {
			return fmt.Errorf("site ID %q differs from the certificate's identity %q", message.SiteID, id)
		}
	case *wire.Spare:
		if primary = message.Primary; primary == 0 {
			return errors.New("the spare connection names no primary node")
		}
	default:
		return fmt.Errorf("the first message is %T, expected Hello or Spare", message)
	}
	site, err := config.Handler.AdmitSite(id, key)
	if errors.Is(err, ErrRevoked) && primary == 0 {
		config.Handler.HandleRecord(new(contact.NewRevocationRecord(site.Index, clock.Now())), true)
	}
	if err != nil {
		return err
	}
	if err := s.server.registerSession(s, site, primary); err != nil {
		return err
	}
	// A Disconnect between the first check and the registration has missed this session.
	if _, err := config.Handler.AdmitSite(id, key); err != nil || primary != 0 {
		return err
	}
	if envelope, exists := config.Handler.GetEnvelope(site.Index); exists {
		s.queueEnvelope(&envelope)
	}
	s.welcomedAt = clock.Now()
	return wire.WriteFrame(s.connection, &wire.Welcome{ClusterID: config.ClusterID, Node: config.Node, Stamp: s.welcomedAt, SpareDelay: s.server.getSpareDelay()})
}
