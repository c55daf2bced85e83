package api

import (
	"context"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	// SampleInterval is the period of Sampler.RecordSample.
	SampleInterval = 2 * time.Second
	maxSampleCount = int(time.Hour / SampleInterval)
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

func newFleetSample(view *round.View) client.FleetSample {
	summary := summarizeFleet(view)
	total := &summary.fleet
	sample := client.FleetSample{
		Time: convertUnixMilli(view.Time.UnixMilli()), Commitment: view.State.Ledger.ActiveCommitment,
		EnforcedReserve: total.EnforcedReserve, LeasedReserve: total.LeasedReserve,
		Delivered: total.Power, Unconfirmed: total.unconfirmedPower, Coverage: total.Coverage,
	}
	targets := view.State.GetTargets(fleet.UnixMilli(view.Time.UnixMilli()))
	if target := dispatch.FindTarget(targets, dispatch.FleetRegion); target != nil {
		sample.Ordered = &target.Power
		return sample
	}
	if len(targets) > 0 {
		sample.Ordered, sample.Delivered, sample.Unconfirmed = new(client.Watts), 0, 0
	}
	for _, target := range targets {
		*sample.Ordered += target.Power
		sample.Delivered += summary.regions[target.Region].Power
		sample.Unconfirmed += summary.regions[target.Region].unconfirmedPower
	}
	return sample
}

type fleetSeriesInput struct {
	After time.Time `query:"after" doc:"Exclusive, in RFC 3339."`
}

func (s *Server) getFleetSeries(_ context.Context, input *fleetSeriesInput) (client.FleetSeries, error) {
	samples := s.sampler.series.listSamples(input.After)
	return client.FleetSeries{IntervalMS: SampleInterval.Milliseconds(), Samples: samples}, nil
}
