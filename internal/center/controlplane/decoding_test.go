package controlplane

import (
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// testSender is a gateway whose stream the leader has requested.
type testSender struct {
	id       units.NodeID
	exchange *contact.Exchange
	streams  *contact.Streams
	outbox   contact.Outbox
}

func (s *testSender) listBatches() (batches []Incoming) {
	for _, outgoing := range s.streams.FillBatches(s.exchange.Publish(0, contact.Time{Now: 1})) {
		batches = append(batches, Incoming{From: s.id, Batch: &outgoing.Batch, ReceivedAt: 1})
	}
	return batches
}

// connectSenders returns a leader, and senders that are numbered from 3.
func connectSenders(tb testing.TB, senderCount int) (leader *Node, senders []*testSender) {
	tb.Helper()
	leader = New(1, contact.NewExchange(1, 1), removalHost{}, slog.New(slog.DiscardHandler))
	leader.Sessions = session.NewTable(session.Config{})
	leader.StartLeading(1, 1, 1)
	for index := range senderCount {
		sender := &testSender{id: units.NodeID(3 + index)}
		sender.exchange = contact.NewExchange(sender.id, 2)
		sender.streams = contact.NewStreams(sender.exchange, &sender.outbox)
		sender.exchange.SetVoters([]units.NodeID{1})
		leader.HandleBatches(sender.listBatches()...)
		senders = append(senders, sender)
	}
	for index, request := range leader.fillBatches(leader.Contacts.Publish(0, contact.Time{Now: 1})) {
		_, err := senders[index].streams.DecodeBatch(1, &request.Batch, 1)
		require.NoError(tb, err)
		senders[index].exchange.Receive(1, &request.Batch, 1)
	}
	return leader, senders
}

// reportSites returns a backlog with one status of each site. The senders' batches alternate.
func reportSites(senders []*testSender, siteCount int, sequence uint64) (backlog []Incoming) {
	for site := range units.SiteIndex(siteCount) {
		sender := senders[int(site)%len(senders)]
		status := wire.Status{Anchor: lease.Anchor{BootID: 1, Sequence: sequence}, Sequence: sequence}
		status.Charge = units.WattHours(site) + units.WattHours(sequence)
		sender.outbox.AddRecord(new(contact.NewStatusRecord(site, sender.id, &status, 1)))
	}
	var bySender [][]Incoming
	for _, sender := range senders {
		bySender = append(bySender, sender.listBatches())
	}
	for position := range bySender[0] {
		for _, batches := range bySender {
			backlog = append(backlog, batches[min(position, len(batches)):min(position+1, len(batches))]...)
		}
	}
	return backlog
}

func TestBacklogOfSeveralSendersIsStoredWhole(t *testing.T) {
	const siteCount = 100_000
	leader, senders := connectSenders(t, 5)
	for sequence := uint64(1); sequence <= 2; sequence++ {
		backlog := reportSites(senders, siteCount, sequence)
		require.Greater(t, len(backlog), siteCount/4096, "each sender has several chunks")
		require.Equal(t, 4096, contact.CountRecords(backlog[0].Batch.Part.Chunk))
		leader.HandleBatches(backlog...)
		require.Len(t, leader.Contacts.Records, siteCount)
		for site := range leader.Contacts.Records {
			if charge := leader.Contacts.Records[site].Status.Charge; int(charge) != site+int(sequence) {
				t.Fatalf("site %d has a charge of %d Wh after status %d", site, charge, sequence)
			}
		}
	}
}

// BenchmarkStatusBacklog times one status of each of 250,000 sites, from 12 gateways.
func BenchmarkStatusBacklog(b *testing.B) {
	const siteCount = 250_000
	leader, senders := connectSenders(b, 12)
	leader.State.Sites = make([]fleet.Site, siteCount)
	leader.HandleBatches(reportSites(senders, siteCount, 1)...)
	for sequence := uint64(2); b.Loop(); sequence++ {
		b.StopTimer()
		backlog := reportSites(senders, siteCount, sequence)
		b.StartTimer()
		leader.HandleBatches(backlog...)
	}
}

// BenchmarkFirstStatuses times the records that a new leader gets from 12 gateways, each of which sends all at once.
func BenchmarkFirstStatuses(b *testing.B) {
	const siteCount = 250_000
	for b.Loop() {
		b.StopTimer()
		leader, senders := connectSenders(b, 12)
		leader.State.Sites = make([]fleet.Site, siteCount)
		leader.Contacts.Grow(siteCount)
		for site := range units.SiteIndex(siteCount) {
			sender, at := senders[int(site)%len(senders)], units.Instant(time.Hour)+units.Instant(site)*8000
			status := wire.Status{
				Anchor: lease.Anchor{BootID: 1<<60 + lease.BootID(site), Sequence: 900}, Sequence: 2000,
				SampledAt: at, LeaseEnd: at.Add(lease.Duration), SiteUnixMilli: 1_800_000_000_000, InverterID: 1 << 60,
				Charge: 400_000, Held: 300_000, RestLevel: 300_000, Capacity: 600_000, RatedPower: 200_000,
				Available: lease.PowerRange{Min: -200_000, Max: 200_000}, Power: 50_000, Setpoint: 50_000,
			}
			status.Statement.Power.SetPowerFrom(lease.Duration, 50_000)
			leader.State.Sites[site].RatedPower = status.RatedPower
			sender.outbox.AddRecord(new(contact.NewStatusRecord(site, sender.id, &status, at)))
		}
		var backlog []Incoming
		for _, sender := range senders {
			backlog = append(backlog, sender.listBatches()...)
		}
		runtime.GC()
		b.StartTimer()
		leader.HandleBatches(backlog...)
		require.True(b, leader.Contacts.Records[siteCount-1].IsKnown())
	}
}

func TestStatusesAreCopiedBesideStoresWithoutTheReplicaLock(t *testing.T) {
	const siteCount, lastSequence = 3_000, 20
	leader, senders := connectSenders(t, 2)
	state, copier := &fleet.State{
		Sites: make([]fleet.Site, siteCount),
	}, round.ViewCopier{
		ReadRecords: leader.ReadRecords,
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for sequence := range uint64(lastSequence) {
			leader.HandleBatches(reportSites(senders, siteCount, sequence+1)...)
		}
	})
	for isDone := false; !isDone; {
		holdCount := 0
		records := copier.CopyView(func(read func(*round.View)) { holdCount++; leader.ReadView(read) }, state).Records
		require.Equal(t, 2, holdCount, "holds of the replica's lock")
		for site := range records {
			if status := &records[site].Status; status.Sequence != 0 &&
				int(status.Charge) != site+int(status.Sequence) {
				t.Fatalf("site %d has a charge of %d Wh in status %d", site, status.Charge, status.Sequence)
			}
		}
		isDone = records[siteCount-1].Status.Sequence == lastSequence
	}
}

