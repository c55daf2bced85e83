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
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/contact"
	"zephra.example/zephra/internal/lease"
	"zephra.example/zephra/internal/telemetry"
	"zephra.example/zephra/internal/units"
)

const acceptRetryDelay = 50 * time.Millisecond

var errNotServing = errors.New("this node has no quorum or has not caught up")

// Site is an admitted site and the ratings that bound its readings.
type Site struct {
	Index      units.SiteIndex
	Capacity   units.WattHours
	RatedPower units.Watts
}

// Handler is the control plane of the node. Its methods are called concurrently.
type Handler interface {
	AdmitSite(id string) (Site, error)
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
}

// Delivery is an envelope for one site.
type Delivery struct {
	Site     units.SiteIndex
	Envelope lease.Envelope
}

// Server is the site listener of one node. It refuses sites until SetServing(true).
type Server struct {
	config     Config
	refusalLog rate.Sometimes

	// mutex protects the fields below.
	mutex     sync.RWMutex
	sessions  map[units.SiteIndex]*session
	isServing bool
}

// New returns a Server that is ready for Serve.
func New(config Config) *Server {
	return &Server{config: config, refusalLog: rate.Sometimes{Interval: time.Second}, sessions: map[units.SiteIndex]*session{}}
}

// Serve accepts sites until ctx ends, and then closes the listener and all connections.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer s.SetServing(false)
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		if err == nil {
			go s.serveConnection(connection)
		} else if ctx.Err() == nil {
			s.config.Logger.Warn("cannot accept a site connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// SetServing admits sites or, with false, hands all of them to other nodes (R3).
func (s *Server) SetServing(isServing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isServing = isServing; !isServing {
		for _, session := range s.sessions {
			session.refuse(errNotServing)
		}
	}
}

func (s *Server) getSession(site units.SiteIndex) *session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.sessions[site]
}

// IsConnected reports whether the site has a connection to this node.
func (s *Server) IsConnected(site units.SiteIndex) bool { return s.getSession(site) != nil }

// Disconnect sends reason to the site, if it is connected, and closes its connection.
func (s *Server) Disconnect(site units.SiteIndex, reason error) {
	if session := s.getSession(site); session != nil {
		session.refuse(reason)
	}
}

// SendEnvelopes queues committed envelopes without blocking. An envelope replaces an older unsent one.
func (s *Server) SendEnvelopes(deliveries []Delivery) {
	for index := range deliveries {
		if session := s.getSession(deliveries[index].Site); session != nil {
			session.queueEnvelope(&deliveries[index].Envelope)
		}
	}
}

// SendProbe asks every connected site for a status that echoes token (E5).
func (s *Server) SendProbe(token uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, session := range s.sessions {
		session.updateOutbox(func(outbox *outbox) { outbox.probeToken = token })
	}
}

func (s *Server) registerSession(added *session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isServing {
		return errNotServing
	}
	if previous := s.sessions[added.site.Index]; previous != nil {
		previous.refuse(errors.New("the site has opened a newer connection to this node"))
	}
	s.sessions[added.site.Index] = added
	return nil
}

func (s *Server) unregisterSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[removed.site.Index] == removed {
		delete(s.sessions, removed.site.Index)
	}
}
