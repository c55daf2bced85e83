package dialer

import (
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
	d.HandleConnect(node.link)
	d.HandleHandshake(start, node.link)
	d.continueSearch(controller.Time{Instant: start.Instant.Add(10*time.Second - 1)})
	require.NoError(t, node.abortReason)
	d.continueSearch(controller.Time{Instant: start.Instant.Add(10 * time.Second)})
	require.ErrorIs(t, node.abortReason, errHandshakeTimeout)
}
