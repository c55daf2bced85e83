package dialer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

// countDials returns the attempts in the third minute of a search. No node answers, and connects decides whether the
// attempt with the given number, after the given time, gets a TCP connection.
func countDials(nodeCount int, spareDelay time.Duration, connects func(int, time.Duration) bool) (lateCount int) {
	network, start := &reportingNetwork{}, units.Instant(time.Hour)
	d := New(start, Config{SiteID: "north-0", NodeCount: nodeCount, Site: &controller.Site{}, Network: network})
	d.previous.spareDelay = spareDelay
	for count, elapsed := 0, time.Duration(0); elapsed < 3*time.Minute; elapsed += 100 * time.Millisecond {
		now, previous := controller.Time{Instant: start.Add(elapsed)}, network.link
		if d.continueSearch(now); network.link == previous {
			continue
		}
		if count++; connects(count, elapsed) {
			d.HandleConnect(now, network.link)
		}
		if elapsed >= 2*time.Minute {
			lateCount++
		}
	}
	return lateCount
}

func TestSiteOfALargeFleetBacksOffWhileItsLinkWorks(t *testing.T) {
	isEven := func(count int, _ time.Duration) bool { return count%2 == 0 }
	require.LessOrEqual(t, countDials(24, 0, isEven), 6, "24 configured nodes")
	require.LessOrEqual(t, countDials(3, 30*time.Second, isEven), 7, "a previous node with 12,000 sites")
	require.GreaterOrEqual(t, countDials(7, 10*time.Second, isEven), 20, "a small fleet")
	isEarly := func(_ int, elapsed time.Duration) bool { return elapsed < 30*time.Second }
	require.GreaterOrEqual(t, countDials(24, 0, isEarly), 80, "the site's own link has failed")
}
