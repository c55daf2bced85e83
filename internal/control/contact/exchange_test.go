package contact

import (
	"slices"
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
	wallOffset time.Duration
}

func newTestNode(id units.NodeID, incarnation uint64) *testNode {
	node := &testNode{Exchange: NewExchange(id, incarnation)}
	node.SetVoters([]units.NodeID{1, 2, 3})
	node.Grow(1)
	return node
}

func (n *testNode) getTime(elapsed time.Duration) Time {
	return Time{Now: units.Instant(time.Duration(n.self)*time.Hour + elapsed), Wall: time.Unix(0, 0).Add(elapsed + n.wallOffset)}
}

func (n *testNode) newRecord(boot lease.BootID, sequence uint64, elapsed time.Duration) []StatusRecord {
	now := n.getTime(elapsed).Now
	status := wire.Status{Anchor: lease.Anchor{BootID: boot}, Sequence: sequence, Echo: lease.Echo{Stamp: now}}
	return []StatusRecord{NewStatusRecord(0, n.self, &status, now)}
}

func deliverBatches(t *testing.T, from, to *testNode, records []StatusRecord, sentAt, receivedAt time.Duration) {
	t.Helper()
	outgoing := from.Publish(records, 0, from.getTime(sentAt))
	for index, parts := range EncodeBatches(outgoing) {
		var batch Batch
		if err := codec.Decode(slices.Concat(parts[:]...), batch.Code); err != nil {
			t.Fatal(err)
		}
		if outgoing[index].To == to.self {
			to.Receive(from.self, &batch, to.getTime(receivedAt).Now)
		}
	}
}

func TestDelayedBatchDoesNotUnderstateAge(t *testing.T) {
	sender, receiver := newTestNode(1, 1), newTestNode(2, 1)
	deliverBatches(t, receiver, sender, nil, 0, time.Millisecond)
	deliverBatches(t, sender, receiver, sender.newRecord(1, 1, time.Second), time.Second, 21*time.Second)
	record, now := &receiver.Records[0], receiver.getTime(21*time.Second).Now
	if age := now.Sub(record.SampledAt); age < 20*time.Second || age > 20100*time.Millisecond || record.IsReachable(now) {
		t.Fatalf("age: expected 20 s to 20.1 s and an unreachable site, actual %v", age)
	}
}

func TestRestartedVoterReceivesAllRecordsOnceItsClockIsKnown(t *testing.T) {
	sender, receiver := newTestNode(1, 1), newTestNode(2, 2)
	deliverBatches(t, newTestNode(2, 1), sender, nil, 0, 0)
	deliverBatches(t, sender, receiver, sender.newRecord(1, 1, 0), 0, 0)
	if receiver.Records[0].IsKnown() {
		t.Fatal("a record was dated with the stamp of an earlier process")
	}
	deliverBatches(t, receiver, sender, nil, 1, 1)
	deliverBatches(t, sender, receiver, nil, 2, 2)
	if !receiver.Records[0].IsKnown() {
		t.Fatal("the record was not repeated")
	}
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
	sender, receiver := newTestNode(1, 1), newTestNode(2, 1)
	deliverBatches(t, receiver, sender, nil, 0, 0)
	deliverBatches(t, sender, receiver, nil, 0, 0)
	deliverBatches(t, receiver, sender, nil, time.Second, 8*time.Second)
	deliverBatches(t, sender, receiver, sender.newRecord(1, 1, 8*time.Second), 8*time.Second, 8*time.Second)
	require.Equal(t, 80*time.Millisecond, receiver.getTime(8*time.Second).Now.Sub(receiver.Records[0].SampledAt))
}

func FuzzBatch(f *testing.F) {
	f.Add(codec.Append(nil, (&Batch{Records: make([]StatusRecord, 2)}).Code))
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch Batch
		if codec.Decode(data, batch.Code) == nil && len(codec.Append(nil, batch.Code)) > len(data) {
			t.Fatalf("batch %+v encodes to more than its %d input bytes", batch, len(data))
		}
	})
}

