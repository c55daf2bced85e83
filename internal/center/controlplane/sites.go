package controlplane

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var (
	errRetired    = fmt.Errorf("%w: the site is retired", session.ErrRevoked)
	errKeyRefused = fmt.Errorf(
		"%w: the site's certificate is revoked or replaced; enroll the site with a new token", session.ErrRevoked)
	errAccessRevoked = fmt.Errorf("%w: the site is retired, or its certificate is revoked or replaced", session.ErrRevoked)
)

// AdmitSite implements session.Handler.
func (n *Node) AdmitSite(id string, key auth.SiteKey) (session.Site, error) {
	isIssuerRemoved := key.Issuer != 0 && n.host.IsNodeRemoved(key.Issuer)
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	state := n.State
	index, exists := state.FindSite(id)
	if !exists {
		return session.Site{}, fmt.Errorf("site %q is not registered", id)
	}
	if state.Ledger.Rows[index].State == escrow.Retired {
		return session.Site{Index: index}, errRetired
	}
	credential := state.GetCredential(index)
	if !credential.AdmitsKey(key.Hash) {
		return session.Site{Index: index}, errKeyRefused
	}
	if credential.KeyHash == "" && isIssuerRemoved {
		return session.Site{Index: index}, fmt.Errorf("the key is not enrolled, and its issuer, node %d, was removed: %w", key.Issuer, errKeyRefused)
	}
	return session.Site{Index: index, Capacity: state.Ledger.Rows[index].Capacity, RatedPower: state.Sites[index].RatedPower}, nil
}

// GetEnvelope implements session.Handler.
func (n *Node) GetEnvelope(site units.SiteIndex) (lease.Envelope, bool) {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	return n.State.GetEnvelope(n.clusterID, site)
}

// HandleRecord implements session.Handler.
func (n *Node) HandleRecord(record *contact.StatusRecord, isUrgent bool) {
	n.outbox.addRecord(record)
	if isUrgent {
		n.host.RequestFlush()
	}
}

// ConvertToFleetTime implements session.Handler.
func (n *Node) ConvertToFleetTime(instant units.Instant) time.Time {
	return time.Unix(0, int64(instant)+n.fleetTimeOffset.Load())
}
