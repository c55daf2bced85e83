package round

import (
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/offline"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// BenchmarkOfflinePass times a whole pass over benchmarkSiteCount sites that changes no part, and its longest round.
func BenchmarkOfflinePass(b *testing.B) {
	f := newBenchmarkFleet()
	for index := range f.sites {
		f.Contacts.Records[index].Status.TogglesDemandLimit = true
	}
	view := f.GetView(f.getTime())
	runPass := func() (longest time.Duration) {
		f.leader.offline = offlineState{profile: offline.NewProfile(f.State.GetOfflinePosition(f.State.Calendar.Time))}
		for isFirst := true; isFirst || f.leader.offline.division != nil; isFirst = false {
			command, startedAt := newCommand(fleet.KindLease, view), time.Now()
			f.leader.planOfflineParts(view, command)
			longest = max(longest, time.Since(startedAt))
			f.State.Apply(f.State.Version.Index+1, f.term, command)
			for _, item := range command.OfflineParts {
				view.Records[item.Site].Status.Version = f.State.Version
			}
		}
		return longest
	}
	for _, intervalCount := range []int{1, 48} {
		sale := fleet.Schedule{ID: 1, Scope: -1, OfflineDuration: lease.MaxOfflineDuration}
		for index, start := 0, f.State.Calendar.Time; index < intervalCount; index++ {
			end := start.Add(5 * time.Minute)
			sale.Intervals = append(sale.Intervals,
				fleet.ScheduleInterval{Start: start, End: end, Power: units.Watts(1000+index) * units.Megawatt})
			start = end
		}
		f.State.Schedules.Open = []fleet.Schedule{sale}
		for range 4 {
			runPass()
		}
		b.Run(fmt.Sprint(intervalCount, "_intervals"), func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				longest = runPass()
			}
			b.ReportMetric(longest.Seconds()*1000, "longest_round_ms")
			b.ReportMetric(float64(f.State.Offline.SiteCount), "parts")
		})
	}
}
