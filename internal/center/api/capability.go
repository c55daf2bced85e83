package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	capabilityPath = "/v1/capability"
	positionPath   = "/v1/position"
	sitePlanPath   = "/v1/sites/{site_id}/plan"
	// estimateQueueTimeout is the time for which a saved change waits for other estimates. It then has none.
	estimateQueueTimeout = 100 * time.Millisecond
)

var capabilityLimitNames = []string{
	capability.LimitPower: "power", capability.LimitMeter: "meter",
	capability.LimitEnergy: "energy", capability.LimitRaise: "energy",
	capability.LimitSoldPower: "sold", capability.LimitSoldEnergy: "sold", capability.LimitScope: "limit",
}

// capabilityLimiter gives queries and order estimates one core each, which leaves the others to dispatch.
type capabilityLimiter struct {
	queries, estimates *semaphore.Weighted
	supplies           supplyCache
	// estimates protects nextReserveReadAt.
	nextReserveReadAt time.Time
}

func newCapabilityLimiter() capabilityLimiter {
	return capabilityLimiter{queries: semaphore.NewWeighted(1), estimates: semaphore.NewWeighted(1)}
}

// startEstimate reports whether it has acquired estimates within estimateQueueTimeout.
func (l *capabilityLimiter) startEstimate(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, estimateQueueTimeout)
	defer cancel()
	return l.estimates.Acquire(ctx, 1) == nil
}

// readEstimateInputs needs estimates. Where reading the sites is slow, consecutive estimates share one supply.
func (l *capabilityLimiter) readEstimateInputs(backend controllog.Backend) *capability.Fleet {
	return l.supplies.readInputs(backend)
}

// readRiskInputs needs estimates. It returns nil if a reserve change would read a large fleet too soon after another.
func (l *capabilityLimiter) readRiskInputs(backend controllog.Backend, change *fleet.Change) *capability.Fleet {
	switch {
	case change.PlaceOrder != nil: // An order changes no supply.
		return l.readEstimateInputs(backend)
	case change.SetReserves != nil && time.Now().Before(l.nextReserveReadAt):
		return nil
	}
	inputs, expiresAt := l.supplies.readNewInputs(backend)
	l.nextReserveReadAt = expiresAt
	return inputs
}

// WindowQuery holds the query parameters that select a future window of a scope.
type WindowQuery struct {
	Region          string    `query:"region" maxLength:"259" doc:"A region or a group, such as north/node-11. Empty for the whole fleet."`
	From            time.Time `query:"from" doc:"Default: the start of the next interval."`
	To              time.Time `query:"to" doc:"Default: 24 hours after from."`
	IntervalMinutes int       `query:"interval_minutes" default:"15" minimum:"5" maximum:"1440"`
}

type capabilityInput struct {
	WindowQuery
	Power units.Watts `query:"power_w" minimum:"-1000000000000" maximum:"1000000000000"`
}

// resolveWindow returns the part of the requested window that has not passed.
func (i *WindowQuery) resolveWindow(view *round.View) (capability.Window, error) {
	step, now := time.Duration(i.IntervalMinutes)*time.Minute, fleet.UnixMilli(view.Time.UnixMilli())
	from := cmp.Or(i.From, view.Time.Truncate(step).Add(step))
	scope, refusal := view.State.FindScope(i.Region)
	window := capability.Window{
		Scope: scope, Step: step, Start: max(fleet.UnixMilli(from.UnixMilli()), now),
		End: fleet.UnixMilli(cmp.Or(i.To, from.Add(24*time.Hour)).UnixMilli()),
	}
	if refusal != nil {
		return window, newFinalRefusal(client.CodeNotFound, "%s", refusal.Reason)
	}
	latestEnd := min(window.Start.Add(fleet.MaxScheduleLength), now.Add(fleet.ScheduleHorizon))
	var problem string
	switch {
	case !window.End.Time().After(from):
		problem = "must end after its start"
	case window.End <= now:
		problem = "has passed"
	case window.End > latestEnd:
		problem = "must end in the next 14 days, and within a week after its start"
	default:
		return window, nil
	}
	return window, newFinalRefusal(client.CodeInvalid, "the window from %s to %s %s",
		from.UTC().Format(time.RFC3339), window.End.FormatRFC3339(), problem)
}

