package economics

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// MonthSettler is reused from site to site, because garbage collection would compete with orders.
type MonthSettler struct {
	settler   planner.Settler
	intervals []telemetry.IntervalUsage
	powersKW  []float64
}

// MeteredMonth covers a site's month from its first to its last reading, and the gaps around them that have energy.
// Without readings it is the zero value.
type MeteredMonth struct {
	Intervals        []telemetry.IntervalUsage
	LoadKW, BilledKW series.Series
	Revenue, SoldKWh float64
	Energy           telemetry.Energy
	// UnpricedAt is the start of the first interval whose energy the market would settle, but that has no price.
	UnpricedAt time.Time
	// DependsUntil is the end of the usage that can change the result. It is after the month if that ends in a gap.
	// GapEnd is the end of the last interval of the last gap with energy, or zero.
	DependsUntil, GapEnd units.UnixMilli
	// GapEnergy is the net energy of that gap.
	GapEnergy units.WattHours
	// Uncertainty bounds the energy whose time, use or amount is unknown, up to MeteredUntil. That is the month's end if
	// a later reading exists, and otherwise the earliest possible time of its last reading.
	Uncertainty  units.WattHours
	MeteredUntil units.UnixMilli
	// Netted is the discharge that charging in the same interval offsets. BilledKWh is the discharge that the tariff
	// credits.
	Netted    units.WattHours
	BilledKWh float64
}

// SettleMonth takes the calendar of a whole month. The result is valid until the next call.
func (m *MonthSettler) SettleMonth(
	site *Site, calendar planner.Calendar, now time.Time, readUsage telemetry.UsageReader,
) (month MeteredMonth, err error) {
	readUsage = site.addEpochGaps(readUsage)
	start := calendar.Intervals[0].Start
	end := start.Add(time.Duration(len(calendar.Intervals)) * calendar.Step)
	m.intervals, err = readUsage(site.Index, newTimeRange(start, end), m.intervals)
	if err != nil {
		return month, fmt.Errorf("read the usage of site %q: %w", site.ID, err)
	}
	if len(m.intervals) == 0 {
		return month, nil
	}
	hasPrice := func(interval planner.Interval) bool { return interval.HasPrice }
	isTraded := calendar.Tariff == nil || slices.ContainsFunc(calendar.Intervals, hasPrice)
	gaps, next, dependsUntil, err := listGaps(site.Index, m.intervals, newTimeRange(start, end), now, readUsage)
	if err != nil {
		return month, fmt.Errorf("read the usage of site %q around the month: %w", site.ID, err)
	}
	last := m.intervals[len(m.intervals)-1]
	month.Uncertainty = site.computeUncertainty(m.intervals, next, newTimeRange(start, end), now)
	month.MeteredUntil = units.UnixMilli(end.UnixMilli())
	if next == nil {
		month.MeteredUntil = units.UnixMilli(last.StartUnixMilli + last.Load.Count*lease.ReportInterval.Milliseconds())
	}
	firstSlot, lastSlot := findSlot(start, m.intervals[0]), findSlot(start, last)
	for _, gap := range gaps {
		firstSlot = min(firstSlot, max(findSlot(start, gap.before), 0))
		lastSlot = max(lastSlot, min(findSlot(start, gap.after), len(calendar.Intervals)-1))
	}
	calendar = calendar.Slice(firstSlot, lastSlot+1)
	start, slotCount := calendar.Intervals[0].Start, len(calendar.Intervals)
	m.powersKW = append(m.powersKW[:0], make([]float64, 2*slotCount)...)
	loadKW, batteryKW := m.powersKW[:slotCount], m.powersKW[slotCount:]
	for _, gap := range gaps {
		gap.spreadEnergy(batteryKW, start, now)
		month.GapEnd, month.GapEnergy = units.UnixMilli(gap.getEnd()), gap.after.Gap.GetNet()
	}
	for index, usage := range m.intervals {
		month.Energy.Charged += usage.Charged
		month.Energy.Discharged += usage.Discharged
		month.Netted += max(min(usage.Charged, usage.Discharged-max(usage.Island, 0)), 0)
		slot := findSlot(start, usage)
		if len(gaps) > 0 && gaps[0].after.StartUnixMilli == usage.StartUnixMilli {
			usage.Discharged, gaps = usage.Discharged-usage.Gap.GetNet(), gaps[1:]
		}
		// The grid neither supplies nor pays for an island.
		usage.Discharged -= usage.Island
		meanLoadKW, meanBatteryKW := site.convertUsage(usage)
		loadKW[slot] = max(meanLoadKW-convertToKW(usage.Island), min(meanLoadKW, 0))
		batteryKW[slot] += meanBatteryKW
		// convertUsage omits an overload. It counts if repeated time or a slow register explains it.
		switch overloadKW := convertToKW(usage.GetNet()) - meanBatteryKW; {
		case overloadKW == 0:
		case site.isOverload(overloadKW / countPasses(usage)):
			covered := site.listUpdatedIntervals(m.intervals, index, overloadKW)
			for _, other := range covered {
				batteryKW[findSlot(start, other)] += overloadKW / float64(len(covered))
			}
		case overloadKW < 0 && calendar.Tariff != nil: // The charge of several passes would set a false demand peak.
			batteryKW[slot] += overloadKW / countPasses(usage)
		default:
			batteryKW[slot] += overloadKW
		}
	}
	for slot, powerKW := range batteryKW {
		if isTraded && !calendar.Intervals[slot].HasPrice && (powerKW > 0 || powerKW < 0 && calendar.Tariff == nil) {
			month.UnpricedAt = calendar.Intervals[slot].Start
			break
		}
	}
	month.Intervals, month.DependsUntil = m.intervals, units.UnixMilli(dependsUntil)
	settlement := m.settler.Settle(calendar, loadKW, batteryKW)
	month.Revenue, month.SoldKWh = settlement.Revenue, settlement.SoldKWh
	if calendar.Tariff != nil {
		for slot, billedKW := range settlement.BilledKW {
			month.BilledKWh += max(loadKW[slot]-billedKW, 0) * calendar.Step.Hours()
		}
	}
	month.LoadKW = series.Series{Start: start, Step: calendar.Step, Values: loadKW}
	month.BilledKW = series.Series{Start: start, Step: calendar.Step, Values: settlement.BilledKW}
	return month, nil
}

// convertToKW returns the mean power of energy in one interval.
func convertToKW(energy units.WattHours) float64 {
	return energy.KWh() / telemetry.TotalInterval.Hours()
}
