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
	network, now := &reportingNetwork{}, controller.Time{Instant: units.Instant(time.Hour)}
	d := New(now.Instant, Config{SiteID: "north-0", NodeCount: 24, Site: &controller.Site{}, Network: network})
	d.session, d.previous = &Link{connection: network}, previousNode{index: 30, spareDelay: 30 * time.Second}
	d.dialAssignedNode(now.Instant, 7)
	watcher := network.link
	d.HandleConnect(now, watcher)
	d.HandleClose(now, d.session, io.EOF)

	now.Instant = now.Instant.Add(maxReturnTimeout)
	d.continueSearch(now)
	d.HandleConnect(now, network.link)
	require.NotEqual(t, d.previous.index, network.link.NodeIndex, "the site has returned to its lost node")
	require.Equal(t, []*Link{watcher, network.link}, d.attempts)
}