// capabilityQuery is the input of a query, which outlives the view.
type capabilityQuery struct {
	inputs   *capability.Fleet
	window   capability.Window
	names    fleet.ScopeNames
	coverage client.Coverage
}

// runQuery calls compute through computeQuery, and without the replica's lock.
func runQuery[T any](ctx context.Context, s *Server, input *WindowQuery, compute func(*capabilityQuery) T) (T, error) {
	return computeQuery(ctx, s, func() (result T, _ error) {
		query, err := s.readQuery(input)
		if err != nil {
			return result, err
		}
		return compute(query), nil
	})
}

func (s *Server) readQuery(input *WindowQuery) (query *capabilityQuery, err error) {
	query = &capabilityQuery{inputs: round.ReadCapability(s.backend.ReadApplied)}
	query.window, err = readAppliedView(s.backend, func(view *round.View) (capability.Window, error) {
		query.names = view.State.GetScopeNames()
		return input.resolveWindow(view)
	})
	if err != nil {
		return nil, err
	}
	query.coverage = presenter.ReadCoverage(s.backend.ReadApplied, query.window.Scope)
	return query, nil
}

func (s *Server) getCapability(ctx context.Context, input *capabilityInput) (client.Capability, error) {
	return runQuery(ctx, s, &input.WindowQuery, func(query *capabilityQuery) client.Capability {
		result := client.Capability{Region: input.Region, MarginPercent: capability.MarginPercent}
		intervals, block := query.inputs.ComputeOffers(query.window)
		result.Time, result.Coverage = query.inputs.Position.Time.Time(), query.coverage
		result.Block = query.convertOffers(block)
		result.Intervals = presenter.ConvertAll(intervals, query.convertOffers)
		if input.Power != 0 {
			result.LongestDurationMS = new(query.inputs.FindLongestDuration(query.window, input.Power).Milliseconds())
		}
		return result
	})
}

func (q *capabilityQuery) convertOffers(offers capability.IntervalOffers) client.CapabilityPeriod {
	convertOffer := func(offer capability.Offer) client.FirmPower {
		converted := client.FirmPower{
			Power: offer.Power, PeakSafePower: offer.PeakSafePower, Cost: math.Round(100*offer.Cost) / 100,
			Limit: capabilityLimitNames[offer.Limit],
		}
		if offer.Binding != nil {
			converted.Binding = new(presenter.ConvertClaim(*offer.Binding, q.names))
		}
		return converted
	}
	return client.CapabilityPeriod{
		Start: offers.Start.Time(), End: offers.End.Time(), Up: convertOffer(offers.Up),
		Down: convertOffer(offers.Down),
	}
}

// addOrderEstimate adds what can be delivered of a saved order to its change, with a warning for a shortfall.
func (s *Server) addOrderEstimate(ctx context.Context, change *client.Change) {
	id := fleet.OrderID(change.OrderID)
	estimate, _ := runEstimate(ctx, s, func() *capability.OrderEstimate {
		if estimate, isKnown := s.capabilityLimiter.readEstimateInputs(s.backend).EstimateOrder(id); isKnown {
			return &estimate
		}
		return nil
	})
	if estimate == nil {
		return
	}
	change.Estimate = &client.OrderEstimate{
		Power: estimate.Power, DurationMS: estimate.Duration.Milliseconds(), IsComplete: estimate.IsComplete,
		IsApproximate: estimate.IsApproximate,
	}
	if !estimate.IsComplete {
		warning := fmt.Sprintf("the reachable sites can deliver only %.3f MW for %s",
			estimate.Power.MW(), estimate.Duration.Truncate(time.Second))
		if estimate.YieldsToSales {
			warning += ", because " + presenter.SoldEnergyReason
		}
		if estimate.IsApproximate {
			warning += "; this estimate is approximate"
		}
		change.Warnings = append(change.Warnings, warning)
	}
}
