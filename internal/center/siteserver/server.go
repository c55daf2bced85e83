// Package siteserver holds the sockets of a node's sites, and drives package session with them.
package siteserver

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/tlsstream"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/units"
)

// MaxHandshakeCount is the number of newer connections that evict one that has yet to authenticate.
// As many may wait for the start of their handshake.
const MaxHandshakeCount = 8192

// Config holds the dependencies of a Server.
type Config struct {
	// New sets Sessions.FlushOutput.
	Sessions session.Config
	TLS      *tls.Config
	// Credentials may be nil while the authority has never been replaced.
	Credentials *auth.Credentials
	Logger      *slog.Logger
	// DescriptorLimit is the result of ReadDescriptorLimit.
	DescriptorLimit int
	// Address is where sites reach this node, or empty.
	Address   string
	IsGateway bool
	// ServeEnrollment serves a connection that negotiated an application protocol. It may block, outside the loop.
	ServeEnrollment func(context.Context, *tls.Conn) error
}

// Server is the site listener of one node.
type Server struct {
	sendTrace sendTrace
	*session.Table
	Balancer   *placement.Balancer
	config     Config
	handshakes *tlsstream.Server
	// keyGeneration is that of the placement.ResumptionKey of handshakes.
	keyGeneration atomic.Int32
	refusalLog    rate.Sometimes
	wake          chan struct{}
	// Serve sets datagrams.
	datagrams *netpoll.DatagramSocket
	// connectionCount is the number of open sockets, handshakes included.
	connectionCount atomic.Int64
	waiting         *handshakeStack
	// hasLargeSurplus is that of the newest placement.Output.
	hasLargeSurplus atomic.Bool
	// isFull is set while a voter admits no site, because its control plane needs the CPU time.
	isFull atomic.Bool
	// acceptsGrantedAt belongs to the loop.
	acceptsGrantedAt units.Instant
	cpu              cpuMeter
	polls            pollMeter

	// queueMutex protects queue, the connections that the loop must write to.
	queueMutex sync.Mutex
	queue      []*connection
}

// New returns a Server that is ready for Serve.
func New(config Config) *Server {
	s := &Server{config: config, refusalLog: rate.Sometimes{Interval: time.Second}, wake: make(chan struct{}, 1)}
	config.Sessions.FlushOutput = func() {
		s.sendTrace.recordFlush()
		s.wakeLoop()
	}
	s.Table = session.NewTable(config.Sessions)
	s.handshakes, s.waiting = tlsstream.NewServer(config.TLS), newHandshakeStack()
	s.Balancer = placement.NewBalancer(placement.Config{
		Own: placement.NodeStatus{
			Node:      config.Sessions.Node,
			IsGateway: config.IsGateway,
			Address:   config.Address,
			TicketKey: cryptorand.Text(),
		},
		Sessions:            s.Table,
		MaxSpareSiteCount:   placement.MaxSpareSiteCount,
		Random:              rand.New(rand.NewPCG(rand.Uint64(), 0)),
		CreateResumptionKey: createResumptionKey,
	})
	return s
}

// Serve accepts sites from a TCP listener until ctx ends, and then closes the listener and all connections.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if err := configureListener(listener); err != nil {
		return err
	}
	poller, err := netpoll.NewPoller[*connection]()
	if err != nil {
		return err
	}
	defer poller.Close()
	s.datagrams, err = openDatagramSocket(listener.Addr().(*net.TCPAddr))
	if err != nil {
		return err
	}
	defer s.datagrams.Close()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	acceptTokens := make(chan struct{}, getAcceptBurst())
	defer close(acceptTokens)
	paced := pacedListener{listener, s, acceptTokens}
	go paced.queueConnections()
	serveConnection := func(connection net.Conn, markAuthenticated func()) {
		defer markAuthenticated()
		s.authenticateConnection(ctx, connection)
	}
	go auth.AcceptConnections(paced, MaxHandshakeCount, s.config.Logger, serveConnection)
	pacer := rate.NewLimiter(packetRate, packetBurst)
	(&loop{Server: s, poller: poller, acceptTokens: acceptTokens, packetPacer: pacer}).run(ctx)
	return nil
}

// dropConnection closes a counted connection that has not reached the loop.
func (s *Server) dropConnection(connection net.Conn, reason error) {
	s.logRefusal(connection.RemoteAddr().String(), reason)
	_ = connection.Close()
	s.connectionCount.Add(-1)
}

func (s *Server) logRefusal(address string, err error) {
	if !session.IsRoutine(err) {
		s.refusalLog.Do(func() {
			s.config.Logger.Warn("site connection ended", "address", address, "error", err)
		})
	}
}

// wakeLoop has the queued sessions written now, and not at the next poll.
func (s *Server) wakeLoop() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
