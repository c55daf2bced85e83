package dialer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

// reportingNetwork records the failures of a network whose handshakes never end.
type reportingNetwork struct {
	silentNode
	failures []error
}

func (*reportingNetwork) ReserveSocket() bool { return true }
func (*reportingNetwork) ReleaseSocket()      {}

func (n *reportingNetwork) ReportFailure(_ int, reason error) {
	n.failures = append(n.failures, reason)
}

func TestTimeoutOfAnOlderAttemptIsReported(t *testing.T) {
	network, start := &reportingNetwork{}, units.Instant(time.Hour)
	d := New(start, Config{SiteID: "north-0", NodeCount: 3, Site: &controller.Site{}, Network: network})
	for elapsed := time.Duration(0); elapsed <= HandshakeTimeout; elapsed += DialInterval {
		d.continueSearch(controller.Time{Instant: start.Add(elapsed)})
		d.HandleConnect(controller.Time{Instant: start.Add(elapsed)}, network.link)
	}
	d.continueSearch(controller.Time{Instant: start.Add(HandshakeTimeout)})
	require.Contains(t, network.failures, errHandshakeTimeout)
}
