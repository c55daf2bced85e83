package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestSlowLinkShowsReadingsBeforeItStoresThem(t *testing.T) {
	const delay = 1500 * time.Millisecond
	var clock siteClock
	for waited := -delay; waited < time.Minute; waited += delay {
		stamp := units.Instant(time.Hour).Add(waited)
		arrival := stamp.Add(delay)
		record := contact.StatusRecord{ContactAt: stamp, SampledAt: stamp, ReceivedAt: arrival}
		record.Status.Echo, record.Status.SampledAt = lease.Echo{Stamp: stamp, ReceivedAt: arrival}, arrival
		clock.dateRecord(&record)
		require.Equal(t, waited < 6*time.Second, record.IsUndated, "undated after %v", waited)
		require.Equal(t, waited >= 30*time.Second, clock.isKnown, "stored after %v", waited)
	}
}

// A node measures only round trips, so it cannot tell a slow downlink from a slow uplink.
func TestSlowDownlinkDatesStoredReadingsEarlyByAtMostTheRoundTrip(t *testing.T) {
	const delay = 2100 * time.Millisecond
	var clock siteClock
	var dateError time.Duration
	for stamp := units.Instant(time.Hour); !clock.isKnown; stamp = stamp.Add(lease.ReportInterval) {
		sampledAt := stamp.Add(delay)
		record := contact.StatusRecord{ContactAt: stamp, SampledAt: stamp, ReceivedAt: sampledAt}
		record.Status.Echo, record.Status.SampledAt = lease.Echo{Stamp: stamp, ReceivedAt: sampledAt}, sampledAt
		clock.dateRecord(&record)
		dateError = sampledAt.Sub(record.SampledAt)
	}
	require.GreaterOrEqual(t, dateError, time.Duration(0), "the stored timestamp is late")
	require.LessOrEqual(t, dateError, delay+lease.BoundDrift(delay), "the stored timestamp is too early")
}

// A Backlog can overtake the Reports of its readings, and the stream can deliver an old Report just before a Backlog.
func TestBacklogIsDatedAfterAnOlderStatus(t *testing.T) {
	const start, lead = units.Instant(time.Hour), 18 * time.Second
	newReport := func(sequence uint64, sampledAt units.Instant) *wire.Report {
		report := newFaultReport(sampledAt, 0)
		status, reading := &report.Status, &report.Reading
		status.Sequence, status.Anchor.Sequence, reading.Sequence = sequence, sequence, sequence
		status.Echo.ReceivedAt, status.SampledAt, reading.SampledAt = sampledAt, sampledAt, sampledAt
		status.SiteUnixMilli = time.Duration(sampledAt).Milliseconds()
		reading.SiteUnixMilli = status.SiteUnixMilli
		return report
	}
	for name, test := range map[string]struct {
		hasLateReport bool
		// arrival and expected are relative to the first report.
		arrival, expected time.Duration
	}{
		"lost reports":             {false, lead + 3*time.Second, lead - lease.BoundDrift(lead)},
		"late report":              {true, lead + 3*time.Second, lead - lease.BoundDrift(lead)},
		"sample after its arrival": {false, time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			session, recorder := newRecordedSession()
			now := start.Add(test.arrival)
			require.NoError(t, session.ingestMessage(start, newReport(1, start)))
			if test.hasLateReport {
				require.NoError(t, session.ingestMessage(now, newReport(3, now)))
				require.NoError(t, session.ingestMessage(now, newReport(1, start)))
			}
			backlog := &wire.Backlog{Readings: []wire.Reading{newReport(2, start.Add(lead)).Reading}}
			require.NoError(t, session.ingestMessage(now, backlog))
			stored := recorder.readings[len(recorder.readings)-1]
			require.EqualValues(t, 2, stored.Sequence)
			actual := time.UnixMilli(stored.CorrectedUnixMilli).Sub(recorder.ConvertToFleetTime(start))
			require.InDelta(t, test.expected.Seconds(), actual.Seconds(), lease.BoundDrift(lead).Seconds())
			require.LessOrEqual(t, actual, min(lead, test.arrival), "the stored timestamp is late")
		})
	}
}
