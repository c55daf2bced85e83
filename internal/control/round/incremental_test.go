package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// largeScale gives a test fleet several times minCandidateCount sites.
const largeScale = 30

// recordEnvelopes returns the sites that each later dispatch round gives a new envelope.
func (f *testFleet) recordEnvelopes() map[units.SiteIndex]bool {
	sites := map[units.SiteIndex]bool{}
	f.beforeCommit = func(command *fleet.Command) {
		require.False(f.t, command.IssuesAllEnvelopes)
		for _, item := range command.Setpoints {
			sites[item.Site] = true
		}
		for _, item := range command.Lapses {
			sites[item.Site] = true
		}
	}
	return sites
}

func TestRequestIssuesEnvelopesOnlyForChangedSetpoints(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: units.Megawatt}}, "")
	sites := f.recordEnvelopes()
	order := fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: units.Megawatt}}
	f.assertOutcome(order, "")
	require.Len(t, sites, testRegionSize)
	for site := range sites {
		require.Equal(t, 1, f.State.Ledger.Rows[site].Region)
	}
	clear(sites)
	f.submitChange(order)
	f.assertOutcome(fleet.Change{CancelOrder: 99}, fleet.RefusedNotFound)
	f.advanceTime(time.Second)
	require.Empty(t, sites, "envelopes for a repeated and a refused request")
}

func TestOrderThatChangesNoSetpointIsEnforcedAtOnce(t *testing.T) {
	f := newTestFleet(t)
	order := fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-2", Power: units.Megawatt}}
	f.assertOutcome(order, "")
	result := f.assertOutcome(order, "")
	require.Equal(t, ProgressEnforced, f.GetView(f.getTime()).GetProgress(result))
}

func TestLeaseEndsOfSilentSitesAreInOtherTimetablesAheadOfTime(t *testing.T) {
	const cutCount, power = 100, 100 * units.Megawatt
	f := newScaledFleet(t, largeScale)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
	f.setCut(cutCount, true)
	f.advanceTime(10 * time.Second)
	sites, maxVisitCount := f.recordEnvelopes(), 0
	for range lease.Duration / testStep {
		f.advanceTime(testStep)
		maxVisitCount = max(maxVisitCount, f.leader.dispatch.visitCount)
		const delay = 500 * time.Millisecond
		at := fleet.UnixMilli(f.GetView(f.getTime()).Time.UnixMilli()).Add(delay)
		var total units.Watts
		for index := range f.sites {
			if status := &f.sites[index].status; index >= cutCount {
				total += f.State.Sites[index].GetSetpoint(at)
			} else if f.now.Add(delay) < status.LeaseEnd {
				total += status.Power
			}
		}
		require.InEpsilon(t, power.KW(), total.KW(), 0.005, "power at %v", f.now.Add(delay))
	}
	f.assertPower(len(f.sites), power)
	assert.Less(t, len(sites), 2*cutCount, "sites with a new envelope")
	assert.Less(t, maxVisitCount, len(f.sites)/2, "sites that one correction considered")
}

func TestCorrectionFindsTheLastSitesWithHeadroom(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	const cutCount = 100
	power := units.Watts(len(f.sites)-cutCount) * testRatedPower
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
	f.setCut(cutCount, true)
	f.advanceTime(lease.Duration)
	f.assertPower(len(f.sites), power)
}

func TestPowerSumEqualsItsTimetables(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var sum powerSum
	timetables := make([]lease.Timetable, 20)
	for range 1000 {
		timetable := &timetables[random.IntN(len(timetables))]
		sum.add(timetable, -1)
		timetable.SetPowerFrom(time.Duration(random.IntN(10)), units.Watts(random.IntN(5)))
		sum.add(timetable, 1)
		at := time.Duration(random.IntN(10))
		var expected units.Watts
		for index := range timetables {
			expected += timetables[index].GetPower(at)
		}
		require.Equal(t, expected, sum.getPower(at))
		require.Equal(t, expected, sum.getPower(sum.getNextChange(at)-1))
	}
}

func TestSiteTimerFiresOnceAtItsEarliestTime(t *testing.T) {
	var timers siteTimers
	const second = units.Instant(time.Second)
	for _, at := range []units.Instant{3 * second, second, 2 * second} {
		timers.start(7, at)
	}
	for _, step := range []struct {
		now      units.Instant
		expected siteSet
	}{{second - 1, nil}, {second, siteSet{1 << 7}}, {3 * second, nil}} {
		var due siteSet
		timers.fire(step.now, &due)
		require.Equal(t, step.expected, due, "at %v", step.now)
	}
}

func TestLogTakesUnderFiveBytesForEachSiteAndSecond(t *testing.T) {
	const orderCount, orderInterval = 10, 2 * time.Second
	f := newScaledFleet(t, largeScale)
	byteCount := 0
	f.beforeCommit = func(command *fleet.Command) {
		entry, err := command.Encode()
		require.NoError(t, err)
		byteCount += len(entry)
	}
	for index := range units.Watts(orderCount) {
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: (index%2*200 - 100) * units.Megawatt}})
		f.advanceTime(orderInterval)
	}
	rate := float64(byteCount) / float64(len(f.sites)) / (orderCount * orderInterval).Seconds()
	t.Logf("%.2f bytes for each site and second", rate)
	require.Less(t, rate, 5.0)
}

func TestLargeRaiseIsSavedAfterARampThatKeepsTheOrder(t *testing.T) {
	const power = 20 * units.Megawatt
	f := newScaledFleet(t, 5)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
	raise := newReserveChange(95, "site-7")
	raise.Key = "raise"
	previous := f.State.Sites[7].Setpoint
	for f.State.Results.Find(raise.Key) == nil {
		f.submitChange(raise) // A repeated request must not overtake the ramp.
		f.advanceTime(testStep)
		view := f.GetView(f.getTime())
		var total units.Watts
		for index := range units.SiteIndex(len(f.sites)) {
			total += view.GetSetpoint(index)
		}
		require.InEpsilon(t, power.KW(), total.KW(), 0.005)
		require.Less(t, previous-view.GetSetpoint(7), power/100, "step of the raised site")
		previous = view.GetSetpoint(7)
		require.Less(t, f.now.Sub(f.leader.allocation.electedAt), 10*time.Second, "time without a result")
	}
	require.Equal(t, -testRatedPower, previous)
}

func TestRechargeThatALoweringEndsContinuesAsARamp(t *testing.T) {
	const power = 20 * units.Megawatt
	f := newScaledFleet(t, 5)
	f.assertOutcome(newReserveChange(95, "site-7"), "")
	f.sites[7].isRecharging = true
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.State.Sites[7].Setpoint)
	f.beforeCommit = func(command *fleet.Command) {
		if len(command.Requests) > 0 && command.Requests[0].Evidence != nil {
			require.Equal(t, -testRatedPower, f.State.Sites[7].Setpoint, "setpoint before the lowering")
			f.sites[7].isRecharging = false
		}
	}
	f.assertOutcome(newReserveChange(0, "site-7"), "")
	require.Len(t, f.State.Sites[7].Changes, 4)
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.State.Sites[7].Setpoint)
	f.assertPower(len(f.sites), power)
}
