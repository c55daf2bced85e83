package contact

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// fillRandomly sets every exported field of value to a multiple of a millisecond, or to any value of a small type.
func fillRandomly(random *rand.Rand, value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillRandomly(random, value.Field(index))
		}
	case kind == reflect.Slice:
		value.SetZero()
		for index := range random.IntN(2) * random.IntN(lease.MaxChangeCount+1) {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
			fillRandomly(random, value.Index(index))
		}
	case kind == reflect.String:
		value.SetString(strings.Repeat("v1.2", random.IntN(2)*random.IntN(wire.MaxSoftwareVersionLength/4+1)))
	case value.CanInt():
		value.SetInt((random.Int64N(1<<30) - 1<<29) * int64(time.Millisecond))
	case value.CanUint():
		value.SetUint(random.Uint64())
	default:
		value.SetBool(random.IntN(2) == 0)
	}
}

func TestEveryFieldOfARecordIsCoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var encoder, decoder recordCoder
	for index := range 300 {
		var record StatusRecord
		fillRandomly(random, reflect.ValueOf(&record).Elem())
		decoded, err := decoder.decodeChunk(nil, encoder.appendRecord(nil, index%3, &record, units.Instant(index)*1e7))
		require.NoError(t, err)
		record.Node, record.Status.Echo, record.Status.AwaitsConfirmation = 0, lease.Echo{}, false
		require.Equal(t, []StatusRecord{record}, decoded)
	}
}

func TestControllerCostsBytesOnlyWhenItChanges(t *testing.T) {
	measureRecords := func(controller wire.Controller) (firstSize, laterSize int) {
		var encoder, decoder recordCoder
		encodeRecord := func(slot int) int {
			record := newStatingRecord(1, testSampleTime, 0)
			record.Site, record.Controller = units.SiteIndex(slot), controller
			if controller.IsKnown() {
				record.Controller.CertificateExpiry += uint32(slot) * 100 * 86_400
			}
			chunk := encoder.appendRecord(nil, slot, &record, testSampleTime)
			decoded, err := decoder.decodeChunk(nil, chunk)
			require.NoError(t, err)
			require.Equal(t, record.Controller, decoded[0].Controller)
			return len(chunk)
		}
		encodeRecord(0)
		return encodeRecord(1), encodeRecord(0)
	}
	firstSize, laterSize := measureRecords(wire.Controller{})
	actualFirst, actualLater := measureRecords(wire.Controller{SoftwareVersion: "v1.2.3", CertificateExpiry: 1.8e9})
	require.LessOrEqual(t, actualFirst, firstSize+7)
	require.Equal(t, laterSize, actualLater)
}

func TestRoundingDoesNotUnderstateAge(t *testing.T) {
	const sampledAt = units.Instant(time.Hour)
	record := StatusRecord{SampledAt: sampledAt, Status: wire.Status{SampledAt: 900 * units.Instant(time.Microsecond)}}
	decoded, err := new(recordCoder).decodeChunk(nil, new(recordCoder).appendRecord(nil, 0, &record, 0))
	require.NoError(t, err)
	require.Zero(t, decoded[0].Status.SampledAt)
	require.Equal(t, sampledAt.Add(-time.Millisecond), decoded[0].SampledAt)
}

func FuzzChunk(f *testing.F) {
	f.Add(new(recordCoder).appendRecord(nil, 0, new(newStatingRecord(1, testSampleTime, 0)), testSampleTime))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		var decoder recordCoder
		records, _ := decoder.decodeChunk(nil, chunk)
		require.LessOrEqual(t, max(len(records), len(decoder.bases)), min(len(chunk), maxChunkRecordCount))
	})
}

// newSiteRecord returns a status of site whose charge identifies its sequence.
func (n *testNode) newSiteRecord(site units.SiteIndex, sequence uint64, elapsed time.Duration) []StatusRecord {
	records := n.newRecord(1, sequence, elapsed)
	records[0].Site, records[0].Status.Charge = site, units.WattHours(sequence*sequence)
	return records
}

