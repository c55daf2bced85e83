package telemetry

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// maxUncontrolledCharge is the longest charge of a battery without a controller: the timeout of a recharge, and the
// time since the last reading.
const maxUncontrolledCharge = 5*time.Minute + MaxMeterGap

// Battery bounds the energy that a site can move between two boots of its controller.
type Battery struct {
	Capacity units.WattHours
	// MaxPower is the highest rated power that the site has had.
	MaxPower units.Watts
	// IsShared is true if another site may have reported the energy of the time between two boots (P6).
	IsShared bool
}

// EpochGap is a change of a site's meter epoch. The stored totals omit the energy across it (T2).
type EpochGap struct {
	// TimeRange covers the TotalIntervals of the readings before and after the change.
	TimeRange
	// registerChange is the difference of the registers across a restart. It is valid if isRestart is set.
	registerChange Energy
	isRestart      bool
	// registersBefore are those of the last reading before a restart.
	registersBefore Energy
}

// GetInterval returns the start of the last interval of g, to which its energy belongs.
func (g EpochGap) GetInterval() int64 { return g.ToUnixMilli - TotalInterval.Milliseconds() }

// EstimateEnergy returns the energy across g if the registers of two boots continue each other, by no more than battery
// can move without a controller. It is an estimate, because a reset can leave the same registers.
func (g EpochGap) EstimateEnergy(battery Battery) (_ Energy, isContinuous bool) {
	maxPower := battery.MaxPower + battery.MaxPower/lagErrorDivisor
	duration := units.UnixMilli(g.ToUnixMilli - g.FromUnixMilli).GetOffset()
	limit := Energy{maxPower.For(maxUncontrolledCharge), min(maxPower.For(duration), battery.Capacity)}
	if battery.IsShared {
		limit = Energy{}
	}
	if !g.isRestart || g.registerChange.exceeds(limit) {
		return Energy{}, false
	}
	return g.registerChange, true
}

// ListEpochGaps returns the changes of the meter epoch of site, as of the entries that this voter has applied.
func (s *Service) ListEpochGaps(site units.SiteIndex) []EpochGap {
	if !s.isStarted() {
		return nil
	}
	return s.store.listEpochGaps(s.store.copyValidRuns(site))
}

// copyValidRuns returns the runs of site that have a valid reading, in the order of their first.
func (s *store) copyValidRuns(site units.SiteIndex) runList {
	s.memoryMutex.Lock()
	var runs runList
	if state := s.sites.findValue(site); state != nil {
		runs = slices.Clone(state.runs)
	}
	s.memoryMutex.Unlock()
	runs = slices.DeleteFunc(runs, func(r run) bool { return !r.head.isValid })
	slices.SortFunc(runs, func(a, b run) int {
		return cmp.Or(compareMeterPoints(a.head, b.head), compareMeterPoints(a.tail, b.tail))
	})
	return runs
}

// compareMeterPoints orders by interval, and within one by the registers.
func compareMeterPoints(a, b meterPoint) int {
	return cmp.Or(
		cmp.Compare(a.interval, b.interval),
		cmp.Compare(a.registers.Charged, b.registers.Charged),
		cmp.Compare(a.registers.Discharged, b.registers.Discharged))
}

// listEpochGaps takes the result of copyValidRuns. A run follows the latest end of the earlier ones, so the energy that
// a spare controller has reported is in no gap.
func (l runList) listEpochGaps() (gaps []EpochGap) {
	newGap := func(before, after meterPoint) EpochGap {
		first, last := min(before.interval, after.interval), max(before.interval, after.interval)
		return EpochGap{TimeRange: TimeRange{getIntervalRange(first).FromUnixMilli, getIntervalRange(last).ToUnixMilli}}
	}
	firstIndexes, lastIndexes := map[uint64]int{}, map[uint64]int{}
	for index := range l {
		lastIndexes[l[index].head.epoch] = index
		firstIndexes[l[len(l)-1-index].tail.epoch] = len(l) - 1 - index
	}
	var end meterPoint
	for index, r := range l {
		// The totals have the energy between two runs of one epoch.
		firstIndex, hasEarlierRun := firstIndexes[r.head.epoch]
		isCounted := hasEarlierRun && firstIndex < index || lastIndexes[end.epoch] >= index
		switch {
		case index == 0 || isCounted:
		case end.interval > r.head.interval:
			if r.head.registers.exceeds(end.registers) { // r preceded a reset in its interval.
				gaps = append(gaps, newGap(r.head, r.head))
			}
		default:
			gap := newGap(end, r.head)
			gap.registersBefore, gap.registerChange = end.registers, r.head.registers.subtract(end.registers)
			gap.isRestart = r.first == 1 && !end.registers.exceeds(r.head.registers)
			gaps = append(gaps, gap)
		}
		if r.head.epoch != r.tail.epoch { // A run does not record the interval of its reset.
			gaps = append(gaps, newGap(r.head, r.tail))
		}
		if index == 0 || compareMeterPoints(end, r.tail) < 0 {
			end = r.tail
		}
	}
	return gaps
}

// markEpochGaps sets IsFirst and EpochGaps in usage. l is the result of copyValidRuns.
func (s *store) markEpochGaps(l runList, usage []IntervalUsage) {
	if len(l) == 0 || len(usage) == 0 {
		return
	}
	usage[0].IsFirst = usage[0].StartUnixMilli == getIntervalRange(l[0].head.interval).FromUnixMilli
	for _, gap := range s.listEpochGaps(l) {
		first, _ := FindUsage(usage, min(gap.FromUnixMilli+1, gap.GetInterval()))
		for index := first; index < len(usage) && usage[index].StartUnixMilli < gap.ToUnixMilli; index++ {
			usage[index].EpochGaps = append(usage[index].EpochGaps, gap)
		}
	}
}

// AddEpochGaps adds the energy across restarts to u as that of a gap, and leaves in EpochGaps those whose energy is
// unknown. A battery gives the grid nothing without a controller, so the discharge is an island's.
func (u *IntervalUsage) AddEpochGaps(battery Battery) {
	u.EpochGaps = slices.DeleteFunc(slices.Clone(u.EpochGaps), func(gap EpochGap) bool {
		energy, isContinuous := gap.EstimateEnergy(battery)
		if gap.GetInterval() == u.StartUnixMilli {
			u.Energy, u.StoredGap = u.add(energy), u.StoredGap.add(energy)
			u.Gap.Charged, u.Island = u.Gap.Charged+energy.Charged, u.Island+energy.Discharged
		}
		return isContinuous
	})
}
