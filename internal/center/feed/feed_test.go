package feed

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

func listSites(first, step, end int) (sites []units.SiteIndex) {
	for site := first; site < end; site += step {
		sites = append(sites, units.SiteIndex(site))
	}
	return sites
}

func TestGatewayGetsCompactChangesOfOnlyItsOwnSites(t *testing.T) {
	const siteCount, maxBytesPerSite = 3 * maxChangeCount, 6
	c := startCluster(t, siteCount, 1)
	gateway, held := c.gateways[0], listSites(0, 2, siteCount)
	gateway.connectSites(held...)
	commands := []*fleet.Command{
		createStep(siteCount, 200_000),
		createRenewals(siteCount, 90_000),
		createStep(siteCount, -9),
	}
	for _, command := range commands {
		gateway.updated = nil
		c.commitCommand(command)
		require.Less(t, c.countPendingBytes(), maxBytesPerSite*len(held))
		c.exchangeMessages()
		require.Equal(t, held, gateway.updated)
		gateway.requireCurrentEnvelope(held[0])
		gateway.requireCurrentEnvelope(held[len(held)-1])
	}
}

// changeEachField calls check once for each leaf of value, while only that leaf is changed.
func changeEachField(value reflect.Value, name string, check func(name string)) {
	if value.Kind() == reflect.Struct {
		for index := range value.NumField() {
			changeEachField(value.Field(index), name+"."+value.Type().Field(index).Name, check)
		}
		return
	}
	if value.Kind() == reflect.Array {
		for index := range value.Len() {
			changeEachField(value.Index(index), fmt.Sprintf("%s[%d]", name, index), check)
		}
		return
	}
	original := reflect.ValueOf(value.Interface())
	switch {
	case value.CanInt():
		value.SetInt(value.Int() + int64(time.Millisecond))
	case value.CanUint():
		value.SetUint(value.Uint() + 1)
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	default:
		value.Set(reflect.ValueOf(lease.PowerChanges{{Offset: time.Second, Power: 5}}))
	}
	check(name)
	value.Set(original)
}

func TestChangeOfAnyEnvelopeFieldReachesTheGateway(t *testing.T) {
	changes := lease.PowerChanges{{Offset: time.Minute, Power: 1}}
	previous := lease.Envelope{Changes: changes, Meter: lease.MeterLimits{
		Import: lease.MeterLimit{IsSet: true}, Export: lease.MeterLimit{IsSet: true},
		Demand: lease.MeterLimit{IsSet: true}, FallbackDemand: lease.MeterLimit{IsSet: true},
	}}
	next := previous
	changeEachField(reflect.ValueOf(&next).Elem(), "Envelope", func(name string) {
		if fields, isComplete := compareEnvelopes(&previous, &next); isComplete {
			actual := previous
			encoded := codec.Append(nil, func(c *codec.Codec) { codeFields(c, fields, &next, next.Version) })
			require.NoError(t, codec.Decode(encoded, func(c *codec.Codec) { codeFields(c, 0, &actual, next.Version) }))
			require.Equal(t, fmt.Sprint(next), fmt.Sprint(actual), name)
		}
	})
	require.EqualValues(t, 1, changes[0].Power, "an earlier envelope was modified")
}

func TestLostOrRepeatedUpdateLeavesNoWrongEnvelope(t *testing.T) {
	c := startCluster(t, 2, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0)
	c.commitCommand(createStep(2, 100))
	c.messages = slices.Repeat(c.messages, 2)
	c.exchangeMessages()
	gateway.requireCurrentEnvelope(0)

	c.commitCommand(createStep(2, 200))
	c.messages = nil
	c.commitCommand(createRenewals(2, 2))
	c.exchangeMessages()
	gateway.requireCurrentEnvelope(0)
}

func TestLostRequestIsRepeated(t *testing.T) {
	c := startCluster(t, 1, 1)
	gateway := c.gateways[0]
	gateway.Sites.FindAccess(formatSiteID(0))
	gateway.Flush(c.now)
	c.messages = nil
	c.advanceTime(replica.HeartbeatInterval)
	gateway.requireCurrentEnvelope(0)
}

func TestRevocationReachesSessionsAndSpares(t *testing.T) {
	c := startCluster(t, 3, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0, 1, 2)
	gateway.sessions[1], gateway.spares[1] = false, true
	c.advanceTime(3 * sweepInterval)
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(0)})
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(1)})
	c.deliverMessages()
	require.Equal(t, []units.SiteIndex{0, 1}, gateway.revoked, "revoked sites")
}

