package telemetry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer"
)

// Config holds the parameters of a Service.
type Config struct {
	// ID is this node. A node that is not in Members is a gateway: it has no disk and answers no query.
	ID        units.NodeID
	Directory string
	Members   []consensus.Member
	Transport *peer.Transport
	// WitnessPath is as in consensus.Config.
	WitnessPath string
	// ReplicationChannel and IngestChannel are distinct channels that nothing else uses.
	ReplicationChannel, IngestChannel peer.Channel
	Retention                         Retention
	// GetRetentionHold, unless nil, is called in each checkpoint.
	GetRetentionHold func() RetentionHold
	Logger           *slog.Logger

	// checkpointBytes replaces defaultCheckpointBytes in tests.
	checkpointBytes int
}

// Service is one node's part of the telemetry system. Its methods are safe for concurrent use.
type Service struct {
	config    Config
	forwarder forwarder
	// started is closed once Start has set store and group, which stay nil on a gateway.
	started chan struct{}
	store   *store
	group   *consensus.Group
	// leaderTerm is the term that this node leads, or zero.
	leaderTerm    atomic.Uint64
	allowsCompact atomic.Bool
	proposals     proposalSet

	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
}

// New returns a Service that queues submissions and queries until Start has returned.
func New(config Config) (*Service, error) {
	retention, err := config.Retention.resolveDefaults()
	if err != nil {
		return nil, err
	}
	config.Retention, config.Logger = retention, cmp.Or(config.Logger, slog.Default())
	ctx, stop := context.WithCancelCause(context.Background())
	s := &Service{config: config, ctx: ctx, stop: stop, started: make(chan struct{})}
	s.forwarder = forwarder{
		voters:      config.Members,
		sendMessage: s.sendMessage,
		outbox:      outbox{origin: config.ID, lastBatchID: rand.Uint64()},
	}
	return s, nil
}

// Start opens the store and the log of a voter, which can take seconds. Call it once, and not beside Close.
func (s *Service) Start() error {
	config := s.config
	if slices.ContainsFunc(config.Members, func(member consensus.Member) bool { return member.ID == config.ID }) {
		if err := s.openReplica(); err != nil {
			return err
		}
	}
	close(s.started)
	config.Transport.Handle(config.IngestChannel, s.handlePayload)
	s.workers.Go(func() { s.forwarder.run(s.ctx) })
	return nil
}

func (s *Service) isStarted() bool {
	select {
	case <-s.started:
		return true
	default:
		return false
	}
}

func (s *Service) waitForStart(ctx context.Context) error {
	select {
	case <-s.started:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) openReplica() (err error) {
	config := s.config
	s.store, err = openOrReplaceStore(config, s.stop)
	if err != nil {
		return err
	}
	s.store.getHold = config.GetRetentionHold
	s.group, err = consensus.Open(consensus.Config{
		ID:                 config.ID,
		Directory:          config.Directory,
		WitnessPath:        config.WitnessPath,
		Members:            config.Members,
		Transport:          config.Transport,
		Channel:            config.ReplicationChannel,
		StateMachine:       stateMachine{s.store, s.confirmBatch, &s.proposals, &backlogDetector{}},
		CheckpointInterval: config.Retention.computeCheckpointInterval(),
		CheckpointBytes:    cmp.Or(config.checkpointBytes, defaultCheckpointBytes),
		IsCheckpointDue:    s.store.isCheckpointDue,
		OnStatus:           s.handleStatus,
		Logger:             config.Logger,
	})
	if err != nil {
		return errors.Join(fmt.Errorf("open telemetry log in %s: %w", config.Directory, err), s.store.Close())
	}
	s.workers.Go(func() {
		select {
		case <-s.group.Done():
			s.stop(cmp.Or(s.group.Err(), ErrStopped))
		case <-s.Done():
		}
	})
	return nil
}

// Submit saves readings of site on a majority of voters. It neither blocks nor retains readings. done is
// called once, possibly before Submit returns.
func (s *Service) Submit(site units.SiteIndex, priority Priority, readings []Reading, done Completion) {
	if len(readings) == 0 {
		done(0, nil)
	} else if err := s.forwarder.addSubmission(site, priority, readings, done); err != nil {
		done(0, err)
	}
}

// ListReadings returns one page of a site's readings. Like all queries, it is linearizable.
func (s *Service) ListReadings(ctx context.Context, query ReadingQuery) (ReadingPage, error) {
	if err := s.waitForRead(ctx); err != nil {
		return ReadingPage{}, err
	}
	return s.store.listReadings(query)
}

// ListSiteTotals returns, in ascending order, the intervals that start in timeRange and in which site metered energy.
func (s *Service) ListSiteTotals(
	ctx context.Context,
	site units.SiteIndex,
	timeRange TimeRange,
) ([]IntervalTotal, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	return s.store.listTotals(site, timeRange)
}

// ListFleetTotals returns the sum of ListSiteTotals over all sites, retired ones included.
func (s *Service) ListFleetTotals(ctx context.Context, timeRange TimeRange) ([]IntervalTotal, error) {
	return s.ListSiteTotals(ctx, fleetIndex, timeRange)
}

// GetSiteSummary returns the newest reading and the lifetime totals of site. They are zero for a site without readings.
func (s *Service) GetSiteSummary(ctx context.Context, site units.SiteIndex) (SiteSummary, error) {
	if err := s.waitForRead(ctx); err != nil {
		return SiteSummary{}, err
	}
	return s.store.getSiteSummary(site), nil
}

func (s *Service) waitForRead(ctx context.Context) error {
	if err := s.waitForStart(ctx); err != nil {
		return err
	}
	if s.group == nil {
		return fmt.Errorf("%w: node %d is a gateway", ErrNotVoter, s.config.ID)
	}
	return s.group.WaitForRead(ctx)
}

// IsCaughtUp reports whether a voter has caught up on the telemetry log. It is true on a gateway.
func (s *Service) IsCaughtUp() bool {
	if !s.isStarted() {
		return false
	}
	if s.group == nil {
		return true
	}
	status, _ := s.group.WatchStatus()
	return status.CaughtUp
}

// SetVoters replaces the nodes among which the Service looks for the leader.
func (s *Service) SetVoters(voters []consensus.Member) {
	s.forwarder.mutex.Lock()
	defer s.forwarder.mutex.Unlock()
	s.forwarder.voters = voters
}

// Group returns the telemetry Raft group, or nil on a gateway and before Start has returned.
func (s *Service) Group() *consensus.Group {
	if !s.isStarted() {
		return nil
	}
	return s.group
}

// Done returns a channel that is closed when the Service has failed or was closed.
func (s *Service) Done() <-chan struct{} { return s.ctx.Done() }

// Err returns the failure that closed Done, or nil if there was none.
func (s *Service) Err() error {
	if err := context.Cause(s.ctx); !errors.Is(err, ErrStopped) {
		return err
	}
	return nil
}

// Close fails pending submissions with ErrStopped and closes the disk. Call it once.
func (s *Service) Close() error {
	s.stop(ErrStopped)
	s.workers.Wait()
	if s.group == nil {
		return nil
	}
	return errors.Join(s.group.Close(), s.store.Close())
}
