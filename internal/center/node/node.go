// Package node runs a node, voter or gateway. It connects the control logic of package round to the
// replicated log, the site connections, the other nodes and the operator API.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/authority"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/openadr"
	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/center/readreplica"
	"zephra.example/zephra/internal/center/reporting"
	"zephra.example/zephra/internal/center/sampling"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/center/settling"
	"zephra.example/zephra/internal/center/siteserver"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/peer"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	channelControl peer.Channel = iota
	channelStatus
	channelTelemetry
	channelIngest
	channelFeed
	channelPlacement
	channelRequests
	channelPlanning
	channelAuthority
)

// keepaliveInterval is the period of TCP keepalives, which end dead standby connections and keep live ones open through
// NAT.
const keepaliveInterval = time.Minute

// controlCheckpointBytes is large, because a checkpoint encodes the whole state.
const controlCheckpointBytes = 128 << 20

// Options are the parameters of Run.
type Options struct {
	Node *config.Node
	// Proxy is an optional SOCKS5 proxy for connections to other nodes.
	Proxy string
	// WallClock supplies calendar time only.
	WallClock *clock.Clock
	Logger    *slog.Logger
	// ServeSites, if set, opens and drives all sessions instead of the site listener. Only a test build sets it.
	ServeSites func(context.Context, *session.Table) error
}

// node connects the parts of a running node, each of which has one job, and starts their workers.
type node struct {
	Options
	credentials *auth.Credentials
	distributor *authority.Distributor
	transport   *peer.Transport
	readings    *telemetry.Service
	log         controlLog

	plane      *controlplane.Node
	host       *controlHost
	machine    *stateMachine
	exchange   *statusExchange
	proposer   *proposer
	supervisor *supervisor
	watchdog   watchdog
	takeover   takeoverGate
	timings    *nodeTimings
	backend    *apiBackend
	// follower is nil on a voter.
	follower *feedFollower

	operatorAPI *api.Server
	sites       *siteserver.Server
	jobs        []periodicJob
}

// periodicJob is background work that the next period repeats, also after a failure.
type periodicJob struct {
	interval time.Duration
	runOnce  func(context.Context) error
	// failureMessage is logged with each error.
	failureMessage string
}

func (j periodicJob) run(ctx context.Context, gate *takeoverGate, logger *slog.Logger) {
	for ticks := time.Tick(j.interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		gate.waitUntilOpen()
		if err := j.runOnce(ctx); err != nil && ctx.Err() == nil {
			logger.Warn(j.failureMessage, "error", err)
		}
	}
}

// Run serves until a replicated log fails or the node is removed. When ctx ends, it hands over its sites and leadership
// and returns nil.
// A store that is found corrupt is opened again, which recovers it from the other voters.
func Run(ctx context.Context, options Options) error {
	const maxRestartCount = 3 // More corruption than this indicates failing hardware.
	for restartCount := 0; ; restartCount++ {
		err := runNode(ctx, options)
		if !errors.Is(err, logstore.ErrCorrupt) || restartCount == maxRestartCount {
			return err
		}
		options.Logger.Error("restarting after corruption", "error", err)
	}
}

