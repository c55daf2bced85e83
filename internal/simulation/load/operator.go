// Package load sends operator requests and records each one, with its reply, in a history.
package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// Operator is a recording API client. The scheduledAt parameter of its methods is the planned send
// time, from which latency counts. It is safe for concurrent use.
type Operator struct {
	Client   *client.Client
	Recorder history.Recorder
	// Calendar is the simulated wall clock.
	Calendar *clock.Clock
	// ReadClients, if there are any, send the reads of Generate in turn.
	ReadClients []*client.Client
}

// selectReader returns the Operator that sends the read at readIndex.
func (o *Operator) selectReader(readIndex int) *Operator {
	reader := *o
	if len(o.ReadClients) > 0 {
		reader.Client = o.ReadClients[readIndex%len(o.ReadClients)]
	}
	return &reader
}

// orderSource identifies the orders of this process, whose scheduled times are on one clock.
var orderSource = rand.Text()

// recordRequest completes request with the result of its call.
func (o *Operator) recordRequest(request history.Request, version client.Version, err error) {
	o.recordReply(request, clock.Now(), version, err)
}

// recordReply is recordRequest for a call that has returned at repliedAt.
func (o *Operator) recordReply(request history.Request, repliedAt units.Instant, version client.Version, err error) {
	switch {
	case request.Read == nil:
		request.Outcome = history.Outcome(client.GetOutcome(err))
	case err == nil:
		request.Outcome = history.Answered
	default:
		request.Outcome = history.Unknown
	}
	if err == nil {
		request.Version = history.Version{version.Epoch, version.Index}
	} else {
		request.Reason = err.Error()
	}
	o.Recorder.Append(history.Record{Time: repliedAt, Request: &request})
}

// PlaceOrder sends an order.
func (o *Operator) PlaceOrder(ctx context.Context, scheduledAt units.Instant, order history.Order) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Order: &order}
	// Rounding up keeps a duration below 1 ms from becoming zero, which means unlimited.
	durationMS := (order.Duration + time.Millisecond - 1).Milliseconds()
	var start time.Time
	if order.Start != 0 {
		start = o.convertToCalendar(order.Start)
	}
	change, err := o.Client.PlaceOrder(ctx, client.OrderRequest{
		Power: order.Power, Region: order.Region, Start: start, DurationMS: durationMS,
		Source: orderSource, Sequence: uint64(scheduledAt), // The goroutines of two orders may start in either order.
	})
	o.recordRequest(request, change.Version, err)
}

// PlaceCall sends a standby call.
func (o *Operator) PlaceCall(ctx context.Context, scheduledAt units.Instant, call history.Call) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Call: &call}
	change, err := o.Client.PlaceStandbyCall(ctx, client.StandbyCallRequest{
		Power: call.Power, DurationMS: call.Duration.Milliseconds(), RefillMS: call.RefillTime.Milliseconds(),
		OfflineDurationMS: call.OfflineDuration.Milliseconds(),
	})
	o.recordRequest(request, change.Version, err)
}

// SetCommitment changes the fleet's commitment.
func (o *Operator) SetCommitment(ctx context.Context, scheduledAt units.Instant, commitment units.WattHours) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Commitment: &commitment}
	change, err := o.Client.UpdateSettings(ctx, client.SettingsUpdate{Commitment: &commitment})
	o.recordRequest(request, change.Version, err)
}

// Rebalance sets allocation weights and starts a rebalance.
func (o *Operator) Rebalance(ctx context.Context, scheduledAt units.Instant, weights []client.SiteWeight) {
	const maxWeightCount = 100_000 // The API's limit for one request. A later request keeps the earlier weights.
	for part := range slices.Chunk(weights, maxWeightCount) {
		request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Rebalance: true}
		change, err := o.Client.Rebalance(ctx, part)
		o.recordRequest(request, change.Version, err)
	}
}

// RaiseReserves starts a temporary raise.
func (o *Operator) RaiseReserves(ctx context.Context, scheduledAt units.Instant, raise history.Raise) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Raise: &raise}
	terms := client.RaiseTerms{
		ReservePercent: raise.Percent,
		ReadyBy:        o.convertToCalendar(raise.ReadyBy), Until: o.convertToCalendar(raise.Until),
	}
	change, err := o.Client.StartReserveRaise(ctx, client.ReserveRaiseRequest{RaiseTerms: terms, SiteIDs: raise.Sites})
	o.recordRequest(request, change.Version, err)
}

// SetService takes a site out of service, or returns it.
func (o *Operator) SetService(ctx context.Context, scheduledAt units.Instant, service history.ServiceChange) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Service: &service}
	change, err := o.Client.SetSiteService(ctx, service.Site, service.IsInService)
	o.recordRequest(request, change.Version, err)
}

// DecommissionSite retires a site, or revokes its certificate.
func (o *Operator) DecommissionSite(ctx context.Context, scheduledAt units.Instant, decommission history.Decommission) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now(), Decommission: &decommission}
	sendRequest := o.Client.RevokeCertificate
	if decommission.IsRetirement {
		sendRequest = o.Client.RetireSite
	}
	change, err := sendRequest(ctx, decommission.Site)
	o.recordRequest(request, change.Version, err)
}

// SetClientReserves sends reserves in one request, and records the outcome of each site separately.
func (o *Operator) SetClientReserves(ctx context.Context, scheduledAt units.Instant, reserves []client.ClientReserve) {
	request := history.Request{ScheduledAt: scheduledAt, SentAt: clock.Now()}
	change, err := o.Client.SetClientReserves(ctx, reserves)
	refusals := map[string]error{}
	for _, refusal := range change.RefusedSites {
		refusals[refusal.SiteID] = &client.Error{
			Code:    refusal.Code,
			Reason:  refusal.Reason,
			Outcome: client.OutcomeRefused,
		}
	}
	for _, reserve := range reserves {
		request.Reserve = &history.ReserveChange{Site: reserve.SiteID, ClientReserve: reserve.Reserve}
		o.recordRequest(request, change.Version, cmp.Or(err, refusals[reserve.SiteID]))
	}
}
