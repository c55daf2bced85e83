package runner

import (
	"context"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/deployment"
)

// startStops stops each selected site by itself, or else the event's region or the fleet. The result resumes them.
func (s *scheduler) startStops(ctx context.Context, event *firing) (resumeStops func()) {
	stops := []*history.Stop{{Region: event.Region}}
	if event.Sites != nil {
		stops = nil
		for _, index := range event.siteIndexes {
			stops = append(stops, &history.Stop{Site: s.plan.Sites[index].ID})
		}
	}
	_ = deployment.ForEach(stops, func(stop *history.Stop) error {
		stop.ID = s.operator.Stop(ctx, event.scheduledAt, *stop)
		return nil
	})
	return func() {
		_ = deployment.ForEach(stops, func(stop *history.Stop) error {
			if stop.ID != 0 {
				s.operator.Resume(ctx, clock.Now(), stop.ID)
			}
			return nil
		})
	}
}
