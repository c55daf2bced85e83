// Package node runs a node, voter or gateway. It connects the control logic of package round to the
// replicated log, the site connections, the other nodes and the operator API.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/gateway"
	"zephra.example/zephra/internal/center/standby"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/peer"
)

const (
	channelControl peer.Channel = iota
	channelStatus
	channelTelemetry
	channelIngest
)

// keepaliveInterval is the period of TCP keepalives, which end dead standby connections and keep live ones open through NAT.
const keepaliveInterval = time.Minute

// controlCheckpointBytes is large, because no order is applied while a checkpoint encodes the state.
const controlCheckpointBytes = 128 << 20

// Options are the parameters of Run.
type Options struct {
	Node *config.Node
	// Proxy is an optional SOCKS5 proxy for connections to other nodes.
	Proxy string
	// WallClock supplies calendar time only.
	WallClock *clock.Clock
	Logger    *slog.Logger
}

// controlLog is what a consensus.Group and a consensus.Observer have in common.
type controlLog interface {
	WatchStatus() (consensus.Status, <-chan struct{})
	Membership() consensus.Membership
	Done() <-chan struct{}
	Err() error
	Close() error
}

type node struct {
	Options
	controlLog
	// group is nil on a gateway.
	group     *consensus.Group
	transport *peer.Transport
	sites     *gateway.Server
	admission siteAdmission

	operatorAPI   *api.Server
	statusBarrier statusBarrier
	// tokens holds the fleet.Tokens of the applied state.
	tokens atomic.Value
	// membership is the supervisor's copy of the control log's membership, which status batches read without a lock.
	membership atomic.Pointer[consensus.Membership]

	// mutex protects replica, waiters and standby.
	mutex   sync.RWMutex
	replica *round.Replica
	waiters map[changeIdentity]*waiter
	standby standby.Tracker
	// auditedSequence is the newest change that this node has saved in the audit log.
	auditedSequence atomic.Uint64

	planSignal signal
	outbox     recordOutbox
	// fleetTimeOffset is fleet time minus monotonic time, in nanoseconds.
	fleetTimeOffset atomic.Int64
}

// signal wakes one goroutine. Signals that it has yet to receive are merged.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (n *node) readClocks() contact.Time {
	return contact.Time{Now: clock.Now(), Wall: n.WallClock.ReadWall()}
}

