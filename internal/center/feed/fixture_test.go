package feed

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	testClusterID  = lease.ClusterID(7)
	testVoterCount = 3
)

var caughtUp = replica.Status{Leader: 1, Term: 1, CaughtUp: true, HasQuorum: true}

type testVoter struct {
	*Publisher
	id    units.NodeID
	state *fleet.State
	// isCut drops the voter's messages in both directions, and isLagging keeps it from applying entries.
	isCut, isLagging bool
}

// testGateway implements Gateway.
type testGateway struct {
	*Subscriber
	cluster           *testCluster
	id                units.NodeID
	view              View
	updated, revoked  []units.SiteIndex
	confirmationCount int
	// sessions and spares hold the sites that are connected.
	sessions, spares map[units.SiteIndex]bool
}

type testMessage struct {
	from, to units.NodeID
	payload  []byte
}

type testCluster struct {
	t          testing.TB
	now        units.Instant
	membership replica.Membership
	log        []*fleet.Command
	voters     []*testVoter
	gateways   []*testGateway

	// mutex protects messages.
	mutex    sync.Mutex
	messages []testMessage
}

func formatSiteID(site units.SiteIndex) string { return fmt.Sprint("site-", site) }

// startCluster returns voters with siteCount leased sites, and gateways that hold none.
func startCluster(t testing.TB, siteCount, gatewayCount int) *testCluster {
	c := &testCluster{t: t, now: units.Instant(time.Hour), membership: replica.Membership{Index: 1}}
	for id := units.NodeID(1); id <= testVoterCount; id++ {
		voter := &testVoter{id: id, state: fleet.NewState()}
		voter.Publisher = NewPublisher(PublisherConfig{
			ClusterID: testClusterID, ReadState: func(read func(*fleet.State)) { read(voter.state) },
			Send: func(to units.NodeID, payload []byte) { c.sendMessage(id, to, payload) },
		})
		voter.SetStatus(caughtUp)
		c.voters, c.membership.Members = append(c.voters, voter), append(c.membership.Members, replica.Member{ID: id})
	}
	for index := range units.NodeID(gatewayCount) {
		gateway := &testGateway{
			cluster: c, id: testVoterCount + 1 + index,
			sessions: map[units.SiteIndex]bool{}, spares: map[units.SiteIndex]bool{},
		}
		gateway.Subscriber = NewSubscriber(gateway.id, c.membership.Members, gateway)
		c.gateways = append(c.gateways, gateway)
	}
	var definitions []fleet.SiteDefinition
	for site := range units.SiteIndex(siteCount) {
		definitions = append(definitions,
			fleet.SiteDefinition{ID: formatSiteID(site), Region: "north", Capacity: 500_000, RatedPower: 250_000})
	}
	c.commitChange(fleet.Change{AddSites: definitions})
	c.commitCommand(createRenewals(siteCount, 1))
	c.advanceTime(returnDelay + backupDelay + time.Second)
	return c
}

func createRenewals(siteCount int, sequence uint64) *fleet.Command {
	command := &fleet.Command{Kind: fleet.KindLease}
	for site := range units.SiteIndex(siteCount) {
		anchor := lease.Anchor{BootID: 1 << 60, Sequence: sequence}
		command.Renewals = append(command.Renewals, fleet.SiteValue[lease.Anchor]{Site: site, Value: anchor})
	}
	return command
}

// createStep returns a large step of all sites.
func createStep(siteCount int, power units.Watts) *fleet.Command {
	command := &fleet.Command{Kind: fleet.KindDispatch}
	for site := range units.SiteIndex(siteCount) {
		command.Setpoints = append(command.Setpoints, fleet.SiteValue[units.Watts]{Site: site, Value: power})
		command.Lapses = append(command.Lapses,
			fleet.SiteValue[fleet.LapseKind]{Site: site, Value: fleet.LapseUnlessConfirmed})
	}
	return command
}

func (c *testCluster) commitChange(change fleet.Change) {
	change.Key = fmt.Sprint(len(c.log))
	c.commitCommand(&fleet.Command{Requests: []fleet.Request{{Change: change}}})
}

