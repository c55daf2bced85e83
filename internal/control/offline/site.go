package offline

import (
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// levelCount is the number of weights of a site. Each level counts the site's energy twice as much as the one before.
const levelCount = 8

// Site is the input for one site.
type Site struct {
	// Region is the index of the site's innermost scope.
	Region int
	// Current is the site's newest part, and Previous another one that it may still hold.
	Current, Previous lease.OfflineTimetable
	// IsSilent is set if no new part can reach the site. It stops by SilentEnd unless it returns.
	IsSilent  bool
	SilentEnd time.Duration
	// Power is what the site can deliver without a lease, and includes zero.
	Power lease.PowerRange
	// Free is the stored energy above the site's floors, and Room the capacity above its charge.
	Free, Room units.WattHours
	Efficiency float64
}

// skipTo drops the changes up to the offset start from both timetables, so that a pass over the slots is linear.
func (s *Site) skipTo(start time.Duration) {
	for _, setpoints := range [...]*lease.Timetable{&s.Current.Setpoints, &s.Previous.Setpoints} {
		for len(setpoints.Changes) > 0 && setpoints.Changes[0].Offset <= start {
			setpoints.Initial, setpoints.Changes = setpoints.Changes[0].Power, setpoints.Changes[1:]
		}
	}
}

// getCounted returns the range from zero to every power that the site may hold in slot.
func (s *Site) getCounted(slot *Slot) lease.PowerRange {
	return s.getCurrent(slot).Join(s.Previous.Setpoints.GetRangeWithin(slot.Start, slot.End))
}

// getCurrent is getCounted for Current alone.
func (s *Site) getCurrent(slot *Slot) lease.PowerRange {
	return s.Current.Setpoints.GetRangeWithin(slot.Start, slot.End).Extend(0)
}

// getHeld returns the power that Current holds throughout slot.
func (s *Site) getHeld(slot *Slot) units.Watts {
	return s.Current.Setpoints.GetRangeWithin(slot.Start, slot.End).Clamp(0)
}

// OutlastsProfile reports whether the site may hold a power after both the end of profile and the offset now.
func (s *Site) OutlastsProfile(profile *Profile, now time.Duration) bool {
	if count := len(profile.Slots); count > 0 {
		now = profile.Slots[count-1].End
	}
	return s.Current.Setpoints.GetRange(now).Join(s.Previous.Setpoints.GetRange(now)) != lease.PowerRange{}
}

// transferEnergy follows Current from the offset start to end, and changes Free and Room. It returns the watt-hours
// that Current asks for, and those that the battery delivers. A silent site is taken to deliver all.
func (s *Site) transferEnergy(start, end time.Duration) (planned, delivered float64) {
	setpoints := &s.Current.Setpoints
	if s.IsSilent {
		end = min(end, s.SilentEnd)
	}
	for at := start; at < end; at = setpoints.GetNextChange(at) {
		power, hours := setpoints.GetPower(at), (min(setpoints.GetNextChange(at), end) - at).Hours()
		planned += float64(power) * hours
		energy := float64(s.Power.Clamp(power)) * hours
		energy = min(max(energy, -float64(s.Room)/s.Efficiency), float64(s.Free)*s.Efficiency)
		drain := units.WattHours(max(energy/s.Efficiency, energy*s.Efficiency))
		s.Free, s.Room, delivered = s.Free-drain, s.Room+drain, delivered+energy
	}
	if s.IsSilent {
		return planned, planned
	}
	return planned, delivered
}

// shape is what the powers of one scope need of the batteries.
type shape struct {
	power lease.PowerRange
	// discharge and charge are the extremes of the net energy since the first slot, in watt-hours.
	discharge, charge float64
}

func newShape(slots []Slot, scope int) (result shape) {
	var energy float64
	for index := range slots {
		power := slots[index].Powers[scope]
		energy += float64(power) * slots[index].getHours()
		result = shape{result.power.Extend(power), max(result.discharge, energy), max(result.charge, -energy)}
	}
	return result
}

// weights holds, by level, the fraction of a shape that one site, or several, can deliver.
type weights [levelCount]float64

func (s *Site) computeWeights(needed *shape) (result weights) {
	if needed.power == (lease.PowerRange{}) {
		return result
	}
	divide := func(supply, demand float64) float64 {
		if demand == 0 {
			return math.Inf(1)
		}
		return supply / demand
	}
	byPower := min(divide(float64(s.Power.Max), float64(needed.power.Max)),
		divide(float64(-s.Power.Min), float64(-needed.power.Min)))
	byEnergy := min(divide(float64(s.Free)*s.Efficiency, needed.discharge),
		divide(float64(s.Room)/s.Efficiency, needed.charge))
	for level := range result {
		result[level] = min(byPower, math.Ldexp(byEnergy, level))
	}
	return result
}

func (w *weights) addScaled(other weights, factor float64) {
	for level := range w {
		w[level] += factor * other[level]
	}
}

// selectLevel returns the first level at which the sites can deliver the whole shape. A fleet that lacks energy thus
// delivers the full power for as long as it can.
func (w *weights) selectLevel() (level int) {
	for level < levelCount-1 && w[level] < 1 {
		level++
	}
	return level
}

// getFraction returns the part of the sum w that site has.
func (w *weights) getFraction(site weights) float64 {
	level := w.selectLevel()
	if w[level] == 0 {
		return 0
	}
	return min(site[level]/w[level], 1)
}