// holdCountingHost counts the holds of the lock in HandleBatches, each of which ends with RequestPlan.
type holdCountingHost struct {
	removalHost
	now       units.Instant
	holdCount int
}

func (h *holdCountingHost) ReadClocks() contact.Time { return contact.Time{Now: h.now} }
func (h *holdCountingHost) RequestPlan()             { h.holdCount++ }

func TestLateBacklogIsStoredInOneHoldOfTheLock(t *testing.T) {
	const siteCount, senderCount = 20_000, 40
	for delay, expectedCount := range map[time.Duration]int{0: 5, 100 * time.Millisecond: 1} {
		leader, senders := connectSenders(t, senderCount)
		host := &holdCountingHost{now: units.Instant(1).Add(delay)}
		leader.host = host
		leader.HandleBatches(reportSites(senders, siteCount, 1)...)
		require.Len(t, leader.Contacts.Records, siteCount)
		require.Equal(t, expectedCount, host.holdCount, "holds after a delay of %v", delay)
	}
}

func TestLateBacklogOfALargeFleetIsStoredInOneHoldOfTheLock(t *testing.T) {
	const siteCount = 400_000
	leader, senders := connectSenders(t, 32)
	host := &holdCountingHost{now: units.Instant(1).Add(time.Second)}
	leader.host, leader.State.Sites = host, make([]fleet.Site, siteCount)
	leader.HandleBatches(reportSites(senders, siteCount/4, 1)...)
	require.Len(t, leader.Contacts.Records, siteCount/4)
	require.Equal(t, 1, host.holdCount)
	require.True(t, leader.decodedRecords[siteCount/4-1].IsKnown(), "the records fill one buffer without gaps")
}
