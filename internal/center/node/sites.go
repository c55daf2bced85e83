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

// siteHandler answers the site connections from the replica. It implements gateway.Handler.
type siteHandler struct {
	replica   *sharedReplica
	log       *controlLog
	exchange  *statusExchange
	clusterID lease.ClusterID
}

// AdmitSite implements gateway.Handler.
func (h *siteHandler) AdmitSite(id string, key auth.SiteKey) (gateway.Site, error) {
	isIssuerRemoved := key.Issuer != 0 && h.log.Membership().IsRemoved(key.Issuer)
	h.replica.RLock()
	defer h.replica.RUnlock()
	state := h.replica.State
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
func (h *siteHandler) GetEnvelope(site units.SiteIndex) (lease.Envelope, bool) {
	h.replica.RLock()
	defer h.replica.RUnlock()
	return h.replica.State.GetEnvelope(h.clusterID, site)
}

// HandleRecord implements gateway.Handler.
func (h *siteHandler) HandleRecord(record *contact.Record, isUrgent bool) {
	h.exchange.outbox.addRecord(record, isUrgent)
}

// ConvertToFleetTime implements gateway.Handler.
func (h *siteHandler) ConvertToFleetTime(instant units.Instant) time.Time {
	return time.Unix(0, int64(instant)+h.exchange.fleetTimeOffset.Load())
}
