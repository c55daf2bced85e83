package siteserver

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/protocol/units"
)

// modelSocket is one write to a modeled network.
type modelSocket struct {
	now            *units.Instant
	acknowledgedAt units.Instant
	roundTrip      time.Duration
	isLost         bool
}

func (s modelSocket) ReadSendState() (bool, time.Duration) {
	return !s.isLost && *s.now >= s.acknowledgedAt, s.roundTrip
}

func TestWindowLimitsOnlyQueuedWrites(t *testing.T) {
	const writeCount, writeTime = 10_000, 4 * time.Microsecond
	const unlimitedTime = writeCount * writeTime
	for name, network := range map[string]struct {
		packetTime, roundTrip time.Duration
		lossFraction          float64
		maxDuration           time.Duration
	}{
		"fast":                   {maxDuration: unlimitedTime},
		"long round trip":        {roundTrip: 20 * time.Millisecond, maxDuration: unlimitedTime},
		"some sites unreachable": {lossFraction: 0.3, maxDuration: unlimitedTime},
		"all sites unreachable":  {lossFraction: 1, maxDuration: unlimitedTime + writeCount/windowSize*(sampleTimeout+windowRetryInterval)},
		"slow queue":             {packetTime: 25 * time.Microsecond, roundTrip: time.Millisecond, maxDuration: writeCount * 25 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			var window sendWindow
			var now, drainedAt units.Instant
			random := rand.New(rand.NewPCG(1, 2))
			for remainingCount := writeCount; remainingCount > 0; {
				freeCount := min(window.countFreeSlots(now), remainingCount)
				remainingCount -= freeCount
				if freeCount == 0 {
					now = now.Add(windowRetryInterval)
				}
				for range freeCount {
					now = now.Add(writeTime)
					drainedAt = max(drainedAt, now).Add(network.packetTime)
					window.recordWrite(
						modelSocket{
							&now,
							drainedAt.Add(network.roundTrip),
							network.roundTrip,
							random.Float64() < network.lossFraction,
						},
						now,
					)
				}
				maxQueuedCount := 2*windowSize + network.roundTrip/writeTime
				require.LessOrEqual(t, drainedAt.Sub(now), maxQueuedCount*network.packetTime, "queueing delay")
				require.LessOrEqual(t, now.Sub(0), network.maxDuration)
			}
		})
	}
}

func TestWriteOrderHasEverySessionOnce(t *testing.T) {
	sites := rand.New(rand.NewPCG(1, 2)).Perm(5*writeGroupSize + 1)
	ordered := new(writeOrder[int]).appendSorted(nil, sites, func(site int) writeKey {
		return writeKey{index: units.SiteIndex(site)}
	})
	gapCount := 0
	for index, site := range ordered {
		if index > 0 && site != ordered[index-1]+1 {
			gapCount++
		}
	}
	require.ElementsMatch(t, sites, ordered)
	require.LessOrEqual(t, gapCount, 5)
}

func TestLargestStepsAreWrittenFirst(t *testing.T) {
	getKey := func(class session.StepClass) writeKey { return writeKey{class: class} }
	ordered := new(writeOrder[session.StepClass]).appendSorted(nil, []session.StepClass{0, 40, 255, 8}, getKey)
	require.Equal(t, []session.StepClass{255, 40, 8, 0}, ordered)
}
