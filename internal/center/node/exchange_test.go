package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/gateway"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

func TestStatusBatchOfRemovedNodeIsIgnored(t *testing.T) {
	replica, now := newSharedReplica(contact.NewExchange(1, 1), nil), clock.Now()
	exchange := &statusExchange{replica: replica, sites: gateway.New(gateway.Config{})}
	exchange.membership.Store(&consensus.Membership{Removed: []units.NodeID{2}})
	for from, isAccepted := range map[units.NodeID]bool{2: false, 3: true} {
		exchange.handleBatch(from, codec.Append(nil, (&contact.Batch{Incarnation: 1}).Code))
		require.Equal(t, isAccepted, exchange.replica.Contacts.IsNodeAlive(from, now), "node %d", from)
	}
}
