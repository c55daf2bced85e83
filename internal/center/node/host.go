package node

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// controlHost is the controlplane.Host of a running node. Its fields are set before the control log is opened.
type controlHost struct {
	*statusExchange
	*proposer
	wallClock *clock.Clock
	changes   *changeQueue
	standby   *standbyRecorder
	// tokens holds the credential.Tokens of the applied state.
	tokens *atomic.Value
}

func (h *controlHost) ReadClocks() contact.Time {
	return contact.Time{Now: clock.Now(), Wall: h.wallClock.ReadWall()}
}

func (*controlHost) DrawRandom() uint32 { return rand.Uint32() }

func (h *controlHost) SendFeedMessage(to units.NodeID, payload []byte) {
	h.transport.Send(to, channelFeed, payload)
}

func (h *controlHost) HandleEntry(command *fleet.Command, effect *fleet.Effect) {
	h.tokens.Store(h.proposer.plane.State.Tokens)
	isReserveRound := command.Kind == fleet.KindLease || command.Kind == fleet.KindAllocation
	if isReserveRound || slices.ContainsFunc(effect.Results, changesReserve) {
		h.standby.observeReserve(effect.Renewed)
	}
	h.changes.deliverResults(effect.Results)
}

func (h *controlHost) HandleLeaderReset() {
	h.changes.abandonAll()
	h.standby.endTerm()
}

func (h *controlHost) AbandonChange(change *round.AbandonedChange) { h.changes.abandonChange(change) }

// changesReserve reports whether an operator change can alter the commitment or a confirmed share.
func changesReserve(result *fleet.Result) bool {
	return result.Operation == fleet.OperationSetSettings || result.Operation == fleet.OperationRetireSite ||
		result.Operation == fleet.OperationSetService
}

func (h *controlHost) IsNodeRemoved(node units.NodeID) bool {
	return h.log.Membership().IsRemoved(node)
}