func TestStreamSurvivesLossDuplicationAndReordering(t *testing.T) {
	const siteCount = 5
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		sender, leader := startPair(t)
		leader.Grow(siteCount)
		var inFlight [2][][]byte
		var sequences [siteCount]uint64
		elapsed := time.Duration(0)
		for ; elapsed < 5*time.Second; elapsed += 10 * time.Millisecond {
			site := units.SiteIndex(random.IntN(siteCount))
			sequences[site]++
			sender.addRecords(sender.newSiteRecord(site, sequences[site], elapsed))
			for side, nodes := range [][2]*testNode{{sender, leader}, {leader, sender}} {
				payloads := append(inFlight[side], nodes[0].encodeBatches(nodes[1].self, elapsed)...)
				for len(payloads) > 3 {
					index := random.IntN(len(payloads))
					if random.IntN(20) > 0 {
						nodes[1].receivePayloads(t, nodes[0].self, payloads[index:index+1], elapsed)
					}
					if random.IntN(10) > 0 {
						payloads = slices.Delete(payloads, index, index+1)
					}
				}
				inFlight[side] = payloads
			}
			for _, record := range leader.Records {
				status := record.Status
				require.EqualValues(t, status.Sequence*status.Sequence, status.Charge, "seed %d", seed)
			}
		}
		exchangeBatches(t, elapsed, sender, leader)
		exchangeBatches(t, elapsed+FlushInterval, sender, leader)
		for site, sequence := range sequences {
			require.Equal(t, sequence, leader.Records[site].Status.Sequence, "seed %d", seed)
		}
	}
}

func TestSlowLeaderGetsOnlyTheNewestRecordsAtALowRate(t *testing.T) {
	sender, leader := startPair(t)
	recordCount := 0
	for step := range 30 {
		elapsed := time.Duration(step) * FlushInterval
		records := sender.newSiteRecord(0, uint64(step+1), elapsed)
		recordCount += deliverBatches(t, sender, leader, records, elapsed, elapsed)
	}
	require.Equal(t, 6+2, recordCount, "until maxChunkAge, and then one in each throttledInterval")
	exchangeBatches(t, 3*time.Second, leader, sender)
	require.EqualValues(t, 30, leader.Records[0].Status.Sequence)
}

func TestSilentSiteIsKnownAfterARollingRestart(t *testing.T) {
	nodes := []*testNode{newTestNode(1, 1), newTestNode(2, 1), newTestNode(3, 1)}
	nodes[0].addRecords(nodes[0].newRecord(1, 7, 0))
	for index := range nodes {
		leader := nodes[(index+1)%len(nodes)]
		leader.StartLeading(leader.getTime(0).Now)
		exchangeBatches(t, 0, nodes...)
		nodes[index] = newTestNode(units.NodeID(index+1), 2)
		exchangeBatches(t, 0, nodes...)
		require.EqualValues(t, 7, leader.Records[0].Status.Sequence)
		require.False(t, leader.IsResponsive(0, leader.getTime(0).Now), "no node times the site out")
	}
}

// BenchmarkReceiveReports measures the leader's cost of one report, in a fleet of 250,000 sites.
func BenchmarkReceiveReports(b *testing.B) {
	const siteCount = 250_000
	sender, leader := startPair(b)
	leader.Grow(siteCount)
	sites, byteCount := rand.Perm(siteCount), 0
	// Each flush has the random twentieth of the sites that reported in its interval.
	sendReports := func(sequence uint64) (payloads [][]byte) {
		elapsed := time.Duration(sequence) * lease.ReportInterval
		rand.Shuffle(siteCount, func(a, b int) { sites[a], sites[b] = sites[b], sites[a] })
		for reported := range slices.Chunk(sites, siteCount/20) {
			for _, site := range reported {
				record := newStatingRecord(sequence, sender.getTime(elapsed).Now, 40*time.Millisecond)
				record.Site = units.SiteIndex(site)
				sender.outbox.AddRecord(&record)
			}
			payloads = append(payloads, sender.encodeBatches(leader.self, elapsed)...)
		}
		return payloads
	}
	for sequence := uint64(1); b.Loop(); sequence++ {
		b.StopTimer()
		payloads := sendReports(sequence)
		byteCount += len(slices.Concat(payloads...))
		b.StartTimer()
		elapsed := time.Duration(sequence) * lease.ReportInterval
		leader.receivePayloads(b, sender.self, payloads, elapsed)
		require.Len(b, slices.Concat(leader.TakeChangedSites()), siteCount)
		sender.receivePayloads(b, leader.self, leader.encodeBatches(sender.self, elapsed), elapsed) // Acknowledges.
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*siteCount), "ns/record")
	b.ReportMetric(float64(byteCount)/float64(b.N*siteCount), "B/record")
}

// BenchmarkStartLeading measures a new leader's cost of receiving the records of 250,000 sites.
func BenchmarkStartLeading(b *testing.B) {
	const siteCount = 250_000
	for b.Loop() {
		b.StopTimer()
		sender, leader := startPair(b)
		leader.Grow(siteCount)
		for site := range units.SiteIndex(siteCount) {
			record := newStatingRecord(1, sender.getTime(0).Now, 40*time.Millisecond)
			record.Site = site
			sender.outbox.AddRecord(&record)
		}
		payloads := sender.encodeBatches(leader.self, 0)
		b.StartTimer()
		require.Equal(b, siteCount, leader.receivePayloads(b, sender.self, payloads, 0))
	}
}
