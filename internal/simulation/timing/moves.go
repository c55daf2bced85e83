package timing

import (
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// A histogram has fine buckets for the first second, and then coarse ones. The last has no end.
const (
	fineBucketWidth, fineBucketCount     = 4 * time.Millisecond, 250
	coarseBucketWidth, coarseBucketCount = 80 * time.Millisecond, 100
	fineRange                            = fineBucketCount * fineBucketWidth
)

// histogram holds the watts that sites moved, by the time since the order.
type histogram [fineBucketCount + coarseBucketCount]atomic.Int64

func findBucket(delay time.Duration) int {
	if delay < fineRange {
		return int(max(delay, 0) / fineBucketWidth)
	}
	return fineBucketCount + min(int((delay-fineRange)/coarseBucketWidth), coarseBucketCount-1)
}

func getBucketEnd(bucket int) time.Duration {
	if bucket < fineBucketCount {
		return time.Duration(bucket+1) * fineBucketWidth
	}
	return fineRange + time.Duration(bucket+1-fineBucketCount)*coarseBucketWidth
}

// sumFrom returns the power in the buckets from that of delay on.
func (h *histogram) sumFrom(delay time.Duration) (sum int64) {
	for bucket := findBucket(delay); bucket < len(h); bucket++ {
		sum += h[bucket].Load()
	}
	return sum
}

// findPercentile returns the time by which percent of the power had moved.
func (h *histogram) findPercentile(percent int) time.Duration {
	remaining, bucket := (h.sumFrom(0)*int64(percent)+99)/100, 0
	for ; remaining > h[bucket].Load(); bucket++ {
		remaining -= h[bucket].Load()
	}
	return getBucketEnd(bucket)
}

// Moves holds the times at which sites applied the new setpoints of one order. Its methods are safe for concurrent use.
type Moves struct {
	// byMachine is indexed like machineNames, and byNode by node ID. An element is nil without a move.
	byMachine, byNode []atomic.Pointer[histogram]
	machineNames      []string
	// corrections sums the later changes of those sites' setpoints, before the next order.
	corrections atomic.Int64
}

// Allocate prepares m for the sites on machineNames, and for node IDs up to maxNodeID.
func (m *Moves) Allocate(machineNames []string, maxNodeID int) {
	m.machineNames = machineNames
	m.byMachine = make([]atomic.Pointer[histogram], len(machineNames))
	m.byNode = make([]atomic.Pointer[histogram], maxNodeID+1)
}

// AddMove notes that a site changed its setpoint by step at delay. machineIndex is negative for a synthetic site.
func (m *Moves) AddMove(delay time.Duration, step units.Watts, machineIndex, nodeID int) {
	addToHistogram(&m.byNode[nodeID], delay, step)
	if machineIndex >= 0 {
		addToHistogram(&m.byMachine[machineIndex], delay, step)
	}
}

// AddCorrection notes a further change of a site that already has the order.
func (m *Moves) AddCorrection(step units.Watts) { m.corrections.Add(int64(step.Abs())) }

func addToHistogram(pointer *atomic.Pointer[histogram], delay time.Duration, step units.Watts) {
	if pointer.Load() == nil {
		pointer.CompareAndSwap(nil, new(histogram))
	}
	pointer.Load()[findBucket(delay)].Add(int64(step.Abs()))
}

func (m *Moves) sumHistograms() *histogram {
	sum := new(histogram)
	for index := range m.byNode {
		if part := m.byNode[index].Load(); part != nil {
			for bucket := range part {
				sum[bucket].Add(part[bucket].Load())
			}
		}
	}
	return sum
}
