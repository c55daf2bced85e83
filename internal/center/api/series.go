package api

import (
	"context"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/client"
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
	var regionalOrders []client.Order
	for _, order := range convertAll(view.State.Orders.Open, summary.convertOrder) {
		switch {
		case order.State != client.OrderActive:
		case order.Region == "":
			sample.Ordered = new(order.Requested)
			return sample
		default:
			regionalOrders = append(regionalOrders, order)
		}
	}
	if len(regionalOrders) > 0 {
		sample.Ordered, sample.Delivered, sample.Unconfirmed = new(client.Watts), 0, 0
	}
	for _, order := range regionalOrders {
		*sample.Ordered += order.Requested
		sample.Delivered += order.Delivery.Delivered
		sample.Unconfirmed += order.Delivery.Unconfirmed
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
