package telemetry

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxLiveDelay is the longest time by which a live reading of an earlier boot is expected to trail one of
// the current boot. A larger difference is attributed to a wall clock step.
const maxLiveDelay = 2 * time.Minute

// SiteState is the state of one site that outlives its readings.
type SiteState struct {
	SiteSummary
	runs runList
	// usageVersion is not saved.
	usageVersion UsageVersion
}

// AddReading counts reading, and passes each change of an interval's total to record.
// It returns false if the reading is a duplicate (T1).
func (s *SiteState) AddReading(reading *Reading, priority Priority, record func(interval int64, change Energy)) bool {
	if priority == Live {
		s.updateNewest(reading)
	}
	isNew := s.runs.insertReading(reading, func(interval int64, change Energy) {
		if change != (Energy{}) {
			s.Lifetime = s.Lifetime.add(change)
			record(interval, change)
		}
	})
	if isNew {
		s.ReadingCount++
	}
	return isNew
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

// Value counts in an encoded SiteState: the summary, then each run.
const (
	summaryValueCount = 3 + columnCount
	pointValueCount   = 5
	runValueCount     = 3 + 2*pointValueCount
)

func (s *SiteState) appendEncoded(data []byte) []byte {
	newest := newRow(&s.Newest)
	data = appendVarints(data, int64(s.Lifetime.Charged), int64(s.Lifetime.Discharged), int64(s.ReadingCount))
	data = appendVarints(data, newest[:]...)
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
