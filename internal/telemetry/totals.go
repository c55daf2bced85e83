package telemetry

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// intervalEnergy is the energy of the TotalInterval with the given number since the Unix epoch.
type intervalEnergy struct {
	interval int64
	Energy
}

// totalList holds energy in ascending order of interval. It is the pebble.ValueMerger that sums stored lists.
type totalList []intervalEnergy

// totalMerger lets a checkpoint add to a day's totals without reading them.
var totalMerger = &pebble.Merger{
	Name: "zephra.telemetry.totals",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		sum := &totalList{}
		return sum, sum.MergeNewer(value)
	},
}

func (l *totalList) addEnergy(interval int64, change Energy) {
	index, isPresent := slices.BinarySearchFunc(*l, interval, func(total intervalEnergy, interval int64) int {
		return cmp.Compare(total.interval, interval)
	})
	if !isPresent {
		*l = slices.Insert(*l, index, intervalEnergy{interval: interval})
	}
	(*l)[index].Energy = (*l)[index].add(change)
}

// encode writes (interval difference, charged, discharged) for each interval.
func (l *totalList) encode() []byte {
	var data []byte
	var previous int64
	for _, total := range *l {
		data = appendVarints(data, total.interval-previous, int64(total.Charged), int64(total.Discharged))
		previous = total.interval
	}
	return data
}

// MergeNewer adds the encoded list in data to l.
func (l *totalList) MergeNewer(data []byte) error {
	values, err := parseVarints(data)
	if err != nil {
		return err
	}
	if len(values)%3 != 0 {
		return fmt.Errorf("%w: totals have %d values, expected a multiple of 3", errMalformed, len(values))
	}
	var interval int64
	for fields := range slices.Chunk(values, 3) {
		interval += fields[0]
		l.addEnergy(interval, decodeEnergy(fields[1:]))
	}
	return nil
}

// MergeOlder is MergeNewer, because addition is commutative.
func (l *totalList) MergeOlder(data []byte) error { return l.MergeNewer(data) }

// Finish returns the encoded sum.
func (l *totalList) Finish(bool) ([]byte, io.Closer, error) { return l.encode(), nil, nil }
