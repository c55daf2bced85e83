package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestSiteWithoutANewLeaseHasNotConverged(t *testing.T) {
	runOnConvergedFleet(t, 1, func(t *testing.T, s *simulation, h *siteHost) {
		cutEnd := s.now.Add(20 * time.Second)
		for _, v := range s.machines {
			h.cutUntil[v.address], v.cutUntil[h.address] = cutEnd, cutEnd
		}
		s.faultsEnd = s.now
		s.runUntil(cutEnd)
		require.True(t, h.isLeased)
		require.ErrorContains(t, s.compareSites(s.findLeader().control.State), "expected a new lease")
	})
}

func TestOnlyARecentRenewalMayBeUnacknowledged(t *testing.T) {
	runOnConvergedFleet(t, 1, func(t *testing.T, s *simulation, h *siteHost) {
		s.runFor(2 * lease.RenewalInterval)
		previous := h.applied.AnchorSequence
		for h.applied.AnchorSequence == previous {
			s.runFor(10 * time.Millisecond)
		}
		compareSequence := func(sequence uint64) error {
			status := wire.Status{Anchor: lease.Anchor{BootID: h.controller.bootID}, LeaseSequence: sequence}
			return s.compareAcknowledgedLease(h, &status)
		}
		require.NoError(t, compareSequence(h.applied.AnchorSequence))
		require.NoError(t, compareSequence(previous))
		require.Error(t, compareSequence(previous-1), "an older lease")
		require.Error(t, compareSequence(previous+1), "a lease that the site has never held")

		s.runFor(acknowledgementTimeout + time.Millisecond)
		require.Equal(t, previous, h.previousLease.anchorSequence)
		require.Error(t, compareSequence(previous), "the previous lease after the next report")

		h.previousLease.replacedAt, s.faultsEnd = s.now, s.now
		require.Error(t, compareSequence(previous), "a lease that began before the last fault")
	})
}
