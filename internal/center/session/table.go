// Package session is a node's side of the site protocol. It admits sites, queues their envelopes, probes and receipts,
// validates what they send, and passes statuses to the control plane and readings to telemetry. It performs no I/O and
// reads no clock; package siteserver and the deterministic simulation drive it.
package session

import (
	"container/list"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/latency"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// spareDelayPerSession spreads the spare handshakes of a node's sites to about 400 a second.
const spareDelayPerSession = 2500 * time.Microsecond

// A node with more than promptHandoverCount sessions waits before it hands them over. If it alone is cut off, the
// others take its sites over. Otherwise, new handshakes for all sites would take longer than most outages.
const (
	promptHandoverCount     = 2_000
	handoverDelayPerSession = 2 * time.Millisecond
	maxHandoverDelay        = 10 * time.Second
)

// ErrRevoked is wrapped by the reason for refusing a site that must end its lease (D2).
var ErrRevoked = errors.New("access revoked")

var (
	errNotServing = errors.New("this node has no quorum or has not caught up")
	errSpareFull  = errors.New("this node has no file descriptors for spare connections")
)

// Site is an admitted site and the ratings that bound its readings.
type Site struct {
	Index      units.SiteIndex
	Capacity   units.WattHours
	RatedPower units.Watts
}

// Handler is the control plane of the node. Its methods are called concurrently.
type Handler interface {
	// AdmitSite receives a verified certificate's identity and key. With ErrRevoked it still returns Site.Index.
	AdmitSite(id string, key auth.SiteKey) (Site, error)
	GetEnvelope(site units.SiteIndex) (lease.Envelope, bool)
	// HandleRecord receives each status and disconnect. isUrgent is false for a periodic report.
	HandleRecord(record *contact.StatusRecord, isUrgent bool)
	// PrefetchRecords announces calls for sites. It has no other effect.
	PrefetchRecords(sites [PrefetchCount]units.SiteIndex)
	// HandleEnvelopeSent receives each envelope that the site should acknowledge at once.
	HandleEnvelopeSent(site units.SiteIndex, version lease.Version, now units.Instant)
	// DetectTimeouts is called often, once every message that arrived before readThrough is processed.
	DetectTimeouts(readThrough units.Instant)
	// ConvertToFleetTime returns the calendar time of an instant on the host's monotonic clock.
	ConvertToFleetTime(instant units.Instant) time.Time
}

// Ingest saves readings on a majority, as telemetry.Service does.
type Ingest interface {
	Submit(site units.SiteIndex, priority telemetry.Priority, readings []telemetry.Reading, done telemetry.Completion)
}

// Config holds the dependencies of a Table.
type Config struct {
	ClusterID lease.ClusterID
	Node      units.NodeID
	// Epoch is that of wire.Welcome.
	Epoch   uint64
	Handler Handler
	Ingest  Ingest
	// FlushOutput is called after calls of Output.RequestDrain that should not wait for the next poll.
	FlushOutput func()
}

// sessionSet holds at most one session for each site.
type sessionSet struct {
	bySite []*Session
	count  int
}

func (s *sessionSet) getSession(site units.SiteIndex) *Session {
	if int(site) >= len(s.bySite) {
		return nil
	}
	return s.bySite[site]
}

func (s *sessionSet) addSession(added *Session) {
	index := added.site.Index
	if previous := s.getSession(index); previous != nil {
		s.removeSession(previous)
		if added.bootID != 0 && added.bootID == previous.bootID {
			previous.Refuse(errReplaced)
		} else {
			previous.Refuse(errors.New("the site has opened a newer connection to this node"))
		}
	}
	s.bySite = append(s.bySite, make([]*Session, max(int(index)+1-len(s.bySite), 0))...)
	s.bySite[index] = added
	s.count++
}

func (s *sessionSet) removeSession(removed *Session) {
	if s.getSession(removed.site.Index) == removed {
		s.bySite[removed.site.Index] = nil
		s.count--
	}
}

func (s *sessionSet) iterateSessions(yield func(*Session) bool) {
	for _, session := range s.bySite {
		if session != nil && !yield(session) {
			return
		}
	}
}

// Table holds the sessions of one node. It admits no site until SetServing(true). It is safe for concurrent use.
type Table struct {
	config     Config
	loss       lossEstimate
	deliveries latency.Meter
	// isIsolated is the value of wire.Receipt.IsIsolated.
	isIsolated atomic.Bool
	// overloadedUntil holds a units.Instant.
	overloadedUntil atomic.Int64
	// pollGap, isAfterStall and stallRecoveryEnd are set by RecordPoll.
	pollGap          time.Duration
	isAfterStall     atomic.Bool
	stallRecoveryEnd units.Instant
	// isMajorityStopped is the value of wire.Grant.CancelsLapse.
	isMajorityStopped atomic.Bool
	// keepsFloors is the value of wire.Grant.KeepsFloors.
	keepsFloors atomic.Bool

	// mutex protects the fields below.
	mutex             sync.RWMutex
	primaries, spares sessionSet
	// waiting holds the sessions whose Hello is postponed.
	waiting               list.List
	isServing, isDraining bool
	areWatchersAssigned   bool
	handoverAt            units.Instant
}

// NewTable returns a table without sessions.
func NewTable(config Config) *Table { return &Table{config: config} }

// SetServing admits sites or, with false, lets HandOverSites send all of them to other nodes (R3).
func (t *Table) SetServing(isServing bool) {
	t.mutex.Lock()
	t.isServing = isServing
	t.mutex.Unlock()
	if isServing {
		t.RetryAdmissions()
	}
}

func (t *Table) getServing() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.isServing
}

