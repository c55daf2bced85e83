package dst

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/site/siteconfig"
)

// These tests repeat the schedules of failures in other systems. See docs/verification.md.
// Every check of the simulation applies, in addition to each test's assertions.

const scriptSeedCount = 6

// runOnConvergedFleet runs script on 8 discharging sites for each seed, and then requires convergence.
// smallest is the site of least capacity that holds a share.
func runOnConvergedFleet(t *testing.T, seedCount int, script func(t *testing.T, s *simulation, smallest *siteHost)) {
	t.Helper()
	for seed := range seedCount {
		t.Run("seed "+strconv.Itoa(seed), func(t *testing.T) {
			_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, uint64(seed), nil, func(s *simulation) {
				s.regionCount = 2
				s.addSites(8)
				for _, h := range s.sites {
					h.injectBatteryEvent(
						siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: h.definition.Capacity},
					)
				}
				s.runFor(10 * time.Second)
				s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
					Commitment:  new(s.sumCapacity() / 5),
					Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
				}})
				s.submitChange(
					fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: s.sumCapacity().Over(5 * time.Hour)}},
				)
				s.waitForConvergence()
				smallest := slices.MinFunc(
					s.sites,
					func(a, b *siteHost) int { return cmp.Compare(a.definition.Capacity, b.definition.Capacity) },
				)
				require.Positive(t, smallest.getRow().Confirmed)
				script(t, s, smallest)
				s.faultsEnd = s.now
				s.waitForConvergence()
			})
			require.NoError(t, err)
		})
	}
}

func (s *simulation) runFor(duration time.Duration) { s.runUntil(s.now.Add(duration)) }

func (h *siteHost) getRow() escrow.Row { return h.sim.reserve.published.Rows[h.index] }

func (h *siteHost) cutFromVoters(duration time.Duration) {
	for _, v := range h.sim.voters {
		h.cutUntil[v.address], v.cutUntil[h.address] = h.sim.now.Add(duration), h.sim.now.Add(duration)
	}
}

// electVoter transfers leadership to target, which takes 1 s.
func (s *simulation) electVoter(t *testing.T, target *voter) {
	t.Helper()
	leader := s.findLeader()
	leader.runConsensus(func() { require.NoError(t, leader.consensus.TransferLeadership(target.id)) })
	s.runFor(time.Second)
	require.True(t, target.node.status.IsLeader, "node %d leads", target.id)
}

func (s *simulation) findFollower() *voter { return s.voters[int(s.findLeader().id)%len(s.voters)] }

func TestLeaderWithBlockedDiskExpiresNoLiveLease(t *testing.T) {
	runOnConvergedFleet(t, scriptSeedCount, func(t *testing.T, s *simulation, _ *siteHost) {
		stalled := s.findLeader()
		stalled.slowUntil = s.now.Add(45 * time.Second)
		stalled.maxWriteDelay, stalled.maxApplyDelay = time.Duration(maxInstant), time.Millisecond
		s.runUntil(stalled.slowUntil)
		require.Zero(t, stalled.control.GetLeaderTerm(), "leader term of the stalled node")

		blockedCount := slices.IndexFunc(s.events, func(e event) bool { return e.at.Sub(s.now) < time.Hour })
		require.Positive(t, blockedCount)
		blocked := s.events[:blockedCount]
		s.events = s.events[blockedCount:]
		for _, write := range slices.Backward(blocked) {
			s.scheduleAt(write.owner, s.now, write.run)
		}
		s.runFor(5 * time.Second)
		s.electVoter(t, stalled.voter)
		s.runFor(expiryTime)
		require.Zero(t, s.counts["lease expired"]+s.counts["fallback"], "expiries and fallbacks")
	})
}

func TestLeaderChangesDoNotPostponeExpiry(t *testing.T) {
	runOnConvergedFleet(t, scriptSeedCount, func(t *testing.T, s *simulation, h *siteHost) {
		cutAt := s.now
		h.cutFromVoters(45 * time.Second)
		for range 2 {
			s.runFor(19 * time.Second)
			s.electVoter(t, s.findFollower())
			leader := s.findLeader()
			require.LessOrEqual(
				t,
				leader.convertToTrue(leader.control.Contacts.Records[h.index].SampledAt),
				cutAt,
				"time of the newest status",
			)
		}
		s.runFor(5 * time.Second)
		require.False(t, h.isLeased)
		require.Equal(t, escrow.Expired, h.getRow().State, "lease state 45 s after the cut")
	})
}

