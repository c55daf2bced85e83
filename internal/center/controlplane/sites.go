package controlplane

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var (
	errRetired    = fmt.Errorf("%w: the site is retired", session.ErrRevoked)
	errKeyRefused = fmt.Errorf(
		"%w: the site's certificate is revoked or replaced; enroll the site with a new token", session.ErrRevoked)
	errAccessRevoked = fmt.Errorf(
		"%w: the site is retired, or its certificate is revoked or replaced",
		session.ErrRevoked,
	)
)

func newUnregisteredError(id string) error { return fmt.Errorf("site %q is not registered", id) }

// AdmitSite implements session.Handler.
func (n *Node) AdmitSite(id string, key auth.SiteKey) (session.Site, error) {
	n.stateMutex.RLock()
	index, exists := n.State.FindSite(id)
	if !exists {
		n.stateMutex.RUnlock()
		return session.Site{}, newUnregisteredError(id)
	}
	access := n.State.GetAccess(index)
	n.stateMutex.RUnlock()
	return n.checkAccess(access, key)
}

func (n *Node) checkAccess(access credential.SiteAccess, key auth.SiteKey) (session.Site, error) {
	site := session.Site{Index: access.Index, Capacity: access.Capacity, RatedPower: access.RatedPower}
	switch {
	case access.IsRetired:
		return site, errRetired
	case !access.Key.AdmitsKey(key.Hash):
		return site, errKeyRefused
	case access.Key.KeyHash == "" && key.Issuer != 0 &&
		(key.IssuerEpoch < n.CertificateEpoch || n.host.IsNodeRemoved(key.Issuer)):
		return site, fmt.Errorf(
			"the key is not enrolled, and its issuer, node %d, was removed: %w",
			key.Issuer,
			errKeyRefused,
		)
	default:
		return site, nil
	}
}

// deliverChanges is the one path from committed state to the sessions, on a voter and on a gateway.
func (n *Node) deliverChanges(
	updated, revoked []units.SiteIndex, getEnvelope func(units.SiteIndex) (lease.Envelope, bool),
) {
	n.Sessions.SendEnvelopes(updated, getEnvelope)
	for _, site := range revoked {
		n.Sessions.Disconnect(site, errAccessRevoked)
	}
}

// GetEnvelope implements session.Handler.
func (n *Node) GetEnvelope(site units.SiteIndex) (lease.Envelope, bool) {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	return n.State.GetEnvelope(n.clusterID, site)
}

// HandleRecord implements session.Handler.
func (n *Node) HandleRecord(record *contact.StatusRecord, isUrgent bool) {
	n.outboxMutex.Lock()
	isUrgent = n.outbox.AddRecord(record) || isUrgent
	n.outboxMutex.Unlock()
	if isUrgent {
		n.host.RequestFlush()
	}
}

// PrefetchRecords implements session.Handler.
func (n *Node) PrefetchRecords(sites [session.PrefetchCount]units.SiteIndex) {
	n.outboxMutex.Lock()
	defer n.outboxMutex.Unlock()
	n.outbox.PrefetchRecords(sites[:])
}

// HandleEnvelopeSent implements session.Handler.
func (n *Node) HandleEnvelopeSent(site units.SiteIndex, version lease.Version, now units.Instant) {
	n.outboxMutex.Lock()
	defer n.outboxMutex.Unlock()
	n.outbox.RecordEnvelope(site, version, now)
}

// DetectTimeouts implements session.Handler.
func (n *Node) DetectTimeouts(readThrough units.Instant) {
	n.outboxMutex.Lock()
	hasFound := n.outbox.DetectTimeouts(readThrough)
	n.outboxMutex.Unlock()
	if hasFound {
		n.host.RequestFlush()
	}
}

// ConvertToFleetTime implements session.Handler.
func (n *Node) ConvertToFleetTime(instant units.Instant) time.Time {
	converter, _ := n.timeConverter.Load().(contact.TimeConverter)
	return converter.ConvertInstant(instant)
}

// GetCalendarTime takes no lock. Before the first FlushRecords, it returns the wall clock.
func (n *Node) GetCalendarTime() time.Time {
	at := n.host.ReadClocks()
	if n.timeConverter.Load() == nil {
		return at.Wall
	}
	return n.ConvertToFleetTime(at.Now)
}
