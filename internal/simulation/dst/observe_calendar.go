package dst

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// calendarObserver records the errors of the leaders' calendar times, in order to convert deadlines to true time.
type calendarObserver struct {
	sim *simulation
	// lastUses holds, for each error of a leader's calendar time, the newest time at which it was in use.
	lastUses map[time.Duration]units.Instant
	// lowest and highest bound the errors that the timetables of live leases can have.
	lowest, highest timeline[time.Duration]
}

func (o *calendarObserver) takeSample() {
	s := o.sim
	if o.lastUses == nil {
		o.lastUses = map[time.Duration]units.Instant{}
	}
	leader := s.findLeader()
	if leader == nil {
		return
	}
	offset := leader.control.Contacts.GetFleetTime(leader.ReadClocks()).Sub(calendarOrigin) - time.Duration(s.now)
	o.lastUses[offset.Round(trackingInterval)] = s.now
	maps.DeleteFunc(o.lastUses, func(_ time.Duration, usedAt units.Instant) bool {
		return s.now.Sub(usedAt) > leaseDuration
	})
	offsets := slices.Collect(maps.Keys(o.lastUses))
	o.lowest.setValue(s.now, slices.Min(offsets))
	o.highest.setValue(s.now, slices.Max(offsets))
}

// convertDeadline bounds the true time, from earliest on, at which the calendar time reaches deadline.
func (o *calendarObserver) convertDeadline(deadline fleet.UnixMilli, earliest units.Instant) tracking.Interval {
	findArrival := func(offsets *timeline[time.Duration]) units.Instant {
		arrival := earliest
		for index, offset := range offsets.values {
			arrival = max(earliest, offsets.times[index], units.Instant(deadline.Time().Sub(calendarOrigin)-offset))
			if index+1 < len(offsets.times) && arrival < offsets.times[index+1] {
				break
			}
		}
		return arrival
	}
	return tracking.Interval{Start: findArrival(&o.highest), End: findArrival(&o.lowest)}
}
