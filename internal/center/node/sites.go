package node

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/center/gateway"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var errRetired = fmt.Errorf("%w: the site is retired", gateway.ErrRevoked)

// AdmitSite implements gateway.Handler.
func (n *node) AdmitSite(id string, key auth.SiteKey) (gateway.Site, error) {
	isIssuerRemoved := key.Issuer != 0 && n.Membership().IsRemoved(key.Issuer)
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	state := n.replica.State
	index, exists := state.FindSite(id)
	if !exists {
		return gateway.Site{}, fmt.Errorf("site %q is not registered", id)
	}
	if state.Ledger.Rows[index].State == escrow.Retired {
		return gateway.Site{Index: index}, errRetired
	}
	credential := state.GetCredential(index)
	if !credential.AdmitsKey(key.Hash) {
		return gateway.Site{Index: index}, errKeyRefused
	}
	if credential.KeyHash == "" && isIssuerRemoved {
		return gateway.Site{Index: index}, fmt.Errorf("the key is not enrolled, and its issuer, node %d, was removed: %w", key.Issuer, errKeyRefused)
	}
	return gateway.Site{Index: index, Capacity: state.Ledger.Rows[index].Capacity, RatedPower: state.Sites[index].RatedPower}, nil
}

// GetEnvelope implements gateway.Handler.
func (n *node) GetEnvelope(site units.SiteIndex) (lease.Envelope, bool) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.replica.State.GetEnvelope(n.Node.ClusterID, site)
}

// HandleRecord implements gateway.Handler.
func (n *node) HandleRecord(record *contact.Record, isUrgent bool) {
	n.outbox.addRecord(record, isUrgent)
}

// ConvertToFleetTime implements gateway.Handler.
func (n *node) ConvertToFleetTime(instant units.Instant) time.Time {
	return time.Unix(0, int64(instant)+n.fleetTimeOffset.Load())
}
