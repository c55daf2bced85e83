package verify

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// reading is a produced reading and what became of it.
type reading struct {
	history.Reading
	producedAt, confirmedAt units.Instant
	storedCount             int
}

// readingLog holds a site's readings in the order of their production.
type readingLog struct {
	readings []reading
	// runStarts holds the index of each reading that does not continue the boot and the sequence of its predecessor.
	runStarts []int
}

func (l *readingLog) addReading(next reading) {
	last := len(l.readings) - 1
	if last < 0 || l.readings[last].BootID != next.BootID || l.readings[last].Sequence+1 != next.Sequence {
		l.runStarts = append(l.runStarts, len(l.readings))
	}
	l.readings = append(l.readings, next)
}

// findReading returns the newest reading with the given identity, or nil.
func (l *readingLog) findReading(bootID, sequence uint64) *reading {
	end := len(l.readings)
	for _, start := range slices.Backward(l.runStarts) {
		if first := &l.readings[start]; first.BootID == bootID && sequence-first.Sequence < uint64(end-start) {
			return &l.readings[start+int(sequence-first.Sequence)]
		}
		end = start
	}
	return nil
}

func (l *readingLog) confirmReadings(t units.Instant, confirmed *history.Confirmed) error {
	for sequence := confirmed.First; sequence <= confirmed.Last; sequence++ {
		r := l.findReading(confirmed.BootID, sequence)
		if r == nil {
			return fmt.Errorf("reading %d of boot %d is confirmed at t=%d but has no record",
				sequence, confirmed.BootID, t)
		}
		r.confirmedAt = cmp.Or(r.confirmedAt, t)
	}
	return nil
}

// packedReadings holds readings in about a fifth of their size, as the varint difference of each column from the
// reading before. It leaves out storedCount.
type packedReadings struct {
	data  []byte
	count int
}

type readingColumns [11]int64

func (r *reading) getColumns() readingColumns {
	var invalidFlag int64
	if r.MeterInvalid {
		invalidFlag = 1
	}
	return readingColumns{
		int64(r.BootID), int64(r.Sequence), int64(r.Charge), int64(r.Charged), int64(r.Discharged), int64(r.MeterEpoch),
		int64(r.Load), invalidFlag, int64(r.producedAt), int64(r.confirmedAt), r.StepMillis,
	}
}

func (c *readingColumns) toReading() reading {
	return reading{
		Reading: history.Reading{
			BootID: uint64(c[0]), Sequence: uint64(c[1]), Charge: units.WattHours(c[2]), Charged: units.WattHours(c[3]),
			Discharged: units.WattHours(c[4]), MeterEpoch: uint64(c[5]),
			Load: units.Watts(c[6]), MeterInvalid: c[7] != 0, StepMillis: c[10],
		},
		producedAt: units.Instant(c[8]), confirmedAt: units.Instant(c[9]),
	}
}

func packReadings(readings []reading) packedReadings {
	data := make([]byte, 0, 2*len(readingColumns{})*len(readings))
	var previous readingColumns
	for index := range readings {
		columns := readings[index].getColumns()
		for column, value := range columns {
			data = binary.AppendVarint(data, value-previous[column])
		}
		previous = columns
	}
	return packedReadings{slices.Clone(data), len(readings)}
}

func packStoredReadings(stored []history.Reading) packedReadings {
	readings := make([]reading, len(stored))
	for index := range stored {
		readings[index].Reading = stored[index]
	}
	return packReadings(readings)
}

func (p packedReadings) unpack() *readingLog {
	log, data := &readingLog{readings: make([]reading, 0, p.count)}, p.data
	var columns readingColumns
	for range p.count {
		for column := range columns {
			difference, size := binary.Varint(data)
			columns[column], data = columns[column]+difference, data[size:]
		}
		log.addReading(columns.toReading())
	}
	return log
}

// loadSample is the building's load in one reading.
type loadSample struct {
	time units.Instant
	load units.Watts
}

// listLoads returns the load of the first and the last reading of each sequence with one load.
func (l *readingLog) listLoads() (loads []loadSample) {
	for index := range l.readings {
		r := &l.readings[index]
		if index == 0 || index+1 == len(l.readings) || l.readings[index-1].Load != r.Load ||
			l.readings[index+1].Load != r.Load {
			loads = append(loads, loadSample{r.producedAt, r.Load})
		}
	}
	return loads
}

// findHighestLoad returns the higher load of the readings just before and just after t.
func (s *site) findHighestLoad(t units.Instant) (load units.Watts) {
	next := sort.Search(len(s.loads), func(index int) bool { return s.loads[index].time >= t })
	for _, sample := range s.loads[max(next-1, 0):min(next+1, len(s.loads))] {
		load = max(load, sample.load)
	}
	return load
}

// findLastLoad returns the load of the newest reading before t, or 0.
func (s *site) findLastLoad(t units.Instant) units.Watts {
	next := sort.Search(len(s.loads), func(index int) bool { return s.loads[index].time >= t })
	if next == 0 {
		return 0
	}
	return s.loads[next-1].load
}
