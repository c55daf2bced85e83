package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/siteconfig"
)

// natFixture is a site process that reaches a cluster through a mockNAT.
type natFixture struct {
	*fixture
	nat *mockNAT
	api *client.Client
}

func startBehindNAT(t *testing.T, blocksUDP bool) *natFixture {
	t.Parallel()
	f, api := newSunSpecFixture(t, nil)
	f.config.Sites[0].Battery = siteconfig.Battery{Capacity: 600_000, RatedPower: 300_000, InitialCharge: 400_000}
	f.config.BatteryStateFile, f.config.DisableSpare = "batteries", true
	nat := &mockNAT{blocksUDP: blocksUDP, mappings: map[string]net.Conn{}}
	t.Cleanup(nat.dropMappings)
	for index, address := range f.config.Nodes {
		f.config.Nodes[index] = nat.addNode(f, address)
	}
	f.startProcess()
	return &natFixture{f, nat, api}
}

// deliverOrder waits until the center shows that the battery has reached power.
func (f *natFixture) deliverOrder(power client.Watts) {
	f.t.Helper()
	_, err := f.api.PlaceOrder(f.t.Context(), client.OrderRequest{Power: power})
	require.NoError(f.t, err)
	f.waitUntil("the site reports the order's power", func() bool {
		site, err := f.api.GetSite(f.t.Context(), sunSpecSiteID)
		return err == nil && site.Reading != nil && site.Reading.Power == power
	})
}

// waitForDatagrams returns the counters once the node has sent several packets in a row, and the stream nothing.
func (f *natFixture) waitForDatagrams() (current natCounters) {
	f.t.Helper()
	atStreamUse := f.nat.getCounters()
	f.waitUntil("only datagrams are in use", func() bool {
		current = f.nat.getCounters()
		if current.streamByteCount != atStreamUse.streamByteCount {
			atStreamUse = current
		}
		return current.downlinkPacketCount >= atStreamUse.downlinkPacketCount+3
	})
	return current
}

func TestDatagramsSurviveNATTimeoutAndRebinding(t *testing.T) {
	f := startBehindNAT(t, false)
	f.deliverOrder(10_000)
	before := f.waitForDatagrams()
	time.Sleep(mappingTimeout + time.Second)
	f.deliverOrder(20_000)
	require.Equal(t, before.mappingCount, f.nat.getCounters().mappingCount, "reports must prolong the mapping")

	f.nat.dropMappings()
	f.waitForDatagrams()
	f.deliverOrder(30_000)
	after := f.waitForDatagrams()
	require.Equal(t, before.mappingCount+1, after.mappingCount)
	require.Equal(t, before.connectionCount, after.connectionCount, "the session must continue")
}

func TestSessionUsesTheStreamWhileUDPIsBlocked(t *testing.T) {
	f := startBehindNAT(t, true)
	f.deliverOrder(10_000)

	f.nat.accessState(func() { f.nat.blocksUDP = false })
	before := f.waitForDatagrams()

	f.nat.accessState(func() { f.nat.blocksUDP = true })
	f.deliverOrder(20_000)
	time.Sleep(3 * lease.ReportInterval) // A site without Receipts would reconnect in this time.
	f.deliverOrder(30_000)
	require.Equal(t, before.connectionCount, f.nat.getCounters().connectionCount, "the session must continue")
}

func TestRevocationEndsDatagrams(t *testing.T) {
	f := startBehindNAT(t, false)
	f.deliverOrder(10_000)
	f.waitForDatagrams()

	// The site does not learn of the revocation, so it keeps sending packets with the session's keys.
	f.nat.downlinkGate.Lock()
	defer f.nat.downlinkGate.Unlock()
	before := f.nat.getCounters()
	_, err := f.api.RevokeCertificate(t.Context(), sunSpecSiteID)
	require.NoError(t, err)
	f.waitUntil("the node sends its Refusal", func() bool {
		return f.nat.getCounters().streamByteCount > before.streamByteCount
	})
	sentCount := f.nat.getCounters().uplinkPacketCount
	f.waitUntil("the site sends a packet", func() bool { return f.nat.getCounters().uplinkPacketCount > sentCount })
	refused := f.nat.getCounters()
	time.Sleep(lease.ReportInterval + time.Second)
	after := f.nat.getCounters()
	require.Greater(t, after.uplinkPacketCount, refused.uplinkPacketCount)
	require.Equal(t, refused.downlinkPacketCount, after.downlinkPacketCount, "the node must not answer")
}
