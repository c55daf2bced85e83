package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// readingRecorder is a Handler and an Ingest that keeps the submitted readings.
type readingRecorder struct {
	registrationHandler
	readings []telemetry.Reading
}

func (*readingRecorder) ConvertToFleetTime(instant units.Instant) time.Time {
	return time.Unix(0, int64(instant))
}

func (r *readingRecorder) Submit(
	_ units.SiteIndex,
	_ telemetry.Priority,
	readings []telemetry.Reading,
	_ telemetry.Completion,
) {
	r.readings = append(r.readings, readings...)
}

// newRecordedSession returns the session of a site with a rating of 125 kW.
func newRecordedSession() (*Session, *readingRecorder) {
	site := Site{Capacity: 600_000, RatedPower: 125_000}
	recorder := &readingRecorder{registrationHandler: registrationHandler{site: site}}
	table := NewTable(Config{Handler: recorder, Ingest: recorder, Node: 1})
	return &Session{table: table, site: site, output: idleOutput{}}, recorder
}

// newFaultReport returns the report of a site whose faulty device runs at power.
func newFaultReport(now units.Instant, power units.Watts) *wire.Report {
	return &wire.Report{
		Reading: wire.Reading{BootID: 1, Sequence: 1, Power: power, Flags: wire.FlagDeviceFault},
		Status: wire.Status{
			Sequence:  1,
			Anchor:    lease.Anchor{BootID: 1, Sequence: 1},
			Echo:      lease.Echo{Stamp: now},
			Power:     power,
			Flags:     wire.FlagDeviceFault,
			Statement: wire.Statement{Power: lease.Timetable{Initial: power}},
		},
	}
}

func TestUncommandedPowerAboveTheRatingKeepsTheSession(t *testing.T) {
	session, recorder := newRecordedSession()
	now := units.Instant(time.Hour)
	ingestReport := func(power units.Watts) error { return session.ingestMessage(now, newFaultReport(now, power)) }
	for power, expectedPower := range map[units.Watts]units.Watts{130_000: 130_000, 200_000: 137_500, -200_000: -137_500} {
		require.NoError(t, ingestReport(power))
		status, reading := session.record.Status, recorder.readings[len(recorder.readings)-1]
		require.Equal(t, wire.FlagDeviceFault, status.Flags&^wire.FlagMeterInvalid)
		require.Equal(t, power != expectedPower, status.Flags&wire.FlagMeterInvalid != 0, "status flags at %d W", power)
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

func TestClampedPowerOfARelayedOrLargerBatteryIsFlagged(t *testing.T) {
	site := Site{RatedPower: 125_000}
	for power, expectedFlags := range map[units.Watts]wire.Flags{137_500: 0, 137_501: wire.FlagMeterInvalid} {
		relayed, larger := wire.Status{BackupPower: power}, wire.Status{Power: -power, RatedPower: 250_000}
		LimitRelayedPowers(&relayed, site.RatedPower)
		site.limitToRatings(&larger)
		require.Equal(t, expectedFlags, relayed.Flags, "relayed status at %d W", power)
		require.Equal(t, expectedFlags, larger.Flags, "status of a larger battery at %d W", -power)
	}
}

func TestRegistersStayValidForCallsAtAPowerAboveTheRating(t *testing.T) {
	session, _ := newRecordedSession()
	now := units.Instant(time.Hour)
	report := newFaultReport(now, 200_000)
	report.Reading.MeterEpoch, report.Reading.Discharged = 1, 5000
	require.NoError(t, session.ingestMessage(now, report))
	require.Equal(t, contact.Meter{IsValid: true, Epoch: 1, Energy: 5000}, session.record.Meter)
	report.Reading.Flags |= wire.FlagMeterInvalid
	require.NoError(t, session.ingestMessage(now, report))
	require.False(t, session.record.Meter.IsValid)
}

func TestReceiptConfirmsTheSavedReadingsAfterABacklog(t *testing.T) {
	s, _ := newRecordedSession()
	readings := []wire.Reading{{BootID: 1, Sequence: 9}, {BootID: 2, Sequence: 1}, {BootID: 2, Sequence: 2}}
	s.answerReadings(wire.AppendRanges(nil, readings), telemetry.Backlog, 500, nil)
	expected := []wire.SequenceRange{{BootID: 1, First: 9, Last: 9}, {BootID: 2, First: 1, Last: 500}}
	require.Equal(t, expected, s.outbox.receipt.Saved)
}
