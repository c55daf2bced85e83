package load

import (
	"context"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// historyWindow is the time range of a site history read.
const historyWindow = time.Minute

// ReadSite reads one site's state.
func (o *Operator) ReadSite(ctx context.Context, scheduledAt units.Instant, siteID string) {
	read := &history.Read{Kind: history.ReadSite, Site: siteID}
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Read: read}
	site, err := o.Client.GetSite(ctx, siteID)
	if err == nil {
		describeSite(read, &site)
	}
	o.recordRequest(request, client.Version{}, err)
}

// RecordSites records sites, which were requested after sentAt, as auxiliary reads.
func (o *Operator) RecordSites(sentAt units.Instant, sites []client.Site) {
	for _, site := range sites {
		read := &history.Read{Kind: history.ReadSite, Site: site.ID, Auxiliary: true}
		describeSite(read, &site)
		o.recordRequest(history.Request{ScheduledAt: sentAt, SentAt: sentAt, Read: read}, client.Version{}, nil)
	}
}

func describeSite(read *history.Read, site *client.Site) {
	read.ClientReserve, read.IsOutOfService = &site.RegularReserve, site.Service == client.ServiceOut
	if site.Reading != nil {
		read.Shown = append(read.Shown, newShownReading(site.Reading.Timestamp, site.Reading.StalenessMS))
	}
}

// ReadHistory reads one site's recent stored readings.
func (o *Operator) ReadHistory(ctx context.Context, scheduledAt units.Instant, siteID string) {
	read := &history.Read{Kind: history.ReadHistory, Site: siteID}
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Read: read}
	page, err := o.Client.ListReadings(
		ctx,
		siteID,
		client.ReadingQuery{From: o.Calendar.ReadWall().Add(-historyWindow)},
	)
	for _, reading := range page.Readings {
		shown := newShownReading(reading.Timestamp, reading.StalenessMS)
		shown.BootID, shown.Sequence = reading.BootID, reading.Sequence
		read.Shown = append(read.Shown, shown)
	}
	o.recordRequest(request, client.Version{}, err)
}

// ReadFleet reads the fleet summary. An auxiliary read is excluded from the latency figures.
func (o *Operator) ReadFleet(ctx context.Context, scheduledAt units.Instant, auxiliary bool) {
	read := &history.Read{Kind: history.ReadFleet, Auxiliary: auxiliary}
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Read: read}
	status, err := o.Client.GetFleetStatus(ctx)
	if err == nil {
		read.Commitment = &status.Settings.Commitment
	}
	if status.CommitmentState == client.StateEnforced {
		read.ActiveCommitment = read.Commitment
	}
	for _, scope := range append([]client.Region{{Totals: status.Totals}}, status.Regions...) {
		if scope.Coverage.ReportingCount > 0 {
			shown := newShownReading(scope.Coverage.OldestTimestamp, scope.Coverage.StalenessMS)
			shown.ReportingCount, shown.Region = scope.Coverage.ReportingCount, scope.Name
			read.Shown = append(read.Shown, shown)
		}
	}
	o.recordRequest(request, client.Version{}, err)
}

func newShownReading(timestamp time.Time, stalenessMS int64) history.ShownReading {
	shown := history.ShownReading{Staleness: time.Duration(stalenessMS) * time.Millisecond}
	if !timestamp.IsZero() {
		shown.UnixMilli = timestamp.UnixMilli()
	}
	return shown
}
