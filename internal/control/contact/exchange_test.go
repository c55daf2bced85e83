package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// testNode has a monotonic clock that is its ID in hours ahead of true time.
type testNode struct {
	*Exchange
	outbox  Outbox
	streams *Streams
	// batch is a buffer for decoding.
	batch      Batch
	wallOffset time.Duration
}

func newTestNode(id units.NodeID, incarnation uint64) *testNode {
	node := &testNode{Exchange: NewExchange(id, incarnation)}
	node.SetVoters([]units.NodeID{1, 2, 3})
	node.Grow(1)
	node.streams = NewStreams(node.Exchange, &node.outbox)
	return node
}

func (n *testNode) getTime(elapsed time.Duration) Time {
	return Time{
		Now:  units.Instant(time.Duration(n.self)*time.Hour + elapsed),
		Wall: time.Unix(0, 0).Add(elapsed + n.wallOffset),
	}
}

func (n *testNode) newRecord(boot lease.BootID, sequence uint64, elapsed time.Duration) []StatusRecord {
	now := n.getTime(elapsed).Now
	status := wire.Status{Anchor: lease.Anchor{BootID: boot}, Sequence: sequence, Echo: lease.Echo{Stamp: now}}
	return []StatusRecord{NewStatusRecord(0, n.self, &status, now)}
}

// encodeBatches returns the payloads of one flush for the node to.
func (n *testNode) encodeBatches(to units.NodeID, elapsed time.Duration) (payloads [][]byte) {
	for _, outgoing := range n.streams.FillBatches(n.Publish(0, n.getTime(elapsed))) {
		if outgoing.To == to {
			payloads = append(payloads, codec.Append(nil, outgoing.Batch.Code))
		}
	}
	return payloads
}

// receivePayloads returns the number of decoded records.
func (n *testNode) receivePayloads(
	t testing.TB, from units.NodeID, payloads [][]byte, elapsed time.Duration,
) (count int) {
	t.Helper()
	for _, payload := range payloads {
		batch, now := &n.batch, n.getTime(elapsed).Now
		batch.Records = batch.Records[:0]
		require.NoError(t, codec.Decode(payload, batch.Code))
		_, err := n.streams.DecodeBatch(from, batch, now)
		require.NoError(t, err)
		n.addRecords(n.Receive(from, batch, now))
		count += len(batch.Records)
	}
	return count
}

func (n *testNode) addRecords(records []StatusRecord) {
	for index := range records {
		n.outbox.AddRecord(&records[index])
	}
}

func deliverBatches(t testing.TB, from, to *testNode, records []StatusRecord, sentAt, receivedAt time.Duration) int {
	t.Helper()
	from.addRecords(records)
	return to.receivePayloads(t, from.self, from.encodeBatches(to.self, sentAt), receivedAt)
}

// exchangeBatches lets each node send to each other, often enough for every stream to start.
func exchangeBatches(t testing.TB, elapsed time.Duration, nodes ...*testNode) {
	t.Helper()
	for range 3 {
		for _, from := range nodes {
			for _, outgoing := range from.streams.FillBatches(from.Publish(0, from.getTime(elapsed))) {
				for _, to := range nodes {
					if to.self == outgoing.To {
						to.receivePayloads(t, from.self, [][]byte{codec.Append(nil, outgoing.Batch.Code)}, elapsed)
					}
				}
			}
		}
	}
}

// startPair returns node 1 and its leader, node 2.
func startPair(t testing.TB) (sender, leader *testNode) {
	sender, leader = newTestNode(1, 1), newTestNode(2, 1)
	leader.StartLeading(leader.getTime(0).Now)
	exchangeBatches(t, 0, sender, leader)
	return sender, leader
}

