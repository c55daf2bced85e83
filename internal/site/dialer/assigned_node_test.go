package dialer

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

// openWatch is a WatchSocket that sends nothing.
type openWatch struct{ WatchSocket }

// listDialTimes runs the search of a site whose node has 12,000 sites for 20 s. Each attempt connects at once, and gets
// no answer. With hasNotice, the watcher reports the loss of that node at the start.
func listDialTimes(hasNotice bool) (dialTimes []time.Duration, first *Link) {
	network, start := &reportingNetwork{}, units.Instant(time.Hour)
	d := New(start, Config{SiteID: "north-0", NodeCount: 24, Site: &controller.Site{}, Network: network})
	d.previous.spareDelay = 30 * time.Second
	d.watch = watchState{ticket: "ticket", nodeIndex: 7, socket: openWatch{}}
	if hasNotice {
		d.HandleNotice(start, []byte("ticket"))
		d.HandleNotice(start, []byte("ticket"))
	}
	var previous *Link
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += 100 * time.Millisecond {
		now := controller.Time{Instant: start.Add(elapsed)}
		if d.continueSearch(now); network.link != previous {
			previous, dialTimes = network.link, append(dialTimes, elapsed)
			if d.HandleConnect(now, previous); first == nil {
				first = previous
			}
		}
	}
	return dialTimes, first
}

func TestSiteWaitsAtItsWatcherAfterTheLossOfItsNode(t *testing.T) {
	dialTimes, first := listDialTimes(true)
	require.Equal(t, 7, first.NodeIndex)
	require.InDelta(t, maxReturnTimeout, dialTimes[1], float64(DialInterval))
	dialTimes, _ = listDialTimes(false)
	require.Equal(t, DialInterval, dialTimes[1])
}

func TestWaitAtTheWatcherIsNoOutageOfTheLink(t *testing.T) {
	now := controller.Time{Instant: units.Instant(time.Hour)}
	d, network, watcher := startTakeover(now)
	now.Instant = now.Instant.Add(maxReturnTimeout)
	d.continueSearch(now)
	d.HandleConnect(now, network.link)
	require.NotEqual(t, d.previous.index, network.link.NodeIndex, "the site has returned to its lost node")
	require.Equal(t, []*Link{watcher, network.link}, d.attempts)
}

// startTakeover returns the Dialer of a site whose node has 12,000 sites and is lost, and its attempt at the watcher.
func startTakeover(now controller.Time) (*Dialer, *reportingNetwork, *Link) {
	network := &reportingNetwork{}
	d := New(now.Instant, Config{SiteID: "north-0", NodeCount: 24, Site: &controller.Site{}, Network: network})
	d.session, d.previous = &Link{connection: network}, previousNode{index: 30, spareDelay: 30 * time.Second}
	d.dialAssignedNode(now.Instant, 7)
	d.HandleConnect(now, network.link)
	d.HandleClose(now, d.session, io.EOF)
	return d, network, network.link
}

func TestSiteQueuesAtItsWatcherAgainWhileItsLeaseLasts(t *testing.T) {
	now := controller.Time{Instant: units.Instant(time.Hour)}
	d, network, attempt := startTakeover(now)
	for _, isRepeated := range []bool{true, true, false} {
		now.Instant = now.Instant.Add(8 * time.Second)
		d.HandleClose(now, attempt, io.EOF)
		require.Equal(t, isRepeated, network.link != attempt)
		attempt = network.link
		require.Equal(t, 7, attempt.NodeIndex)
		d.HandleConnect(now, attempt)
	}
}

func TestDialsAtALostZoneCauseNoBackoffWhileTheLeaseLasts(t *testing.T) {
	now := controller.Time{Instant: units.Instant(time.Hour)}
	d, network, _ := startTakeover(now)
	now.Instant = now.Instant.Add(maxReturnTimeout)
	for range maxFreeDialCount {
		previous := network.link
		d.continueSearch(now)
		require.NotSame(t, previous, network.link)
		require.Equal(t, now.Instant.Add(DialInterval), d.getNextAttemptTime())
		now.Instant = now.Instant.Add(DialInterval)
	}
	d.HandleConnect(now, network.link)
	require.Greater(t, d.getNextAttemptTime(), now.Instant.Add(5*time.Second))
}