func TestLongRunningFollowerAndFormerLeaderWaitAFullLease(t *testing.T) {
	runOnConvergedFleet(t, 1, func(t *testing.T, s *simulation, h *siteHost) {
		s.runFor(time.Hour)
		for _, target := range []*voter{s.findFollower(), s.findLeader().voter} {
			h.cutFromVoters(expiryTime)
			s.electVoter(t, target)
			s.runUntil(h.leaseDeadline.Add(4 * time.Second))
			require.Equal(t, escrow.Leased, h.getRow().State)
			s.runUntil(h.cutUntil[target.address] - 1)
			require.Equal(t, escrow.Expired, h.getRow().State)
			s.runFor(time.Minute)
		}
	})
}

func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	runOnConvergedFleet(t, scriptSeedCount, func(t *testing.T, s *simulation, _ *siteHost) {
		paused := s.findLeader()
		paused.degradation = degradation{
			until:                s.now.Add(10 * time.Second),
			duplicateProbability: 0.9,
			maxDelay:             50 * time.Millisecond,
		}
		s.readStatus() // The pause holds the answers to this read's heartbeats.
		paused.isPaused = true
		s.waitUntil(5*time.Second, func(*fleet.State) error { return nil })
		s.placeOrder()
		s.waitUntil(5*time.Second, s.compareRequests)

		// The second read precedes the held messages.
		paused.isPaused = false
		s.readStatus()
		require.Len(t, paused.reads, 2)
		paused.resumeEvents()
		s.runFor(10 * time.Second)
		require.Empty(t, paused.reads)
	})
}

func TestPowerLossAfterEachLogWriteOfARebalance(t *testing.T) {
	writeCount := 0
	for isFinished := false; !isFinished && !t.Failed(); writeCount++ {
		isFinished = true // Stays true if -run excludes the subtest.
		runOnConvergedFleet(t, 1, func(t *testing.T, s *simulation, h *siteHost) {
			sumSavedIndexes := func() (sum uint64) {
				for _, v := range s.voters {
					sum += v.highestSavedIndex
				}
				return sum
			}
			s.checkpointEntryCount = 2
			s.submitChange(
				fleet.Change{
					Rebalance: &fleet.RebalanceStart{Weights: []fleet.SiteWeight{{Site: h.definition.ID, Weight: 0.1}}},
				},
			)
			for range writeCount {
				for previous := sumSavedIndexes(); sumSavedIndexes() == previous; {
					s.runUntil(s.events[len(s.events)-1].at)
				}
			}
			isFinished = s.findLeader().control.State.Rebalance.FinishedAt != 0
			s.crashAllVoters()
			s.runFor(20 * time.Second)
			rebalance := s.findLeader().control.State.Rebalance
			require.NotZero(t, rebalance.FinishedAt, "power loss after write %d", writeCount)
			require.Positive(t, rebalance.SavedCount)
		})
	}
	require.Greater(t, writeCount, 10)
}

func TestSiteLeavesSilentConnectionWithinItsLease(t *testing.T) {
	runOnConvergedFleet(t, scriptSeedCount, func(t *testing.T, s *simulation, h *siteHost) {
		for _, isUplink := range []bool{true, false} {
			v := s.voters[s.findLeader().control.Contacts.Records[h.index].Node-1]
			from, to := &v.host, &h.host
			if isUplink {
				from, to = to, from
			}
			from.cutUntil[to.address] = s.now.Add(time.Minute)
			s.runFor(time.Minute)
			require.NotEqual(t, v.id, s.findLeader().control.Contacts.Records[h.index].Node, "isUplink=%t", isUplink)
			require.Zero(t, s.counts["fallback"], "isUplink=%t", isUplink)
		}
	})
}

func TestOtherSitesCoverAStepDownOfCharge(t *testing.T) {
	runOnConvergedFleet(t, scriptSeedCount, func(t *testing.T, s *simulation, h *siteHost) {
		require.Positive(t, h.battery.ComputeState().Power)
		h.recordEnergyLoss()
		h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge})
		share := h.getRow().Confirmed
		s.runFor(lossDetectionTime)
		require.Negative(t, h.battery.ComputeState().Power)
		require.Less(t, h.getRow().Confirmed, share/2)
		require.GreaterOrEqual(t, s.reserve.published.Confirmed, s.reserve.published.Policy.Commitment)
	})
}

func TestUnattendedDischargeAfterLossOfChargeEndsWithinCommandTimeout(t *testing.T) {
	runOnConvergedFleet(t, scriptSeedCount, func(t *testing.T, s *simulation, h *siteHost) {
		require.Positive(t, h.battery.ComputeState().Power)
		h.controller.isStopped = true
		h.recordEnergyLoss()
		h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: h.getTotalFloor() + 1})
		s.runFor(commandTimeout)
		require.Zero(t, h.battery.ComputeState().Power)
		require.Less(t, h.battery.ComputeState().ChargeWh, float64(h.getTotalFloor()))
		h.startController()
		s.runFor(time.Minute)
		require.GreaterOrEqual(t, h.battery.ComputeState().ChargeWh, float64(h.getTotalFloor()))
	})
}
