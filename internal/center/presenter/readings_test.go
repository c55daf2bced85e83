package presenter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// The clocks stepped forward by an hour and back again, so the accepted steps add up to zero. The site then rebooted.
func TestAgeFromBeforeARebootIncludesAcceptedStepsBack(t *testing.T) {
	const now = units.Instant(100 * time.Hour)
	steppedAt := time.Date(2027, 7, 14, 16, 0, 0, 0, time.UTC)
	record := contact.StatusRecord{Node: 1, ContactAt: now, SampledAt: now, ReceivedAt: now}
	record.Status.Anchor.BootID, record.Status.Sequence, record.Status.SampledAt = 2, 1, units.Instant(time.Minute)
	view := round.View{State: &fleet.State{}, Records: []contact.StatusRecord{record}, Now: now}
	view.State.Calendar = fleet.Calendar{StepsBack: time.Hour, RepeatedUntil: fleet.UnixMilli(steppedAt.UnixMilli())}
	getAge := func(timestamp time.Time) time.Duration {
		converter := NewReadingConverter(&view, 0, time.Now())
		reading := converter.ConvertStoredReading(telemetry.Reading{
			Reading:            wire.Reading{BootID: 1, SampledAt: units.Instant(time.Hour)},
			CorrectedUnixMilli: timestamp.UnixMilli(),
		})
		require.NotEqualValues(t, client.UnknownStalenessMS, reading.StalenessMS)
		return time.Duration(reading.StalenessMS) * time.Millisecond
	}
	view.Time = steppedAt.Add(10*time.Minute - time.Hour)
	require.GreaterOrEqual(t, getAge(steppedAt.Add(-5*time.Minute)), 15*time.Minute)
	view.Time = steppedAt.Add(10 * time.Minute)
	require.Less(t, getAge(steppedAt.Add(5*time.Minute)), time.Hour, "a reading from after the repeated time")
}
