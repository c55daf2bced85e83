package dialer

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// watcherNetwork knows every address.
type watcherNetwork struct{ silentNode }

func (*watcherNetwork) FindNode(string) (nodeIndex int, exists bool) { return 1, true }

// newStreamDialer returns a Dialer whose session has just started, and has no datagrams.
func newStreamDialer(now controller.Time) (*Dialer, *watcherNetwork) {
	network := &watcherNetwork{}
	d := New(now.Instant, Config{SiteID: "north-0", NodeCount: 3, HasSpare: true, Network: network})
	d.session = &Link{connection: network}
	d.scheduleSpare(now.Instant, spareFirstDelay)
	return d, network
}

func TestWatchPostponesTheSpareOfASiteWithoutDatagrams(t *testing.T) {
	now := controller.Time{Instant: units.Instant(time.Hour)}
	d, _ := newStreamDialer(now)
	require.InDelta(t, 2, d.spare.deadline.Sub(now.Instant).Seconds(), 1)
	d.HandleMessage(now, d.session, &wire.Watch{Address: "gateway:7401", Ticket: "ticket"})
	require.InDelta(t, 5, d.spare.deadline.Sub(now.Instant).Minutes(), 2.5)
}

func TestWatchPostponesTheReplacementOfASpare(t *testing.T) {
	now := controller.Time{Instant: units.Instant(time.Hour)}
	d, network := newStreamDialer(now)
	d.handleSpareTimer(now.Instant)
	d.HandleHandshake(now, network.link)
	d.HandleMessage(now, d.session, &wire.Watch{Address: "gateway:7401", Ticket: "ticket"})
	require.NoError(t, network.abortReason, "the spare is the only evidence of a lost node")
	d.HandleClose(now, network.link, io.EOF)
	require.InDelta(t, 5, d.spare.deadline.Sub(now.Instant).Minutes(), 2.5)
}
