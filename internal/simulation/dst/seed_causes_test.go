package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/site/siteconfig"
)

// expectTrackingViolation expects that script, on three sites in their own regions, fails the check with message.
func expectTrackingViolation(t *testing.T, message string, script func(*deliveryRun)) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		script(&deliveryRun{simulation: s, affected: s.sites[:1]})
		recorder.checkTracking()
	})
	expectedfailure.Run(t, message, func(t require.TestingT) { require.NoError(t, err) })
}

// The call runs on for what a frozen controller has not delivered. It suspends the region's charge, so the region
// absorbs a part of another's order for the fleet's order (D4, D5). The check expects the region to rest.
func TestKnownIssueCheckRejectsAFleetOrderInARegionThatACallSuspends(t *testing.T) {
	expectTrackingViolation(t, "region site-1 was off a feasible target", func(r *deliveryRun) {
		r.setOrder(10 * units.Kilowatt)
		for index, power := range []units.Watts{-50 * units.Kilowatt, 900 * units.Kilowatt} {
			region := r.sites[index+1].definition.Region
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: region, Power: power}})
		}
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(5 * time.Second)
		frozen := r.sites[2].controller
		frozen.isPaused = true
		r.scheduleAfter(nil, 14*time.Second, frozen.resumeEvents)
		r.runFor(70 * time.Second)
	})
}

// Only the call may spend the charge that sites have reached for a deferred change to stacked (D1). The check reads
// each floor from the envelope, and expects the order to get that charge.
func TestKnownIssueCheckExpectsAnOrderToSpendADeferredStackedFloor(t *testing.T) {
	expectTrackingViolation(t, "the fleet was off a feasible target", func(r *deliveryRun) {
		var reserves []fleet.ReserveUpdate
		for _, h := range r.sites {
			reserve := &fleet.Amount{Energy: 300 * units.KilowattHour}
			reserves = append(reserves, fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: reserve})
		}
		r.submitChange(fleet.Change{SetReserves: reserves})
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Accounting: new(lease.Overlapping), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		r.runFor(10 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(900 * units.KilowattHour)}})
		r.runFor(10 * time.Second)
		r.sites[0].injectBatteryEvent(
			siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: r.sites[0].definition.Capacity})
		r.runFor(3 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Accounting: new(lease.Stacked)}})
		r.runFor(500 * time.Millisecond)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(5 * time.Second)
		ledger := &r.findLeader().control.GetPresentView().State.Ledger
		require.Equal(t, []bool{false, true}, []bool{ledger.DefersAccounting(0), ledger.DefersAccounting(1)})
		r.setOrder(1500 * units.Kilowatt)
		r.runFor(30 * time.Second)
	})
}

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
