package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/protocol/units"
)

func TestOnlyAnOverloadedLeaderWithoutItsCPUTimeHandsOver(t *testing.T) {
	for name, c := range map[string]struct {
		// From firstSample on, the host withholds the part stolen of the CPU time.
		firstSample       int
		stolen            float64
		isOverloaded      bool
		followerPercents  [2]int
		expectedSample    int
		expectedSuccessor units.NodeID
	}{
		"starved":                   {30, 0.5, true, [2]int{80, 95}, 33, 3},
		"starved in its takeover":   {0, 0.5, true, [2]int{95, 80}, 19, 2},
		"starved but in time":       {30, 0.5, false, [2]int{95, 95}, 0, 0},
		"only busy":                 {30, 0.1, true, [2]int{100, 100}, 0, 0},
		"followers are starved too": {30, 0.5, true, [2]int{60, 55}, 0, 0},
		"followers report nothing":  {30, 0.5, true, [2]int{}, 0, 0},
	} {
		var detector starvationDetector
		var times coreTimes
		health := map[units.NodeID]placement.Health{
			2: {CPUPercent: c.followerPercents[0]}, 3: {CPUPercent: c.followerPercents[1]}, 4: {CPUPercent: 100},
		}
		handoverSample, successor := 0, units.NodeID(0)
		for sample := 0; sample < 60 && successor == 0; sample++ {
			if times.busy++; sample >= c.firstSample {
				times.busy, times.stolen = times.busy-c.stolen, times.stolen+c.stolen
			}
			percent := detector.addSample(times, true, c.isOverloaded && sample >= c.firstSample)
			if successor = detector.selectSuccessor(percent, 250_000, []units.NodeID{2, 3}, health); successor != 0 {
				handoverSample = sample
			}
		}
		require.Equal(t, c.expectedSuccessor, successor, name)
		require.Equal(t, c.expectedSample, handoverSample, name)
	}
}

func TestLeaderOfAMillionSitesHandsOverAfterEightSeconds(t *testing.T) {
	health := map[units.NodeID]placement.Health{2: {CPUPercent: 100}}
	for overloadedCount, expected := range map[int]units.NodeID{15: 0, 16: 2} {
		detector := starvationDetector{leadingCount: minLeadingSampleCount, overloadedCount: overloadedCount}
		require.Equal(t, expected, detector.selectSuccessor(50, 1_000_000, []units.NodeID{2}, health))
	}
}

func TestCoreTimesIncludeThisProcess(t *testing.T) {
	before := readCoreTimes()
	require.Eventually(t, func() bool { return readCoreTimes().busy > before.busy }, time.Minute, time.Millisecond)
}
