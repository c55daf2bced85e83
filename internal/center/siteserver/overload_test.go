package siteserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestOverloadedNodeAnswersABacklogOnlyWithTheNextReport(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	site.exchangeReport()
	authtest.ReceiveValue(t, f.submissions)
	lateAt := clock.Now().Add(time.Hour) // The overload then outlasts the test.
	f.RecordLag(lateAt, lateAt.Add(-time.Second))

	site.sendMessage(&wire.Backlog{Readings: []wire.Reading{{BootID: 4, Sequence: 1}}})
	authtest.ReceiveValue(t, f.submissions).done(nil)
	f.SendProbe(9)
	require.EqualValues(t, 9, receiveMessage[*wire.Probe](site).Token)
	f.SendProbe(10)
	require.EqualValues(t, 10, receiveMessage[*wire.Probe](site).Token)
	require.Equal(t, []wire.SequenceRange{{BootID: 4, First: 1, Last: 1}}, site.exchangeReport().Saved)
}