func TestChangeOfVoterMissesNothing(t *testing.T) {
	c := startCluster(t, 2, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0, 1)
	first := gateway.getVoter()
	first.isCut = true
	c.commitCommand(createStep(2, 100))
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(1)})
	c.advanceTime(replica.LeaderTimeout + replica.HeartbeatInterval)
	gateway.requireCurrentEnvelope(0)
	require.Equal(t, []units.SiteIndex{1}, gateway.revoked, "revoked sites")
	require.True(t, gateway.view.Status.CaughtUp)

	first.isCut = false
	c.advanceTime(returnDelay + time.Second)
	require.Same(t, first, gateway.getVoter())
}

func TestLaggingVoterCannotReadmitRevokedKey(t *testing.T) {
	c := startCluster(t, 1, 1)
	gateway := c.gateways[0]
	first := gateway.getVoter()
	for _, voter := range c.voters {
		voter.isLagging = voter != first
	}
	gateway.connectSites(0)
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(0)})
	c.exchangeMessages()
	first.isCut, gateway.getBackupVoter().isCut = true, true
	c.advanceTime(2 * replica.QuorumTimeout)
	_, lookup := gateway.Sites.FindAccess(formatSiteID(0))
	require.Equal(t, LookupPending, lookup, "lookup at a lagging voter")
	require.False(t, gateway.view.Status.CaughtUp)

	for _, voter := range c.voters {
		voter.isLagging = false
	}
	c.commitCommand(&fleet.Command{})
	c.advanceTime(replica.HeartbeatInterval)
	access, lookup := gateway.Sites.FindAccess(formatSiteID(0))
	require.Equal(t, LookupFound, lookup)
	require.True(t, access.Key.IsRevoked)
}

func TestGatewayFollowsNoVoterThatHasNotCaughtUp(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, voter := range c.voters {
		voter.SetStatus(replica.Status{Term: 1})
	}
	c.advanceTime(replica.QuorumTimeout + replica.HeartbeatInterval)
	require.Equal(t, replica.Status{Term: 1}, c.gateways[0].view.Status, "status without a quorum")
	c.voters[0].SetStatus(caughtUp)
	c.advanceTime(replica.HeartbeatInterval)
	require.Equal(t, caughtUp, c.gateways[0].view.Status)
}

func TestGatewayLeavesVoterThatMissesAnElection(t *testing.T) {
	c := startCluster(t, 1, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0)
	deposed := gateway.getVoter()
	deposed.isLagging = true
	for _, voter := range c.voters {
		if voter != deposed {
			voter.SetStatus(
				replica.Status{Leader: deposed.id%testVoterCount + 1, Term: 2, CaughtUp: true, HasQuorum: true},
			)
		}
	}
	c.commitCommand(createStep(1, 100))
	c.advanceTime(replica.HeartbeatInterval + termDelay)
	gateway.requireCurrentEnvelope(0)
}

func TestSnapshotOnTheVoterLeavesNoGap(t *testing.T) {
	c := startCluster(t, 1, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0)
	voter := gateway.getVoter()
	voter.isLagging = true
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(0)})
	voter.state = c.voters[voter.id%testVoterCount].state
	voter.RestoreState(voter.state)
	c.exchangeMessages()
	require.Equal(t, []units.SiteIndex{0}, gateway.revoked, "revoked sites")
}

func TestSitesThatLeftCostNothing(t *testing.T) {
	c := startCluster(t, 2, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0, 1)
	gateway.sessions, gateway.spares[1] = nil, true
	c.advanceTime(4 * sweepInterval)
	c.commitCommand(createStep(2, 100))
	require.Len(t, gateway.Sites.sites, 1)
	c.deliverMessages()
	require.Nil(t, gateway.getVoter().watches[0].watch)

	_, exists := gateway.Sites.GetEnvelope(1) // The spare connection becomes the session.
	require.False(t, exists)
	c.exchangeMessages()
	gateway.requireCurrentEnvelope(1)
}

func TestSiteIsAdmittedOnceItIsRegistered(t *testing.T) {
	c := startCluster(t, 1, 1)
	gateway, siteID := c.gateways[0], formatSiteID(1)
	gateway.Sites.FindAccess(siteID)
	c.exchangeMessages()
	_, lookup := gateway.Sites.FindAccess(siteID)
	require.Equal(t, LookupNotRegistered, lookup)
	c.commitChange(
		fleet.Change{AddSites: []fleet.SiteDefinition{{ID: siteID, Region: "north", Capacity: 9, RatedPower: 9}}},
	)
	gateway.connectSites(1)
}

