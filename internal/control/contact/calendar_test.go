package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// testVoters are three voters on links without delay. A nil node is down, and the first node that is up leads.
type testVoters struct {
	t       *testing.T
	nodes   [3]*testNode
	elapsed time.Duration
	saved   SavedCalendar
	hasCall bool
}

func startVoters(t *testing.T) *testVoters {
	v := &testVoters{t: t, elapsed: 100 * time.Hour}
	for index := range v.nodes {
		v.restartNode(index, 0)
	}
	v.advanceTime(time.Second)
	return v
}

func (v *testVoters) restartNode(index int, wallOffset time.Duration) {
	v.nodes[index] = newTestNode(units.NodeID(index+1), uint64(v.elapsed))
	v.nodes[index].wallOffset = wallOffset
	v.nodes[index].SetSavedCalendar(v.saved)
}

func (v *testVoters) listRunningNodes() (running []*testNode) {
	for _, node := range v.nodes {
		if node != nil {
			running = append(running, node)
		}
	}
	return running
}

func (v *testVoters) advanceTime(duration time.Duration) {
	running := v.listRunningNodes()
	for end := v.elapsed + duration; v.elapsed < end; {
		v.elapsed += FlushInterval
		for _, from := range running {
			from.SetSavedCalendar(v.saved)
			for _, to := range running {
				deliverBatches(v.t, from, to, nil, v.elapsed, v.elapsed)
			}
		}
		if leader, at := running[0], running[0].getTime(v.elapsed); leader.AdjustCalendar(at, !v.hasCall) {
			v.saved.NewestTime = leader.GetFleetTime(at).Add(-v.saved.AcceptedSteps)
			v.saved.HeldStep = leader.GetHeldStep(at)
		}
	}
}

// requireCalendar checks the difference of each running node's calendar time from true time, and its held step.
func (v *testVoters) requireCalendar(expectedError, expectedStep time.Duration) {
	v.t.Helper()
	const tolerance = 20 * time.Millisecond
	for _, node := range v.listRunningNodes() {
		at := node.getTime(v.elapsed)
		expected := time.Unix(0, 0).Add(v.elapsed + expectedError)
		require.WithinDuration(v.t, expected, node.GetFleetTime(at), tolerance, "node %d", node.self)
		require.InDelta(v.t, expectedStep, node.GetHeldStep(at), float64(tolerance), "node %d", node.self)
	}
}

func (v *testVoters) setWallOffsets(offset time.Duration) {
	for _, node := range v.listRunningNodes() {
		node.wallOffset = offset
	}
}

func TestOneWrongClockDoesNotMoveCalendarTime(t *testing.T) {
	for _, offset := range []time.Duration{3 * time.Hour, 3 * time.Second, -3 * time.Second, -3 * time.Hour} {
		for index := range 2 {
			v := startVoters(t)
			v.nodes[index].wallOffset = offset
			v.advanceTime(10 * time.Second)
			v.requireCalendar(0, 0)

			v.nodes[2] = nil
			v.restartNode(index, offset)
			v.advanceTime(10 * time.Second)
			v.requireCalendar(0, 0)
		}
	}
}

func TestCalendarTimeClosesASmallDifferenceGradually(t *testing.T) {
	for _, sign := range []time.Duration{1, -1} {
		v := startVoters(t)
		v.setWallOffsets(sign * time.Second)
		v.advanceTime(50 * time.Second)
		v.requireCalendar(sign*time.Second/2, 0)
		v.advanceTime(time.Minute)
		v.requireCalendar(sign*time.Second, 0)
	}
}

func TestStepIsHeldThroughRestartsUntilItIsAccepted(t *testing.T) {
	for _, step := range []time.Duration{48 * time.Hour, -time.Hour} {
		v := startVoters(t)
		v.setWallOffsets(step)
		v.advanceTime(time.Second)
		v.requireCalendar(0, step)

		v.elapsed += time.Minute
		for index := range v.nodes {
			v.restartNode(index, step)
		}
		v.advanceTime(time.Second)
		v.requireCalendar(0, step)

		v.saved.AcceptedSteps = v.saved.HeldStep
		v.advanceTime(time.Second)
		v.requireCalendar(step, 0)
	}
}

func TestRestartedMajorityTakesCalendarTimeFromTheSurvivor(t *testing.T) {
	v := startVoters(t)
	v.elapsed += 5 * time.Second
	v.restartNode(0, 3*time.Hour)
	v.restartNode(1, 3*time.Hour)
	v.advanceTime(time.Second)
	v.requireCalendar(0, 3*time.Hour)
}

func TestCalendarTimeAfterARestartOfAllVoters(t *testing.T) {
	const outage = 10 * time.Minute
	for name, test := range map[string]struct{ heldStep, secondOffset, delay, expectedError time.Duration }{
		"correct clocks":               {},
		"corrected after a step ahead": {heldStep: 48 * time.Hour},
		"corrected after a step back":  {heldStep: -time.Hour},
		"one clock is ahead":           {secondOffset: 3 * time.Hour, delay: missingClockTimeout},
		"one clock is before the log's": {
			secondOffset: -3 * time.Hour, delay: missingClockTimeout,
			expectedError: -outage - missingClockTimeout - 2*FlushInterval,
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := startVoters(t)
			v.setWallOffsets(test.heldStep)
			v.advanceTime(time.Second)
			v.elapsed, v.nodes[2] = v.elapsed+outage, nil
			v.restartNode(0, test.secondOffset)
			v.restartNode(1, 0)
			v.advanceTime(test.delay + time.Second)
			at := v.nodes[0].getTime(v.elapsed)
			require.True(t, v.nodes[0].HasCalendarTime(at))
			expected := time.Unix(0, 0).Add(v.elapsed + test.expectedError)
			require.WithinDuration(t, expected, v.nodes[0].GetFleetTime(at), 2*FlushInterval)
		})
	}
}

