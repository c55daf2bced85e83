package feed

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const benchmarkSiteCount, benchmarkGatewayCount = 250_000, 18

func startLargeCluster(b *testing.B) *testCluster {
	c := startCluster(b, benchmarkSiteCount, benchmarkGatewayCount)
	for index, gateway := range c.gateways {
		gateway.connectSites(listSites(index, benchmarkGatewayCount, benchmarkSiteCount)...)
	}
	c.advanceTime(backupDelay)
	return c
}

// BenchmarkEntry measures one voter's time to publish an entry for all sites, and one gateway's time to take its part.
func BenchmarkEntry(b *testing.B) {
	for name, createCommand := range map[string]func(count int) *fleet.Command{
		"step":    func(count int) *fleet.Command { return createStep(benchmarkSiteCount, units.Watts(100_000+count)) },
		"renewal": func(count int) *fleet.Command { return createRenewals(benchmarkSiteCount, uint64(100_000+count)) },
	} {
		b.Run(name, func(b *testing.B) {
			c := startLargeCluster(b)
			voter := c.gateways[0].getVoter()
			var voterTime, gatewayTime time.Duration
			var byteCount, siteCount int
			for b.Loop() {
				index := voter.state.Version.Index + 1
				effect := voter.state.Apply(index, 1, createCommand(int(index)))
				startedAt := time.Now()
				voter.PublishEffect(c.now, voter.state, &effect)
				voterTime, byteCount = voterTime+time.Since(startedAt), byteCount+c.countPendingBytes()
				startedAt = time.Now()
				c.deliverMessages()
				gatewayTime += time.Since(startedAt) / time.Duration(len(voter.streams))
				for _, gateway := range c.gateways {
					siteCount, gateway.updated = siteCount+len(gateway.updated), gateway.updated[:0]
				}
			}
			b.ReportMetric(voterTime.Seconds()*1000/float64(b.N), "voter-ms")
			b.ReportMetric(gatewayTime.Seconds()*1000/float64(b.N), "gateway-ms")
			b.ReportMetric(float64(byteCount)/float64(siteCount), "B/site")
		})
	}
}

// BenchmarkChangeOfVoter measures the work of both sides when a gateway asks for all of its sites again.
func BenchmarkChangeOfVoter(b *testing.B) {
	c := startLargeCluster(b)
	gateway := c.gateways[0]
	c.gateways = c.gateways[:1]
	for b.Loop() {
		for _, voter := range c.voters {
			gateway.voters.markAvailable(voter.id, caughtUp, c.now)
		}
		gateway.HandleReset(gateway.backup.voter)
		gateway.HandleReset(gateway.current.voter)
		c.exchangeMessages()
	}
	gateway.requireCurrentEnvelope(0)
}
