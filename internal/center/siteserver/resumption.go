package siteserver

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"time"

	"zephra.example/zephra/internal/center/placement"
)

// resumedSweepCount is the number of sweeps in which a node ends all sessions that a removed node could have forged.
// Each then needs a full handshake.
const resumedSweepCount = 200

var errResumedBeforeRemoval = errors.New("the session was resumed under a key that a removed node knows")

func createResumptionKey() placement.ResumptionKey {
	return placement.ResumptionKey{Secret: rand.Text(), CreatedUnixNano: time.Now().UnixNano()}
}

// setResumptionKey stores the generation last, and openSession loads it first, so it never overstates that of a ticket.
func (s *Server) setResumptionKey(key placement.ResumptionKey) {
	s.handshakes.SetTicketKey(sha256.Sum256([]byte(key.Secret)))
	s.keyGeneration.Store(int32(key.Generation))
}

// isResumedUnderOldKey reports whether a node that has since been removed could have forged the ticket of c.
func (c *connection) isResumedUnderOldKey() bool {
	return c.isResumed && c.keyGeneration < c.server.keyGeneration.Load()
}
