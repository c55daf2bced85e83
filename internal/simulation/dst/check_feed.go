package dst

import (
	"fmt"
	"hash/crc64"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// envelopeKey names a site's envelope by the index of its entry.
type envelopeKey struct {
	site  units.SiteIndex
	index uint64
}

func hashEnvelope(envelope *lease.Envelope) uint64 {
	return crc64.Checksum(codec.Append(nil, func(c *codec.Codec) { wire.CodeEnvelope(c, envelope) }), digestTable)
}

// recordEnvelopes notes the envelopes of a committed entry, if there are gateways to rebuild them from changes.
func (s *simulation) recordEnvelopes(state *fleet.State, effect *fleet.Effect) {
	if len(s.gateways) == 0 || state.Version.Index < s.log.getLastIndex() {
		return
	}
	for _, site := range effect.Updated {
		envelope, _ := state.GetEnvelope(clusterID, site)
		s.log.envelopeHashes[envelopeKey{site, state.Version.Index}] = hashEnvelope(&envelope)
	}
}

// checkCommittedEnvelope checks that a site applies exactly what an entry has saved for it (L1).
func (h *siteHost) checkCommittedEnvelope(envelope *lease.Envelope) {
	s := h.sim
	if len(s.gateways) > 0 &&
		s.log.envelopeHashes[envelopeKey{h.index, envelope.Version.Index}] != hashEnvelope(envelope) {
		reportViolation("L1", "%s applies %+v, which no entry has saved", h.definition.ID, *envelope)
	}
}

// checkGatewayIndex checks that a gateway's state is committed, and never returns to an earlier one.
func (s *simulation) checkGatewayIndex(g *gatewayRole, index uint64) {
	if index < g.index || index > s.log.getLastIndex() {
		reportViolation("P3", "gateway %d is at index %d, expected one in [%d, %d]",
			g.node.id, index, g.index, s.log.getLastIndex())
	}
	g.index = index
}

// compareGateways requires that every gateway serves, and that none keeps a connection of a retired site.
func (s *simulation) compareGateways() error {
	for _, machine := range s.gateways {
		if !machine.node.status.CaughtUp {
			return fmt.Errorf("gateway %d has status %+v", machine.id, machine.node.status)
		}
		for _, h := range s.registered {
			hasSession, hasSpare := machine.node.control.Sessions.GetConnections(h.index)
			if h.isRetired && (hasSession || hasSpare) {
				return fmt.Errorf("gateway %d keeps a connection of %s, which is retired", machine.id, h.definition.ID)
			}
		}
	}
	return nil
}
