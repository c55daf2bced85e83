package feed

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// sweepInterval is the period at which a gateway drops the sites that have left it.
const sweepInterval = time.Second

// View is the global state that a gateway knows. Status is that of its voter, except IsLeader.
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
	RetryAdmissions()
	GetConnections(site units.SiteIndex) (hasSession, hasSpare bool)
	SetView(view View)
}

// subscription is a gateway's state of its stream from one voter. The zero value is none.
type subscription struct {
	voter                     units.NodeID
	number, stream            uint64
	requestCount, updateCount uint64
	// isOpen is set once the voter has applied all that the gateway has seen. activeAt is the time of the newest
	// update since then, or else that of the first request.
	isOpen   bool
	activeAt units.Instant
	settings Settings
}

// Subscriber is a gateway's side of the feed. It is safe for concurrent use.
type Subscriber struct {
	Sites   *SiteTable
	gateway Gateway

	// mutex protects the fields below, and orders the calls of gateway.
	mutex                        sync.Mutex
	view                         View
	voters                       voterSelector
	current                      subscription
	lastSubscription             uint64
	updatedAt, polledAt, sweptAt units.Instant
}

// NewSubscriber returns the Subscriber of the gateway self. members serve until a voter has sent the membership.
func NewSubscriber(self units.NodeID, members []replica.Member, gateway Gateway) *Subscriber {
	s := &Subscriber{
		Sites: &SiteTable{
			requestFlush: gateway.RequestFlush, byID: map[string]*heldSite{}, byIndex: map[units.SiteIndex]*heldSite{},
		},
		gateway: gateway, voters: voterSelector{self: self},
	}
	s.view.Membership.Members = members
	s.voters.setMembers(members)
	return s
}

// Flush sends the due requests. Call it at least every replica.HeartbeatInterval.
func (s *Subscriber) Flush(now units.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current.voter != 0 && now.Sub(s.current.activeAt) > replica.LeaderTimeout {
		s.abandonVoter(s.current.voter)
	}
	if s.view.Status.CaughtUp && now.Sub(s.updatedAt) > replica.QuorumTimeout {
		s.view.Status = replica.Status{Term: s.view.Status.Term} // The gateway hands its sites to other nodes (R3).
		s.gateway.SetView(s.view)
	}
	if voter := s.voters.selectVoter(now, s.current.voter); voter != s.current.voter {
		s.lastSubscription = getNextNumber(s.lastSubscription, now)
		s.current = subscription{voter: voter, number: s.lastSubscription, activeAt: now}
		s.Sites.restartLookups()
		s.sendRequest(voter, nil)
	}
	if now.Sub(s.sweptAt) >= sweepInterval {
		s.sweptAt = now
		s.Sites.sweepSites(s.gateway.GetConnections)
	}
	if s.current.isOpen {
		for interests := range slices.Chunk(s.Sites.takeInterests(), maxInterestCount) {
			s.sendRequest(s.current.voter, interests)
		}
	}
	if now.Sub(s.polledAt) >= replica.HeartbeatInterval*3/4 { // The margin allows for an irregular caller.
		s.polledAt = now
		for _, member := range s.view.Membership.Members {
			s.sendRequest(member.ID, nil)
		}
	}
}

func (s *Subscriber) sendRequest(voter units.NodeID, interests []interest) {
	var sent request
	if voter == s.current.voter {
		s.current.requestCount++
		sent = request{subscription: s.current.number, sequence: s.current.requestCount, interests: interests}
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
	if voter == s.current.voter {
		s.current = subscription{}
		s.Sites.restartLookups()
		s.gateway.RequestFlush()
	}
}

// HandleUpdate processes a message from a voter. After an error, the Subscriber moves to another voter.
func (s *Subscriber) HandleUpdate(now units.Instant, from units.NodeID, payload []byte) error {
	var received update
	err := codec.Decode(payload, received.code)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := &s.current
	switch {
	case err != nil || !received.header.Status.CaughtUp:
		s.abandonVoter(from)
	case from != current.voter || received.subscription != current.number:
		s.voters.markAvailable(from, received.header.Status, now)
		if current.voter == 0 {
			s.gateway.RequestFlush()
		}
	case received.stream == current.stream && received.stream != 0 && received.sequence <= current.updateCount:
	case !current.isContinuedBy(&received):
		s.abandonVoter(from)
	default:
		err = s.applyUpdate(now, &received)
		if err != nil {
			s.abandonVoter(from)
		}
	}
	return err
}

// isContinuedBy reports whether received is the next update. A change is valid only after all earlier ones.
func (s *subscription) isContinuedBy(received *update) bool {
	isSameStream := received.stream == s.stream || s.updateCount == 0
	return received.stream != 0 && isSameStream && received.sequence == s.updateCount+1
}

func (s *Subscriber) applyUpdate(now units.Instant, received *update) error {
	current := &s.current
	current.stream, current.updateCount = received.stream, received.sequence
	if received.settings != "" {
		current.settings = Settings{}
		if err := json.Unmarshal([]byte(received.settings), &current.settings); err != nil {
			return err
		}
	}
	if received.header.Version.Before(s.view.Version) {
		return nil // This voter could still admit a key whose revocation the gateway has seen.
	}
	if !current.isOpen {
		current.isOpen = true
		s.gateway.RequestFlush()
	}
	current.activeAt, s.updatedAt = now, now
	s.voters.markAvailable(current.voter, received.header.Status, now)
	s.gateway.SetKeepsFloors(received.header.KeepsFloors)
	updated, revoked, err := s.Sites.applyUpdate(received)
	s.gateway.DeliverChanges(updated, revoked)
	if len(current.settings.Membership.Members) == 0 {
		current.settings.Membership = s.view.Membership
	}
	s.view = View{Header: received.header, Settings: current.settings}
	s.voters.setMembers(s.view.Membership.Members)
	s.gateway.SetView(s.view)
	if len(received.records) > 0 {
		s.gateway.RetryAdmissions()
	}
	return err
}
