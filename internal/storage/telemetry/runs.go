package telemetry

import (
	"cmp"
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// maxRunCount bounds a site's runList. Above it SiteState evicts the least recently extended run.
const maxRunCount = 1024

// registerResolution exceeds the rounding error of a difference of registers.
const registerResolution units.WattHours = 2

// meterPoint is the meter state in one reading. The zero value stands for no valid reading.
type meterPoint struct {
	isValid   bool
	epoch     uint64
	registers Energy
	interval  int64
}

// exceeds reports whether p is in the epoch of other and has a greater register.
func (p *meterPoint) exceeds(other *meterPoint) bool {
	return p.epoch == other.epoch && p.registers.exceeds(other.registers)
}

// run is a maximal range of consecutive saved readings of one boot.
type run struct {
	bootID      lease.BootID
	first, last uint64
	// head and tail are the first and the last valid meter state in the range.
	head, tail meterPoint
}

// runList records which readings of a site are saved (T1), in the order in which the runs were last extended.
//
// It also defines the site's energy totals (T2) as a function of the set of saved readings. The register
// difference between two successive valid readings of one epoch belongs to the interval of the second.
// Readings are successive by sequence inside a run, and by register value between runs, so neither the
// arrival order nor any clock decides how much energy is counted.
type runList []run

// energyRecorder receives a signed change of the total of one interval.
type energyRecorder func(interval int64, change Energy)

// insertReading adds reading and passes the resulting changes of totals to record. It passes those of gaps to
// recordGap too. It returns false, and changes nothing, if the reading is a duplicate.
func (l *runList) insertReading(reading *Reading, record, recordGap energyRecorder) bool {
	runs := *l
	added, maxStep := newRun(reading), reading.Power.Abs().For(MaxMeterGap)+registerResolution
	if len(runs) > 0 && runs.canAppend(&added) {
		runs[len(runs)-1] = joinRuns(runs[len(runs)-1], added, maxStep, record, recordGap)
		return true
	}
	if slices.ContainsFunc(runs, func(r run) bool { return r.contains(added.bootID, added.first) }) {
		return false
	}

	// Only net changes are recorded, because a write to an interval restarts the retention of its day.
	var changes totalList
	isAffected := runs.selectAffectedRuns(added)
	runs.recordGaps(
		isAffected,
		func(interval int64, gap Energy) { changes.addEnergy(interval, Energy{}.subtract(gap)) },
	)
	runs = slices.DeleteFunc(runs, func(existing run) bool {
		switch {
		case existing.precedes(&added):
			added = joinRuns(existing, added, maxStep, record, recordGap)
		case added.precedes(&existing):
			added = joinRuns(added, existing, maxStep, record, recordGap)
		default:
			return false
		}
		return true
	})
	runs = append(runs, added)
	runs.recordGaps(isAffected, changes.addEnergy)
	for _, change := range changes {
		record(change.interval, change.Energy)
		recordGap(change.interval, change.Energy)
	}
	*l = runs
	return true
}

// canAppend reports whether added, a single reading, extends the last run and leaves every gap's energy unchanged.
func (l runList) canAppend(added *run) bool {
	current := &l[len(l)-1]
	for index := range len(l) - 1 {
		if other := &l[index]; added.precedes(other) || other.head.exceeds(&current.tail) {
			return false
		}
	}
	return current.isExtendedBy(added)
}

// selectAffectedRuns returns a filter for the runs that determine how added, a single reading, changes the gaps.
// A reading that only raises a run's tail affects no run below that tail, so a backlog does not sort its site's
// history.
func (l runList) selectAffectedRuns(added run) func(*run) bool {
	var tail meterPoint
	for index := range l {
		if existing := &l[index]; added.precedes(existing) {
			tail = meterPoint{}
			break
		} else if existing.isExtendedBy(&added) {
			tail = existing.tail
		}
	}
	return func(r *run) bool {
		return !tail.isValid || r.contains(added.bootID, added.first-1) || r.head.exceeds(&tail) ||
			r.tail.exceeds(&tail) ||
			r.head.epoch == tail.epoch && r.tail.epoch != tail.epoch
	}
}

// registerSpan is the range of one epoch's registers whose energy a run has counted.
type registerSpan struct {
	epoch     uint64
	low, high Energy
	// interval is that of the reading at low.
	interval int64
}

// recordGaps passes to record the energy between the selected runs: the register ranges that none of them covers.
func (l runList) recordGaps(isSelected func(*run) bool, record energyRecorder) {
	// A run that contains a reset covers the end of its first epoch and the start of its last.
	const unbounded = math.MaxInt64 / 4
	spans := make([]registerSpan, 0, 8)
	for index := range l {
		head, tail := &l[index].head, &l[index].tail
		switch {
		case !head.isValid || !isSelected(&l[index]):
		case head.epoch == tail.epoch:
			spans = append(spans, registerSpan{head.epoch, head.registers, tail.registers, head.interval})
		default:
			spans = append(spans,
				registerSpan{head.epoch, head.registers, Energy{unbounded, unbounded}, head.interval},
				registerSpan{tail.epoch, Energy{-unbounded, -unbounded}, tail.registers, tail.interval})
		}
	}
	slices.SortFunc(spans, compareSpans)
	var covered Energy
	for index, span := range spans {
		if index == 0 || span.epoch != spans[index-1].epoch {
			covered = span.low
		}
		if span.low.exceeds(covered) {
			record(span.interval, covered.computeMax(span.low).subtract(covered))
		}
		covered = covered.computeMax(span.low).computeMax(span.high)
	}
}

func compareSpans(a, b registerSpan) int {
	return cmp.Or(
		cmp.Compare(a.epoch, b.epoch),
		cmp.Compare(a.low.Charged, b.low.Charged),
		cmp.Compare(a.low.Discharged, b.low.Discharged),
		cmp.Compare(a.interval, b.interval))
}

func newRun(reading *Reading) run {
	var point meterPoint
	if reading.Flags&wire.FlagMeterInvalid == 0 {
		point = meterPoint{
			isValid:   true,
			epoch:     reading.MeterEpoch,
			registers: Energy{reading.Charged, reading.Discharged},
			interval:  computePeriod(reading.CorrectedUnixMilli, TotalInterval),
		}
	}
	return run{bootID: reading.BootID, first: reading.Sequence, last: reading.Sequence, head: point, tail: point}
}

func (r *run) contains(bootID lease.BootID, sequence uint64) bool {
	return r.bootID == bootID && r.first <= sequence && sequence <= r.last
}

func (r *run) precedes(next *run) bool { return r.bootID == next.bootID && r.last == next.first-1 }

// isExtendedBy reports whether added, a single reading, follows r without a first valid register, a reset or a
// decrease.
func (r *run) isExtendedBy(added *run) bool {
	point := &added.head
	return r.precedes(added) &&
		(!point.isValid || r.tail.isValid && point.epoch == r.tail.epoch && !r.tail.exceeds(point))
}

// joinRuns concatenates two adjacent runs and records the energy between them. A decrease that the site
// did not mark is recorded as negative energy, so that the register's return adds nothing to the total.
// maxStep is the energy beyond which the site is taken to have paused between the two readings.
func joinRuns(earlier, later run, maxStep units.WattHours, record, recordGap energyRecorder) run {
	if earlier.tail.isValid && later.head.isValid && earlier.tail.epoch == later.head.epoch {
		energy := later.head.registers.subtract(earlier.tail.registers)
		record(later.head.interval, energy)
		distance := later.head.interval - earlier.tail.interval
		if distance > 1 || distance == 1 && energy.Charged+energy.Discharged > maxStep {
			recordGap(later.head.interval, energy)
		}
	}
	earlier.last = later.last
	earlier.head = cmp.Or(earlier.head, later.head)
	earlier.tail = cmp.Or(later.tail, earlier.tail)
	return earlier
}
