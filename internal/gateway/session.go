package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/auth"
	"zephra.example/zephra/internal/clock"
	"zephra.example/zephra/internal/contact"
	"zephra.example/zephra/internal/lease"
	"zephra.example/zephra/internal/units"
	"zephra.example/zephra/internal/wire"
)

const (
	// handshakeTimeout is long, because abandoning handshakes under load would multiply them.
	handshakeTimeout = 30 * time.Second
	silenceTimeout   = 15 * time.Second
	writeTimeout     = 10 * time.Second
	// unsolicitedRate and unsolicitedBurst limit the messages per second that answer no Grant, Probe or saved Backlog.
	unsolicitedRate  = 10
	unsolicitedBurst = 100
)

// session is one site's connection. One goroutine reads it and one writes it.
type session struct {
	server     *Server
	connection *tls.Conn
	site       Site

	// The reading goroutine owns these fields.
	welcomedAt units.Instant
	record     contact.Record
	limiter    *rate.Limiter

	// solicitedCount is the number of messages that the site may send outside the rate limit.
	solicitedCount    atomic.Int64
	isBacklogInFlight atomic.Bool
	wake              chan struct{}

	// mutex protects the fields below.
	mutex         sync.Mutex
	outbox        outbox
	queuedVersion lease.Version
}

func (s *Server) serveConnection(plain net.Conn) {
	defer plain.Close()
	session := &session{
		server: s, connection: tls.Server(plain, s.config.TLS),
		limiter: rate.NewLimiter(unsolicitedRate, unsolicitedBurst), wake: make(chan struct{}, 1),
	}
	logFailure := func(err error) {
		if !errors.Is(err, io.EOF) && !errors.As(err, new(*net.OpError)) && !errors.Is(err, errNotServing) {
			s.refusalLog.Do(func() { s.config.Logger.Warn("site connection refused", "address", plain.RemoteAddr(), "error", err) })
		}
	}
	if err := session.admitSite(); err != nil {
		s.unregisterSession(session)
		logFailure(err)
		_ = wire.WriteFrame(session.connection, &wire.Refusal{Reason: err.Error()})
		return
	}
	var writer sync.WaitGroup
	writer.Go(session.writeMessages)
	err := session.readMessages()
	logFailure(err)
	session.refuse(err)
	s.unregisterSession(session)
	if session.record.Disconnected = true; session.record.IsKnown() {
		s.config.Handler.HandleRecord(&session.record, true)
	}
	writer.Wait()
}

func (s *session) admitSite() error {
	config := &s.server.config
	_ = s.connection.SetDeadline(time.Now().Add(handshakeTimeout))
	message, err := wire.ReadFrame(s.connection)
	if err != nil {
		return err
	}
	id, err := auth.GetSiteID(s.connection.ConnectionState())
	switch hello, isHello := message.(*wire.Hello); {
	case err != nil:
		return err
	case !isHello:
		return fmt.Errorf("the first message is %T, expected Hello", message)
	case hello.ProtocolVersion != wire.ProtocolVersion:
		return fmt.Errorf("protocol version is %d, expected %d", hello.ProtocolVersion, wire.ProtocolVersion)
	case hello.SiteID != id:
		return fmt.Errorf("site ID %q differs from the certificate's identity %q", hello.SiteID, id)
	}
	if s.site, err = config.Handler.AdmitSite(id); err != nil {
		return err
	}
	if err := s.server.registerSession(s); err != nil {
		return err
	}
	if envelope, exists := config.Handler.GetEnvelope(s.site.Index); exists {
		s.queueEnvelope(&envelope)
	}
	s.welcomedAt = clock.Now()
	return wire.WriteFrame(s.connection, &wire.Welcome{ClusterID: config.ClusterID, Node: config.Node, Stamp: s.welcomedAt})
}

func (s *session) readMessages() error {
	for {
		_ = s.connection.SetReadDeadline(time.Now().Add(silenceTimeout))
		message, err := wire.ReadFrame(s.connection)
		if err != nil {
			return err
		}
		if s.solicitedCount.Load() > 0 {
			s.solicitedCount.Add(-1)
		} else if !s.limiter.Allow() {
			return fmt.Errorf("the site exceeds %d unsolicited messages per second", unsolicitedRate)
		}
		if err := s.handleMessage(message); err != nil {
			return err
		}
	}
}
