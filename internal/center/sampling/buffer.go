package sampling

import (
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/client"
)

// sampleBuffer holds the newest maxSampleCount samples in ascending time order.
type sampleBuffer struct {
	mutex   sync.Mutex
	samples []client.FleetSample
}

// addSample appends sample. After a backward step of calendar time, it replaces the samples that are not earlier.
func (b *sampleBuffer) addSample(sample client.FleetSample) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	end := sort.Search(len(b.samples), func(index int) bool { return !b.samples[index].Time.Before(sample.Time) })
	b.samples = append(b.samples[max(end+1-maxSampleCount, 0):end], sample)
}

func (b *sampleBuffer) listSamples(after time.Time) []client.FleetSample {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start := sort.Search(len(b.samples), func(index int) bool { return b.samples[index].Time.After(after) })
	return append([]client.FleetSample{}, b.samples[start:]...)
}