func runNode(ctx context.Context, options Options) error {
	settings := options.Node
	credentials, err := auth.LoadCredentials(settings.CAFile, settings.CertificateFile, settings.KeyFile)
	if err != nil {
		return err
	}
	if _, err := credentials.OpenIssuer(); err != nil {
		return err
	}
	if !settings.IsGateway() {
		if err := settings.ClaimDataDirectory(); err != nil {
			return err
		}
	}
	var listeners [3]net.Listener
	for index, address := range []string{settings.Listen.Peer, settings.Listen.Site, settings.Listen.API} {
		listeners[index], err = (&net.ListenConfig{KeepAlive: keepaliveInterval}).Listen(ctx, "tcp", address)
		if err != nil {
			return err
		}
		defer listeners[index].Close()
	}
	peerListener, siteListener, apiListener := listeners[0], listeners[1], listeners[2]

	n := &node{Options: options, credentials: credentials, takeover: takeoverGate{started: make(signal, 1)}}
	n.transport = peer.Start(
		peer.Config{
			ID:          settings.ID,
			Credentials: credentials,
			Listener:    peerListener,
			Proxy:       n.Proxy,
			Logger:      n.Logger,
		},
	)
	defer n.transport.Close()
	n.host, n.timings = &controlHost{}, &nodeTimings{node: n, logs: map[string]*logTimings{}}
	n.plane = controlplane.New(
		settings.ClusterID,
		contact.NewExchange(settings.ID, rand.Uint64()|1),
		n.host,
		n.Logger,
	)
	n.plane.CertificateEpoch = credentials.GetEpoch()
	n.exchange = &statusExchange{
		plane: n.plane, transport: n.transport, logger: n.Logger, flushRequests: make(signal, 1),
		monitor: &n.watchdog.publishing,
	}
	n.exchange.setMembership(consensus.Membership{Members: settings.ListVoters()}, settings.ListVoters())

	n.readings, err = telemetry.New(telemetry.Config{
		ID:                 settings.ID,
		Directory:          filepath.Join(settings.DataDirectory, config.TelemetryDirectory),
		Members:            settings.ListVoters(),
		Transport:          n.transport,
		ReplicationChannel: channelTelemetry,
		IngestChannel:      channelIngest,
		WitnessPath:        settings.GetWitnessPath(config.TelemetryDirectory),
		Retention:          telemetry.Retention(settings.Retention),
		GetRetentionHold:   n.getRetentionHold,
		Logger:             n.Logger.With("log", "telemetry"),
	})
	if err != nil {
		return fmt.Errorf("configure telemetry: %w", err)
	}
	defer n.readings.Close()
	n.createDistributor()
	n.createControlParts()
	n.createOperatorAPI()
	if err := n.createSiteServer(); err != nil {
		return err
	}
	if !settings.IsGateway() {
		if err := n.openControlLog(); err != nil {
			return fmt.Errorf("open the control log: %w", err)
		}
		defer n.log.group.Close()
	}
	return n.runWorkers(ctx, siteListener, apiListener)
}

func (n *node) getRetentionHold() telemetry.RetentionHold {
	n.plane.RLock()
	defer n.plane.RUnlock()
	return settling.GetRetentionHold(n.plane.State)
}

func (n *node) createControlParts() {
	replica, log, admission := n.plane, &n.log, &siteAdmission{}
	auditLog := &auditRecorder{plane: replica, log: log, store: n.readings}
	changes := &changeQueue{
		plane:           replica,
		waiters:         map[changeIdentity]*waiter{},
		auditedSequence: &auditLog.savedSequence,
	}
	standbyLog := &standbyRecorder{
		plane: replica, log: log, store: n.readings, nodeID: n.Node.ID, saveLock: make(chan struct{}, 1),
	}
	reads := readreplica.New(replica.ReadView, replica.ReadRecords)
	n.backend = &apiBackend{
		changeQueue: changes, controlLog: log, plane: replica, barrier: statusBarrier{plane: replica, log: log},
		watchdog: &n.watchdog, reads: reads,
	}
	standbyLog.alarms = alarming.NewRecorder(n.backend, n.readings)
	standbyLog.alarms.GetNodeHealth = n.timings.getHealth
	standbyLog.alarms.GetAuthorityExpiry = n.credentials.GetAuthorityExpiry
	standbyLog.alarms.DescribeReplacement = n.distributor.DescribeUnfinished
	n.machine = &stateMachine{
		plane:     replica,
		admission: admission,
		tokens:    &n.backend.tokens,
		monitor:   &n.watchdog.applying,
		logger:    n.Logger,
		reads:     reads,
	}
	if n.Node.IsGateway() {
		n.follower = n.createFeedFollower()
		log.logReader = n.follower
	}
	n.proposer = &proposer{
		plane: replica, log: log, audit: auditLog, planRequests: make(signal, 1), monitor: &n.watchdog.planning,
		logger: n.Logger,
	}
	*n.host = controlHost{
		statusExchange: n.exchange, proposer: n.proposer, wallClock: n.WallClock,
		changes: changes, standby: standbyLog, tokens: &n.backend.tokens,
	}
	n.supervisor = &supervisor{
		clusterID: n.Node.ClusterID, nodeID: n.Node.ID, log: log, readings: n.readings,
		exchange: n.exchange, admission: admission, watchdog: &n.watchdog, logger: n.Logger,
		getTokens: n.backend.GetTokens,
	}
	n.jobs = append(n.jobs,
		periodicJob{recordInterval, auditLog.saveRecords, "audit records of changes not saved; retrying"},
		periodicJob{recordInterval, standbyLog.saveRecords, "standby records not saved; retrying"})
}