// commitCommand applies command on the voters, and leaves their updates undelivered.
func (c *testCluster) commitCommand(command *fleet.Command) {
	command.ClusterVersion, c.log = fleet.SupportedVersion, append(c.log, command)
	for _, voter := range c.voters {
		for !voter.isLagging && int(voter.state.Version.Index) < len(c.log) {
			index := voter.state.Version.Index
			effect := voter.state.Apply(index+1, 1, c.log[index])
			for _, result := range effect.Results {
				require.Nil(c.t, result.Refusal)
			}
			voter.PublishEffect(c.now, voter.state, &effect)
		}
	}
}

func (c *testCluster) sendMessage(from, to units.NodeID, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.messages = append(c.messages, testMessage{from, to, payload})
}

// exchangeMessages flushes the gateways and delivers messages, until there are none.
func (c *testCluster) exchangeMessages() {
	for {
		for _, gateway := range c.gateways {
			gateway.Flush(c.now)
		}
		if len(c.messages) == 0 {
			return
		}
		c.deliverMessages()
	}
}

func (c *testCluster) deliverMessages() {
	messages := c.messages
	c.messages = nil
	for _, m := range messages {
		switch voter := c.voters[min(m.from, m.to)-1]; {
		case voter.isCut:
		case m.to == voter.id:
			require.NoError(c.t, voter.HandleRequest(c.now, m.from, m.payload, c.membership))
		default:
			require.NoError(c.t, c.gateways[m.to-testVoterCount-1].HandleUpdate(c.now, m.from, m.payload))
		}
	}
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; {
		c.now = c.now.Add(replica.HeartbeatInterval)
		c.exchangeMessages()
	}
}

func (c *testCluster) countPendingBytes() (byteCount int) {
	for _, m := range c.messages {
		byteCount += len(m.payload)
	}
	return byteCount
}

func (g *testGateway) getVoter() *testVoter { return g.cluster.voters[g.current.voter-1] }

func (g *testGateway) getBackupVoter() *testVoter { return g.cluster.voters[g.backup.voter-1] }

// connectSites opens sessions, and requires that their admission takes one round trip.
func (g *testGateway) connectSites(sites ...units.SiteIndex) {
	for _, site := range sites {
		g.Sites.FindAccess(formatSiteID(site))
	}
	g.Flush(g.cluster.now)
	g.cluster.deliverMessages()
	g.cluster.deliverMessages()
	for _, site := range sites {
		_, lookup := g.Sites.FindAccess(formatSiteID(site))
		require.Equal(g.cluster.t, LookupFound, lookup)
		g.sessions[site] = true
	}
}

func (g *testGateway) requireCurrentEnvelope(site units.SiteIndex) {
	g.cluster.t.Helper()
	newest := slices.IndexFunc(g.cluster.voters, func(voter *testVoter) bool { return !voter.isLagging })
	expected, _ := g.cluster.voters[newest].state.GetEnvelope(testClusterID, site)
	actual, exists := g.Sites.GetEnvelope(site)
	require.True(g.cluster.t, exists, "the gateway has an envelope")
	require.Equal(g.cluster.t, fmt.Sprintf("%+v", expected), fmt.Sprintf("%+v", actual), "the gateway's envelope")
}

func (g *testGateway) SendRequest(to units.NodeID, payload []byte) {
	g.cluster.sendMessage(g.id, to, payload)
}

func (*testGateway) RequestFlush()       {}
func (g *testGateway) ConfirmSteps()     { g.confirmationCount++ }
func (*testGateway) RetryAdmissions()    {}
func (*testGateway) SetKeepsFloors(bool) {}
func (g *testGateway) SetView(view View) { g.view = view }

func (g *testGateway) DeliverChanges(updated, revoked []units.SiteIndex) {
	g.updated, g.revoked = append(g.updated, updated...), append(g.revoked, revoked...)
}

func (g *testGateway) GetConnections(site units.SiteIndex) (hasSession, hasSpare bool) {
	return g.sessions[site], g.spares[site]
}
