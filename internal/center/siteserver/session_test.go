package siteserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestOlderEnvelopeIsNotSent(t *testing.T) {
	f := startFixture(t)
	f.sendEnvelope(controlIndex, 5)
	require.EqualValues(t, 5, receiveMessage[*wire.Grant](f.control).Envelope.Version.Index)
	f.sendEnvelope(controlIndex, 4)
	f.SendProbe(9)
	require.EqualValues(t, 9, receiveMessage[*wire.Probe](f.control).Token)
}

func TestAnswersToGrantsAreExemptFromTheRateLimit(t *testing.T) {
	f := startFixture(t)
	f.control.exchangeReport()
	for index := range uint64(1000) {
		f.sendEnvelope(controlIndex, 2+index)
		f.control.stamp = receiveMessage[*wire.Grant](f.control).Stamp
		f.control.sendMessage(&f.control.newReport().Status)
		if index%50 == 49 {
			f.control.exchangeReport()
		}
	}
}

func TestReceiptConfirmsOnlySavedReadings(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	require.Empty(t, site.exchangeReport().Saved)
	require.Empty(t, site.exchangeReport().Saved)
	authtest.ReceiveValue(t, f.submissions).done(telemetry.ErrTimeout)
	authtest.ReceiveValue(t, f.submissions).done(nil)
	receipt := site.exchangeReport()
	require.Equal(t, []wire.SequenceRange{{BootID: 5, First: 1, Last: 1}}, receipt.Dropped)
	require.Equal(t, []wire.SequenceRange{{BootID: 5, First: 2, Last: 2}}, receipt.Saved)
}

func TestBacklogGetsCorrectedTimesAndFlags(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	site.sequence = 10
	site.exchangeReport()
	liveUnixMilli := authtest.ReceiveValue(t, f.submissions).readings[0].CorrectedUnixMilli
	require.Equal(t, f.ConvertToFleetTime(site.stamp).UnixMilli(), liveUnixMilli)

	site.sendMessage(&wire.Backlog{Readings: []wire.Reading{
		{
			BootID:        4,
			Sequence:      8,
			SiteUnixMilli: siteUnixMilli - 60_000,
			SampledAt:     siteInstant.Add(-time.Minute),
			Charge:        5000,
		},
		{BootID: 5, Sequence: 1, SiteUnixMilli: 1, SampledAt: siteInstant.Add(-20 * time.Second)},
	}})
	backlog := authtest.ReceiveValue(t, f.submissions)
	require.Equal(t, telemetry.Backlog, backlog.priority)
	require.Equal(t, liveUnixMilli-60_000, backlog.readings[0].CorrectedUnixMilli)
	require.Equal(t, wire.FlagChargeInvalid|wire.FlagMeterInvalid, backlog.readings[0].Flags)
	require.Equal(t, liveUnixMilli-20_000, backlog.readings[1].CorrectedUnixMilli)
	require.Zero(t, backlog.readings[1].Flags)
	backlog.done(nil)
	require.Equal(
		t,
		[]wire.SequenceRange{{BootID: 4, First: 8, Last: 8}, {BootID: 5, First: 1, Last: 1}},
		receiveMessage[*wire.Receipt](site).Saved,
	)
}

func TestBacklogFromBeforeAHostRestartHasAnEstimatedTime(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	site.exchangeReport()
	liveUnixMilli := authtest.ReceiveValue(t, f.submissions).readings[0].CorrectedUnixMilli

	site.sendMessage(&wire.Backlog{Readings: []wire.Reading{
		{BootID: 3, Sequence: 1, SiteUnixMilli: siteUnixMilli - 60_000, SampledAt: siteInstant.Add(time.Hour)},
		{BootID: 4, Sequence: 1, SiteUnixMilli: siteUnixMilli - 60_000, SampledAt: siteInstant.Add(-62 * time.Second)},
	}})
	readings := authtest.ReceiveValue(t, f.submissions).readings
	require.Len(t, readings, 2)
	for _, reading := range readings {
		require.Equal(t, liveUnixMilli-60_000, reading.CorrectedUnixMilli)
		require.Equal(t, wire.FlagTimeEstimated, reading.Flags)
	}
}

func TestNewerConnectionReplacesOlder(t *testing.T) {
	f := startFixture(t)
	older := f.control
	f.control = f.connectSite(controlIndex)
	older.requireRefusal("newer connection")
	f.requireControlIsServed()
}

func TestNodeWithoutQuorumRefusesSites(t *testing.T) {
	f := startFixture(t)
	f.SetServing(false)
	f.control.requireRefusal("no quorum")
	site := f.dialServer(f.issuer.IssueSite("subject"))
	site.sendMessage(newHello("subject"))
	site.requireRefusal("no quorum")
}

func TestSpareConnectionBecomesASession(t *testing.T) {
	t.Run("lost node", func(t *testing.T) { checkTakeover(t, func(f *fixture) { f.TakeOverSites(3) }) })
	t.Run("late node", func(t *testing.T) {
		checkTakeover(t, func(f *fixture) { f.RelieveNodes(clock.Now(), []units.NodeID{3}, 1) })
	})
}

func checkTakeover(t *testing.T, takeOver func(*fixture)) {
	f := startFixture(t)
	// The refusal of the replaced connection shows that the other one is registered.
	sites, messages := make(chan *testSite, 2), make(chan wire.Message, 2)
	for range 2 {
		site := f.dialServer(f.issuer.IssueSite("subject"))
		site.sendMessage(&wire.Spare{Primary: 3})
		go func() {
			message, _ := wire.ReadFrame(site)
			sites <- site
			messages <- message
		}()
	}
	require.IsType(t, &wire.Refusal{}, <-messages)
	<-sites
	takeOver(f)
	require.IsType(t, &wire.Takeover{}, <-messages)
	site := <-sites
	site.startSession("subject")
	site.exchangeReport()
	require.EqualValues(t, 400, authtest.ReceiveValue(t, f.records).Status.Held)
}

func TestHelloIsAnsweredWhenTheQuorumReturns(t *testing.T) {
	f := startFixture(t)
	f.SetServing(false)
	site := f.dialServer(f.issuer.IssueSite("subject"))
	site.sendMessage(newHello("subject"))
	f.control.requireRefusal("no quorum")
	time.Sleep(200 * time.Millisecond)
	f.SetServing(true)
	receiveMessage[*wire.Welcome](site)
}
