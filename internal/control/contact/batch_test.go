package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/codec"
)

func TestOnlyBatchesOfVersions2And3AreDecoded(t *testing.T) {
	for version := range uint64(5) {
		payload := codec.Append(nil, func(c *codec.Codec) {
			codec.FormatVersion(c, version)
			codec.Uint(c, 1, new(uint64(7)))
		})
		err := codec.Decode(payload, new(Batch).Code)
		require.Equal(t, version == 2 || version == 3, err == nil, "version %d: %v", version, err)
	}
}

func TestNodeAnswersInVersion2UntilItsPeerIsUpgraded(t *testing.T) {
	leader, old := newTestNode(1, 1), newTestNode(2, 2)
	old.streams.getPeer(1).isVersion2 = true
	leader.StartLeading(leader.getTime(0).Now)
	elapsed := time.Duration(0)
	requireExchange := func(peer *testNode, sequence uint64, version byte) {
		for range 5 {
			elapsed += FlushInterval
			leader.receivePayloads(t, 2, peer.encodeBatches(1, elapsed), elapsed)
			payloads := leader.encodeBatches(2, elapsed)
			require.Equal(t, version, payloads[0][0])
			peer.receivePayloads(t, 1, payloads, elapsed)
		}
		peer.addRecords(peer.newRecord(1, sequence, elapsed))
		leader.receivePayloads(t, 2, peer.encodeBatches(1, elapsed), elapsed)
		require.Equal(t, sequence, leader.Records[0].Status.Sequence)
		require.True(t, leader.IsResponsive(0, leader.getTime(elapsed).Now))
	}
	requireExchange(old, 1, batchVersion2)
	requireExchange(newTestNode(2, 3), 2, batchFormatVersion)
}
