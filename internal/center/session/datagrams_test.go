package session

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// countAcceptedProbes sends up to 1,000 packets without a message, one in each interval.
func countAcceptedProbes(interval time.Duration) (acceptedCount int) {
	secret, now := &datagram.Secret{1}, units.Instant(time.Hour)
	s := NewTable(Config{}).OpenSession(now, "clinic", auth.SiteKey{}, secret, nil)
	s.channel = datagram.NewChannel(secret, 1, false, initialRoundTrip)
	site := datagram.NewChannel(secret, 1, true, initialRoundTrip)
	for ; acceptedCount < 1000; acceptedCount++ {
		site.Probe()
		packet, _ := site.Flush(0, false)
		if _, err := s.HandleDatagram(now.Add(time.Duration(acceptedCount)*interval), packet); err != nil {
			break
		}
	}
	return acceptedCount
}

func TestPacketsWithoutMessageAreRateLimited(t *testing.T) {
	require.Equal(t, emptyPacketBurst, countAcceptedProbes(0))
	require.Equal(t, 1000, countAcceptedProbes(20*time.Millisecond))
}

func TestCopiesFollowTheLossOfMostSites(t *testing.T) {
	envelope := &lease.Envelope{Setpoint: 100_000, Power: lease.PowerRange{Max: 200_000}}
	for _, test := range []struct{ siteCount, lossySiteCount, expectedCopyCount int }{
		{0, 0, 0}, {2, 1, 0}, {100, 1, 0}, {1, 1, maxCopyCount}, {100, 100, maxCopyCount},
	} {
		var loss lossEstimate
		for site := range test.siteCount {
			loss.addPacket(units.SiteIndex(site), 0)
		}
		for range 2000 {
			for site := range test.lossySiteCount {
				loss.addPacket(units.SiteIndex(site), maxLossRun)
			}
		}
		var f fanOut
		f.addStep(nil, envelope.Setpoint, envelope)
		f.planCopies(loss.selectMedian())
		require.Equal(t, test.expectedCopyCount, f.groups[f.classes[0]].copyCount, "%+v", test)
	}
}

// In each row 4,000 lognormal sites step by their rated power, to powerFraction of it.
func TestCopiesKeepTheLostPowerWithinTolerance(t *testing.T) {
	for _, test := range []struct{ loss, sigma, powerFraction, maxCopiesPerSite float64 }{
		{0.02, 0.5, 1, 1}, {0.02, 2, 1, 0.3}, {0.05, 2, 1, 0.5}, {0.05, 0.5, 0, 3}, {0.05, 2, 0, 2},
		{0.002, 0.5, 1, 0},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var f fanOut
		steps := make([]units.Watts, 4000)
		for index := range steps {
			steps[index] = units.Watts(100_000 * math.Exp(test.sigma*random.NormFloat64()))
			f.addStep(nil, steps[index], &lease.Envelope{
				Setpoint: units.Watts(test.powerFraction) * steps[index], Power: lease.PowerRange{Max: steps[index]},
			})
		}
		f.planCopies(lossSums{packetCount: 1, lostCount: test.loss, runCount: test.loss * (1 - test.loss)})
		copyCount, lostPowers := 0, make([]units.Watts, 1000)
		for _, step := range steps {
			count := f.groups[classifyStep(step)].copyCount
			copyCount += count
			probability := math.Pow(test.loss, float64(count+1))
			for trial := range lostPowers {
				if random.Float64() < probability {
					lostPowers[trial] += step
				}
			}
		}
		slices.Sort(lostPowers)
		require.Less(t, lostPowers[994], max(f.power/100, f.ratedPower/2000), "%+v", test)
		require.LessOrEqual(t, float64(copyCount)/float64(len(steps)), test.maxCopiesPerSite, "%+v", test)
	}
}
