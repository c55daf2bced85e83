package api

import (
	"context"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/sampling"
)

type fleetSeriesInput struct {
	After time.Time `query:"after" doc:"Exclusive, in RFC 3339."`
}

func (s *Server) getFleetSeries(_ context.Context, input *fleetSeriesInput) (client.FleetSeries, error) {
	samples := s.sampler.ListSamples(input.After)
	return client.FleetSeries{IntervalMS: sampling.Interval.Milliseconds(), Samples: samples}, nil
}
