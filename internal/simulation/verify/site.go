package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

// mode is the state of a controller.
type mode uint8

const (
	modeHold mode = iota
	modeLeased
	modeFallback
)

// state is a controller's state from start until the next one. Each modeLeased state is one applied
// envelope. The other modes keep the last envelope, because its floors still bind (L5, S3).
type state struct {
	start units.Instant
	mode  mode
	history.Apply
	// anchoredAt is the time of the envelope's anchor, and zero if its boot produced no such reading.
	anchoredAt units.Instant
}

func (s *state) getBase() float64 { return float64(max(s.MakerMinimum, s.ClientReserve)) }

// getShareOffset returns the charge above which energy counts toward the share.
func (s *state) getShareOffset(base float64) float64 {
	if s.Overlapping {
		return 0
	}
	return base
}

func (s *state) getTotalFloor() float64 {
	return max(s.getBase(), s.getShareOffset(s.getBase())+float64(s.Share))
}

// getDeadline returns the latest permitted end of the lease.
func (s *state) getDeadline() units.Instant { return s.anchoredAt.Add(leaseDuration) }

type readingID struct{ bootID, sequence uint64 }

// reading is a produced reading and what became of it.
type reading struct {
	history.Reading
	producedAt, confirmedAt units.Instant
	storedCount             int
}

// site holds all records of one site.
type site struct {
	id    string
	mutex sync.Mutex // guards the fields during Checker.Append
	err   error

	// clock maps the times of the site's machine to the reference clock, within clockError.
	clock      *machineClock
	clockError time.Duration

	*history.Member
	region  int
	battery trajectory
	states  []state
	// maxShareWh is the largest share that the rated power delivers within the call duration (E8).
	maxShareWh float64
	// leases are the times with a live lease.
	leases intervalSet
	// confirmedSince is Run.Start, by when the center had confirmed the first shares.
	confirmedSince units.Instant
	siteFaults
	decommission
	maintenance
	clientReserve register

	bootID         uint64
	readings       []reading
	readingIndexes map[readingID]int
	stored         []history.Reading
	totals         *history.EnergyTotals
	totalsReadAt   units.Instant
}

func (s *site) setClock(clock *machineClock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clock = clock
}

func (s *site) appendRecord(record *history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	switch t := record.Time; {
	case record.Battery != nil:
		err = s.battery.appendRecord(t, record.Battery, s.clock.drift)
	case record.Boot != nil:
		s.bootID = record.Boot.BootID
		s.states = append(s.states, state{start: t, mode: modeHold})
	case record.Apply != nil:
		next := state{start: t, mode: modeLeased, Apply: *record.Apply}
		if anchor := s.findReading(s.bootID, next.AnchorSequence); anchor != nil {
			next.anchoredAt = anchor.producedAt
		}
		s.states = append(s.states, next)
	case record.Fallback != nil:
		s.states = append(s.states, state{start: t, mode: modeFallback})
	case record.Reading != nil:
		s.readingIndexes[readingID{record.Reading.BootID, record.Reading.Sequence}] = len(s.readings)
		s.readings = append(s.readings, reading{Reading: *record.Reading, producedAt: t})
	case record.Confirmed != nil:
		err = s.confirmReadings(t, record.Confirmed)
	case record.Member != nil:
		s.Member = record.Member
	case record.Stored != nil:
		s.stored = append(s.stored, record.Stored.Readings...)
		if record.Stored.Totals != nil {
			s.totals, s.totalsReadAt = record.Stored.Totals, t
		}
	case record.StoredRun != nil:
		var readings []history.Reading
		readings, err = record.StoredRun.ListReadings()
		s.stored = append(s.stored, readings...)
	default:
		err = fmt.Errorf("the record at t=%d has no known type", t)
	}
	s.err = cmp.Or(s.err, err)
}

func (s *site) findReading(bootID, sequence uint64) *reading {
	if index, exists := s.readingIndexes[readingID{bootID, sequence}]; exists {
		return &s.readings[index]
	}
	return nil
}

// findHighestLoad returns the higher load of the readings just before and just after t.
func (s *site) findHighestLoad(t units.Instant) (load units.Watts) {
	next := sort.Search(len(s.readings), func(index int) bool { return s.readings[index].producedAt >= t })
	for _, r := range s.readings[max(next-1, 0):min(next+1, len(s.readings))] {
		load = max(load, r.Load)
	}
	return load
}

func (s *site) confirmReadings(t units.Instant, confirmed *history.Confirmed) error {
	for sequence := confirmed.First; sequence <= confirmed.Last; sequence++ {
		r := s.findReading(confirmed.BootID, sequence)
		if r == nil {
			return fmt.Errorf("reading %d of boot %d is confirmed at t=%d but has no record", sequence, confirmed.BootID, t)
		}
		r.confirmedAt = cmp.Or(r.confirmedAt, t)
	}
	return nil
}

// buildIndexes completes states and leases once all records are present.
func (s *site) buildIndexes() error {
	switch {
	case s.err != nil:
		return s.err
	case s.Member == nil:
		return errors.New("no member record")
	case len(s.battery) == 0:
		return errors.New("no battery record")
	}
	s.clientReserve.initial = s.ClientReserve
	s.states = slices.Insert(s.states, 0, state{Apply: history.Apply{MakerMinimum: s.MakerMinimum, ClientReserve: s.ClientReserve}})
	var leases intervalSet
	for index := 1; index < len(s.states); index++ {
		previous, current := &s.states[index-1], &s.states[index]
		if current.start < previous.start {
			return fmt.Errorf("the controller record at t=%d follows one at t=%d", current.start, previous.start)
		}
		if current.mode != modeLeased {
			current.Apply, current.anchoredAt = previous.Apply, previous.anchoredAt
		} else if end := min(current.getDeadline(), s.getStateEnd(index)); end > current.start {
			leases = append(leases, interval{current.start, end})
		}
	}
	s.leases = slices.Clone(mergeIntervals(leases))
	return nil
}

func (s *site) findStateIndex(t units.Instant) int {
	return max(0, sort.Search(len(s.states), func(index int) bool { return s.states[index].start > t })-1)
}

func (s *site) findState(t units.Instant) *state { return &s.states[s.findStateIndex(t)] }

func (s *site) getStateEnd(index int) units.Instant {
	if index+1 == len(s.states) {
		return endOfTime
	}
	return s.states[index+1].start
}

// findApplyTime returns when the site first applied version, or a newer one, from t on, or endOfTime.
func (s *site) findApplyTime(t units.Instant, version history.Version) units.Instant {
	for index := s.findStateIndex(t-1) + 1; index < len(s.states); index++ {
		if current := &s.states[index]; current.mode == modeLeased && !current.Version.Before(version) {
			return current.start
		}
	}
	return endOfTime
}

// getUsableCapacity returns a total floor that the battery can surely hold with its guard band.
func (s *site) getUsableCapacity() float64 { return 0.98 * float64(s.Capacity) }

// getShareLimit returns the share that the site can surely hold beside the base of current.
func (s *site) getShareLimit(current *state) float64 {
	return min(max(0, s.getUsableCapacity()-current.getShareOffset(current.getBase())), s.maxShareWh)
}
