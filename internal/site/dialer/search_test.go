package dialer

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

// silentNode is a Network and its only Connection. It never answers.
type silentNode struct {
	Network
	Connection
	link        *Link
	abortReason error
}

func (n *silentNode) Dial(link *Link) Connection {
	n.link = link
	return n
}

func (n *silentNode) Abort(reason error) { n.abortReason = reason }

func (*silentNode) WriteFrames([]byte) {}

func (*silentNode) ReportFailure(int, error) {}

func TestAttemptWithoutWelcomeIsAbortedAfterTheTimeout(t *testing.T) {
	node, start := &silentNode{}, controller.Time{Instant: units.Instant(time.Hour)}
	d := New(start.Instant, Config{SiteID: "north-0", NodeCount: 1, Site: &controller.Site{}, Network: node})
	d.continueSearch(start)
	d.HandleConnect(start, node.link)
	d.HandleHandshake(start, node.link)
	d.continueSearch(controller.Time{Instant: start.Instant.Add(10*time.Second - 1)})
	require.NoError(t, node.abortReason)
	d.continueSearch(controller.Time{Instant: start.Instant.Add(10 * time.Second)})
	require.ErrorIs(t, node.abortReason, errHandshakeTimeout)
}

// listRefusalDelays lets the nodes refuse every attempt after answerDelay, and returns the delay before each next one.
func listRefusalDelays(nodeCount int, answerDelay time.Duration, hasHandshake bool) (delays []time.Duration) {
	node, now := &silentNode{}, controller.Time{Instant: units.Instant(time.Hour)}
	d := New(now.Instant, Config{SiteID: "north-0", NodeCount: nodeCount, Site: &controller.Site{}, Network: node})
	for range 30 {
		d.continueSearch(now)
		d.HandleConnect(now, node.link)
		if hasHandshake {
			d.HandleHandshake(now, node.link)
		}
		now.Instant = now.Instant.Add(answerDelay)
		d.HandleClose(now, node.link, io.EOF)
		nextAt := max(d.getNextAttemptTime(), now.Instant)
		delays, now.Instant = append(delays, nextAt.Sub(now.Instant)), nextAt
	}
	return delays
}

func TestSiteBacksOffOnlyFromRejections(t *testing.T) {
	// Beyond maxVoterCount nodes, the attempts after a slow or missing answer are spaced out as well.
	for nodeCount, maxInterval := range map[int]time.Duration{3: 0, 7: 0, 18: 13750 * time.Millisecond} {
		delays := listRefusalDelays(nodeCount, 10*time.Millisecond, true)
		require.Zero(t, delays[0], "one node may be draining")
		require.GreaterOrEqual(t, slices.Min(delays[4:]), 2*time.Second)
		require.GreaterOrEqual(t, slices.Min(listRefusalDelays(nodeCount, 8*time.Second, false)[4:]), 2*time.Second)
		require.LessOrEqual(t, slices.Max(listRefusalDelays(nodeCount, 2*time.Second, true)),
			max(maxInterval-2*time.Second, 0), "%d slow nodes", nodeCount)
		require.LessOrEqual(t, slices.Max(listRefusalDelays(nodeCount, HandshakeTimeout, false)),
			max(maxInterval-HandshakeTimeout, 0), "%d paused nodes", nodeCount)
	}
}

func TestSearchStartsNoAttemptBehindTheHandshakesOfItsProcess(t *testing.T) {
	network, start, hasBacklog := &reportingNetwork{}, units.Instant(time.Hour), true
	d := New(start, Config{
		SiteID: "north-0", NodeCount: 3, Site: &controller.Site{}, Network: network,
		HasHandshakeBacklog: func() bool { return hasBacklog },
	})
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += DialInterval {
		d.continueSearch(controller.Time{Instant: start.Add(elapsed)})
	}
	require.Nil(t, network.link)
	hasBacklog = false
	d.continueSearch(controller.Time{Instant: start.Add(time.Minute + DialInterval)})
	require.NotNil(t, network.link)
}
