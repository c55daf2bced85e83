package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// startWithBackup returns a gateway that has all of siteCount sites from both of its voters.
func startWithBackup(t *testing.T, siteCount int) (*testCluster, *testGateway) {
	c := startCluster(t, siteCount, 1)
	c.gateways[0].connectSites(listSites(0, 1, siteCount)...)
	c.advanceTime(backupDelay)
	c.gateways[0].updated = nil
	return c, c.gateways[0]
}

func TestStallOfEitherVoterDelaysNoEnvelope(t *testing.T) {
	c, gateway := startWithBackup(t, 2*maxInterestCount+1)
	for round, stalled := range []*testVoter{gateway.getVoter(), gateway.getBackupVoter(), gateway.getVoter()} {
		stalled.isLagging, gateway.updated = true, nil
		c.commitCommand(createStep(2*maxInterestCount+1, units.Watts(100+round)))
		c.deliverMessages()
		require.Len(t, gateway.updated, 2*maxInterestCount+1)
		require.EqualValues(t, len(c.log), gateway.view.Version.Index)
		gateway.requireCurrentEnvelope(2 * maxInterestCount)

		stalled.isLagging, gateway.updated = false, nil
		c.commitCommand(&fleet.Command{})
		c.deliverMessages()
		require.Empty(t, gateway.updated, "sites that the second copy has updated")
		gateway.requireCurrentEnvelope(2 * maxInterestCount)
	}
}

func TestChangeOfVoterInterruptsNoDelivery(t *testing.T) {
	c, gateway := startWithBackup(t, 1)
	for range 2 * testVoterCount {
		previous := gateway.getVoter()
		previous.isCut = true
		gateway.HandleReset(previous.id)
		gateway.Flush(c.now)
		gateway.requireCurrentEnvelope(0)
		c.commitCommand(createStep(1, units.Watts(len(c.log))))
		c.deliverMessages()
		gateway.requireCurrentEnvelope(0)
		previous.isCut = false
		for range 3 * returnDelay / replica.HeartbeatInterval {
			c.now = c.now.Add(replica.HeartbeatInterval)
			gateway.Flush(c.now)
			gateway.requireCurrentEnvelope(0)
			c.exchangeMessages()
		}
	}
}

func TestOwnStallEndsNoSubscription(t *testing.T) {
	c, gateway := startWithBackup(t, 1)
	expected := gateway.lastSubscription
	c.commitCommand(createStep(1, 100))
	c.now = c.now.Add(replica.LeaderTimeout + 2*replica.HeartbeatInterval)
	c.exchangeMessages()
	gateway.requireCurrentEnvelope(0)
	require.Equal(t, expected, gateway.lastSubscription, "the number of the newest subscription")
}

func TestLaggingBackupCannotReadmitRevokedKey(t *testing.T) {
	c, gateway := startWithBackup(t, 1)
	backup := gateway.getBackupVoter()
	backup.isLagging, gateway.sessions = true, nil
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(0)})
	c.advanceTime(3 * sweepInterval)
	require.Empty(t, gateway.Sites.byID, "sites without a connection")

	gateway.getVoter().isCut = true
	gateway.Sites.FindAccess(formatSiteID(0))
	c.advanceTime(2 * replica.HeartbeatInterval)
	_, lookup := gateway.Sites.FindAccess(formatSiteID(0))
	require.Equal(t, LookupPending, lookup, "lookup at a lagging voter")

	backup.isLagging = false
	c.commitCommand(&fleet.Command{})
	c.advanceTime(replica.HeartbeatInterval)
	access, lookup := gateway.Sites.FindAccess(formatSiteID(0))
	require.Equal(t, LookupFound, lookup)
	require.True(t, access.Key.IsRevoked)
}

func TestRevocationIsDeliveredOnceByTheFirstVoter(t *testing.T) {
	c, gateway := startWithBackup(t, 1)
	gateway.getVoter().isLagging = true
	c.commitChange(fleet.Change{RevokeCertificate: formatSiteID(0)})
	c.deliverMessages()
	require.Equal(t, []units.SiteIndex{0}, gateway.revoked)
	gateway.getVoter().isLagging = false
	c.commitCommand(&fleet.Command{})
	c.deliverMessages()
	require.Equal(t, []units.SiteIndex{0}, gateway.revoked)
}

func TestLaggingVoterDoesNotClearKeepsFloors(t *testing.T) {
	c, gateway := startWithBackup(t, 1)
	gateway.getVoter().isLagging = true
	gateway.getBackupVoter().SetKeepsFloors(true)
	c.commitCommand(createStep(1, 100))
	c.deliverMessages()
	gateway.getVoter().SetStatus(caughtUp)
	c.deliverMessages()
	require.True(t, gateway.view.KeepsFloors)
}

func TestRandomLagsAndCutsLeaveOnlyCommittedEnvelopesInOrder(t *testing.T) {
	const siteCount, stepCount = 4, 3000
	for seed := range uint64(20) {
		c, gateway := startWithBackup(t, siteCount)
		random, reference := rand.New(rand.NewPCG(seed, 0)), fleet.NewState()
		committed, newest := map[string]bool{}, [siteCount]lease.Version{}
		for step := range stepCount {
			voter, site := c.voters[random.IntN(testVoterCount)], units.SiteIndex(random.IntN(siteCount))
			switch random.IntN(8) {
			case 0:
				voter.isLagging = random.IntN(3) == 0
			case 1:
				voter.isCut = random.IntN(20) == 0
			case 2:
				gateway.sessions[site], gateway.spares[site] = random.IntN(2) == 0, random.IntN(2) == 0
				gateway.Sites.FindAccess(formatSiteID(site))
			case 3:
				c.commitCommand(createStep(int(site)+1, units.Watts(step)))
			case 4:
				c.commitCommand(createRenewals(int(site)+1, uint64(step+2)))
			case 5:
				c.now = c.now.Add(returnDelay / 25)
				gateway.Flush(c.now)
				c.deliverMessages()
			default:
				c.deliverMessages()
			}
			for index := reference.Version.Index; int(index) < len(c.log); index++ {
				for _, updated := range reference.Apply(index+1, 1, c.log[index]).Updated {
					envelope, _ := reference.GetEnvelope(testClusterID, updated)
					committed[fmt.Sprint(updated, envelope)] = true
				}
			}
			if held := gateway.Sites.byIndex[site]; held == nil {
				newest[site] = lease.Version{}
			} else if envelope := held.getEnvelope(); hasEnvelope(envelope) {
				require.True(t, committed[fmt.Sprint(site, *envelope)], "seed %d, step %d: %+v", seed, step, envelope)
				require.False(t, envelope.Version.Before(newest[site]), "seed %d, step %d", seed, step)
				newest[site] = envelope.Version
			}
		}
		for _, voter := range c.voters {
			voter.isCut, voter.isLagging = false, false
		}
		c.commitCommand(&fleet.Command{})
		c.advanceTime(2 * replica.LeaderTimeout)
		gateway.connectSites(listSites(0, 1, siteCount)...)
		for site := range units.SiteIndex(siteCount) {
			gateway.Sites.GetEnvelope(site) // It raises the level of a spare connection.
			c.exchangeMessages()
			gateway.requireCurrentEnvelope(site)
		}
	}
}
