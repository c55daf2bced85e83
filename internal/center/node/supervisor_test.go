package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/feed"
	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/center/siteserver"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer/peertest"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/telemetry"
)

type emptyState struct{}

func (emptyState) Apply(consensus.Entry) error       { return nil }
func (emptyState) PrepareSnapshot() func() []byte    { return func() []byte { return nil } }
func (emptyState) RestoreState(uint64, []byte) error { return nil }

// startGroups returns the three voters of a log without a state.
func startGroups(t *testing.T) []*consensus.Group { return startFirstGroups(t, 3) }

// startFirstGroups starts only count of the three voters.
func startFirstGroups(t *testing.T, count int) (groups []*consensus.Group) {
	network := peertest.NewNetwork(t, 3)
	var members []consensus.Member
	for id := units.NodeID(1); id <= 3; id++ {
		members = append(members, consensus.Member{ID: id, Address: network.GetAddress(id)})
	}
	for _, member := range members[:count] {
		directory, transport := t.TempDir(), network.StartTransport(member.ID)
		require.NoError(t, consensus.Format(directory, members))
		group, err := consensus.Open(consensus.Config{
			ID: member.ID, Directory: directory, Members: members, Transport: transport,
			StateMachine: consensus.NewFileStateMachine(directory, emptyState{}), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(func() {
			transport.Close()
			require.NoError(t, group.Close())
		})
		groups = append(groups, group)
	}
	return groups
}

func waitForLeader(t *testing.T, groups []*consensus.Group) (index int) {
	t.Helper()
	require.Eventually(t, func() bool {
		index = slices.IndexFunc(groups, func(group *consensus.Group) bool { return group.Status().IsLeader })
		return index >= 0
	}, time.Minute, time.Millisecond)
	return index
}

func TestVoterThatHasLongLackedTelemetryResignsAtOnce(t *testing.T) {
	t.Parallel()
	groups := startGroups(t)
	leaderIndex := waitForLeader(t, groups)
	index := (leaderIndex + 1) % len(groups)
	group := groups[index]
	group.SetConstraints(replica.Constraints{Successors: []units.NodeID{1, 2, 3}})
	s := &supervisor{
		log: &controlLog{logReader: group, group: group}, readings: &telemetry.Service{},
		logger: slog.New(slog.DiscardHandler),
	}
	s.resignIfUnready(t.Context())
	time.Sleep(unreadyLeaderTimeout)
	s.resignIfUnready(t.Context())
	require.NoError(t, groups[leaderIndex].TransferLeadership(t.Context(), units.NodeID(index+1)))
	require.Eventually(t, func() bool { return group.Status().IsLeader && group.HasReadySuccessor() },
		time.Minute, time.Millisecond)
	term := group.Status().Term
	s.resignIfUnready(t.Context())
	require.Eventually(t, func() bool { return group.Status().Term > term }, 20*time.Second, time.Millisecond)
}

func TestUnopenedTelemetryLogAwaitsEveryPeer(t *testing.T) {
	t.Parallel()
	group := startFirstGroups(t, 2)[0]
	require.Eventually(t, func() bool { return slices.Equal(group.Progress().AwaitedVoters, []units.NodeID{3}) },
		time.Minute, time.Millisecond)
	s := &supervisor{nodeID: 1, log: &controlLog{logReader: group, group: group}, readings: &telemetry.Service{}}
	require.Equal(t, []units.NodeID{2, 3}, s.ListAwaitedTelemetryVoters())
}

// The leader gets no status batch, as from peers of an incompatible release.
func TestLeaderWithoutCalendarTimeResigns(t *testing.T) {
	t.Parallel()
	groups := startGroups(t)
	index := waitForLeader(t, groups)
	leader, logger := groups[index], slog.New(slog.DiscardHandler)
	plane := controlplane.New(1, contact.NewExchange(1, 1), &controlHost{wallClock: clock.New(0, 0)}, logger)
	plane.SetVoters([]units.NodeID{1, 2, 3})
	s := &supervisor{
		log: &controlLog{logReader: leader, group: leader}, exchange: &statusExchange{plane: plane},
		readings: &telemetry.Service{}, logger: logger,
	}
	require.Eventually(t, func() bool {
		s.resignIfUnready(t.Context())
		return !leader.Status().IsLeader
	}, 20*time.Second, supervisionInterval)
}

func TestPlacementCountsOnlyVoters(t *testing.T) {
	members := []consensus.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true}}
	n := &node{sites: siteserver.New(siteserver.Config{})}
	n.log.logReader = &feedFollower{
		view: feed.View{Settings: feed.Settings{Membership: consensus.Membership{Members: members}}},
	}
	require.NoError(t, n.updatePlacementVoters(t.Context()))
	for _, voter := range []units.NodeID{1, 2} {
		n.sites.Balancer.HandleReport(0, voter,
			placement.Report{Nodes: []placement.NodeStatus{{Node: voter}, {Node: 3, IsSilent: true}}})
	}
	require.Equal(t, []units.NodeID{3}, n.sites.RunPlacementTick(false).LostNodes)
}
