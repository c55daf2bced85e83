package session

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// moveRetryDelay is the least time between two requests to one site, which may not reach its destination.
	moveRetryDelay = 10 * time.Second
	// maxAssignmentCount bounds the messages of one AssignWatchers, so that they delay no order.
	maxAssignmentCount = 1000
	// maxCandidateCount bounds the sessions among which one MoveSites draws.
	maxCandidateCount = 1024
)

var errSpareInZone = errors.New("this node is in the same zone as the node of the site's session")

// placementState is a session's part of the placement. Table.mutex protects it once the session is registered.
type placementState struct {
	canMove    bool
	nextMoveAt units.Instant
	// watcher is the address in the newest Watch.
	watcher string
}

// GetLoad returns the number of sessions, and whether the node admits sites.
func (t *Table) GetLoad() (sessionCount int, isServing bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.primaries.count, t.isServing
}

// MoveSites asks one site to move to each of addresses. It draws them at random, so that regions stay spread.
func (t *Table) MoveSites(now units.Instant, addresses []string, random *rand.Rand) {
	if len(addresses) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var movable []*Session
	bySite, start := t.primaries.bySite, 0
	if t.primaries.count > maxCandidateCount {
		start = random.IntN(len(bySite))
	}
	for offset := 0; offset < len(bySite) && len(movable) < max(maxCandidateCount, len(addresses)); offset++ {
		session := bySite[(start+offset)%len(bySite)]
		if session != nil && session.placement.canMove && now >= session.placement.nextMoveAt {
			movable = append(movable, session)
		}
	}
	for index, address := range addresses[:min(len(addresses), len(movable))] {
		drawnIndex := index + random.IntN(len(movable)-index)
		session := movable[drawnIndex]
		movable[drawnIndex] = movable[index]
		session.placement.nextMoveAt = now.Add(moveRetryDelay)
		session.queuePlacement(&wire.Move{Address: address})
	}
}

// RelieveNodes is TakeOverSites for up to count sites of nodes.
func (t *Table) RelieveNodes(now units.Instant, nodes []units.NodeID, count int) {
	if len(nodes) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for session := range t.spares.iterateSessions {
		if count > 0 && now >= session.placement.nextMoveAt && slices.Contains(nodes, session.primary) {
			count, session.placement.nextMoveAt = count-1, now.Add(moveRetryDelay)
			session.updateOutbox(func(o *outbox) { o.isTakeoverDue = true })
		}
	}
}

// AssignWatchers sends a Watch to the sites whose watcher has changed. Without isSelectionNew, selectAddress must be
// that of the previous call, so that a steady node visits no session.
func (t *Table) AssignWatchers(isSelectionNew bool, selectAddress, createTicket func(units.SiteIndex) string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.areWatchersAssigned && !isSelectionNew {
		return
	}
	t.areWatchersAssigned = false
	assignedCount := 0
	for session := range t.primaries.iterateSessions {
		if !session.placement.canMove {
			continue
		}
		if address := selectAddress(session.site.Index); address != session.placement.watcher {
			session.placement.watcher = address
			session.queuePlacement(&wire.Watch{Address: address, Ticket: createTicket(session.site.Index)})
			assignedCount++
		}
		if assignedCount == maxAssignmentCount {
			return
		}
	}
	t.areWatchersAssigned = true
}

// RefuseSpares closes the spare connections that satisfy isInZone. primary is the node of the site's session.
func (t *Table) RefuseSpares(isInZone func(site units.SiteIndex, primary units.NodeID) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for session := range t.spares.iterateSessions {
		if isInZone(session.site.Index, session.primary) {
			t.spares.removeSession(session)
			session.Refuse(errSpareInZone)
		}
	}
}

func (s *Session) queuePlacement(message wire.Message) {
	_, isWatch := message.(*wire.Watch)
	s.updateOutbox(func(o *outbox) {
		o.placementFrames, o.isFleetLarge = wire.AppendFrame(o.placementFrames, message), o.isFleetLarge || isWatch
	})
}
