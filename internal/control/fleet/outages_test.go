package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/escrow"
)

func TestOutageOfTheLeaderIsRecordedFromVersion4(t *testing.T) {
	for name, test := range map[string]struct {
		version       ClusterVersion
		state         escrow.LeaseState
		term          uint64
		gap           UnixMilli
		expectedCount int
	}{
		"outage":         {4, escrow.Leased, 2, 40_000, 1},
		"version 3":      {3, escrow.Leased, 2, 40_000, 0},
		"failover":       {4, escrow.Leased, 2, 9_000, 0},
		"same leader":    {4, escrow.Leased, 1, 40_000, 0},
		"no leased site": {4, escrow.NeverLeased, 2, 40_000, 0},
	} {
		f := newHistoryFixture(test.version)
		f.applyChange(Change{AddSites: []SiteDefinition{{ID: "a", Region: "north", Capacity: 1_000, RatedPower: 300}}})
		f.Ledger.Rows[0].State = test.state
		for range 2 {
			f.Apply(f.Version.Index+1, test.term, &Command{Time: f.now + test.gap})
		}
		require.Len(t, f.Alarms.Alarms, test.expectedCount, name)
		for _, alarm := range f.Alarms.Alarms {
			require.Equal(t, []any{alarmlog.LeaderOutageName, f.now, f.now + test.gap},
				[]any{alarm.Name, alarm.Start, alarm.End})
		}
	}
}
