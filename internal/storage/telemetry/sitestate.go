package telemetry

import (
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// maxLiveDelay is the longest time by which a live reading of an earlier boot is expected to trail one of
// the current boot. A larger difference is attributed to a wall clock step.
const maxLiveDelay = 2 * time.Minute

// SiteState is the state of one site that outlives its readings.
type SiteState struct {
	SiteSummary
	runs runList
	// countedUntil holds, for each epoch of an evicted run, the registers below which all energy is in the totals.
	countedUntil []meterPoint
	// usageVersion is not saved.
	usageVersion UsageVersion
}

// AddReading counts reading, and passes each change of an interval's total to record.
// It returns false if the reading is a duplicate (T1).
func (s *SiteState) AddReading(reading *Reading, priority Priority, record func(interval int64, change Energy)) bool {
	defer s.limitRuns(true)
	return s.addReading(reading, priority, record, func(int64, Energy) {})
}

// addReading is AddReading with the recordGap of runList.insertReading, and without limitRuns.
func (s *SiteState) addReading(reading *Reading, priority Priority, record, recordGap energyRecorder) bool {
	if priority == Live {
		s.updateNewest(reading)
	}
	if len(s.countedUntil) > 0 && s.isCounted(newRun(reading).head) {
		reading = new(*reading)
		reading.Flags |= wire.FlagMeterInvalid
	}
	isNew := s.runs.insertReading(reading, func(interval int64, change Energy) {
		if change != (Energy{}) {
			s.Lifetime = s.Lifetime.add(change)
			record(interval, change)
		}
	}, recordGap)
	if isNew {
		s.ReadingCount++
	}
	return isNew
}

// isCounted reports whether the energy around point is already in the totals, from an evicted run or the gap after it.
func (s *SiteState) isCounted(point meterPoint) bool {
	return point.isValid &&
		slices.ContainsFunc(s.countedUntil, func(limit meterPoint) bool { return limit.exceeds(&point) })
}

// limitRuns forgets the sequence numbers of the first run if there are over maxRunCount. If keepsRegisters is set, no
// reading adds its energy again (T2).
func (s *SiteState) limitRuns(keepsRegisters bool) {
	if len(s.runs) <= maxRunCount {
		return
	}
	evicted := s.runs[0]
	s.runs = slices.Delete(s.runs, 0, 1)
	if !evicted.head.isValid || !keepsRegisters {
		return
	}
	if evicted.head.epoch != evicted.tail.epoch {
		evicted.head.registers = Energy{math.MaxInt64, math.MaxInt64}
		s.markCounted(evicted.head)
	}
	limit, hasSuccessor := evicted.tail, false
	for index := range s.runs {
		head := &s.runs[index].head
		isLater := head.isValid && head.epoch == limit.epoch && !evicted.tail.exceeds(head)
		if isLater && (!hasSuccessor || limit.exceeds(head)) {
			limit, hasSuccessor = *head, true
		}
	}
	s.markCounted(limit)
}

func (s *SiteState) markCounted(limit meterPoint) {
	index := slices.IndexFunc(s.countedUntil, func(p meterPoint) bool { return p.epoch == limit.epoch })
	if index >= 0 {
		s.countedUntil[index].registers = s.countedUntil[index].registers.computeMax(limit.registers)
		return
	}
	s.countedUntil = append(s.countedUntil[max(len(s.countedUntil)+1-maxRunCount, 0):], limit)
}

// updateNewest replaces the newest reading with live, unless live is older.
func (s *SiteState) updateNewest(live *Reading) {
	isOlder := live.Sequence <= s.Newest.Sequence
	if live.BootID != s.Newest.BootID && s.Newest.Sequence != 0 {
		delayMilli := s.Newest.CorrectedUnixMilli - live.CorrectedUnixMilli
		isOlder = delayMilli > 0 && delayMilli <= maxLiveDelay.Milliseconds()
	}
	if !isOlder {
		s.Newest = *live
	}
}

// Value counts in an encoded SiteState: the summary, then each run. An element of countedUntil is the tail of a run
// with sequence number 0.
const (
	summaryValueCount = 3 + columnCount
	pointValueCount   = 5
	runValueCount     = 3 + 2*pointValueCount
)

func (s *SiteState) appendEncoded(data []byte) []byte {
	newest := newRow(&s.Newest)
	data = appendVarints(data, int64(s.Lifetime.Charged), int64(s.Lifetime.Discharged), int64(s.ReadingCount))
	data = appendVarints(data, newest[:]...)
	for _, limit := range s.countedUntil {
		data = appendMeterPoint(appendMeterPoint(appendVarints(data, 0, 0, 0), meterPoint{}), limit)
	}
	for index := range s.runs {
		r := &s.runs[index]
		data = appendVarints(data, int64(r.bootID), int64(r.first), int64(r.last))
		data = appendMeterPoint(appendMeterPoint(data, r.head), r.tail)
	}
	return data
}

func parseSiteState(data []byte) (*SiteState, error) {
	values, err := parseVarints(data)
	if err != nil {
		return nil, err
	}
	if len(values) < summaryValueCount || (len(values)-summaryValueCount)%runValueCount != 0 {
		return nil, fmt.Errorf("%w: site state has %d values", errMalformed, len(values))
	}
	newest := row(values[3:summaryValueCount])
	state := &SiteState{
		SiteSummary: SiteSummary{
			Newest:       newest.toReading(),
			Lifetime:     decodeEnergy(values),
			ReadingCount: uint64(values[2]),
		},
	}
	for fields := range slices.Chunk(values[summaryValueCount:], runValueCount) {
		if fields[1] == 0 {
			state.countedUntil = append(state.countedUntil, decodeMeterPoint(fields[3+pointValueCount:]))
			continue
		}
		state.runs = append(state.runs, run{
			bootID: lease.BootID(fields[0]), first: uint64(fields[1]), last: uint64(fields[2]),
			head: decodeMeterPoint(fields[3:]), tail: decodeMeterPoint(fields[3+pointValueCount:]),
		})
	}
	return state, nil
}

func appendMeterPoint(data []byte, point meterPoint) []byte {
	var isValid int64
	if point.isValid {
		isValid = 1
	}
	return appendVarints(
		data,
		isValid,
		int64(point.epoch),
		point.interval,
		int64(point.registers.Charged),
		int64(point.registers.Discharged),
	)
}

func decodeMeterPoint(values []int64) meterPoint {
	return meterPoint{
		isValid:   values[0] != 0,
		epoch:     uint64(values[1]),
		interval:  values[2],
		registers: decodeEnergy(values[3:]),
	}
}

func decodeEnergy(values []int64) Energy {
	return Energy{units.WattHours(values[0]), units.WattHours(values[1])}
}
