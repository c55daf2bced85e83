package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// readingRecorder is a Handler and an Ingest that keeps the submitted readings.
type readingRecorder struct {
	registrationHandler
	readings []telemetry.Reading
}

func (*readingRecorder) ConvertToFleetTime(units.Instant) time.Time { return time.Time{} }

func (r *readingRecorder) Submit(_ units.SiteIndex, _ telemetry.Priority, readings []telemetry.Reading, _ func(error)) {
	r.readings = append(r.readings, readings...)
}

func TestUncommandedPowerAboveTheRatingKeepsTheSession(t *testing.T) {
	site, now := Site{Capacity: 600_000, RatedPower: 125_000}, units.Instant(time.Hour)
	recorder := &readingRecorder{registrationHandler: registrationHandler{site: site}}
	table := NewTable(Config{Handler: recorder, Ingest: recorder, Node: 1})
	session := &Session{table: table, site: site, output: idleOutput{}}
	ingestReport := func(power units.Watts) error {
		return session.ingestMessage(now, &wire.Report{
			Reading: wire.Reading{BootID: 1, Sequence: 1, Power: power, Flags: wire.FlagDeviceFault},
			Status: wire.Status{
				Sequence:  1,
				Anchor:    lease.Anchor{BootID: 1, Sequence: 1},
				Echo:      lease.Echo{Stamp: now},
				Power:     power,
				Flags:     wire.FlagDeviceFault,
				Statement: wire.Statement{Power: lease.Timetable{Initial: power}},
			},
		})
	}
	for power, expectedPower := range map[units.Watts]units.Watts{130_000: 130_000, 200_000: 137_500, -200_000: -137_500} {
		require.NoError(t, ingestReport(power))
		status, reading := session.record.Status, recorder.readings[len(recorder.readings)-1]
		require.Equal(t, wire.FlagDeviceFault, status.Flags)
		require.Equal(t, expectedPower, status.Power)
		require.Equal(t, expectedPower, status.Statement.Power.Initial)
		require.Equal(t, power, reading.Power)
		require.Equal(t, power != expectedPower, reading.Flags&invalidReadingFlags != 0, "flags at %d W", power)
	}
	require.ErrorContains(t, ingestReport(5*units.Megawatt), "power 5000000 W is impossible")
	status := session.record.Status
	status.Power = 5 * units.Megawatt
	require.ErrorContains(t, session.ingestMessage(now, &status), "power 5000000 W is impossible")
}
