package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

func TestCalendarTimeDecidesWhichOfTwoNearOrdersReplacesTheOther(t *testing.T) {
	const scheduledPower, immediatePower = 1000, 2000
	for _, test := range []struct {
		calendarLead, trueLead time.Duration
		expected               units.Watts
	}{
		{20 * time.Millisecond, -20 * time.Millisecond, immediatePower},
		{-20 * time.Millisecond, 20 * time.Millisecond, scheduledPower},
	} {
		newOrder := func(power units.Watts, sentAt, start units.Instant) tracking.Claim {
			return tracking.Claim{
				Power: power, Request: tracking.Interval{Start: sentAt, End: sentAt},
				Start: tracking.Interval{Start: start, End: start},
				End:   tracking.Interval{Start: tracking.Never, End: tracking.Never},
			}
		}
		now, calendarNow := units.Instant(time.Minute), fleet.UnixMilli(1_000_000)
		list := claimList{
			claims: []tracking.Claim{
				newOrder(scheduledPower, 1, now.Add(-test.trueLead)), newOrder(immediatePower, now, now),
			},
			starts: []fleet.UnixMilli{calendarNow.Add(-test.calendarLead), calendarNow},
		}
		list.sortNearStarts()
		tracked := tracking.Fleet{End: tracking.Never, Scopes: []*tracking.Scope{{}}}
		tracked.SetClaims(list.claims)
		require.Equal(t, test.expected, tracked.Scopes[0].FindTarget(now.Add(time.Second)).Power)
	}
}
