package feed

import (
	"encoding/json"
	"math"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// sweepInterval is the period at which a gateway drops the sites that have left it.
	sweepInterval = time.Second
	// backupDelay is the time in which a new current subscription gets all sites. Until then the backup does not move.
	backupDelay = 3 * time.Second
)

// View is the global state that a gateway knows. Status, except IsLeader, and Settings are those of its current voter.
// The rest of Header is from the newest update of either voter.
type View struct {
	Header
	Settings
}

// GetServingStatus returns the gateway's own status. Site statuses and requests go directly to the leader, so a gateway
// that cannot reach it does not serve, even if another voter feeds it.
func (v *View) GetServingStatus(unreachableVoters []units.NodeID) replica.Status {
	if slices.Contains(unreachableVoters, v.Status.Leader) {
		return replica.Status{Term: v.Status.Term}
	}
	return v.Status
}

// Gateway is the environment of a Subscriber.
type Gateway interface {
	// SendRequest owns payload. Neither it nor RequestFlush, which asks for a call of Subscriber.Flush soon, blocks.
	SendRequest(to units.NodeID, payload []byte)
	RequestFlush()
	// DeliverChanges receives the sites that have a new envelope, and those whose connections must close.
	DeliverChanges(updated, revoked []units.SiteIndex)
	// SetKeepsFloors receives Header.KeepsFloors before the envelopes of the same update can be read.
	SetKeepsFloors(keepsFloors bool)
	// ConfirmSteps follows the SetView of an update that has changed a setpoint.
	ConfirmSteps()
	RetryAdmissions()
	GetConnections(site units.SiteIndex) (hasSession, hasSpare bool)
	SetView(view View)
}

// subscription is a gateway's state of its stream from one voter. voter is 0 if there is none.
type subscription struct {
	// slot is that of the subscription in the SiteTable.
	slot                      int
	voter                     units.NodeID
	number, stream            uint64
	requestCount, updateCount uint64
	// isOpen is set once the voter has applied minVersion, which is all that the gateway had seen when it selected the
	// voter. activeAt is the time of the newest update with that version or a later one, or else of the first request.
	isOpen     bool
	minVersion lease.Version
	activeAt   units.Instant
	settings   Settings
}

// Subscriber is a gateway's side of the feed. It is safe for concurrent use.
//
// It has a current subscription, and a backup at another voter. The first of them to send an envelope delivers it, so a
// voter that stalls delays no order. See journal/second-feed.md.
type Subscriber struct {
	Sites   *SiteTable
	gateway Gateway

	// mutex protects the fields below, and orders the calls of gateway.
	mutex            sync.Mutex
	view             View
	voters           voterSelector
	current, backup  subscription
	lastSubscription uint64
	backlog          updateBacklog
	// updatedAt is the time of the newest update of current, and movedAt that of the newest change of its voter.
	updatedAt, movedAt, polledAt, sweptAt units.Instant
}

// NewSubscriber returns the Subscriber of the gateway self. members serve until a voter has sent the membership.
func NewSubscriber(self units.NodeID, members []replica.Member, gateway Gateway) *Subscriber {
	s := &Subscriber{
		Sites: &SiteTable{
			requestFlush: gateway.RequestFlush, byID: map[string]*heldSite{}, byIndex: map[units.SiteIndex]*heldSite{},
		},
		gateway: gateway, voters: voterSelector{self: self}, backup: subscription{slot: 1},
	}
	s.view.Membership.Members = members
	s.voters.setMembers(members)
	return s
}

// Flush sends the due requests. Call it at least every replica.HeartbeatInterval.
func (s *Subscriber) Flush(now units.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sites := s.backlog.takeSites(now); len(sites) > 0 {
		s.gateway.DeliverChanges(sites, nil)
	} else if s.backlog.isActive() {
		s.gateway.RequestFlush()
	}
	ownStall := max(now.Sub(s.polledAt)-2*replica.HeartbeatInterval, 0) // The voters' updates may be unread.
	for _, sub := range []*subscription{&s.current, &s.backup} {
		sub.activeAt = min(sub.activeAt.Add(ownStall), now)
		if sub.voter != 0 && now.Sub(sub.activeAt) > replica.LeaderTimeout {
			s.abandonVoter(sub.voter)
		}
	}
	if s.view.Status.CaughtUp && now.Sub(s.updatedAt) > replica.QuorumTimeout {
		s.view.Status = replica.Status{Term: s.view.Status.Term} // The gateway hands its sites to other nodes (R3).
		s.gateway.SetView(s.view)
	}
	s.selectVoters(now)
	if now.Sub(s.sweptAt) >= sweepInterval {
		s.sweptAt = now
		s.Sites.sweepSites(s.gateway.GetConnections)
	}
	s.sendInterests(&s.current, math.MaxInt)
	if now.Sub(s.polledAt) >= replica.HeartbeatInterval*3/4 { // The margin allows for an irregular caller.
		s.polledAt = now
		s.sendInterests(&s.backup, maxInterestCount) // No site waits for these, so they are paced.
		for _, member := range s.view.Membership.Members {
			s.sendRequest(member.ID, nil)
		}
	}
}

// selectVoters moves the subscriptions. The previous current one stays as the backup if there is no other, so that it
// delivers envelopes until the new one has all sites.
func (s *Subscriber) selectVoters(now units.Instant) {
	if voter := s.voters.selectVoter(now, s.current.voter); voter != s.current.voter {
		if s.backup.voter == voter || s.backup.voter == 0 {
			s.current, s.backup = s.backup, s.current
		}
		if s.current.voter != voter {
			s.subscribe(&s.current, voter, now)
		}
		s.current.minVersion, s.movedAt = s.view.Version, now
	}
	if s.current.voter == 0 || now.Sub(s.movedAt) < backupDelay {
		return
	}
	if voter := s.voters.selectBackup(now, s.current.voter, s.backup.voter); voter != s.backup.voter {
		s.subscribe(&s.backup, voter, now)
	}
}

