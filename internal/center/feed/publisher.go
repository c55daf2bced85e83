package feed

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// subscriptionTimeout is the silence of a gateway after which a voter forgets its sites.
const subscriptionTimeout = 3 * time.Second

// PublisherConfig holds the dependencies of a Publisher.
type PublisherConfig struct {
	ClusterID lease.ClusterID
	// ReadState calls read with the applied state, which does not change meanwhile.
	ReadState func(read func(*fleet.State))
	// Send is called concurrently. It owns payload, and does not block.
	Send func(to units.NodeID, payload []byte)
}

// Publisher is a voter's side of the feed. It reads only applied state, so it sends nothing before its commit (L1).
// It is safe for concurrent use.
type Publisher struct {
	config PublisherConfig

	// mutex protects the fields below.
	mutex    sync.Mutex
	header   Header
	settings Settings
	// settingsRevision counts the changes of settings, from 1. encodedSettings belongs to encodedRevision.
	settingsRevision, encodedRevision int
	encodedSettings                   string
	lastStream                        uint64
	streams                           map[units.NodeID]*stream
	watches                           watchTable
}

// NewPublisher returns a Publisher that serves no gateway until SetStatus reports that the voter has caught up.
func NewPublisher(config PublisherConfig) *Publisher {
	return &Publisher{config: config, settingsRevision: 1, streams: map[units.NodeID]*stream{}}
}

// SetStatus passes the status of the control log to the gateways. A voter that has not caught up ends their streams.
func (p *Publisher) SetStatus(status replica.Status) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.header.Status = status
	for _, s := range p.listStreams() {
		if status.CaughtUp {
			p.sendUpdate(s, &update{})
		} else {
			p.closeStream(s)
		}
	}
}

// IsCaughtUp returns CaughtUp of the newest status.
func (p *Publisher) IsCaughtUp() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.header.Status.CaughtUp
}

// SetKeepsFloors sets Header.KeepsFloors of the following updates.
func (p *Publisher) SetKeepsFloors(keepsFloors bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.header.KeepsFloors = keepsFloors
}

// RestoreState ends all streams, because the changes between the previous state and state are unknown.
func (p *Publisher) RestoreState(state *fleet.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.copyGlobalState(state)
	for _, s := range p.listStreams() {
		p.closeStream(s)
	}
}

// PublishEffect sends each gateway what an entry has changed of its sites. The goroutine that applies entries calls it.
func (p *Publisher) PublishEffect(now units.Instant, state *fleet.State, effect *fleet.Effect) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.copyGlobalState(state)
	if len(p.streams) == 0 {
		return
	}
	p.watches.markChanged(effect.Updated)
	p.watches.markChanged(effect.Revoked)
	var encoders sync.WaitGroup
	for _, s := range p.listStreams() {
		switch {
		case now.Sub(s.requestedAt) > subscriptionTimeout:
			p.closeStream(s)
		case len(s.changed) > maxChangeCount:
			encoders.Go(func() { p.sendChanges(s, state) })
		default:
			p.sendChanges(s, state)
		}
	}
	encoders.Wait()
}

func (p *Publisher) sendChanges(s *stream, state *fleet.State) {
	for watches := range slices.Chunk(s.changed, maxChangeCount) {
		p.sendUpdate(s, encodeChanges(watches, state, p.config.ClusterID))
	}
	clear(s.changed)
	s.changed = s.changed[:0]
}

// HandleRequest answers a message from a gateway. membership is that of the control log.
func (p *Publisher) HandleRequest(
	now units.Instant, from units.NodeID, payload []byte, membership replica.Membership,
) error {
	var received request
	if err := codec.Decode(payload, received.code); err != nil {
		return err
	}
	if membership.IsRemoved(from) {
		return fmt.Errorf("node %d was removed from the cluster", from)
	}
	answer := func(state *fleet.State) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if membership.Index != p.settings.Membership.Index {
			p.settings.Membership = membership
			p.settingsRevision++
		}
		p.answerRequest(now, from, &received, state)
	}
	if len(received.interests) == 0 {
		answer(nil) // A heartbeat does not wait for a long entry.
	} else {
		p.config.ReadState(answer)
	}
	return nil
}

// answerRequest needs state only for a request with interests.
func (p *Publisher) answerRequest(now units.Instant, from units.NodeID, received *request, state *fleet.State) {
	s := p.streams[from]
	if s != nil && s.subscription == received.subscription && received.sequence <= s.requestCount {
		return
	}
	if s != nil && (s.subscription != received.subscription || received.sequence != s.requestCount+1) {
		p.closeStream(s)
		s = nil
	}
	if s == nil && received.sequence == 1 && p.header.Status.CaughtUp {
		p.lastStream = getNextNumber(p.lastStream, now)
		s = &stream{gateway: from, subscription: received.subscription, number: p.lastStream}
		p.streams[from] = s
	}
	if s == nil {
		p.sendRefusal(from, received.subscription)
		return
	}
	s.requestCount, s.requestedAt = received.sequence, now
	var answer update
	if state != nil {
		p.copyGlobalState(state)
		answer.records = p.watches.setInterests(s, received.interests, state, p.config.ClusterID)
	}
	if s.settingsRevision != p.settingsRevision {
		answer.settings, s.settingsRevision = p.encodeSettings(), p.settingsRevision
	}
	p.sendUpdate(s, &answer)
}

// encodeSettings encodes each revision once, for all gateways and subscriptions.
func (p *Publisher) encodeSettings() string {
	if p.encodedRevision != p.settingsRevision {
		sent := p.settings
		sent.Tokens = selectGatewayTokens(sent.Tokens, units.UnixMilli(p.header.Calendar.NewestTime.UnixMilli()))
		encoded, _ := json.Marshal(sent) // Settings holds only strings, numbers and booleans.
		p.encodedSettings, p.encodedRevision = string(encoded), p.settingsRevision
	}
	return p.encodedSettings
}

func (p *Publisher) copyGlobalState(state *fleet.State) {
	p.header.Version, p.header.Calendar, p.header.SiteCount = state.Version, state.Calendar.GetSaved(), len(state.Sites)
	// Tokens are never modified in place, so the address identifies them.
	if known := p.settings.Tokens; len(known) != len(state.Tokens) || len(known) > 0 && &known[0] != &state.Tokens[0] {
		p.settings.Tokens = state.Tokens
		p.settingsRevision++
	}
}

// listStreams returns the streams in a reproducible order.
func (p *Publisher) listStreams() []*stream {
	streams := make([]*stream, 0, len(p.streams))
	for _, gateway := range slices.Sorted(maps.Keys(p.streams)) {
		streams = append(streams, p.streams[gateway])
	}
	return streams
}

func (p *Publisher) closeStream(s *stream) {
	delete(p.streams, s.gateway)
	p.watches.removeStream(s)
	p.sendRefusal(s.gateway, s.subscription)
}

func (p *Publisher) sendRefusal(gateway units.NodeID, subscription uint64) {
	refusal := update{subscription: subscription, header: p.header}
	p.config.Send(gateway, codec.Append(nil, refusal.code))
}

func (p *Publisher) sendUpdate(s *stream, sent *update) {
	const typicalHeaderSize, typicalRecordSize = 96, 192
	s.updateCount++
	sent.subscription, sent.stream, sent.sequence, sent.header = s.subscription, s.number, s.updateCount, p.header
	size := typicalHeaderSize + len(sent.settings) + len(sent.changes) + typicalRecordSize*len(sent.records)
	p.config.Send(s.gateway, codec.Append(make([]byte, 0, size), sent.code))
}
