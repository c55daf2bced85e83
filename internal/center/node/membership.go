package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	supervisionInterval = 100 * time.Millisecond
	// handoverTimeout bounds a leadership transfer, and each attempt to change the telemetry log's membership.
	handoverTimeout = 2 * time.Second
	// unreadyLeaderTimeout is how long a control leader that cannot do its work keeps the leadership.
	unreadyLeaderTimeout = 2 * time.Second
)

// ErrRemoved is returned by Run when the node is no longer a member of either log.
var ErrRemoved = errors.New("this node was removed from the cluster")

// supervisor makes a node follow the membership and the health of both logs. It implements api.Cluster.
type supervisor struct {
	clusterID lease.ClusterID
	nodeID    units.NodeID
	log       *controlLog
	exchange  *statusExchange
	admission *siteAdmission
	watchdog  *watchdog
	logger    *slog.Logger
	readings  *telemetry.Service
	getTokens func() credential.Tokens
	// controlIndex and telemetryIndex identify the memberships whose addresses are in use.
	controlIndex, telemetryIndex uint64
	// readyNodes holds the newest placement.Output.ReadyNodes.
	readyNodes atomic.Value
	// isSlow is the newest placement.Health.IsSlow of this node.
	isSlow atomic.Bool
	// unreadySince is the time from which this node has been unfit to lead, or zero. It includes the time as a follower,
	// so a restarted voter that wins an election hands over at once.
	unreadySince units.Instant
}

// run returns ErrRemoved, or nil when ctx ends or the handover after shutdown is complete.
func (s *supervisor) run(ctx context.Context, shutdown <-chan struct{}, operatorAPI *api.Server) error {
	for ticks := time.Tick(supervisionInterval); ; {
		control, readings := s.GetMemberships()
		isStalled := s.watchdog.isStalled.Load()
		isChanged := control.Index != s.controlIndex || readings.Index != s.telemetryIndex
		if isChanged && !isStalled { // setMembership needs the replica's lock, which a stalled step may hold.
			s.controlIndex, s.telemetryIndex = control.Index, readings.Index
			peers := replica.MergeMembers(control.Members, readings.Members)
			s.exchange.setMembership(control, peers)
			s.readings.SetVoters(peers)
			operatorAPI.SetMembers(control.Members)
		}
		mustResign, isSlow := isStalled, s.isSlow.Load()
		if s.log.group != nil {
			if control.IsRemoved(s.nodeID) && replica.FindMember(readings.Members, s.nodeID) == nil {
				return ErrRemoved
			}
			// A slow control disk delays this node's envelopes, so its limit is the shorter one.
			isSlow = isSlow || s.log.group.IsDiskSlowerThanMajority() || s.readings.Group().HasLocalDiskStall()
			mustResign = mustResign || control.IsRemoved(s.nodeID)
			s.constrainMemberships(control, mustResign || isSlow)
		}
		switch {
		case mustResign:
			s.drainNode((*consensus.Group).ResignLeadership)
		case isSlow:
			s.drainNode((*consensus.Group).ResignToReadyVoter)
		default:
			s.admission.setDraining(false)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-shutdown:
			s.drainNode((*consensus.Group).ResignLeadership)
			return nil
		case <-ticks:
		}
	}
}

// constrainMemberships keeps a change in step in both logs. The control log waits until the new node has caught up on
// both, so the change can be cancelled until then. The telemetry log repeats only steps that the control log has taken.
func (s *supervisor) constrainMemberships(control consensus.Membership, isDraining bool) {
	ready, _ := s.readyNodes.Load().([]units.NodeID)
	s.log.group.SetConstraints(replica.Constraints{
		Ready: ready, Successors: ready, Removable: replica.ListIDs(control.Members),
		IsUnready: isDraining || !s.readings.IsCaughtUp(),
	})
	s.readings.Group().SetConstraints(replica.Constraints{
		Ready: replica.ListIDs(control.ListVoters()), Successors: ready, Removable: control.Removed,
		IsUnready: isDraining,
	})
}

// resignIfUnready hands over the control log if another voter would lead it better. The leader answers all reads, so it
// needs the telemetry log. It plans nothing without calendar time, which needs the status batches of a majority.
func (s *supervisor) resignIfUnready(ctx context.Context) {
	isLeader, isUnready := s.log.getStatus().IsLeader, !s.readings.IsCaughtUp()
	if isLeader {
		isUnready = (isUnready && s.log.group.HasReadySuccessor()) || !s.exchange.plane.HasCalendarTime()
	}
	switch now := clock.Now(); {
	case !isUnready:
		s.unreadySince = 0
	case s.unreadySince == 0:
		s.unreadySince = now
	case isLeader && now.Sub(s.unreadySince) >= unreadyLeaderTimeout:
		s.unreadySince = 0
		ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		s.logger.Warn("resigning; a leader needs the telemetry log, and the clocks of a majority",
			"telemetry_caught_up", s.readings.IsCaughtUp(), "error", s.log.group.ResignLeadership(ctx))
	}
}