func TestGatewayLearnsTokensAndMembership(t *testing.T) {
	c := startCluster(t, 1, 1)
	token := credential.Token{Name: "dispatcher", Role: credential.RoleOperator, SHA256: "00"}
	c.commitChange(fleet.Change{Tokens: &credential.TokenUpdate{Create: &token}})
	c.membership = replica.Membership{Index: 9, Members: c.membership.Members[:2], Removed: []units.NodeID{3}}
	c.advanceTime(replica.HeartbeatInterval)
	require.Equal(t, Settings{Membership: c.membership, Tokens: credential.Tokens{token}}, c.gateways[0].view.Settings)
}

func TestGatewayLeavesSilentVoterAsSoonAsAnotherHasANewLeader(t *testing.T) {
	now, self := units.Instant(time.Hour), units.NodeID(3)
	selector := voterSelector{self: self}
	selector.setMembers([]replica.Member{{ID: 1}, {ID: 2}})
	selector.markAvailable(2, replica.Status{Leader: 2, Term: 1}, now)
	selector.markAvailable(1, replica.Status{Leader: 1, Term: 2}, now)
	require.EqualValues(t, 2, selector.selectVoter(now, 2), "it may yet learn of that leader")
	selector.markUnavailable(1)
	now = now.Add(termDelay)
	selector.markAvailable(1, replica.Status{Leader: 1, Term: 2}, now)
	require.EqualValues(t, 1, selector.selectVoter(now, 2))
}

func TestGatewaysSpreadOverTheAvailableFollowers(t *testing.T) {
	c := startCluster(t, 1, 12)
	countGateways := func() []int {
		counts := make([]int, testVoterCount)
		for _, gateway := range c.gateways {
			counts[gateway.current.voter-1]++
		}
		return counts
	}
	require.Equal(t, []int{0, 6, 6}, countGateways())

	for _, voter := range c.voters {
		voter.SetStatus(replica.Status{Leader: 2, Term: 2, CaughtUp: true, HasQuorum: true})
	}
	c.advanceTime(time.Second)
	require.Equal(t, []int{0, 6, 6}, countGateways(), "no gateway moves in a failover")
	c.advanceTime(returnDelay)
	require.Equal(t, []int{6, 0, 6}, countGateways())
	c.advanceTime(backupDelay)
	for _, gateway := range c.gateways {
		require.EqualValues(t, 2, gateway.backup.voter, "the leader is the backup")
	}
	for index, expected := range []int{6, 12, 6} {
		require.Len(t, c.voters[index].streams, expected, "streams of voter %d", index+1)
	}

	c.voters[0].SetStatus(replica.Status{})
	c.exchangeMessages()
	require.Equal(t, []int{0, 0, 12}, countGateways())
	c.voters[2].SetStatus(replica.Status{})
	c.exchangeMessages()
	require.Equal(t, []int{0, 12, 0}, countGateways())
}

func TestGatewayLeavesSlowVoterUnlessNoOtherIsAvailable(t *testing.T) {
	c := startCluster(t, 1, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0)
	slow := gateway.getVoter()
	gateway.AvoidVoter(c.now, slow.id)
	c.advanceTime(2 * replica.HeartbeatInterval)
	require.NotEqual(t, slow.id, gateway.getVoter().id)
	for _, voter := range c.voters {
		if voter != slow {
			voter.SetStatus(replica.Status{})
		}
	}
	c.commitCommand(createStep(1, 100))
	c.advanceTime(2 * replica.HeartbeatInterval)
	require.Equal(t, slow.id, gateway.getVoter().id)
	gateway.requireCurrentEnvelope(0)
}

func FuzzMessages(f *testing.F) {
	seed := startCluster(f, 2, 1)
	seed.gateways[0].Sites.FindAccess(formatSiteID(0))
	seed.gateways[0].Flush(seed.now)
	f.Add(seed.messages[0].payload)
	seed.deliverMessages()
	seed.commitCommand(createStep(2, 100))
	for _, m := range seed.messages {
		f.Add(m.payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := startCluster(t, 2, 1)
		gateway := c.gateways[0]
		gateway.connectSites(0)
		voter := gateway.getVoter()
		_ = voter.HandleRequest(c.now, gateway.id, payload, c.membership)
		_ = gateway.HandleUpdate(c.now, voter.id, payload)
		if envelope, exists := gateway.Sites.GetEnvelope(0); exists {
			require.LessOrEqual(t, len(envelope.Changes), lease.MaxChangeCount)
		}
	})
}