// Run serves until a replicated log fails or the node is removed. When ctx ends, it hands over its sites and leadership and returns nil.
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
	issuer, err := credentials.OpenIssuer()
	if err != nil {
		return err
	}
	var listeners [3]net.Listener
	for index, address := range []string{settings.Listen.Peer, settings.Listen.Site, settings.Listen.API} {
		if listeners[index], err = (&net.ListenConfig{KeepAlive: keepaliveInterval}).Listen(ctx, "tcp", address); err != nil {
			return err
		}
		defer listeners[index].Close()
	}
	peerListener, siteListener, apiListener := listeners[0], listeners[1], listeners[2]

	n := &node{
		Options: options, replica: round.NewReplica(contact.NewExchange(settings.ID, rand.Uint64()|1)),
		waiters: map[changeIdentity]*waiter{}, planSignal: make(signal, 1), outbox: recordOutbox{urgent: make(signal, 1)},
	}
	n.transport = peer.Start(peer.Config{ID: settings.ID, Credentials: credentials, Listener: peerListener, Proxy: n.Proxy, Logger: n.Logger})
	defer n.transport.Close()
	n.setVoters(settings.ListVoters(), settings.ListVoters())

	readings, err := telemetry.Open(telemetry.Config{
		ID: settings.ID, Directory: filepath.Join(settings.DataDirectory, config.TelemetryDirectory), Members: settings.ListVoters(),
		Transport: n.transport, ReplicationChannel: channelTelemetry, IngestChannel: channelIngest,
		Retention: telemetry.Retention(settings.Retention), Logger: n.Logger.With("log", "telemetry"),
	})
	if err != nil {
		return fmt.Errorf("open the telemetry log: %w", err)
	}
	defer readings.Close()
	descriptorLimit, err := gateway.ReadDescriptorLimit()
	if err != nil {
		return err
	}
	n.sites = gateway.New(gateway.Config{
		ClusterID: settings.ClusterID, Node: settings.ID, Handler: n, Ingest: readings, Logger: n.Logger, DescriptorLimit: descriptorLimit,
		TLS: enrollment.NewListenerConfig(credentials), ServeEnrollment: enrollment.Server{Issuer: issuer, Registry: n}.ServeConnection,
	})
	n.admission.sites = n.sites
	if err := n.openControlLog(); err != nil {
		return fmt.Errorf("open the control log: %w", err)
	}
	defer n.Close()

	cluster := &supervisor{node: n, readings: readings}
	n.operatorAPI = api.New(api.Config{
		Node: settings, Backend: n, Cluster: cluster, Telemetry: readings, Records: readings, Logger: n.Logger,
		ServerTLS: credentials.NewAPIServerConfig(), ClientTLS: credentials.NewClientConfig(),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return auth.DialTCP(ctx, address, n.Proxy, auth.FormatNodeName(settings.ID))
		},
	})
	shutdown := ctx.Done()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The workers run until the handover is complete.
	var workers sync.WaitGroup
	defer workers.Wait()
	defer n.operatorAPI.Close()
	defer cancel()
	n.startRenewal(ctx, credentials, issuer)
	workerResults := make(chan error, 3)
	workers.Go(func() { workerResults <- n.operatorAPI.Serve(apiListener) })
	workers.Go(func() { n.operatorAPI.RunSampler(ctx) })
	workers.Go(func() { n.operatorAPI.RunReportRefresher(ctx) })
	workers.Go(func() { n.operatorAPI.RunAuditWriter(ctx) })
	workers.Go(func() { n.runRecordWriter(ctx, readings, n.saveAuditRecords) })
	workers.Go(func() { n.runRecordWriter(ctx, readings, n.saveStandbyRecords) })
	workers.Go(func() { n.runExchange(ctx) })
	workers.Go(func() { n.runPlanner(ctx) })
	workers.Go(func() { n.runReplanner(ctx, readings) })
	workers.Go(func() { workerResults <- cluster.run(ctx, shutdown, n.operatorAPI) })
	workers.Go(func() { cluster.reconcileTelemetryMembers(ctx) })
	workers.Go(func() { workerResults <- n.sites.Serve(ctx, siteListener) })
	n.Logger.Info("node started", "gateway", settings.IsGateway(), "api", settings.Listen.API, "sites", settings.Listen.Site)

	select {
	case err := <-workerResults:
		return err
	case <-n.Done():
		return fmt.Errorf("control log: %w", n.Err())
	case <-readings.Done():
		return fmt.Errorf("telemetry log: %w", readings.Err())
	}
}

// setVoters sets the nodes that receive status records, and the peers that this node dials.
func (n *node) setVoters(members, peers []consensus.Member) {
	var voters []units.NodeID
	addresses := map[units.NodeID]string{}
	for _, member := range members {
		voters = append(voters, member.ID)
	}
	for _, member := range peers {
		addresses[member.ID] = member.Address
	}
	n.transport.SetPeers(addresses)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.replica.Contacts.SetVoters(voters)
}

func (n *node) openControlLog() (err error) {
	members, logger := n.Node.ListVoters(), n.Logger.With("log", "control")
	if n.Node.IsGateway() {
		n.controlLog = consensus.StartObserver(consensus.ObserverConfig{
			Members: members, Transport: n.transport, Channel: channelControl, State: n, OnStatus: n.handleStatus, Logger: logger,
		})
		return nil
	}
	directory := filepath.Join(n.Node.DataDirectory, config.ControlDirectory)
	n.group, err = consensus.Open(consensus.Config{
		ID: n.Node.ID, Directory: directory, Members: members, Transport: n.transport, Channel: channelControl,
		StateMachine: consensus.NewFileStateMachine(directory, n), OnStatus: n.handleStatus, Logger: logger, CheckpointBytes: controlCheckpointBytes,
	})
	n.controlLog = n.group
	return err
}
