package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// scriptOfflineSale sells 100 kW with an offline duration of a minute. The site gets timetable, is cut off, and runs at
// power from 40 s to endSeconds. The checks of tracking and sales are not the subject, so the sale's outcome is unknown.
func scriptOfflineSale(
	timetable history.OfflineTimetable, power units.Watts, endSeconds float64,
) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		f.sendRequest(history.Unknown, history.Request{Schedule: &history.Schedule{
			Start: getInstant(40), Interval: time.Minute, Powers: []units.Watts{100_000}, OfflineDuration: time.Minute,
		}})
		s.envelope.Offline = &timetable
		f.advanceTo(5.1)
		s.envelope.Offline = nil
		defer f.cutSites(s)()
		f.advanceTo(40)
		s.commandBattery(power, getInstant(endSeconds).Sub(f.now))
		f.advanceTo(endSeconds + 1)
	}
}

func TestOfflineTimetables(t *testing.T) {
	valid := history.OfflineTimetable{End: 59 * time.Second, MaxPower: 100_000}
	tooLong, tooLarge := valid, valid
	tooLong.End, tooLarge.MaxPower = 61*time.Second, 110_000
	runCases(t, []historyCase{
		{"part within the timetable", "", scriptOfflineSale(valid, 100_000, 62)},
		{"power after the timetable", "P4: without a live lease", scriptOfflineSale(valid, 100_000, 65)},
		{"power above the timetable", "P4: without a live lease", scriptOfflineSale(valid, 110_000, 62)},
		{"timetable beyond the duration", "P4: the requested limit is", scriptOfflineSale(tooLong, 100_000, 62)},
		{"parts above the sale", "P6: the offline trades permit", scriptOfflineSale(tooLarge, 110_000, 62)},
	})
}

// Otherwise the checks would miss that site's part, and accept its delivery by the other sites too.
func TestPowerOfASiteThatIsRetiredInACutCountsUntilItsTimetableEnds(t *testing.T) {
	for power, expectedSeconds := range map[units.Watts]float64{100_000: 62, 0: 50} {
		f := newScriptedFleet(2)
		s := f.sites[0]
		scriptOfflineSale(history.OfflineTimetable{End: 59 * time.Second, MaxPower: 100_000}, power, 62)(f, s)
		f.finishRun()
		var checker Checker
		checker.Append(history.Record{Time: getInstant(50), Request: &history.Request{
			SentAt: getInstant(50), Outcome: history.Saved,
			Decommission: &history.Decommission{Site: s.id, IsRetirement: true},
		}})
		for _, record := range f.records {
			checker.Append(record)
		}
		a, err := newAnalysis(&checker)
		require.NoError(t, err)
		require.Equal(t, getInstant(expectedSeconds), a.sitesByID[s.id].getDepartureTime(), "at %d W", power)
	}
}
