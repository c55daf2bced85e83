package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestStops(t *testing.T) {
	// The site is stopped at 10 s, and gets that envelope at arrival. It has power from 20 s, after change.
	runAfterStop := func(
		reply history.Stop, arrival float64, power units.Watts, change func(*scriptedFleet, *scriptedSite),
	) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			reply.ID, reply.Site = 1, s.id
			s.envelope.IsOperatorStop = arrival == 10
			f.advanceTo(10)
			f.version[1]++
			f.sendRequest(history.Saved, history.Request{Stop: &reply})
			s.cutCount++
			f.advanceTo(arrival + 0.1)
			s.cutCount--
			s.envelope.IsOperatorStop = true
			s.applyEnvelope()
			f.advanceTo(19)
			if change != nil {
				change(f, s)
			}
			f.advanceTo(20)
			deliverPower([]*scriptedSite{s}, power)
			f.advanceTo(21)
			deliverPower([]*scriptedSite{s}, 0)
		}
	}
	dropStop := func(_ *scriptedFleet, s *scriptedSite) {
		s.envelope.IsOperatorStop = false
		s.applyEnvelope()
	}
	resume := func(f *scriptedFleet, s *scriptedSite) {
		f.sendRequest(history.Saved, history.Request{ResumedStop: 1})
		dropStop(f, s)
	}
	raiseShare := func(f *scriptedFleet, s *scriptedSite) { f.setShares([]*scriptedSite{s}, initialShare+1) }
	// The site discharges until 11 s, and gets the stop at 12 s.
	runAfterReply := func(running *history.RunningSite) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			reply := history.Stop{ID: 1, Site: s.id, HasReport: true}
			if running != nil {
				reply.Running = map[string]history.RunningSite{s.id: *running}
			}
			f.advanceTo(10)
			deliverPower([]*scriptedSite{s}, units.Kilowatt)
			f.version[1]++
			f.sendRequest(history.Saved, history.Request{Stop: &reply})
			s.envelope.IsOperatorStop = true
			f.advanceTo(11)
			deliverPower([]*scriptedSite{s}, 0)
			s.applyEnvelope()
			f.advanceTo(20)
		}
	}
	runAfterRetirement := func(f *scriptedFleet, s *scriptedSite) {
		f.advanceTo(9)
		f.sendRequest(
			history.Saved,
			history.Request{Decommission: &history.Decommission{Site: s.id, IsRetirement: true}},
		)
		s.cutCount++
		runAfterReply(nil)(f, s)
	}
	runCases(t, []historyCase{
		{"stopped", "", runAfterStop(history.Stop{}, 10, 0, nil)},
		{"discharges", "stop: under a stop", runAfterStop(history.Stop{}, 10, units.Kilowatt, nil)},
		{"charges slowly above its floor", "stop: under a stop", runAfterStop(history.Stop{}, 10, -100, nil)},
		{"runs after the resumption", "", runAfterStop(history.Stop{}, 10, units.Kilowatt, resume)},
		{"loses the stop", "stop: an envelope without its stop", runAfterStop(history.Stop{}, 10, 0, dropStop)},
		{"gets a new share", "stop: or with a new share", runAfterStop(history.Stop{}, 10, 0, raiseShare)},
		{"stops late", "stop: has not stopped within", runAfterStop(history.Stop{}, 16, 0, nil)},
		{"runs unlisted", "stop: which the reply to its stop excluded", runAfterReply(nil)},
		{"runs unlisted after its retirement", "stop: which the reply to its stop excluded", runAfterRetirement},
		{"runs as listed", "", runAfterReply(&history.RunningSite{TradesUntil: getInstant(11.5)})},
		{
			"runs longer than listed", "stop: which the reply to its stop excluded",
			runAfterReply(&history.RunningSite{TradesUntil: getInstant(10.5)}),
		},
	})
}

func TestSumsShowALateStopAndARestart(t *testing.T) {
	checkStop := func(lastStopAt float64, restartCount int) *Report {
		s := newCohortScript()
		s.addRequest(10, history.Request{Outcome: history.Saved, Stop: &history.Stop{ID: 1}})
		s.changeTotals(10.5, 0, history.CohortTotals{StoppedCount: 100})
		s.changeTotals(10.25, 1, history.CohortTotals{StoppedCount: 99})
		s.changeTotals(lastStopAt, 1, history.CohortTotals{StoppedCount: 1})
		s.changeTotals(20, 1, history.CohortTotals{StoppedCount: -restartCount})
		s.addRequest(30, history.Request{Outcome: history.Saved, ResumedStop: 1})
		s.changeTotals(31, 0, history.CohortTotals{StoppedCount: -100})
		report, err := s.Check()
		require.NoError(t, err)
		return report
	}
	report := checkStop(12, 0)
	require.Empty(t, report.Violations)
	require.Equal(t, []Latency{{Count: 200, P50: 500, P99: 500, Max: 2000}}, report.StopLatencies)
	require.Equal(t, map[Promise]int{Stop: 1}, checkStop(16, 0).ViolationCounts)
	require.Equal(t, map[Promise]int{Stop: 1}, checkStop(12, 1).ViolationCounts)
}