// SetKeepsFloors sets whether the following Grants forbid their sites to lower a floor (E5).
func (t *Table) SetKeepsFloors(keepsFloors bool) { t.keepsFloors.Store(keepsFloors) }

// SetMajorityStopped makes the following Grants cancel their lapses. No leader then counts on those, and the fleet
// should stay on its last saved order (D2).
func (t *Table) SetMajorityStopped(isStopped bool) { t.isMajorityStopped.Store(isStopped) }

// HandOverSites refuses up to count sessions of a node that does not serve.
// If it is called periodically, most sites are still connected after a short outage. Sites with a watcher stay while
// they are many: they move once another node serves, and otherwise need no handshake when the quorum returns.
func (t *Table) HandOverSites(now units.Instant, count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isServing {
		excessCount := time.Duration(max(t.primaries.count-promptHandoverCount, 0))
		t.handoverAt = now.Add(min(excessCount*handoverDelayPerSession, maxHandoverDelay))
	}
	if t.isServing || t.primaries.count == 0 || now < t.handoverAt {
		return
	}
	for session := range t.primaries.iterateSessions {
		if count == 0 {
			return
		}
		if session.placement.watcher != "" && !t.isDraining && t.primaries.count > promptHandoverCount {
			continue
		}
		t.primaries.removeSession(session)
		session.Refuse(errNotServing)
		count--
	}
}

// DetectTimeouts calls Handler.DetectTimeouts.
func (t *Table) DetectTimeouts(readThrough units.Instant) {
	t.config.Handler.DetectTimeouts(readThrough)
}

// EvictSpare refuses one spare connection, if there is any.
func (t *Table) EvictSpare() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for session := range t.spares.iterateSessions {
		t.spares.removeSession(session)
		session.Refuse(errSpareFull)
		return
	}
}

// TakeOverSites tells the sites of the node primary that have a spare connection here to move to it.
func (t *Table) TakeOverSites(primary units.NodeID) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for session := range t.spares.iterateSessions {
		if session.primary == primary {
			session.updateOutbox(func(o *outbox) { o.isTakeoverDue = true })
		}
	}
	t.config.FlushOutput()
}

// Disconnect sends reason to the site, if it is connected, and closes its connections.
func (t *Table) Disconnect(site units.SiteIndex, reason error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, session := range []*Session{t.primaries.getSession(site), t.spares.getSession(site)} {
		if session != nil {
			session.Refuse(reason)
		}
	}
}

// SendProbe asks every connected site for a status that echoes token (E5).
func (t *Table) SendProbe(token uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for session := range t.primaries.iterateSessions {
		session.queueProbe(token)
	}
	t.config.FlushOutput()
}

// ProbeSites is SendProbe for those of sites that are connected.
func (t *Table) ProbeSites(token uint64, sites []units.SiteIndex) {
	if len(sites) == 0 {
		return
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, site := range sites {
		if session := t.primaries.getSession(site); session != nil {
			session.queueProbe(token)
		}
	}
	t.config.FlushOutput()
}

func (s *Session) queueProbe(token uint64) {
	s.updateOutbox(func(o *outbox) { o.probe.Token, o.maxProbeToken = token, max(o.maxProbeToken, token) })
}

// registerSession makes added the site's session or, if primary is not zero, its spare connection.
// It returns Welcome.SpareDelay.
func (t *Table) registerSession(added *Session, site Site, primary units.NodeID) (time.Duration, error) {
	t.unregisterSession(added)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isServing {
		return 0, errNotServing
	}
	added.site, added.primary = site, primary
	if primary == 0 {
		t.primaries.addSession(added)
		t.areWatchersAssigned = false
	} else {
		t.spares.addSession(added)
	}
	return spareDelayPerSession * time.Duration(t.primaries.count), nil
}

func (t *Table) unregisterSession(removed *Session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.primaries.removeSession(removed)
	t.spares.removeSession(removed)
	if removed.waitingElement != nil {
		t.waiting.Remove(removed.waitingElement)
		removed.waitingElement = nil
	}
}
