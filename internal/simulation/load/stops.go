package load

import (
	"context"
	"fmt"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// Stop sends a stop, and returns its ID, or zero unless it was saved.
func (o *Operator) Stop(ctx context.Context, scheduledAt units.Instant, stop history.Stop) uint64 {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Stop: &stop}
	scope := scopetree.Scope{Path: stop.Region, SiteID: stop.Site}
	change, err := o.Client.Stop(
		ctx,
		client.StopRequest{Scope: scope.String(), Reason: "scenario at " + fmt.Sprint(scheduledAt)},
	)
	stop.ID, stop.HasReport = change.StopID, change.Stop != nil
	if report, repliedAt := change.Stop, clock.Now(); report != nil {
		stop.Running = map[string]history.RunningSite{}
		for _, site := range report.RunningSites {
			running := history.RunningSite{ShavesPeaks: site.ShavesPeaks}
			if !site.TradesUntil.IsZero() {
				running.TradesUntil = repliedAt.Add(site.TradesUntil.Sub(report.Time))
			}
			stop.Running[site.SiteID] = running
		}
	}
	o.recordRequest(request, change.Version, err)
	return stop.ID
}

// Resume ends a stop.
func (o *Operator) Resume(ctx context.Context, scheduledAt units.Instant, id uint64) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), ResumedStop: id}
	change, err := o.Client.Resume(ctx, id)
	o.recordRequest(request, change.Version, err)
}
