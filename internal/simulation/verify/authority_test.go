package verify

import (
	"testing"

	"zephra.example/zephra/internal/history"
)

func TestAuthority(t *testing.T) {
	startSession := func(s *scriptedSite, generation uint32) {
		s.addRecord(history.Record{Session: &history.Session{Node: 1, AuthorityGeneration: generation}})
	}
	// The replacement lasts from 5 s to 25 s. Every other site switches at its start.
	runReplacement := func(during, after func(*scriptedSite)) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			startSession(s, 0)
			f.advanceTo(5)
			event := history.Fault{Action: history.ReplaceAuthority, Start: f.now}
			for _, other := range f.sites {
				if other != s {
					startSession(other, 1)
				}
			}
			during(s)
			f.advanceTo(25)
			event.AppliedAt, event.UndoAt, event.End = f.now, f.now, f.now
			f.addRecord(history.Record{Fault: &event})
			f.advanceTo(26)
			after(s)
		}
	}
	useNew, usePrevious := func(s *scriptedSite) { startSession(s, 1) }, func(s *scriptedSite) { startSession(s, 0) }
	switchSlowly := func(s *scriptedSite) {
		s.cutCount++
		s.fleet.advanceTo(20)
		s.cutCount--
		useNew(s)
	}
	runCases(t, []historyCase{
		{"switches", "", runReplacement(useNew, useNew)},
		{"switches after finish", "authority: was finished before site", runReplacement(usePrevious, useNew)},
		{"returns", "authority: under the previous authority", runReplacement(useNew, usePrevious)},
		{"misses renewals", "renewal: was not renewed", runReplacement(switchSlowly, useNew)},
	})
}
