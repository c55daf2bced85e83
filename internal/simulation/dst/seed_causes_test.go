package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/replication/replica"
)

func sendHeartbeats(leader *node) {
	for _, v := range leader.sim.voters {
		if v == leader.voter {
			continue
		}
		heartbeat := &raftpb.Message{
			Type: new(raftpb.MsgHeartbeat), From: new(uint64(leader.id)), To: new(uint64(v.id)),
			Term: new(leader.status.Term),
		}
		leader.sendConsensusMessage(replica.Message{From: leader.id, To: v.id, Kind: replica.KindRaft, Raft: heartbeat},
			func(receiver *node, message replica.Message) { receiver.consensus.Receive(message) })
	}
}

// The leader's last heartbeats arrive for longer than a lease after its crash, and each postpones the election.
func TestDelayedHeartbeatsOfACrashedLeaderProlongTheFault(t *testing.T) {
	for seed := range uint64(4) {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
			recorder := s.startTracking()
			startDeliveryRun(s)
			leader := s.findLeader()
			for delay := time.Duration(0); delay < 26*time.Second; delay += 200 * time.Millisecond {
				s.scheduleAfter(nil, delay, func() { sendHeartbeats(leader) })
			}
			leader.isStopped = true // Its resets are lost, and its witness stays, so its restart needs no new term.
			s.startNode(leader.voter)
			s.runFor(26 * time.Second)
			require.Nil(t, s.findLeader(), "the leader in seed %d", seed)
			s.runFor(20 * time.Second)
			recorder.checkTracking()
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

// The followers ignore a heartbeat of an earlier term, so it must excuse nothing.
func TestHeartbeatOfAReplacedLeaderIsNoFault(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		startDeliveryRun(s)
		leader := s.findLeader()
		s.stopNode(leader, false)
		s.startNode(leader.voter)
		s.runFor(failoverTime + time.Second)
		sendHeartbeats(leader)
		s.runFor(2 * trackingInterval)
		require.False(t, recorder.center.hasRecentFault())
	})
	require.NoError(t, err)
}
