// Package api serves the operator API: HTTPS and JSON, described by OpenAPI. It authenticates and validates
// requests, routes changes to the leader, and answers with the types of package client. It runs no periodic job.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/authority"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/reporting"
	"zephra.example/zephra/internal/center/sampling"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// requestTimeout bounds the processing of a request, and transferTimeout the transfer of a body.
	requestTimeout  = 10 * time.Second
	transferTimeout = time.Minute
	idleTimeout     = time.Hour
	// pingTimeout detects a silently cut connection to the leader.
	pingTimeout   = 2 * time.Second
	maxHeaderSize = 16 << 10
	// connectionWindowSize exceeds the 1 MiB of unread body that HTTP/2 allows one request, so that a request that
	// waits for admission does not block the orders on its connection.
	connectionWindowSize = 4<<20 - 1
)

// Telemetry is the query side of telemetry.Service.
type Telemetry interface {
	ListReadings(ctx context.Context, query telemetry.ReadingQuery) (telemetry.ReadingPage, error)
	VisitSitePages(
		ctx context.Context, queries []telemetry.ReadingQuery, visit func(telemetry.ReadingPage, telemetry.SiteSummary),
	) error
	VisitAllPages(
		ctx context.Context, queries []telemetry.ReadingQuery, visit func(int, telemetry.ReadingPage) error,
	) error
	ListSiteTotals(
		ctx context.Context,
		site units.SiteIndex,
		period telemetry.TimeRange,
	) ([]telemetry.IntervalTotal, error)
	ListFleetTotals(ctx context.Context, period telemetry.TimeRange) ([]telemetry.IntervalTotal, error)
	GetSiteSummary(ctx context.Context, site units.SiteIndex) (telemetry.SiteSummary, error)
}

// Config holds the dependencies of a Server.
type Config struct {
	Node    *config.Node
	Backend controllog.Backend
	Cluster Cluster
	// Telemetry is unused on a gateway, which forwards reads too.
	Telemetry Telemetry
	Records   RecordStore
	// The server shares the next four with periodic jobs, which the caller runs.
	Settlement *settlement.Service
	Sampler    *sampling.Sampler
	Reports    *reporting.Service
	AuditQueue *audit.Queue
	// ServerTLS serves the API. The result of NewClientTLS verifies the leader when a request is forwarded.
	ServerTLS    *tls.Config
	NewClientTLS func() *tls.Config
	Authority    *authority.Distributor
	// CertificateEpoch is the recovery epoch in the node's certificate.
	CertificateEpoch uint64
	// GetCertificateExpiry and GetAuthorityExpiry are exported as metrics.
	GetCertificateExpiry, GetAuthorityExpiry func() time.Time
	// Collectors supply further metrics.
	Collectors []prometheus.Collector
	// OpenStream opens an authenticated stream to Server.ServeStream of another node, on its peer port.
	OpenStream func(ctx context.Context, to units.NodeID) (net.Conn, error)
	// Dial opens a TCP connection to the API of another node, if OpenStream fails.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
	// GetCalendarTime dates audit records and expires tokens. It must not block, because refused requests call it too.
	GetCalendarTime func() time.Time
}

// Server is one node's operator API.
type Server struct {
	backend        controllog.Backend
	telemetry      Telemetry
	node           *config.Node
	operations     *http.ServeMux
	server         *http.Server
	bodies         bodyAdmission
	largeAttempts  largeAttempts
	padding        *streamPadding
	discardLimiter *rate.Limiter
	// bulkTransport forwards all but small bodies, so that they share no connection with orders.
	transport, bulkTransport *http.Transport
	sampler                  *sampling.Sampler
	reports                  *reporting.Service
	capabilityLimiter        capabilityLimiter
	reads                    readAdmission
	shedder                  *loadShedder

	records    RecordStore
	settlement *settlement.Service
	auditQueue *audit.Queue
	metrics    serverMetrics
	logger     *slog.Logger

	getCalendarTime func() time.Time

	cluster          Cluster
	certificateEpoch uint64
	authority        *authority.Distributor
	members          atomic.Pointer[[]replica.Member]
	// membershipMutex serializes the validation and saving of membership changes.
	membershipMutex sync.Mutex
	membershipAudit membershipAudit

	// operationsByPattern is keyed by the patterns of the field operations.
	operationsByPattern map[string]huma.Operation
}

// New returns a Server that is ready for Serve.
func New(settings Config) *Server {
	s := &Server{
		backend: settings.Backend, telemetry: settings.Telemetry, node: settings.Node, cluster: settings.Cluster,
		records: settings.Records, auditQueue: settings.AuditQueue, getCalendarTime: settings.GetCalendarTime,
		sampler: settings.Sampler, reports: settings.Reports, settlement: settings.Settlement,
		logger: settings.Logger, certificateEpoch: settings.CertificateEpoch, authority: settings.Authority,
		bodies: newBodyAdmission(), discardLimiter: rate.NewLimiter(discardRate, discardBurst),
		padding: newStreamPadding(),
	}
	s.capabilityLimiter, s.shedder = newCapabilityLimiter(), newLoadShedder(settings.Backend.IsOverloaded)
	s.metrics = newServerMetrics(s, append(newExpiryGauges(settings), settings.Collectors...)...)
	s.SetMembers(settings.Node.ListVoters())
	s.operations = s.registerOperations()
	s.server = &http.Server{
		Handler: promhttp.InstrumentHandlerDuration(
			s.metrics.requestDuration,
			http.HandlerFunc(s.handleRequest),
		),
		ConnContext:       withConnection,
		TLSConfig:         settings.ServerTLS.Clone(),
		ReadHeaderTimeout: requestTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxReceiveBufferPerConnection: connectionWindowSize,
		},
		ErrorLog: slog.NewLogLogger(settings.Logger.Handler(), slog.LevelWarn),
	}
	s.server.Protocols.SetHTTP1(true)
	s.server.Protocols.SetHTTP2(true)
	s.server.Protocols.SetUnencryptedHTTP2(true) // Only ServeStream uses it, inside the peers' TLS.
	s.transport = s.newForwardingTransport(settings)
	s.bulkTransport = s.transport.Clone()
	return s
}

// Serve accepts TCP connections from listener and serves HTTPS on them. It returns nil after Close.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close closes the listener and all connections. Clients repeat unfinished requests on other nodes.
func (s *Server) Close() error {
	defer s.bulkTransport.CloseIdleConnections()
	defer s.transport.CloseIdleConnections()
	return s.server.Close()
}
