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

// Leaders have used calendars that are 5 s apart, which does not shorten a call (R6).
func TestCallLastsItsDurationWhateverTheCalendar(t *testing.T) {
	calendar := &calendarObserver{}
	calendar.lowest.setValue(0, 0)
	calendar.highest.setValue(0, 5*time.Second)
	list, placedAt := claimList{calendar: calendar}, units.Instant(time.Minute)
	list.addRequest(&request{
		change:     fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Megawatt, Duration: 5 * time.Second}},
		result:     &fleet.Result{Time: fleet.UnixMilli(calendarOrigin.Add(time.Minute).UnixMilli())},
		acceptedAt: placedAt, answeredAt: placedAt,
	})
	require.Equal(t, placedAt, list.claims[0].Start.Start)
	require.InEpsilon(t, 5, list.claims[0].End.Start.Sub(placedAt).Seconds(), 0.011)
}