func (n *node) createOperatorAPI() {
	settlements, auditQueue := settlement.NewService(n.readings, n.readings), &audit.Queue{}
	settlements.IsOverloaded = n.backend.IsOverloaded
	sampler := sampling.NewSampler(n.backend, n.Logger)
	reports := reporting.NewService(n.backend, n.readings, settlements)
	n.operatorAPI = api.New(api.Config{
		Node:                 n.Node,
		Backend:              n.backend,
		Cluster:              n.supervisor,
		Telemetry:            n.readings,
		Records:              recordStore{n.readings, n},
		Sampler:              sampler,
		Reports:              reports,
		Settlement:           settlements,
		AuditQueue:           auditQueue,
		Logger:               n.Logger,
		GetCalendarTime:      n.backend.plane.GetCalendarTime,
		CertificateEpoch:     n.credentials.GetEpoch(),
		GetCertificateExpiry: n.credentials.GetExpiry,
		GetAuthorityExpiry:   n.credentials.GetAuthorityExpiry,
		Authority:            n.distributor,
		Collectors:           []prometheus.Collector{n.timings},
		ServerTLS:            n.credentials.NewAPIServerConfig(),
		NewClientTLS:         n.credentials.NewClientConfig,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return auth.DialTCP(ctx, address, n.Proxy, auth.FormatNodeName(n.Node.ID))
		},
		OpenStream: func(ctx context.Context, to units.NodeID) (net.Conn, error) {
			return n.transport.OpenStream(ctx, to, channelRequests)
		},
	})
	saveRequests := func(ctx context.Context) error { return auditQueue.SaveRecords(ctx, n.readings) }
	n.jobs = append(n.jobs, periodicJob{recordInterval, saveRequests, "audit records of requests not saved; retrying"})
	if !n.Node.IsGateway() {
		utility := openadr.NewClient(n.backend, n.Node.LoadSecretKey)
		alarms := n.host.standby.alarms
		trades := settling.NewRecorder(n.backend, settlements, alarms.ObserveSettlement)
		n.jobs = append(
			n.jobs,
			periodicJob{interval: leaderTimeoutInterval, runOnce: n.updateLeaderTimeout},
			periodicJob{readreplica.ApplyInterval, n.backend.reads.ApplyQueued, "the read replica is behind"},
			periodicJob{reservePollInterval, n.log.limitToLeader(n.runReserveTask), "the reserve was not planned"},
			periodicJob{salesPollInterval, n.log.limitToLeader(n.plane.RunSalesTask), "schedules were not checked"},
			periodicJob{
				alarming.MinEvaluationInterval,
				alarms.SaveTransitionsAfterJitter,
				"alarms not saved; retrying",
			},
			periodicJob{alarming.JobInterval, alarms.ArchiveAlarms, "ended alarms not archived; retrying"},
			periodicJob{openadr.JobInterval, utility.PollServer, "OpenADR events not saved; retrying"},
			periodicJob{openadr.JobInterval, utility.ReconcileCalls, "OpenADR call not saved; retrying"},
			periodicJob{settling.JobInterval, trades.RecordSettlement, "trades not settled; retrying"},
			periodicJob{settling.MeteringInterval, trades.MeterCalls, "standby calls not metered; retrying"},
			periodicJob{api.SupplyPollInterval, n.operatorAPI.RefreshEstimateSupply, "no supply for estimates"},
			periodicJob{sampling.Interval, sampler.RecordSample, "the fleet series has a gap"},
			periodicJob{reporting.RefreshPollInterval, reports.RefreshReports, "earnings were not refreshed"},
		)
	}
}

func (n *node) runReserveTask(context.Context) error {
	finish := n.plane.RunReserveTask(n.backend.reads.ReadNow)
	if finish != nil {
		finish()
	}
	return nil
}

