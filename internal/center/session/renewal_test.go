package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// drainFlag is an Output without datagrams.
type drainFlag struct {
	Output
	isRequested bool
}

func (f *drainFlag) RequestDrain() { f.isRequested = true }

func TestRenewalWaitsForNoReportAfterAStall(t *testing.T) {
	table, output, now := NewTable(Config{}), &drainFlag{}, units.Instant(time.Hour)
	s := table.OpenSession(now, "clinic", auth.SiteKey{}, nil, output)
	table.primaries.addSession(s)
	s.queuePlacement(&wire.Watch{})
	envelope := lease.Envelope{Anchor: lease.Anchor{BootID: 5}}
	storeRenewal := func() {
		envelope.Version.Index++
		envelope.Anchor.Sequence++
		s.record.Status = wire.Status{Mode: wire.ModeLeased, Version: envelope.Version, Anchor: envelope.Anchor}
		s.storeEnvelope(&envelope)
		s.releaseEnvelope(0, 0)
	}
	isSent := func() bool {
		if output.isRequested {
			output.isRequested = false
			_, err := s.DrainOutbox(now, nil)
			require.NoError(t, err)
		}
		return s.sentAnchor == envelope.Anchor
	}
	pollAfter := func(delay time.Duration) {
		now = now.Add(delay)
		table.RecordPoll(now, now.Add(-delay))
	}
	storeRenewal()
	require.True(t, isSent(), "the first lease")
	storeRenewal()
	pollAfter(time.Second)
	pollAfter(lease.ReportInterval)
	pollAfter(time.Millisecond)
	require.False(t, isSent(), "a renewal at a node that was late before")
	pollAfter(lease.ReportInterval)
	require.True(t, isSent(), "a renewal from before the stall")
	pollAfter(stallRecoveryTime / 2)
	storeRenewal()
	require.True(t, isSent(), "a renewal that was committed in the stall")
	pollAfter(stallRecoveryTime)
	storeRenewal()
	require.False(t, isSent(), "a renewal after the recovery")
}
