package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// silenceBeforeRecharge cuts off every site after a status that states a recharge from getOffset(site) on.
func (f *testFleet) silenceBeforeRecharge(getOffset func(site int) time.Duration) {
	records := make([]contact.StatusRecord, len(f.sites))
	for site := range f.sites {
		records[site] = f.createReport(units.SiteIndex(site))
		records[site].IsOverdue = true
		records[site].Status.Statement.Power = lease.Timetable{
			Changes: []lease.PowerChange{{Offset: getOffset(site), Power: -testRatedPower}},
		}
	}
	f.setCut(len(f.sites), true)
	f.Contacts.Store(records)
}

func TestDistantStatedChangeIsCountedOnlyOnceItIsNear(t *testing.T) {
	const firstOffset = 3 * lease.Duration
	f := newTestFleet(t)
	f.silenceBeforeRecharge(func(site int) time.Duration { return firstOffset + time.Duration(site)*time.Hour })
	f.advanceTime(time.Second)
	state := &f.leader.dispatch
	for region := range state.zones {
		require.Empty(t, state.zones[region].timetable.steps)
	}
	require.Empty(t, state.timers.buckets)

	f.advanceTime(firstOffset - lease.Duration - time.Second)
	sum := &state.zones[0].timetable
	require.Zero(t, sum.getPower(state.getNow()+lease.Duration-time.Second))
	require.Equal(t, -testRatedPower, sum.getPower(state.getNow()+lease.Duration+time.Second))
	require.Len(t, sum.steps, 1)
}

// BenchmarkSilentFleet times the dispatch of new statuses of silent sites, each of which states a recharge that is
// hours away. Such are the sites of a cold start.
func BenchmarkSilentFleet(b *testing.B) {
	f := newLargeFleet(benchmarkSiteCount)
	for b.Loop() {
		b.StopTimer()
		f.now = f.now.Add(time.Second)
		f.silenceBeforeRecharge(func(site int) time.Duration {
			return time.Hour + time.Duration(site*7919%benchmarkSiteCount)*time.Second
		})
		f.leader.dispatch.changed.addRange(0, benchmarkSiteCount)
		b.StartTimer()
		f.leader.planDispatch(f.GetView(f.getTime()))
	}
}

func TestLateRecordsSaveNoStatementsUntilTheyShowSilence(t *testing.T) {
	f := newTestFleet(t)
	statementCount := 0
	f.beforeCommit = func(command *fleet.Command) { statementCount += len(command.Statements) }
	planWithoutStatuses := func(duration time.Duration) {
		for range duration / testStep {
			f.now = f.now.Add(testStep)
			for _, command := range f.Plan(f.getTime()).Commands {
				f.commitCommand(command)
			}
		}
	}
	f.setCut(len(f.sites), true)
	f.Contacts.SetWatermark(f.now)
	planWithoutStatuses(3 * statementSaveDelay)
	require.Zero(t, statementCount)

	f.Contacts.SetWatermark(f.now)
	planWithoutStatuses(2 * delayedStatusRetryInterval)
	require.Equal(t, len(f.sites), statementCount)
}
