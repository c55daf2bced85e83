package dst

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// offlineTruth follows the trades that have an offline duration, and the sites' parts of them (F1).
type offlineTruth struct {
	// trades holds every saved version of each trade, by its name.
	trades map[string][][]fleet.ScheduleInterval
	// maxDuration is the longest offline duration that an operator has requested.
	maxDuration time.Duration
	// parts holds, by site, every saved part in the order of the log.
	parts map[units.SiteIndex][]savedPart
}

// savedPart is an offline timetable with its origin at the Unix epoch, and the index of its entry.
type savedPart struct {
	index     uint64
	setpoints lease.Timetable
	// isUnreached is set once the part is released, if no envelope has had any of its power within its duration.
	isUnreached bool
	duration    time.Duration
}

// recordTrades notes the open trades of state that have an offline duration.
func (t *offlineTruth) recordTrades(state *fleet.State) {
	record := func(key string, duration time.Duration, intervals []fleet.ScheduleInterval) {
		if versions := t.trades[key]; duration > 0 &&
			(versions == nil || !slices.Equal(versions[len(versions)-1], intervals)) {
			t.trades[key] = append(versions, slices.Clone(intervals))
		}
		t.maxDuration = max(t.maxDuration, duration)
	}
	for _, schedule := range state.Schedules.Open {
		record(fmt.Sprint("schedule ", schedule.ID), schedule.OfflineDuration, schedule.Intervals)
	}
	for _, call := range state.Calls.ListOpen() {
		record(fmt.Sprint("call ", call.ID), call.OfflineDuration,
			[]fleet.ScheduleInterval{{Start: call.Start, End: call.End, Power: call.Power}})
	}
}

// sumTrades returns the most that the trades have asked for at the offset at, in each direction.
func (t *offlineTruth) sumTrades(at time.Duration) (sum lease.PowerRange) {
	for _, versions := range t.trades {
		var powers lease.PowerRange
		for _, interval := range slices.Concat(versions...) {
			if interval.Start.GetOffset() <= at && at < interval.End.GetOffset() {
				powers = powers.Extend(interval.Power)
			}
		}
		sum = lease.PowerRange{Min: sum.Min + powers.Min, Max: sum.Max + powers.Max}
	}
	return sum
}

// sumParts returns the most that the sites could deliver at the offset at. A site may get its newest part at any time,
// and truly holds that of its applied envelope, until that has ended or its controller has stopped.
func (s *simulation) sumParts(at time.Duration) (sum lease.PowerRange) {
	for index, parts := range s.offline.parts {
		h, powers := s.registered[index], lease.PowerRange{}
		isHeld := !h.controller.isStopped && s.now < h.offlineDeadline
		for position, part := range slices.Backward(parts) {
			isApplied := part.index <= h.applied.Version[1]
			isReached := !part.isUnreached || isApplied && h.hasOfflinePower()
			if position == len(parts)-1 || isHeld && isReached {
				powers = powers.Extend(part.setpoints.GetPower(at))
			}
			if isApplied {
				break
			}
		}
		sum = lease.PowerRange{Min: sum.Min + powers.Min, Max: sum.Max + powers.Max}
	}
	return sum
}

// hasOfflinePower reports whether the site's envelope has any power between the ends of its lease and offline duration.
func (h *siteHost) hasOfflinePower() bool {
	envelope := h.controller.envelope
	if envelope == nil || envelope.Offline.Duration <= leaseDuration {
		return false
	}
	powers := envelope.Offline.Setpoints.GetRangeWithin(leaseDuration, envelope.Offline.Duration)
	return powers.Extend(0) != lease.PowerRange{}
}

// checkOfflineParts checks that no entry raises a part beyond what the parts that sites hold leave of the trades.
func (s *simulation) checkOfflineParts(state *fleet.State, command *fleet.Command) {
	truth := &s.offline
	if truth.trades == nil {
		truth.trades, truth.parts = map[string][][]fleet.ScheduleInterval{}, map[units.SiteIndex][]savedPart{}
	}
	truth.recordTrades(state)
	var offsets []time.Duration
	for _, item := range command.OfflineParts {
		offsets = append(offsets, command.Time.GetOffset())
		for _, change := range item.Value.Setpoints.Changes {
			offsets = append(offsets, max(change.Offset, command.Time.GetOffset()))
		}
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	before := make([]lease.PowerRange, len(offsets))
	for position, at := range offsets {
		before[position] = s.sumParts(at)
	}
	for _, site := range command.OfflineReleases {
		for position, part := range truth.parts[site] {
			end := state.Sites[site].AnchorTime.GetOffset() + part.duration
			truth.parts[site][position].isUnreached = part.isUnreached ||
				part.setpoints.GetRangeWithin(0, end).Extend(0) == lease.PowerRange{}
		}
		truth.parts[site] = append(truth.parts[site], savedPart{index: state.Version.Index})
	}
	for _, item := range command.OfflineParts {
		s.recordEvent("offline part", "site %d: %+v", item.Site, item.Value)
		truth.parts[item.Site] = append(
			truth.parts[item.Site],
			savedPart{index: state.Version.Index, setpoints: item.Value.Setpoints, duration: item.Value.Duration},
		)
	}
	for position, at := range offsets {
		if allowed, after := truth.sumTrades(
			at,
		).Join(
			before[position],
		), s.sumParts(
			at,
		); allowed.Join(
			after,
		) != allowed {
			reportViolation("F1", "the offline parts rise from %+v to %+v W at %v, for trades of %+v W",
				before[position], after, at, truth.sumTrades(at))
		}
	}
}

// recordOfflineTimetable checks the duration of the timetable of envelope, whose anchor was sent at anchoredAt.
func (h *siteHost) recordOfflineTimetable(envelope *lease.Envelope, anchoredAt units.Instant) {
	if duration := envelope.Offline.Duration; duration > h.sim.offline.maxDuration {
		reportViolation("F1", "%s gets an offline duration of %v, above the requested %v",
			h.definition.ID, duration, h.sim.offline.maxDuration)
	}
	h.offlineDeadline = anchoredAt.Add(envelope.Offline.Duration)
	end := min(envelope.Offline.Duration, envelope.Offline.Setpoints.GetLastChange())
	h.offlineStatedUntil = max(h.offlineStatedUntil, anchoredAt.Add(end+end/100))
}

// followsOfflineTimetable reports whether the site may run at power from now to until, without a lease (F1).
func (h *siteHost) followsOfflineTimetable(power units.Watts, until units.Instant) bool {
	c := h.controller
	if c.envelope == nil || until > h.offlineDeadline {
		return false
	}
	// The site's clock may be 1% off, and a command runs on for its timeout.
	elapsed := h.sim.now.Sub(h.leaseDeadline) + leaseDuration
	margin := elapsed/100 + commandTimeout
	powers := c.envelope.Offline.Setpoints.GetRangeWithin(elapsed-margin, elapsed+margin).Extend(0)
	if power == 0 || powers.Clamp(power) != power {
		return false
	}
	h.sim.counts["offline power"]++
	return true
}
