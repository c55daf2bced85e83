package telemetry

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/units"
)

// intervalEnergy is the energy of the TotalInterval with the given number since the Unix epoch.
type intervalEnergy struct {
	interval int64
	Energy
	load LoadSamples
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
	l.addUsage(interval, change, LoadSamples{})
}

func (l *totalList) addUsage(interval int64, change Energy, load LoadSamples) {
	if len(*l) == 0 || (*l)[len(*l)-1].interval < interval {
		*l = append(*l, intervalEnergy{interval, change, load})
		return
	}
	index, isPresent := slices.BinarySearchFunc(*l, interval, func(total intervalEnergy, interval int64) int {
		return cmp.Compare(total.interval, interval)
	})
	if !isPresent {
		*l = slices.Insert(*l, index, intervalEnergy{interval: interval})
	}
	total := &(*l)[index]
	total.Energy, total.load = total.add(change), LoadSamples{total.load.Sum + load.Sum, total.load.Count + load.Count}
}

// encode writes (interval difference, charged, discharged, load sum, load count) for each interval.
func (l *totalList) encode() []byte {
	var data []byte
	var previous int64
	for _, total := range *l {
		data = appendVarints(data, total.interval-previous, int64(total.Charged), int64(total.Discharged), int64(total.load.Sum), total.load.Count)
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
	if len(values)%5 != 0 {
		return fmt.Errorf("%w: totals have %d values, expected a multiple of 5", errMalformed, len(values))
	}
	var interval int64
	for fields := range slices.Chunk(values, 5) {
		interval += fields[0]
		l.addUsage(interval, decodeEnergy(fields[1:]), LoadSamples{units.Watts(fields[3]), fields[4]})
	}
	return nil
}

// MergeOlder is MergeNewer, because addition is commutative.
func (l *totalList) MergeOlder(data []byte) error { return l.MergeNewer(data) }

// Finish returns the encoded sum.
func (l *totalList) Finish(bool) ([]byte, io.Closer, error) { return l.encode(), nil, nil }
