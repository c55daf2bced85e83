package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

// runWatchedFleet passes script a fleet under an order, and the sessions of those sites that have datagrams and a watch.
func runWatchedFleet(t *testing.T, script func(r *deliveryRun, sessions map[*siteHost]*connection)) {
	t.Helper()
	for seed := range uint64(4) {
		profile := Hour
		profile.hasWatches = true
		_, err := runScript(profile, seed, nil, func(s *simulation) {
			r, sessions := startDeliveryRun(s), map[*siteHost]*connection{}
			for _, h := range s.sites {
				h.latency = 40 * time.Millisecond
			}
			s.runFor(10 * time.Second)
			for _, h := range s.sites {
				if session := h.controller.getSession(); !session.blocksDatagrams {
					sessions[h] = session
				}
			}
			require.NotEmpty(t, sessions)
			r.affected = s.sites
			script(r, sessions)
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestSiteOfALargeFleetHasALeaseAfterACutBeforeAnyHandshake(t *testing.T) {
	for _, duration := range []time.Duration{12 * time.Second, 50 * time.Second} {
		runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
			r.faultsEnd = r.now // The telemetry log then refuses no reading.
			r.cutAffectedSites(duration, duration)
			r.runFor(duration)
			returnSequences := map[*siteHost]uint64{}
			for h := range sessions {
				returnSequences[h] = h.spool[len(h.spool)-1].Sequence
			}
			anchors := map[*siteHost]lease.Anchor{}
			for h := range sessions {
				anchors[h] = h.controller.logic.GetEnvelope().Anchor
			}
			for range 300 {
				r.runFor(10 * time.Millisecond)
				for h, anchor := range anchors {
					if h.controller.logic.GetEnvelope().Anchor.Sequence > anchor.Sequence+3 {
						require.True(t, sessions[h] == h.controller.getSession(), h.definition.ID)
						delete(anchors, h)
					}
				}
			}
			require.Zero(t, len(anchors), "sites without a new lease 3 s after a cut of %v", duration)
			r.runFor(10 * time.Second)
			for h, previous := range sessions {
				require.Equal(t, escrow.Leased, h.getRow().State)
				require.True(t, previous == h.controller.getSession(), "the backlog needs no handshake")
				require.LessOrEqual(t, len(h.spool), 2, "unconfirmed readings")
				for _, reading := range h.spool {
					require.Greater(t, reading.Sequence, returnSequences[h], "the backlog is stored")
				}
			}
		})
	}
}

func TestSiteOfALargeFleetKeepsItsConnectionAfterAShortSuspension(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		r.cutAffectedSites(5*time.Second, 5*time.Second)
		r.runFor(5 * time.Second)
		var suspended []*siteHost
		for h := range sessions {
			if h.controller.getSession() == nil {
				suspended = append(suspended, h)
			}
		}
		require.NotEmpty(t, suspended)
		r.runFor(20 * time.Second)
		for _, h := range suspended {
			require.True(t, sessions[h] == h.controller.getSession(), h.definition.ID)
		}
	})
}

func TestSuspendedSessionEndsAtBothSides(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		duration := wire.MaxSuspension + 30*time.Second
		r.cutAffectedSites(duration, duration)
		r.runFor(duration - time.Second)
		for h, session := range sessions {
			require.True(t, session.isClosedAtSite && session.isClosedAtNode, h.definition.ID)
		}
		r.runFor(10 * time.Second)
		for h := range sessions {
			require.Equal(t, escrow.Leased, h.getRow().State)
		}
	})
}

func TestSiteOfALargeFleetDialsRarelyAndLeavesItsStreamIdleInALongCut(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		r.cutAffectedSites(70*time.Second, 70*time.Second)
		cutAt := r.now
		r.runFor(25 * time.Second)
		dials := map[*connection]bool{}
		for range 300 {
			r.runFor(100 * time.Millisecond)
			for h, session := range sessions {
				for _, open := range h.controller.connections {
					if open != session {
						dials[open] = true
					}
				}
			}
		}
		require.LessOrEqual(t, len(dials), 11*len(sessions), "dials in 30 s")
		require.GreaterOrEqual(t, len(dials), 5*len(sessions), "dials in 30 s")
		for h, session := range sessions {
			require.Less(t, session.toNode.lastArrival, cutAt.Add(time.Second), h.definition.ID)
		}
		r.runFor(20 * time.Second)
	})
}

// The sites drop the frames that they had sent in the cut. Some of them also suspend their sessions.
func TestSiteOfALargeFleetStoresItsReadingsAfterAShortCut(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		r.cutAffectedSites(3500*time.Millisecond, 3500*time.Millisecond)
		r.runFor(75 * time.Second)
		for h, session := range sessions {
			require.True(t, session == h.controller.getSession(), h.definition.ID)
			require.LessOrEqual(t, len(h.spool), 2, "unconfirmed readings")
		}
	})
}

func TestSiteOfALargeFleetKeepsItsLeaseWhenOnlyItsDatagramsFail(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		for _, session := range sessions {
			session.blocksDatagrams = true
		}
		for range 3 {
			requireRenewals(t, r, sessions, 14*time.Second)
		}
	})
}

func TestSiteOfALargeFleetReturnsSoonIfItsSessionCannotResume(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		r.cutAffectedSites(50*time.Second, 50*time.Second)
		for _, session := range sessions {
			session.blocksDatagrams = true
			session.toSite.lastArrival = r.now.Add(time.Hour) // The site returns with a new IP address.
		}
		r.runFor(50 * time.Second)
		requireRenewals(t, r, sessions, 10*time.Second)
	})
}

// The sites hear their nodes throughout, which resumes each session once.
func TestSiteOfALargeFleetKeepsASessionThatGetsNoReceipt(t *testing.T) {
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		r.cutAffectedSites(40*time.Second, 0)
		for range 25 {
			r.runFor(time.Second)
			for _, v := range r.voters {
				v.node.control.Sessions.SendProbe(1)
			}
		}
		for h, session := range sessions {
			require.False(t, session.isClosedAtSite, h.definition.ID)
			require.Nil(t, h.controller.getSession(), "the search of %s continues", h.definition.ID)
		}
		r.runFor(15 * time.Second)
		requireRenewals(t, r, sessions, 8*time.Second)
	})
}

// requireRenewals runs for duration, in which each site of sessions must get an envelope for a much newer report.
func requireRenewals(t *testing.T, r *deliveryRun, sessions map[*siteHost]*connection, duration time.Duration) {
	t.Helper()
	sequences := map[*siteHost]uint64{}
	for h := range sessions {
		sequences[h] = h.controller.logic.GetEnvelope().Anchor.Sequence + lease.MaxAnchorLag
	}
	r.runFor(duration)
	for h, sequence := range sequences {
		require.Greater(t, h.controller.logic.GetEnvelope().Anchor.Sequence, sequence, h.definition.ID)
	}
}
