package siteserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const downlinkDelay = 3 * time.Second

// exchangeTimedReport receives stamp and samples a reading now. The site's clock is the host's.
func (s *testSite) exchangeTimedReport(stamp units.Instant) (wire.Reading, *wire.Receipt) {
	report, now := s.newReport(), clock.Now()
	report.Status.Echo = lease.Echo{Stamp: stamp, ReceivedAt: now}
	report.Status.SampledAt, report.Reading.SampledAt = now, now
	s.sendMessage(report)
	return report.Reading, receiveMessage[*wire.Receipt](s)
}

// requireDatedSubmission requires that the next submission is dated no later than its sample, and not much earlier.
func (f *fixture) requireDatedSubmission() (sequence uint64) {
	reading := authtest.ReceiveValue(f.t, f.submissions).readings[0]
	datingError := f.ConvertToFleetTime(reading.SampledAt).Sub(time.UnixMilli(reading.CorrectedUnixMilli))
	require.GreaterOrEqual(f.t, datingError, time.Duration(0))
	require.Less(f.t, datingError, downlinkDelay/2)
	return reading.Sequence
}

func TestDelayedWelcomeDoesNotDateReadingEarly(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	time.Sleep(downlinkDelay)
	first, receipt := site.exchangeTimedReport(site.stamp)
	second, _ := site.exchangeTimedReport(receipt.Stamp)
	require.Equal(t, second.Sequence, f.requireDatedSubmission())
	require.Equal(t, wire.AppendRanges(nil, []wire.Reading{first}), receipt.Dropped)
	site.sendMessage(&wire.Backlog{Readings: []wire.Reading{first}})
	require.Equal(t, first.Sequence, f.requireDatedSubmission())
}

func TestStatusAfterDelayedWelcomeIsUndatedUntilTheNextRoundTrip(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	time.Sleep(downlinkDelay)
	_, receipt := site.exchangeTimedReport(site.stamp)
	require.True(t, authtest.ReceiveValue(t, f.records).IsUndated)
	site.exchangeTimedReport(receipt.Stamp)
	record := authtest.ReceiveValue(t, f.records)
	require.False(t, record.IsUndated)
	require.Less(t, record.Status.SampledAt.Sub(record.SampledAt), downlinkDelay/2)
}

func TestDelayedReceiptDoesNotDateReadingEarly(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	_, receipt := site.exchangeTimedReport(site.stamp)
	f.requireDatedSubmission()
	time.Sleep(downlinkDelay)
	site.exchangeTimedReport(receipt.Stamp)
	f.requireDatedSubmission()
}

func TestBrieflySlowLinkDoesNotDateReadingsEarly(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	for range 6 {
		time.Sleep(downlinkDelay / 2)
		_, receipt := site.exchangeTimedReport(site.stamp)
		site.stamp = receipt.Stamp
	}
	prompt, _ := site.exchangeTimedReport(site.stamp)
	require.Equal(t, prompt.Sequence, f.requireDatedSubmission())
}
