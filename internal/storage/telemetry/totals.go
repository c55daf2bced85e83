package telemetry

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/protocol/units"
)

// intervalEnergy is the energy of the TotalInterval with the given number since the Unix epoch.
type intervalEnergy struct {
	interval int64
	Energy
	load LoadSamples
}

// totalList holds energy in ascending order of interval.
type totalList []intervalEnergy

// totalMerger lets a checkpoint add to a day's totals without reading them.
var totalMerger = &pebble.Merger{
	Name: "zephra.telemetry.totals",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		return &totalSum{first: slices.Clone(value)}, nil
	},
}

func (l *totalList) addEnergy(interval int64, change Energy) {
	l.addUsage(interval, change, LoadSamples{})
}

func (l *totalList) addUsage(interval int64, change Energy, load LoadSamples) {
	if len(*l) == 0 || (*l)[len(*l)-1].interval < interval {
		*l = append(*l, intervalEnergy{interval, change, load})
		return
	}
	index := len(*l) - 1
	isPresent := (*l)[index].interval == interval
	if !isPresent {
		index, isPresent = l.findInterval(interval)
	}
	if !isPresent {
		*l = slices.Insert(*l, index, intervalEnergy{interval: interval})
	}
	total := &(*l)[index]
	total.Energy, total.load = total.add(change), LoadSamples{total.load.Sum + load.Sum, total.load.Count + load.Count}
}

// findInterval returns the index at which l has, or would have, the total of interval.
func (l *totalList) findInterval(interval int64) (index int, isPresent bool) {
	return slices.BinarySearchFunc(*l, interval, func(total intervalEnergy, interval int64) int {
		return cmp.Compare(total.interval, interval)
	})
}

// encode writes (interval difference, charged, discharged, load sum, load count) for each interval.
func (l *totalList) encode() []byte {
	var data []byte
	var previous int64
	for _, total := range *l {
		data = appendVarints(
			data,
			total.interval-previous,
			int64(total.Charged),
			int64(total.Discharged),
			int64(total.load.Sum),
			total.load.Count,
		)
		previous = total.interval
	}
	return data
}

// parseTotals passes each interval of the encoded totalList in data to visit.
func parseTotals(data []byte, visit func(interval int64, change Energy, load LoadSamples)) error {
	var interval int64
	for offset := 0; offset < len(data); {
		var fields [5]int64
		for index := range fields {
			value, size := binary.Varint(data[offset:])
			if size <= 0 {
				return fmt.Errorf("%w: totals have a missing or invalid varint at offset %d", errMalformed, offset)
			}
			fields[index], offset = value, offset+size
		}
		interval += fields[0]
		visit(interval, decodeEnergy(fields[1:]), LoadSamples{units.Watts(fields[3]), fields[4]})
	}
	return nil
}

// totalSum is the pebble.ValueMerger that sums encoded lists.
// It does not decode a single operand, which a compacted day is.
type totalSum struct {
	first  []byte
	others totalList
}

// MergeNewer adds the encoded list in data to s.
func (s *totalSum) MergeNewer(data []byte) error { return parseTotals(data, s.others.addUsage) }

// MergeOlder is MergeNewer, because addition is commutative.
func (s *totalSum) MergeOlder(data []byte) error { return s.MergeNewer(data) }

// Finish returns the encoded sum.
func (s *totalSum) Finish(bool) ([]byte, io.Closer, error) {
	if len(s.others) == 0 {
		return s.first, nil, nil
	}
	err := s.MergeNewer(s.first)
	return s.others.encode(), nil, err
}
