package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// offlineDriftDivisor bounds the drift of a site's clock to 1%.
	offlineDriftDivisor = 100
	// offlineExcessFraction, of the trades' power, covers the trim by which a controller corrects its inverter.
	offlineExcessFraction = 0.02
)

func (s *site) addOfflineTimetable(apply *history.Apply) {
	if apply.Offline == nil {
		return
	}
	if s.offlineTimetables == nil {
		s.offlineTimetables = map[history.Version]*history.OfflineTimetable{}
	}
	s.offlineTimetables[apply.Version] = apply.Offline
}

// findOfflineTimetable returns the timetable that current may follow without a lease, or nil. A restart ends it.
func (s *site) findOfflineTimetable(current *state) *history.OfflineTimetable {
	if current.mode != modeFallback {
		return nil
	}
	return s.offlineTimetables[current.Version]
}

// getTradeDeadline returns the latest end of the lease and of the offline timetable of current.
func (s *site) getTradeDeadline(current *state) units.Instant {
	if timetable := s.offlineTimetables[current.Version]; timetable != nil {
		return max(current.getDeadline(), current.anchoredAt.Add(timetable.End+timetable.End/offlineDriftDivisor))
	}
	return current.getDeadline()
}

// getOfflinePower returns the bounds of the offline timetable of current, which are zero without one.
func (s *site) getOfflinePower(current *state) tracking.PowerRange {
	if timetable := s.offlineTimetables[current.Version]; timetable != nil {
		return tracking.PowerRange{Low: timetable.MinPower, High: timetable.MaxPower}
	}
	return tracking.PowerRange{}
}

// followsOfflineTimetable reports whether the battery's segment at index lies within the bounds of such a timetable (F1).
func (s *site) followsOfflineTimetable(index int) bool {
	part := &s.battery[index]
	current := s.findState(part.start)
	timetable := s.findOfflineTimetable(current)
	if timetable == nil && current.mode == modeLeased && s.battery.getEnd(index) > current.getDeadline() {
		// The first offline command has continued the power of the lease.
		timetable = s.findOfflineTimetable(s.findState(current.getDeadline()))
	}
	if timetable == nil {
		return false
	}
	trim := units.Watts(offlineExcessFraction * float64(s.RatedPower))
	return timetable.MinPower-trim <= part.power && part.power <= timetable.MaxPower+trim &&
		s.battery.getEnd(index) <= s.getTradeDeadline(current)
}

// findOfflineEnd returns the end of the battery's last power under an offline timetable, or zero.
func (s *site) findOfflineEnd() units.Instant {
	for index := len(s.battery) - 1; index >= 0; index-- {
		if s.battery[index].getGridPower() != 0 && s.followsOfflineTimetable(index) {
			return s.battery.getEnd(index)
		}
	}
	return 0
}

// getOfflineDuration returns zero unless r may have saved a trade with an offline duration.
func (r request) getOfflineDuration() time.Duration {
	switch {
	case r.Outcome == history.Refused:
		return 0
	case r.Schedule != nil:
		return r.Schedule.OfflineDuration
	case r.Call != nil:
		return r.Call.OfflineDuration
	}
	return 0
}

// checkOfflineDelivery checks that no timetable outlasts the requested offline durations, and that the sites without a
// lease never deliver more than the trades that have one (F1).
func (a *analysis) checkOfflineDelivery() {
	var maxDuration time.Duration
	for _, r := range a.requests {
		maxDuration = max(maxDuration, r.getOfflineDuration())
	}
	var changes []step
	for _, s := range a.sites {
		for index := 0; index < len(s.states) && len(s.offlineTimetables) > 0; index++ {
			current := &s.states[index]
			if timetable := s.offlineTimetables[current.Version]; timetable != nil && current.mode == modeLeased &&
				a.countCheck(Fallback, timetable.End+timetable.End/offlineDriftDivisor > maxDuration) {
				a.addViolation(
					Fallback,
					current.start,
					"site %s got an offline timetable of %s; the requested limit is %s",
					s.id,
					timetable.End,
					maxDuration,
				)
			}
		}
		for index := 0; index < len(s.battery) && len(s.offlineTimetables) > 0; index++ {
			if part := &s.battery[index]; s.findState(part.start).mode == modeFallback &&
				s.followsOfflineTimetable(index) {
				power := float64(part.getGridPower())
				changes = append(changes, step{part.start, power}, step{s.battery.getEnd(index), -power})
			}
		}
	}
	a.checkOfflineSums(accumulateSteps(changes), maxDuration/offlineDriftDivisor+maxShavingTimeout)
}

// checkOfflineSums compares the summed power of offline timetables with the offline trades within margin of its time.
func (a *analysis) checkOfflineSums(sums []step, margin time.Duration) {
	claims := slices.DeleteFunc(a.listClaims(), func(claim tracking.Claim) bool {
		isTrade := claim.Kind == tracking.Sale || claim.Kind == tracking.Call
		return !isTrade || a.requests[claim.ID].getOfflineDuration() == 0
	})
	for _, sum := range sums {
		highest := map[uint64]float64{} // The key is a request.
		for _, claim := range claims {
			isNear := claim.Start.Start.Add(-margin) <= sum.time && sum.time.Add(-margin) <= claim.End.End
			if isNear && float64(claim.Power)*sum.value > 0 {
				highest[claim.ID] = max(highest[claim.ID], float64(claim.Power.Abs()))
			}
		}
		var limit float64
		for _, power := range highest {
			limit += power * (1 + offlineExcessFraction)
		}
		if a.countCheck(NoDoubleCount, max(sum.value, -sum.value) > limit+1) {
			a.addViolation(NoDoubleCount, sum.time,
				"the sites without a lease ran at %.0f W, and the offline trades permit %.0f W", sum.value, limit)
			return
		}
	}
}
