package siteserver_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// connectMovableSite connects the subject. The control site's Hello is that of a controller that cannot move.
func (f *fixture) connectMovableSite() *testSite {
	site := f.dialServer(f.issuer.IssueSite("subject"))
	site.sendMessage(wire.NewHello("subject"))
	site.stamp = receiveMessage[*wire.Welcome](site).Stamp
	receiveMessage[*wire.Grant](site)
	return site
}

func TestMovedSiteIsNotReportedAsDisconnected(t *testing.T) {
	f := startFixture(t)
	site := f.connectMovableSite()
	site.exchangeReport()
	require.False(t, authtest.ReceiveValue(t, f.records).Disconnected)
	f.MoveSites(clock.Now(), []string{"other:1", "other:1"}, rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, "other:1", receiveMessage[*wire.Move](site).Address)
	site.sendMessage(&wire.CloseNotice{HasMoved: true})
	site.requireRefusal("moved")
	f.requireControlIsServed()
	require.Empty(t, f.records)
}

func TestNodeWithoutQuorumRefusesItsFewSitesDespiteTheirWatchers(t *testing.T) {
	f := startFixture(t)
	f.AssignWatchers(true, nil, nil) // The control site cannot move.
	site := f.connectMovableSite()
	for index, address := range []string{"first:1", "second:1"} {
		selectAddress := func(units.SiteIndex) string { return address }
		f.AssignWatchers(index > 0, selectAddress, func(units.SiteIndex) string { return "ticket" })
		require.Equal(t, &wire.Watch{Address: address, Ticket: "ticket"}, receiveMessage[*wire.Watch](site))
	}
	f.SetServing(false)
	site.requireRefusal("no quorum")
}