// subscribe replaces sub with a new subscription at voter.
func (s *Subscriber) subscribe(sub *subscription, voter units.NodeID, now units.Instant) {
	s.lastSubscription = getNextNumber(s.lastSubscription, now)
	*sub = subscription{
		slot: sub.slot, voter: voter, number: s.lastSubscription, minVersion: s.view.Version, activeAt: now,
	}
	s.Sites.restartLookups(sub.slot, true)
	s.sendRequest(voter, nil)
}

// findSubscription returns nil if the gateway has none at voter.
func (s *Subscriber) findSubscription(voter units.NodeID) *subscription {
	switch voter {
	case s.current.voter:
		return &s.current
	case s.backup.voter:
		return &s.backup
	default:
		return nil
	}
}

func (s *Subscriber) sendInterests(sub *subscription, maxCount int) {
	if sub.isOpen {
		for interests := range slices.Chunk(s.Sites.takeInterests(sub.slot, maxCount), maxInterestCount) {
			s.sendRequest(sub.voter, interests)
		}
	}
}

func (s *Subscriber) sendRequest(voter units.NodeID, interests []interest) {
	var sent request
	if sub := s.findSubscription(voter); sub != nil {
		sub.requestCount++
		sent = request{subscription: sub.number, sequence: sub.requestCount, interests: interests}
	}
	s.gateway.SendRequest(voter, codec.Append(nil, sent.code))
}

// AvoidVoter makes the gateway prefer the other voters for a while, because voter would delay every envelope.
func (s *Subscriber) AvoidVoter(now units.Instant, voter units.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.voters.findVoter(voter); state != nil {
		state.slowUntil = now.Add(returnDelay)
	}
}

// HandleReset notes that a voter has reset its connection.
func (s *Subscriber) HandleReset(voter units.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.abandonVoter(voter)
}

// abandonVoter makes voter unavailable until its next answer, and ends the subscription there.
func (s *Subscriber) abandonVoter(voter units.NodeID) {
	s.voters.markUnavailable(voter)
	if sub := s.findSubscription(voter); sub != nil {
		*sub = subscription{slot: sub.slot}
		s.Sites.restartLookups(sub.slot, false)
		s.gateway.RequestFlush()
	}
}

// HandleUpdate processes a message from a voter. After an error, the Subscriber moves to another voter.
func (s *Subscriber) HandleUpdate(now units.Instant, from units.NodeID, payload []byte) error {
	var received update
	err := codec.Decode(payload, received.code)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sub := s.findSubscription(from)
	switch {
	case err != nil || !received.header.Status.CaughtUp:
		s.abandonVoter(from)
	case sub == nil || received.subscription != sub.number:
		s.voters.markAvailable(from, received.header.Status, now)
		if s.current.voter == 0 {
			s.gateway.RequestFlush()
		}
	case received.stream == sub.stream && received.stream != 0 && received.sequence <= sub.updateCount:
	case !sub.isContinuedBy(&received):
		s.abandonVoter(from)
	default:
		err = s.applyUpdate(now, sub, &received)
		if err != nil {
			s.abandonVoter(s.current.voter)
			s.abandonVoter(s.backup.voter)
		}
	}
	return err
}

// isContinuedBy reports whether received is the next update. A change is valid only after all earlier ones.
func (s *subscription) isContinuedBy(received *update) bool {
	isSameStream := received.stream == s.stream || s.updateCount == 0
	return received.stream != 0 && isSameStream && received.sequence == s.updateCount+1
}

func (s *Subscriber) applyUpdate(now units.Instant, sub *subscription, received *update) error {
	sub.stream, sub.updateCount = received.stream, received.sequence
	if received.settings != "" {
		sub.settings = Settings{}
		if err := json.Unmarshal([]byte(received.settings), &sub.settings); err != nil {
			return err
		}
	}
	isNewest := !received.header.Version.Before(s.view.Version)
	hasMinVersion := isNewest || !received.header.Version.Before(sub.minVersion)
	if !sub.isOpen {
		if !hasMinVersion {
			return nil // This voter could still admit a key whose revocation the gateway has seen.
		}
		sub.isOpen = true
		s.gateway.RequestFlush()
	}
	if hasMinVersion {
		sub.activeAt = now
		s.voters.markAvailable(sub.voter, received.header.Status, now)
	}
	if isNewest {
		s.gateway.SetKeepsFloors(received.header.KeepsFloors)
		status := s.view.Status
		s.view.Header = received.header
		s.view.Status = status
	}
	updated, revoked, hasStep, err := s.Sites.applyUpdate(sub.slot, received)
	s.gateway.DeliverChanges(s.backlog.addUpdate(now, updated), revoked)
	if s.backlog.isActive() {
		s.gateway.RequestFlush()
	}
	if sub == &s.current && hasMinVersion {
		if len(sub.settings.Membership.Members) == 0 {
			sub.settings.Membership = s.view.Membership
		}
		s.view.Status, s.view.Settings, s.updatedAt = received.header.Status, sub.settings, now
		s.voters.setMembers(s.view.Membership.Members)
	}
	s.gateway.SetView(s.view)
	if hasStep {
		s.gateway.ConfirmSteps()
	}
	if len(received.records) > 0 {
		s.gateway.RetryAdmissions()
	}
	return err
}
