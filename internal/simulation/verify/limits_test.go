package verify

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestLimits(t *testing.T) {
	// Two sites get a limit of 10 kW at 10 s. Each has power from 20 s to 21 s.
	runUnderLimit := func(limit history.Limit, power units.Watts, change func(*scriptedFleet)) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, _ *scriptedSite) {
			limit.Name, limit.Power, limit.Sites = "feeder", 10_000, []string{f.sites[0].id, f.sites[1].id}
			f.advanceTo(10)
			f.sendRequest(history.Saved, history.Request{Limit: &limit})
			if f.advanceTo(19.5); change != nil {
				change(f)
			}
			f.advanceTo(20)
			deliverPower(f.sites[:2], 2*power)
			f.advanceTo(21)
			deliverPower(f.sites[:2], 0)
		}
	}
	enforced, falling := history.Limit{EnforcedAt: getInstant(11)}, history.Limit{EnforcedAt: getInstant(11)}
	falling.ChangesAt, falling.LaterPower = getInstant(20.5), 9_000
	remove := func(f *scriptedFleet) { f.sendRequest(history.Saved, history.Request{RemovedLimit: "feeder"}) }
	order := func(f *scriptedFleet) {
		f.placeOrder(history.Order{Power: 100 * units.Megawatt, Duration: limitUseTimeout})
	}
	runCases(t, []historyCase{
		{"at the limit", "", runUnderLimit(enforced, 5_000, nil)},
		{"discharges more", "limit: expected at most 10000 W", runUnderLimit(enforced, 5_001, nil)},
		{"charges more", "limit: expected at most 10000 W", runUnderLimit(enforced, -5_001, nil)},
		{"misses a step", "limit: expected at most 9000 W", runUnderLimit(falling, 5_000, nil)},
		{"runs after the removal", "", runUnderLimit(enforced, 9_000, remove)},
		{"stays pending", "limit: is not enforced within", runUnderLimit(history.Limit{}, 0, nil)},
		{"uses too little", "limit: use less than", runUnderLimit(enforced, 4_700, order)},
	})
}

func TestSitesWithoutALeaseKeepTheDefaultOfALimit(t *testing.T) {
	runOffline := func(defaultPower units.Watts) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			f.sendRequest(history.Saved, history.Request{Limit: &history.Limit{
				Name: "feeder", Sites: []string{s.id}, Power: 200_000, Default: defaultPower, EnforcedAt: getInstant(1),
			}})
			scriptOfflineSale(history.OfflineTimetable{End: 59 * time.Second, MaxPower: 100_000}, 100_000, 62)(f, s)
		}
	}
	runCases(t, []historyCase{
		{"within the default", "", runOffline(101_000)},
		{"above the default", "limit: expected at most its default of 99000 W", runOffline(99_000)},
	})
}
