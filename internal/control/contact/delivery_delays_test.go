package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestNodeWithPromptHeartbeatsIsAvoidedForLateAcknowledgements(t *testing.T) {
	const nodeCount, firstNode, lateNode = 5, 2, 4
	leader, now := NewExchange(1, 1), units.Instant(time.Hour)
	leader.Grow(nodeCount * minStepSampleCount)
	for index := range uint64(3) {
		require.Zero(t, leader.CountAvoidedNodes(), "before entry %d", index)
		leader.SampleStep(index, now)
		for tick := range 15 {
			now = now.Add(FlushInterval)
			leader.Publish(0, Time{Now: now})
			for node := units.NodeID(firstNode); node < firstNode+nodeCount; node++ {
				batch := &Batch{Incarnation: 1, EchoIncarnation: 1, Stamp: now}
				batch.Echo.Stamp, batch.Echo.ReceivedAt = now, now
				for site := 0; site < minStepSampleCount && (tick > 0 || node != lateNode); site++ {
					record := StatusRecord{Site: units.SiteIndex(int(node-firstNode)*minStepSampleCount + site)}
					record.ReceivedAt, record.Status.Sequence, record.Status.Version.Index = now, uint64(now), index
					batch.Records = append(batch.Records, record)
				}
				leader.Receive(node, batch, now)
			}
		}
	}
	require.Equal(t, []units.NodeID{lateNode}, leader.avoidedNodes)
}
