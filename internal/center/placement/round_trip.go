package placement

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/platform/latency"
	"zephra.example/zephra/internal/protocol/units"
)

// The round trip is the slowPeriodCount-th highest of the newest periodCount periods, each of at least periodLength.
// One pause of any length falls into at most two of them, so it has no effect.
const (
	periodLength    = 500 * time.Millisecond
	periodCount     = 12
	slowPeriodCount = 4
)

// roundTripMeter measures the time in which a node's report reaches a majority of the voters and returns in theirs.
// It is at least the longest delay of the node's own ticks, because nodes that stall together answer each other at once.
type roundTripMeter struct {
	periodStart, tickedAt units.Instant
	longestStall          time.Duration
	byVoter               map[units.NodeID]latency.Total
	// periods holds the round trip of each of the newest periods.
	periods []time.Duration
}

// recordEcho takes this node's own status from a report of voter.
func (m *roundTripMeter) recordEcho(now units.Instant, voter units.NodeID, echo *NodeStatus) {
	if m.byVoter == nil {
		m.byVoter = map[units.NodeID]latency.Total{}
	}
	total := m.byVoter[voter]
	m.byVoter[voter] = latency.Total{Count: total.Count + 1, Sum: total.Sum + now.Sub(echo.SentAt) - echo.HoldTime}
}

// updateRoundTrip runs in each tick. It returns the time until answerCount voters have answered, or 0 if that is unknown.
func (m *roundTripMeter) updateRoundTrip(now units.Instant, answerCount int) time.Duration {
	m.longestStall, m.tickedAt = max(m.longestStall, now.Sub(cmp.Or(m.tickedAt, now))-TickInterval), now
	if now.Sub(m.periodStart) >= periodLength {
		var means []time.Duration
		for _, total := range m.byVoter {
			means = append(means, max(total.Sum/time.Duration(total.Count), time.Microsecond))
		}
		if slices.Sort(means); 0 < answerCount && answerCount <= len(means) {
			m.periods = append(
				m.periods[max(len(m.periods)+1-periodCount, 0):],
				max(means[answerCount-1], m.longestStall),
			)
		}
		m.periodStart, m.longestStall = now, 0
		clear(m.byVoter)
	}
	if len(m.periods) < slowPeriodCount {
		return 0
	}
	return slices.Sorted(slices.Values(m.periods))[len(m.periods)-slowPeriodCount]
}