func TestDelayedBatchDoesNotUnderstateAge(t *testing.T) {
	sender, receiver := startPair(t)
	deliverBatches(t, sender, receiver, sender.newRecord(1, 1, time.Second), time.Second, 21*time.Second)
	record, now := &receiver.Records[0], receiver.getTime(21*time.Second).Now
	age := now.Sub(record.SampledAt)
	if age < 20*time.Second || age > 20100*time.Millisecond || record.IsReachable(now) {
		t.Fatalf("age: expected 20 s to 20.1 s and an unreachable site, actual %v", age)
	}
}

func TestRestartedLeaderReceivesAllRecordsOnceItsClockIsKnown(t *testing.T) {
	sender, _ := startPair(t)
	receiver := newTestNode(2, 2)
	receiver.StartLeading(receiver.getTime(0).Now)
	receiver.encodeBatches(1, 0) // Its request has the same ID as that of the earlier process, and is lost.
	deliverBatches(t, sender, receiver, sender.newRecord(1, 1, 0), 0, 0)
	require.False(t, receiver.Records[0].IsKnown(), "a record was dated with the stamp of an earlier process")
	deliverBatches(t, receiver, sender, nil, 1, 1)
	deliverBatches(t, sender, receiver, nil, 2, 2)
	require.True(t, receiver.Records[0].IsKnown())
}

func TestOlderStatusNeverReplacesNewer(t *testing.T) {
	node := newTestNode(1, 1)
	node.Store(node.newRecord(7, 50, 1))
	node.Store(node.newRecord(8, 2, 4))
	node.Store(node.newRecord(8, 1, 3))
	node.Store(node.newRecord(7, 51, 2))
	if status := node.Records[0].Status; status.Anchor.BootID != 8 || status.Sequence != 2 {
		t.Fatalf("expected boot 8 and sequence 2, actual %+v", status)
	}
}

func TestDelayedEchoDoesNotDateARecordEarly(t *testing.T) {
	sender, receiver := startPair(t)
	deliverBatches(t, receiver, sender, nil, time.Second, 8*time.Second)
	deliverBatches(t, sender, receiver, sender.newRecord(1, 1, 8*time.Second), 8*time.Second, 8*time.Second)
	require.Equal(t, 80*time.Millisecond, receiver.getTime(8*time.Second).Now.Sub(receiver.Records[0].SampledAt))
}

func FuzzBatch(f *testing.F) {
	f.Add(codec.Append(nil, (&Batch{Part: StreamPart{ID: 1, Chunk: []byte{1, 2}}}).Code))
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch Batch
		if codec.Decode(data, batch.Code) == nil && len(codec.Append(nil, batch.Code)) > len(data) {
			t.Fatalf("batch %+v encodes to more than its %d input bytes", batch, len(data))
		}
	})
}

func TestStoredReadingAgeDoesNotDependOnCalendarTime(t *testing.T) {
	const minute = units.Instant(time.Minute)
	record := StatusRecord{
		Node:      1,
		SampledAt: 50 * minute,
		Status:    wire.Status{Anchor: lease.Anchor{BootID: 1}, SampledAt: 3 * minute},
	}
	sameBoot := &wire.Reading{BootID: 1, SampledAt: 2 * minute}
	if age, _ := record.BoundReadingAge(sameBoot, -time.Hour, 51*minute); age != 120600*time.Millisecond {
		t.Errorf("same boot: expected 2m0.6s, actual %v", age)
	}
	otherBoot := &wire.Reading{BootID: 2, SampledAt: 90 * minute}
	if age, _ := record.BoundReadingAge(otherBoot, time.Hour, 51*minute); age <= time.Hour {
		t.Errorf("before a host restart: expected more than 1h, actual %v", age)
	}
	estimated := &wire.Reading{BootID: 2, Flags: wire.FlagTimeEstimated}
	if age, isBounded := record.BoundReadingAge(estimated, time.Minute, 51*minute); isBounded {
		t.Errorf("dated by the site's wall clock: expected no bound, actual %v", age)
	}
	if age, isBounded := new(StatusRecord).BoundReadingAge(&wire.Reading{BootID: 1}, -time.Hour, minute); isBounded {
		t.Errorf("without a live status: expected no bound, actual %v", age)
	}
}
