package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

type idleOutput struct{ Output }

func (idleOutput) RequestDrain() {}

func TestManyWatchedSitesStayAtANodeWithoutQuorumUnlessItDrains(t *testing.T) {
	const watchedCount = promptHandoverCount + 10
	table, now := NewTable(Config{FlushOutput: func() {}}), units.Instant(time.Hour)
	table.SetServing(true)
	for site := range units.SiteIndex(watchedCount + 5) {
		session := &Session{table: table, output: idleOutput{}}
		if site < watchedCount {
			session.placement.watcher = "other:1"
		}
		_, err := table.registerSession(session, Site{Index: site}, 0)
		require.NoError(t, err)
	}
	table.SetServing(false)
	table.HandOverSites(now, 2*watchedCount)
	require.Equal(t, watchedCount, table.primaries.count)
	table.SetDraining(true)
	table.HandOverSites(now, 2*watchedCount)
	require.Zero(t, table.primaries.count)
}
