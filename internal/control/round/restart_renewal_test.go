package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRestartedCenterRenewsLeasesThatAreAboutToEnd(t *testing.T) {
	f := newTestFleet(t)
	f.now = f.now.Add(18 * time.Second)
	f.Restore(f.State, f.now)
	for index := range units.SiteIndex(len(f.sites)) {
		f.sites[index].reportedAt = f.now
		f.sendStatus(index, func(status *wire.Status) { status.Anchor.Sequence++ })
	}
	f.electLeader()
	f.advanceTime(200 * time.Millisecond)
	for index := range f.sites {
		remaining := f.sites[index].status.LeaseEnd.Sub(f.now)
		require.Greater(t, remaining, lease.ContactDuration, "remaining lease of site %d", index)
	}
}
