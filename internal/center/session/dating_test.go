package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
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