func TestDelayedBatchesDoNotMoveCalendarTime(t *testing.T) {
	v := startVoters(t)
	sentAt := v.elapsed
	v.elapsed += 7 * time.Second
	for _, from := range v.nodes {
		for _, to := range v.nodes {
			deliverBatches(t, from, to, nil, sentAt, v.elapsed)
		}
	}
	v.nodes[0].AdjustCalendar(v.nodes[0].getTime(v.elapsed), true)
	v.requireCalendar(0, 0)
}

// The voters see the same as after an outage of 48 hours.
func TestStepWhileAllVotersAreDownCountsAsTheirOutage(t *testing.T) {
	const step = 48 * time.Hour
	v := startVoters(t)
	for index := range v.nodes {
		v.restartNode(index, step)
	}
	v.advanceTime(time.Second)
	v.requireCalendar(step, 0)
}

// The step comes before or during the call, and the leader stays or fails.
func TestSmallStepBackLengthensNoCall(t *testing.T) {
	const duration = 100 * time.Second
	for _, timeBeforeCall := range []time.Duration{0, time.Second} {
		for _, losesLeader := range []bool{false, true} {
			v := startVoters(t)
			v.setWallOffsets(-4 * time.Second)
			v.advanceTime(timeBeforeCall)
			getTime := func() time.Time {
				leader := v.listRunningNodes()[0]
				return leader.GetFleetTime(leader.getTime(v.elapsed))
			}
			startedAt := getTime()
			v.hasCall = true
			v.advanceTime(duration / 2)
			if losesLeader {
				v.nodes[0] = nil
			}
			v.advanceTime(duration / 2)
			require.WithinDuration(t, startedAt.Add(duration), getTime(), 100*time.Millisecond, "elapsed calendar time")
			v.hasCall = false
			v.advanceTime(500 * time.Second)
			v.requireCalendar(-4*time.Second, 0)
		}
	}
}

// The wall clocks lose 0.9% against the monotonic ones, as they do if those run fast.
func TestCalendarTimeFollowsDriftBesideADeferredStep(t *testing.T) {
	v := startVoters(t)
	v.hasCall = true
	const driftPerFlush, flushCount = FlushInterval * 9 / 1000, 3000
	for index := range time.Duration(flushCount) {
		v.setWallOffsets(-4*time.Second - index*driftPerFlush)
		v.advanceTime(FlushInterval)
	}
	v.requireCalendar(-flushCount*driftPerFlush, 0)
}

// restartBesideALateClock restarts all voters after 10 minutes, the second with a clock that is 3 h behind and the third
// after thirdDelay.
func restartBesideALateClock(t *testing.T, thirdDelay time.Duration) *testVoters {
	v := startVoters(t)
	v.elapsed, v.nodes[2] = v.elapsed+10*time.Minute, nil
	v.restartNode(0, 0)
	v.restartNode(1, -3*time.Hour)
	v.advanceTime(thirdDelay)
	v.restartNode(2, 0)
	v.advanceTime(time.Second)
	return v
}

func TestCalendarTimeAwaitsAThirdClockAfterARestartIfTwoDisagree(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, missingClockTimeout - time.Second} {
		v := restartBesideALateClock(t, delay)
		require.True(t, v.nodes[0].calendar.isRunning)
		v.requireCalendar(0, 0)
	}
}

func TestKnownIssueCalendarTimeCountsAnOutageOnceTwoOfThreeClocksAgree(t *testing.T) {
	v := restartBesideALateClock(t, missingClockTimeout+time.Second)
	require.True(t, v.nodes[0].calendar.isRunning)
	actual := v.nodes[0].GetFleetTime(v.nodes[0].getTime(v.elapsed))
	expectedfailure.Run(t, "calendar time", func(t require.TestingT) {
		require.WithinDuration(t, time.Unix(0, 0).Add(v.elapsed), actual, time.Second, "calendar time")
	})
}

// A reading is taken after the backup and before a step, and its site sends it again after the restore.
func TestKnownIssueReadingKeepsItsTimestampAfterARestoreThatLosesAStep(t *testing.T) {
	const step = time.Minute
	v := startVoters(t)
	backup := v.saved
	v.advanceTime(time.Second)
	sampledAt, expected := v.elapsed, v.nodes[0].GetFleetTime(v.nodes[0].getTime(v.elapsed))
	v.elapsed, v.saved = v.elapsed+time.Hour, backup
	for index := range v.nodes {
		v.restartNode(index, step)
	}
	v.advanceTime(time.Second)
	at := v.nodes[0].getTime(v.elapsed)
	actual := v.nodes[0].GetTimeConverter(at).ConvertInstant(at.Now.Add(sampledAt - v.elapsed))
	expectedfailure.Run(t, "timestamp of the reading", func(t require.TestingT) {
		require.WithinDuration(t, expected, actual, time.Second, "timestamp of the reading")
	})
}