func (n *node) createSiteServer() error {
	descriptorLimit, err := siteserver.ReadDescriptorLimit()
	if err != nil {
		return err
	}
	if n.ServeSites != nil {
		descriptorLimit = math.MaxInt32 // Such sessions have no sockets.
	}
	var handler session.Handler = n.plane
	if n.follower != nil {
		handler = n.follower.gateway
	}
	registry := &keyRegistry{sites: handler, log: &n.log, operatorAPI: n.operatorAPI}
	certifier := enrollment.Server{
		Credentials: n.credentials, Registry: registry, GetCalendarTime: n.plane.GetCalendarTime,
	}
	n.sites = siteserver.New(siteserver.Config{
		Sessions: session.Config{
			ClusterID: n.Node.ClusterID,
			Epoch:     n.credentials.GetEpoch(),
			Node:      n.Node.ID,
			Handler:   handler,
			Ingest:    n.readings,
		},
		Logger:          n.Logger,
		DescriptorLimit: descriptorLimit,
		TLS:             enrollment.NewListenerConfig(n.credentials),
		Credentials:     n.credentials,
		ServeEnrollment: certifier.ServeConnection,
		Address:         n.Node.GetSiteAddress(),
		IsGateway:       n.Node.IsGateway(),
	})
	n.jobs = append(n.jobs, periodicJob{interval: placement.TickInterval, runOnce: n.updatePlacementVoters})
	n.plane.Sessions, n.machine.admission.sites = n.sites.Table, n.sites.Table
	return nil
}

// runWorkers returns when a worker or a log fails, or when ctx has ended and the handover is complete.
func (n *node) runWorkers(ctx context.Context, siteListener, apiListener net.Listener) error {
	shutdown := ctx.Done()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The workers run until the handover is complete.
	var workers sync.WaitGroup
	defer workers.Wait()
	defer n.operatorAPI.Close()
	defer cancel()
	startRenewal(ctx, n.Options, n.credentials)
	for _, job := range n.jobs {
		workers.Go(func() { job.run(ctx, &n.takeover, n.Logger) })
	}
	var logFailure <-chan struct{}
	if n.follower != nil {
		workers.Go(func() { n.follower.run(ctx, n.transport) })
	} else {
		logFailure = n.log.group.Done()
		n.serveFeed()
	}
	workers.Go(func() { n.runPlanning(ctx) })
	workers.Go(func() { n.exchange.receiveBatches(ctx) })
	workers.Go(func() { n.exchange.publishRecords(ctx) })
	workers.Go(func() { n.proposer.run(ctx) })
	workers.Go(func() { n.watchdog.run(ctx, n.Logger) })
	workers.Go(func() { n.limitHeapGrowth(ctx) })
	workers.Go(func() { n.addSpareProcessors(ctx) })
	workers.Go(func() { n.watchTakeovers(ctx) })
	workers.Go(func() { n.handOverIfStarved(ctx) })
	workerResults := make(chan error, 3)
	n.transport.Handle(channelAuthority, n.distributor.HandleMessage)
	n.transport.HandleStream(channelRequests, n.operatorAPI.ServeStream)
	workers.Go(func() { workerResults <- n.operatorAPI.Serve(apiListener) })
	workers.Go(func() {
		// Telemetry opens beside the other workers, so that its log never delays the return of control (T3).
		if err := n.readings.Start(); err != nil {
			workerResults <- fmt.Errorf("open the telemetry log: %w", err)
			return
		}
		workers.Go(func() { n.supervisor.reconcileTelemetryMembers(ctx) })
		workerResults <- n.supervisor.run(ctx, shutdown, n.operatorAPI)
	})
	workers.Go(func() { n.runPlacement(ctx) })
	if n.ServeSites != nil {
		workers.Go(func() { workerResults <- n.ServeSites(ctx, n.sites.Table) })
	} else {
		workers.Go(func() { workerResults <- n.sites.Serve(ctx, siteListener) })
	}
	n.Logger.Info("node started", "gateway", n.Node.IsGateway(), "api", n.Node.Listen.API, "sites", n.Node.Listen.Site)

	select {
	case err := <-workerResults:
		return err
	case <-logFailure:
		return fmt.Errorf("control log: %w", n.log.group.Err())
	case <-n.readings.Done():
		return fmt.Errorf("telemetry log: %w", n.readings.Err())
	}
}

func (n *node) openControlLog() (err error) {
	members, logger := n.Node.ListVoters(), n.Logger.With("log", "control")
	directory := filepath.Join(n.Node.DataDirectory, config.ControlDirectory)
	n.log.group, err = consensus.Open(consensus.Config{
		ID: n.Node.ID, Directory: directory, Members: members, Transport: n.transport, Channel: channelControl,
		StateMachine: consensus.NewFileStateMachine(directory, n.machine), OnStatus: n.machine.handleStatus,
		Logger: logger, CheckpointBytes: controlCheckpointBytes, IsCheckpointDue: n.machine.isCheckpointDue,
		TracesWrites: true, WitnessPath: n.Node.GetWitnessPath(config.ControlDirectory),
	})
	n.log.logReader = n.log.group
	return err
}
