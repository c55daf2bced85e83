package siteserver_test

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRemovalOfANodeEndsOnlyResumedSessions(t *testing.T) {
	f := startFixture(t)
	f.RunPlacementTick(false)
	tickets := f.issuer.IssueSite(siteIDs[subjectIndex]).NewTicketStore()
	connectSubject := func(expectsResumption bool) *testSite {
		site := &testSite{t: t, Conn: tls.Client(authtest.DialListener(t, f.listener), tickets.NewClientConfig())}
		site.startSession(siteIDs[subjectIndex])
		require.Equal(t, expectsResumption, site.ConnectionState().DidResume)
		return site
	}
	connectSubject(false)
	resumed := connectSubject(true)

	f.Balancer.SetVoters([]units.NodeID{1}, []units.NodeID{2})
	f.RunPlacementTick(false)
	require.Contains(t, receiveMessage[*wire.Refusal](resumed).Reason, "a removed node knows")
	connectSubject(false)
	connectSubject(true).exchangeReport()
	f.requireControlIsServed()
}
