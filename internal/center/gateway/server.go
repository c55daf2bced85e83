// Package gateway holds a node's site connections. It delivers envelopes and probes, validates what
// sites send, and passes their statuses to the control plane and their readings to telemetry.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// MaxHandshakeCount is the number of newer connections that evict one that has yet to authenticate.
const MaxHandshakeCount = 8192

// ErrRevoked is wrapped by the reason for refusing a site that must end its lease (D2).
var ErrRevoked = errors.New("access revoked")

var (
	errNotServing = errors.New("this node has no quorum or has not caught up")
	errGoodbye    = errors.New("the site has ended the session")
)

// Site is an admitted site and the ratings that bound its readings.
type Site struct {
	Index      units.SiteIndex
	Capacity   units.WattHours
	RatedPower units.Watts
}

// Handler is the control plane of the node. Its methods are called concurrently.
type Handler interface {
	// AdmitSite receives the identity and the key of a verified certificate. With ErrRevoked it still returns Site.Index.
	AdmitSite(id string, key auth.SiteKey) (Site, error)
	GetEnvelope(site units.SiteIndex) (lease.Envelope, bool)
	// HandleRecord receives each status and disconnect. isUrgent is false for a periodic report.
	HandleRecord(record *contact.Record, isUrgent bool)
	// ConvertToFleetTime returns the calendar time of an instant on the host's monotonic clock.
	ConvertToFleetTime(instant units.Instant) time.Time
}

// Ingest saves readings on a majority, as telemetry.Service does.
type Ingest interface {
	Submit(site units.SiteIndex, priority telemetry.Priority, readings []telemetry.Reading, done func(error))
}

// Config holds the dependencies of a Server.
type Config struct {
	ClusterID lease.ClusterID
	Node      units.NodeID
	TLS       *tls.Config
	Handler   Handler
	Ingest    Ingest
	Logger    *slog.Logger
	// DescriptorLimit is the result of ReadDescriptorLimit.
	DescriptorLimit int
	// ServeEnrollment serves a connection that negotiated an application protocol. It runs outside the loop and may block.
	ServeEnrollment func(context.Context, *tls.Conn) error
}

// Server is the site listener of one node. It refuses sites until SetServing(true).
type Server struct {
	config     Config
	refusalLog rate.Sometimes
	wake       chan struct{}
	// connectionCount is the number of open sockets, handshakes included.
	connectionCount atomic.Int64

	// publishedThrough is the argument of SetPublishedThrough, or zero.
	publishedThrough atomic.Int64

	// queueMutex protects queue, the sessions that the loop must write to.
	queueMutex sync.Mutex
	queue      []*session

	// mutex protects the fields below.
	mutex            sync.RWMutex
	sessions, spares map[units.SiteIndex]*session
	isServing        bool
}

// New returns a Server that is ready for Serve.
func New(config Config) *Server {
	return &Server{
		config: config, refusalLog: rate.Sometimes{Interval: time.Second}, wake: make(chan struct{}, 1),
		sessions: map[units.SiteIndex]*session{}, spares: map[units.SiteIndex]*session{},
	}
}

// Serve accepts sites from a TCP listener until ctx ends, and then closes the listener and all connections.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if err := limitBacklog(listener); err != nil {
		return err
	}
	poller, err := netpoll.NewPoller[*session]()
	if err != nil {
		return err
	}
	defer poller.Close()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	acceptTokens := make(chan struct{}, acceptBurst)
	defer close(acceptTokens)
	go auth.AcceptConnections(pacedListener{listener, acceptTokens}, MaxHandshakeCount, s.config.Logger, func(connection net.Conn, markAuthenticated func()) {
		defer markAuthenticated()
		s.authenticateConnection(ctx, connection)
	})
	(&loop{Server: s, poller: poller, acceptTokens: acceptTokens}).run(ctx)
	return nil
}

func (s *Server) logRefusal(session *session, err error) {
	if classifyClosure(err) != contact.ClosureStopped && !errors.Is(err, errGoodbye) && !errors.Is(err, errNotServing) {
		s.refusalLog.Do(func() {
			s.config.Logger.Warn("site connection ended", "address", session.socket.RemoteAddr(), "error", err)
		})
	}
}

func (s *Server) queueSession(session *session) {
	if !session.isQueued.Swap(true) {
		s.queueMutex.Lock()
		s.queue = append(s.queue, session)
		s.queueMutex.Unlock()
	}
}

// wakeLoop has the queued sessions written now, and not at the next poll.
func (s *Server) wakeLoop() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// SetServing admits sites or, with false, hands all of them to other nodes (R3).
func (s *Server) SetServing(isServing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isServing = isServing
}

// SetPublishedThrough releases the Receipts that wait for contact.Exchange.GetPublishedThrough to reach instant.
func (s *Server) SetPublishedThrough(instant units.Instant) {
	if s.publishedThrough.Swap(int64(instant)) < int64(instant) {
		s.wakeLoop()
	}
}

// Disconnect sends reason to the site, if it is connected, and closes its connection.
func (s *Server) Disconnect(site units.SiteIndex, reason error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, session := range []*session{s.sessions[site], s.spares[site]} {
		if session != nil {
			session.refuse(reason)
		}
	}
}

// SendEnvelopes sends those of sites that are connected the committed envelope that getEnvelope returns.
// It does not wait for the writes. An envelope replaces an older unsent one.
func (s *Server) SendEnvelopes(sites []units.SiteIndex, getEnvelope func(units.SiteIndex) (lease.Envelope, bool)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, site := range sites {
		if session := s.sessions[site]; session != nil {
			if envelope, exists := getEnvelope(site); exists {
				session.queueEnvelope(&envelope)
			}
		}
	}
	if len(sites) > 0 {
		s.wakeLoop()
	}
}

// SendProbe asks every connected site for a status that echoes token (E5).
func (s *Server) SendProbe(token uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, session := range s.sessions {
		session.updateOutbox(func(outbox *outbox) { outbox.probe.Token = token })
	}
	s.wakeLoop()
}

// registerSession makes added the site's session or, if primary is not zero, its spare connection.
func (s *Server) registerSession(added *session, site Site, primary units.NodeID) error {
	s.unregisterSession(added)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isServing {
		return errNotServing
	}
	sessions := s.sessions
	if primary != 0 {
		sessions = s.spares
	}
	if previous := sessions[site.Index]; previous != nil {
		previous.refuse(errors.New("the site has opened a newer connection to this node"))
	}
	sessions[site.Index], added.site, added.primary = added, site, primary
	return nil
}

func (s *Server) unregisterSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sessions := range []map[units.SiteIndex]*session{s.sessions, s.spares} {
		if sessions[removed.site.Index] == removed {
			delete(sessions, removed.site.Index)
		}
	}
}
