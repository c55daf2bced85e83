package session

import (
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
		require.Equal(t, test.expectedCopyCount, loss.countCopies(0, envelope), "%+v", test)
	}
}
