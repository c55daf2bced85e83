package verify

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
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
	// anchoredAt is the time of the envelope's anchor, and zero if its boot produced no such reading.
	anchoredAt units.Instant
	// The next fields are those of history.Apply, ordered to need no padding: states take most of the memory.
	Version                            history.Version
	MakerMinimum, ClientReserve, Share units.WattHours
	Setpoint, ImportLimit              units.Watts
	Saved                              *history.SavedFloors
	// anchorSequence serves only the text of a violation.
	anchorSequence                                 uint32
	Overlapping, HasImportLimit, IsIslandLossSaved bool
	IsStop, IsOperatorStop                         bool
	mode                                           mode
}

func newLeasedState(t units.Instant, apply *history.Apply) state {
	return state{
		start: t, mode: modeLeased, Version: apply.Version, anchorSequence: uint32(apply.AnchorSequence),
		MakerMinimum: apply.MakerMinimum, ClientReserve: apply.ClientReserve, Share: apply.Share,
		Overlapping: apply.Overlapping, Setpoint: apply.Setpoint, IsIslandLossSaved: apply.IsIslandLossSaved,
		HasImportLimit: apply.HasImportLimit, ImportLimit: apply.ImportLimit, IsStop: apply.IsStop,
		IsOperatorStop: apply.IsOperatorStop, Saved: apply.Saved,
	}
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
	// hasProxy is that of the newest history.Boot.
	hasProxy bool
	// offlineTimetables holds those of the applied envelopes that have one.
	offlineTimetables map[history.Version]*history.OfflineTimetable
	// maxShareWh is the largest share that the rated power delivers within the call duration (E8).
	maxShareWh float64
	// leases are the times with a live lease.
	leases intervalSet
	// confirmedSince is Run.Start, by when the center had confirmed the first shares.
	confirmedSince units.Instant
	// stalls are those of the site's process, if the site is its first.
	stalls intervalSet
	// machine is the name of the site's host.
	machine  string
	sessions []sessionStart
	// socketFailure is the site's first, or nil.
	socketFailure *history.SocketFailure
	siteFaults
	decommission
	maintenance
	siteLimits
	clientReserve register

	// recording is nil after endSources has reduced it to readings, loads and registerErrorWh.
	recording *recording
	readings  packedReadings
	loads     []loadSample
	// registerErrorWh is the result of computeRegisterError.
	registerErrorWh float64
	bootID          uint64
	stored          []packedReadings
	totals          *history.EnergyTotals
	totalsReadAt    units.Instant
}

// buildIndexes completes states and leases once all records are present.
func (s *site) buildIndexes() error {
	s.endSources(batterySource | controllerSource)
	switch {
	case s.err != nil:
		return s.err
	case s.Member == nil:
		return errors.New("no member record")
	case len(s.battery) == 0:
		return errors.New("no battery record")
	}
	s.clientReserve.initial = s.ClientReserve
	s.states[0] = state{MakerMinimum: s.MakerMinimum, ClientReserve: s.ClientReserve}
	var leases intervalSet
	for index := 1; index < len(s.states); index++ {
		previous, current := &s.states[index-1], &s.states[index]
		if current.start < previous.start {
			return fmt.Errorf("the controller record at t=%d follows one at t=%d", current.start, previous.start)
		}
		if current.mode != modeLeased {
			kept := *previous
			kept.start, kept.mode = current.start, current.mode
			*current = kept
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
	if index, exists := s.findApplyIndex(t, version); exists {
		return s.states[index].start
	}
	return endOfTime
}

// findApplyIndex returns the index of the state that starts at the result of findApplyTime.
func (s *site) findApplyIndex(t units.Instant, version history.Version) (index int, exists bool) {
	for index = s.findStateIndex(t-1) + 1; index < len(s.states); index++ {
		if current := &s.states[index]; current.mode == modeLeased && !current.Version.Before(version) {
			return index, true
		}
	}
	return 0, false
}

// getUsableCapacity returns a total floor that the battery can surely hold with its guard band.
func (s *site) getUsableCapacity() float64 { return 0.98 * float64(s.Capacity) }

// getShareLimit returns the share that the site can surely hold beside the base of current.
func (s *site) getShareLimit(current *state) float64 {
	return min(max(0, s.getUsableCapacity()-current.getShareOffset(current.getBase())), s.maxShareWh)
}
