package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	testSampleTime = units.Instant(time.Hour)
	siteClockLead  = 5 * time.Hour
)

// newStatingRecord returns a record that states 100 W for 20 s. Its status took uplinkDelay to arrive.
func newStatingRecord(sequence uint64, sampledAt units.Instant, uplinkDelay time.Duration) StatusRecord {
	siteTime := sampledAt.Add(siteClockLead)
	status := wire.Status{
		Sequence:  sequence,
		SampledAt: siteTime,
		Echo:      lease.Echo{Stamp: sampledAt.Add(-40 * time.Millisecond), ReceivedAt: siteTime},
		Statement: wire.Statement{
			Power:          lease.Timetable{Initial: 100, Changes: lease.PowerChanges{{Offset: 20 * time.Second}}},
			CommandTimeout: 4 * time.Second,
		},
	}
	return NewStatusRecord(0, 1, &status, sampledAt.Add(uplinkDelay))
}

func TestDelayedStatusDoesNotMoveTheSiteClock(t *testing.T) {
	var table Table
	sampledAt := testSampleTime.Add(lease.ReportInterval)
	table.Store(
		[]StatusRecord{
			newStatingRecord(1, testSampleTime, 40*time.Millisecond),
			newStatingRecord(2, sampledAt, 3*time.Second),
		},
	)
	estimate := table.Records[0].ConvertSiteInstant(sampledAt.Add(siteClockLead))
	require.LessOrEqual(t, estimate.Sub(sampledAt).Abs(), 10*time.Millisecond)
}

func TestOnlyATimelyClosureIsEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		closure Closure
		delay   time.Duration
		// expected is the power 3, 10 and 25 s after the sample.
		expected [3]units.Watts
	}{
		"notice":          {ClosureInconclusive, time.Second, [3]units.Watts{100, 100, 0}},
		"stop":            {ClosureStopped, time.Second, [3]units.Watts{100, 0, 0}},
		"late reset":      {ClosureStopped, 6 * time.Second, [3]units.Watts{100, 100, 0}},
		"revocation":      {ClosureRevoked, time.Second, [3]units.Watts{}},
		"lost revocation": {ClosureRevoked, 6 * time.Second, [3]units.Watts{100, 100, 0}},
	} {
		var table Table
		record := newStatingRecord(1, testSampleTime, 40*time.Millisecond)
		record.RecordDisconnect(test.closure, testSampleTime.Add(test.delay))
		table.Store([]StatusRecord{record})
		for index, age := range []time.Duration{3 * time.Second, 10 * time.Second, 25 * time.Second} {
			require.Equal(
				t,
				test.expected[index],
				table.Records[0].GetStatedPower(testSampleTime.Add(age)).Expected,
				"%s, %v",
				name,
				age,
			)
		}
	}
}

func TestRefusedKeyCountsOnlyForASilentSite(t *testing.T) {
	var table Table
	table.Store(
		[]StatusRecord{
			newStatingRecord(1, testSampleTime, 0),
			NewRevocationRecord(0, 0, testSampleTime.Add(time.Second)),
		},
	)
	require.Equal(t, ClosureInconclusive, table.Records[0].Closure)
	table.Store([]StatusRecord{NewRevocationRecord(0, 0, testSampleTime.Add(10*time.Second))})
	require.Equal(t, ClosureRevoked, table.Records[0].Closure)
}

func TestRefusedKeyCountsOnlyForTheBootThatWasRefused(t *testing.T) {
	status := newStatingRecord(1, testSampleTime, 0)
	status.Status.Anchor.BootID = 7
	for bootID, expected := range map[lease.BootID]Closure{7: ClosureRevoked, 8: ClosureInconclusive} {
		var table Table
		table.Store([]StatusRecord{status, NewRevocationRecord(0, bootID, testSampleTime.Add(10*time.Second))})
		require.Equal(t, expected, table.Records[0].Closure)
	}
}

func TestClosedSpareIsEvidenceOnlySoonAfterTheNewestStatus(t *testing.T) {
	status := newStatingRecord(1, testSampleTime, 0)
	isEvidenceByDelay := map[time.Duration]bool{-time.Second: false, time.Second: true, EvidenceTimeout: false}
	for delay, isEvidence := range isEvidenceByDelay {
		var table Table
		table.Store([]StatusRecord{status, NewSpareClosureRecord(0, testSampleTime.Add(delay))})
		at := testSampleTime.Add(10 * time.Second)
		require.Equal(t, isEvidence, table.Records[0].GetStatedPower(at).Expected == 0, "delay %v", delay)
		require.True(t, table.Records[0].IsReachable(testSampleTime))
		table.Store([]StatusRecord{newStatingRecord(2, testSampleTime, 0)})
		require.NotZero(t, table.Records[0].GetStatedPower(at).Expected)
	}
}

func TestRepeatedRecordKeepsItsSiteClock(t *testing.T) {
	exchange, now := NewExchange(1, 7), testSampleTime.Add(20*time.Second)
	exchange.Receive(2, &Batch{
		Incarnation: 1, EchoIncarnation: 7, Echo: lease.Echo{Stamp: now, ReceivedAt: now},
		Records: []StatusRecord{newStatingRecord(1, testSampleTime, 40*time.Millisecond)},
	}, now)
	estimate := exchange.Records[0].ConvertSiteInstant(testSampleTime.Add(siteClockLead))
	require.Less(t, estimate.Sub(testSampleTime).Abs(), time.Millisecond)
}

func TestRecordKeepsItsSiteClockAcrossSeveralNodes(t *testing.T) {
	record, now := newStatingRecord(1, testSampleTime, 40*time.Millisecond), testSampleTime.Add(20*time.Second)
	for range 3 {
		records, err := new(recordCoder).decodeChunk(nil, new(recordCoder).appendRecord(nil, 0, &record, now))
		require.NoError(t, err)
		received := Batch{
			Incarnation: 1, EchoIncarnation: 7, Echo: lease.Echo{Stamp: now, ReceivedAt: now}, Records: records,
		}
		exchange := NewExchange(1, 7)
		exchange.Receive(2, &received, now)
		record = exchange.Records[0]
	}
	estimate := record.ConvertSiteInstant(testSampleTime.Add(siteClockLead))
	require.Less(t, estimate.Sub(testSampleTime).Abs(), 3*time.Millisecond, "1 ms for each node")
}
