package verify

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/history"
)

func TestSavedAwardNeedsAReport(t *testing.T) {
	scriptAward := func(reports ...*history.AwardReport) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, _ *scriptedSite) {
			f.advanceTo(10)
			f.sendRequest(history.Saved, history.Request{Award: &history.Award{
				Name: "regulation", Up: 1000, Down: 1000, Duration: time.Minute,
				Start: getInstant(12), End: getInstant(14),
			}})
			f.advanceTo(15)
			for _, report := range reports {
				f.addRecord(history.Record{AwardReport: report})
			}
		}
	}
	runCases(t, []historyCase{
		{"it is listed", "", scriptAward(&history.AwardReport{ID: 1, Name: "regulation"})},
		{"it is lost", "award: has no report", scriptAward()},
	})
}
