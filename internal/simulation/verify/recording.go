package verify

import (
	"cmp"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// recordSources is a set of the two writers whose records form a sequence in one file.
type recordSources uint8

const (
	batterySource recordSources = 1 << iota
	controllerSource
)

func getRecordSource(record *history.Record) recordSources {
	switch {
	case record.Battery != nil:
		return batterySource
	case record.Boot != nil || record.Apply != nil || record.Fallback != nil || record.Reading != nil ||
		record.Confirmed != nil:
		return controllerSource
	}
	return 0
}

// recording holds what a site needs only until its battery's and its controller's last records have arrived.
type recording struct {
	readingLog
	// meters holds the registers at the start of each segment of site.battery.
	meters []meters
	// claimedSources have a file, and endedSources have had it read to the end.
	claimedSources, endedSources recordSources
}

func newSite(id string) *site {
	// buildIndexes completes the first state.
	return &site{id: id, clock: &machineClock{}, states: make([]state, 1), recording: &recording{}}
}

// claimSource reserves source for the caller's file. Files are read concurrently, so a second file of the same source
// must be refused at its first record, whether or not the first file has ended.
func (s *site) claimSource(source recordSources, t units.Instant) (isClaimed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recording == nil || s.recording.claimedSources&source != 0 {
		if s.err == nil {
			s.err = fmt.Errorf("the record at t=%d is in a second file of its battery or controller, expected one", t)
		}
		return false
	}
	s.recording.claimedSources |= source
	return true
}

// appendRecord adds a record whose times are on the reference clock. clock is that of its file, or nil.
func (s *site) appendRecord(record *history.Record, clock *machineClock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	switch t := record.Time; {
	case record.Member != nil:
		s.Member = record.Member
	case record.Stored != nil:
		if len(record.Stored.Readings) > 0 {
			s.stored = append(s.stored, packStoredReadings(record.Stored.Readings))
		}
		if record.Stored.Totals != nil {
			s.totals, s.totalsReadAt = record.Stored.Totals, t
		}
	case record.StoredRun != nil:
		var readings []history.Reading
		readings, err = record.StoredRun.ListReadings()
		s.stored = append(s.stored, packStoredReadings(readings))
	case record.Battery != nil:
		s.clock = cmp.Or(clock, s.clock)
		err = s.appendBatteryRecord(t, record.Battery)
	case record.Boot != nil:
		s.bootID, s.hasProxy = record.Boot.BootID, record.Boot.HasProxy
		s.states = append(s.states, state{start: t, mode: modeHold})
	case record.Apply != nil:
		next := newLeasedState(t, record.Apply)
		if anchor := s.recording.findReading(s.bootID, record.Apply.AnchorSequence); anchor != nil {
			next.anchoredAt = anchor.producedAt
		}
		s.states = append(s.states, next)
		s.addOfflineTimetable(record.Apply)
		s.addAllowance(record.Apply)
	case record.Fallback != nil:
		s.states = append(s.states, state{start: t, mode: modeFallback})
	case record.Reading != nil:
		s.recording.addReading(reading{Reading: *record.Reading, producedAt: t})
	case record.Session != nil: // No promise depends on the node of a site.
		s.sessions = append(s.sessions, sessionStart{t, int(record.Session.Node), record.Session.AuthorityGeneration})
	case record.SocketFailure != nil:
		s.socketFailure = cmp.Or(s.socketFailure, record.SocketFailure)
	case record.Stall != nil:
		s.stalls = append(s.stalls, interval{t.Add(-record.Stall.Duration), t})
	case record.Confirmed != nil:
		err = s.recording.confirmReadings(t, record.Confirmed)
	default:
		err = fmt.Errorf("the record at t=%d has no known type", t)
	}
	s.err = cmp.Or(s.err, err)
}

// endSources states that sources have no further record. Once neither has, it reduces the site to what the checks need.
func (s *site) endSources(sources recordSources) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recording == nil {
		return
	}
	s.recording.endedSources |= sources
	if s.recording.endedSources != batterySource|controllerSource {
		return
	}
	if len(s.battery) > 0 {
		s.registerErrorWh = s.computeRegisterError()
	}
	s.readings, s.loads = packReadings(s.recording.readings), s.recording.listLoads()
	s.battery, s.states, s.recording = slices.Clone(s.battery), slices.Clone(s.states), nil
}