func TestStoredReadingAgeDoesNotDependOnCalendarTime(t *testing.T) {
	const minute = units.Instant(time.Minute)
	record := StatusRecord{Node: 1, SampledAt: 50 * minute, Status: wire.Status{Anchor: lease.Anchor{BootID: 1}, SampledAt: 3 * minute}}
	if age, _ := record.BoundReadingAge(&wire.Reading{BootID: 1, SampledAt: 2 * minute}, -time.Hour, 51*minute); age != 120600*time.Millisecond {
		t.Errorf("same boot: expected 2m0.6s, actual %v", age)
	}
	if age, _ := record.BoundReadingAge(&wire.Reading{BootID: 2, SampledAt: 90 * minute}, time.Hour, 51*minute); age <= time.Hour {
		t.Errorf("before a host restart: expected more than 1h, actual %v", age)
	}
	if age, isBounded := record.BoundReadingAge(&wire.Reading{BootID: 2, Flags: wire.FlagTimeEstimated}, time.Minute, 51*minute); isBounded {
		t.Errorf("dated by the site's wall clock: expected no bound, actual %v", age)
	}
	if age, isBounded := new(StatusRecord).BoundReadingAge(&wire.Reading{BootID: 1}, -time.Hour, minute); isBounded {
		t.Errorf("without a live status: expected no bound, actual %v", age)
	}
}

func TestEncodeBatchesMatchesTheLayout(t *testing.T) {
	node, records := newTestNode(4, 1), make([]StatusRecord, maxBatchRecordCount+1)
	for index := range records {
		records[index].Site = units.SiteIndex(index)
	}
	outgoing := node.Publish(records, 7, node.getTime(0))
	require.Len(t, outgoing, 6)
	outgoing[0].Batch.SupportedVersion = 2
	for index, parts := range EncodeBatches(outgoing) {
		require.Equal(t, codec.Append(nil, outgoing[index].Batch.Code), slices.Concat(parts[:]...))
	}
}

func TestSparseTableRepeatsTheNewestRecordOfEachOwnSite(t *testing.T) {
	gateway := &testNode{Exchange: NewExchange(4, 1)}
	gateway.MakeSparse()
	gateway.Grow(1000)
	for sequence, site := range []units.SiteIndex{900, 5, 900} {
		records := gateway.newRecord(1, uint64(sequence+1), 0)
		records[0].Site = site
		gateway.Store(records)
	}
	require.Len(t, gateway.Records, 2)
	actual := map[units.SiteIndex]uint64{}
	for _, record := range gateway.listRepeatedRecords(gateway.getTime(0).Now) {
		actual[record.Site] = record.Status.Sequence
	}
	require.Equal(t, map[units.SiteIndex]uint64{5: 2, 900: 3}, actual)
}

func TestSlowVoterGetsOnlyReportsAndFewRepetitions(t *testing.T) {
	sender, receiver := newTestNode(1, 1), newTestNode(2, 2)
	sender.Grow(100_000)
	records := make([]StatusRecord, 100)
	for index := range records {
		records[index] = sender.newRecord(1, 1, 0)[0]
		records[index].Site, records[index].Status.AnchorAge = units.SiteIndex(index), time.Duration(index%4)
	}
	records[1].Disconnected = true
	countSent := func(elapsed time.Duration) int {
		return len(sender.Publish(records, 0, sender.getTime(elapsed))[0].Batch.Records)
	}
	deliverBatches(t, sender, receiver, nil, 0, 0)
	deliverBatches(t, receiver, sender, nil, 0, 0)
	require.Equal(t, 100, countSent(0), "repetition for a new process")
	require.Equal(t, 100, countSent(time.Second))
	deliverBatches(t, receiver, sender, nil, 0, 2*time.Second)
	require.Equal(t, 26, countSent(2*time.Second), "reports and disconnects")
	require.Equal(t, 100, countSent(10*time.Second), "postponed repetition")
}