// reconcileTelemetryMembers makes the telemetry leader copy the control log's target voters. It also passes on the
// cluster versions that allow newer telemetry entries, and ends a control leadership that serves no purpose.
func (s *supervisor) reconcileTelemetryMembers(ctx context.Context) {
	isUpgraded := false
	for ticks := time.Tick(supervisionInterval); s.log.group != nil; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !isUpgraded && s.compactsEntries() {
			isUpgraded = true
			s.readings.AllowCompactEntries()
		}
		if s.adjustsTelemetry() {
			s.readings.StartAdjustments()
		}
		s.resignIfUnready(ctx)
		control, readings := s.GetMemberships()
		if !s.readings.Group().Status().IsLeader {
			continue
		}
		if consensus.HaveSameIDs(control.ListTargetVoters(), readings.ListTargetVoters()) {
			s.copyGatewayRemovals(ctx, control, readings)
			continue
		}
		attemptContext, cancel := context.WithTimeout(ctx, handoverTimeout)
		err := s.log.group.WaitForRead(attemptContext) // This node's control log may be old.
		if err == nil {
			err = s.readings.Group().ChangeMembers(attemptContext, s.log.group.Membership().ListTargetVoters())
		}
		cancel()
		if err != nil {
			s.logger.Warn("telemetry membership not changed; retrying", "error", err)
		}
	}
}

// copyGatewayRemovals makes the telemetry log refuse the readings of the gateways that the control log has removed.
func (s *supervisor) copyGatewayRemovals(ctx context.Context, control, readings consensus.Membership) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	for _, id := range control.Removed {
		if readings.IsRemoved(id) || replica.FindMember(readings.Members, id) != nil {
			continue
		}
		if err := s.readings.Group().RemoveNonMember(ctx, id); err != nil {
			s.logger.Warn("gateway not removed from the telemetry log; retrying", "gateway_id", id, "error", err)
			return
		}
	}
}

func (s *supervisor) compactsEntries() bool {
	s.exchange.plane.RLock()
	defer s.exchange.plane.RUnlock()
	return s.exchange.plane.State.CompactsEntries()
}

func (s *supervisor) adjustsTelemetry() bool {
	s.exchange.plane.RLock()
	defer s.exchange.plane.RUnlock()
	return s.exchange.plane.State.AdjustsTelemetry()
}

// drainNode sends this node's sites to other nodes, and transfers its leadership of either log with resign.
func (s *supervisor) drainNode(resign func(*consensus.Group, context.Context) error) {
	if s.admission.setDraining(true) {
		s.logger.Warn("handing over sites and leadership")
	}
	if s.log.group == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	var transfers errgroup.Group
	transfers.Go(func() error { return resign(s.log.group, ctx) })
	transfers.Go(func() error { return resign(s.readings.Group(), ctx) })
	if err := transfers.Wait(); err != nil {
		s.logger.Warn("leadership not transferred", "error", err)
	}
}

// GetMemberships implements api.Cluster. readings is empty while the telemetry log is opening.
func (s *supervisor) GetMemberships() (control, readings consensus.Membership) {
	control = s.log.Membership()
	if s.log.group == nil {
		return control, control
	}
	if group := s.readings.Group(); group != nil {
		readings = group.Membership()
	}
	return control, readings
}

// WaitForTelemetryMembership implements api.Cluster.
func (s *supervisor) WaitForTelemetryMembership(ctx context.Context) error {
	group := s.readings.Group()
	if group == nil {
		return errors.New("the telemetry log is still opening")
	}
	return group.WaitForRead(ctx)
}

// TrustDisks implements api.Cluster.
func (s *supervisor) TrustDisks(missingVoters []units.NodeID) {
	s.log.group.TrustDisks(missingVoters)
	if group := s.readings.Group(); group != nil {
		group.TrustDisks(missingVoters)
	}
}

// ListAwaitedTelemetryVoters implements api.Cluster. A log that has yet to open has heard from no peer. That is stated
// only while the control log waits, so that the advice does not name too few voters.
func (s *supervisor) ListAwaitedTelemetryVoters() (awaited []units.NodeID) {
	if s.log.group == nil {
		return nil
	}
	if group := s.readings.Group(); group != nil {
		return group.Progress().AwaitedVoters
	}
	control := s.log.group.Progress()
	for _, member := range control.Members {
		if len(control.AwaitedVoters) > 0 && member.ID != s.nodeID && !member.IsLearner {
			awaited = append(awaited, member.ID)
		}
	}
	return awaited
}

// ChangeMembers implements api.Cluster.
func (s *supervisor) ChangeMembers(ctx context.Context, target []consensus.Member) error {
	return s.log.group.ChangeMembers(ctx, target)
}

// IsKnownGateway implements api.Cluster.
func (s *supervisor) IsKnownGateway(id units.NodeID) bool { return s.exchange.transport.IsGateway(id) }

// RemoveGateway implements api.Cluster.
func (s *supervisor) RemoveGateway(ctx context.Context, id units.NodeID) error {
	return s.log.group.RemoveNonMember(ctx, id)
}

// TransferLeadership implements api.Cluster.
func (s *supervisor) TransferLeadership(ctx context.Context, target units.NodeID) error {
	return s.log.group.TransferLeadership(ctx, target)
}

// WriteBackup implements api.Cluster.
func (s *supervisor) WriteBackup(ctx context.Context, destination io.Writer) error {
	return backup.Write(destination, s.clusterID, backup.Exporters{
		Control:   func(writer io.Writer) (uint64, error) { return s.log.group.ExportState(ctx, writer) },
		Telemetry: func(writer io.Writer) (uint64, error) { return s.readings.ExportFiles(ctx, writer) },
	})
}
