package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	capabilityPath = "/v1/capability"
	sitePlanPath   = "/v1/sites/{site_id}/plan"
	// estimateQueueTimeout is the time for which a saved order's response waits for other estimates. It then has none.
	estimateQueueTimeout = 100 * time.Millisecond
)

var capabilityLimitNames = []string{
	capability.LimitPower: "power", capability.LimitMeter: "meter",
	capability.LimitEnergy: "energy", capability.LimitSold: "sold",
}

// capabilityLimiter gives queries and order estimates one core each, which leaves the others to dispatch.
type capabilityLimiter struct{ queries, estimates *semaphore.Weighted }

func newCapabilityLimiter() capabilityLimiter {
	return capabilityLimiter{queries: semaphore.NewWeighted(1), estimates: semaphore.NewWeighted(1)}
}

// needsPlans reports whether the operation with the given pattern reads the sites' plans, which only the leader has.
func needsPlans(pattern string) bool {
	return strings.HasSuffix(pattern, capabilityPath) || strings.HasSuffix(pattern, sitePlanPath)
}

type capabilityInput struct {
	Region          string      `query:"region" maxLength:"64" doc:"Empty for the whole fleet."`
	From            time.Time   `query:"from" doc:"Default: the start of the next interval."`
	To              time.Time   `query:"to" doc:"Default: 24 hours after from."`
	IntervalMinutes int         `query:"interval_minutes" default:"15" minimum:"5" maximum:"1440"`
	Power           units.Watts `query:"power_w" minimum:"-1000000000000" maximum:"1000000000000"`
}

// resolveWindow returns the part of the requested window that has not passed.
func (i *capabilityInput) resolveWindow(view *round.View) (capability.Window, error) {
	step, now := time.Duration(i.IntervalMinutes)*time.Minute, fleet.UnixMilli(view.Time.UnixMilli())
	from := cmp.Or(i.From, view.Time.Truncate(step).Add(step))
	scope, refusal := view.State.FindScope(i.Region)
	window := capability.Window{
		Region: i.Region, Scope: scope, Step: step, Start: max(fleet.UnixMilli(from.UnixMilli()), now),
		End: fleet.UnixMilli(cmp.Or(i.To, from.Add(24*time.Hour)).UnixMilli()),
	}
	if refusal != nil {
		return window, newFinalRefusal(client.CodeNotFound, "%s", refusal.Reason)
	}
	latestEnd := min(window.Start.Add(fleet.MaxScheduleLength), now.Add(fleet.ScheduleHorizon))
	if window.End <= window.Start || window.End > latestEnd {
		return window, newFinalRefusal(client.CodeInvalid,
			"the window from %s to %s must end in the next 14 days, and within a week after its start",
			from.UTC().Format(time.RFC3339), window.End.FormatRFC3339())
	}
	return window, nil
}

func (s *Server) getCapability(ctx context.Context, input *capabilityInput) (client.Capability, error) {
	result := client.Capability{Region: input.Region, MarginPercent: capability.MarginPercent}
	err := s.capabilityLimiter.queries.Acquire(ctx, 1)
	if err != nil {
		return result, convertBackendError(err)
	}
	defer s.capabilityLimiter.queries.Release(1)
	var inputs *capability.Fleet
	window, err := readAppliedView(s.backend, func(view *round.View) (capability.Window, error) {
		window, err := input.resolveWindow(view)
		if err != nil {
			return window, err
		}
		summary := summarizeFleet(view)
		inputs, result.Coverage = view.CopyCapability(), summary.fleet.Coverage
		if window.Scope != dispatch.FleetRegion {
			result.Coverage = summary.regions[window.Scope].Coverage
		}
		return window, nil
	})
	if err != nil {
		return result, err
	}
	intervals, block := inputs.ComputeOffers(window)
	result.Time = inputs.Claims.Time.Time()
	result.Block, result.Intervals = convertOffers(block), convertAll(intervals, convertOffers)
	if input.Power != 0 {
		result.LongestDurationMS = new(inputs.FindLongestDuration(window, input.Power).Milliseconds())
	}
	return result, nil
}

func convertOffers(offers capability.IntervalOffers) client.CapabilityPeriod {
	convertOffer := func(offer capability.Offer) client.FirmPower {
		return client.FirmPower{
			Power: offer.Power, PeakSafePower: offer.PeakSafePower, Cost: math.Round(100*offer.Cost) / 100,
			Limit: capabilityLimitNames[offer.Limit],
		}
	}
	return client.CapabilityPeriod{
		Start: offers.Start.Time(), End: offers.End.Time(), Up: convertOffer(offers.Up),
		Down: convertOffer(offers.Down),
	}
}

// addOrderEstimate adds what can be delivered of a saved order to its change, with a warning for each shortfall.
func (s *Server) addOrderEstimate(ctx context.Context, change *client.Change) {
	ctx, cancel := context.WithTimeout(ctx, estimateQueueTimeout)
	defer cancel()
	if s.capabilityLimiter.estimates.Acquire(ctx, 1) != nil {
		return
	}
	defer s.capabilityLimiter.estimates.Release(1)
	var inputs *capability.Fleet
	s.backend.ReadApplied(func(view *round.View) { inputs = view.CopyCapability() })
	estimate, isKnown := inputs.EstimateOrder(fleet.OrderID(change.OrderID))
	if !isKnown {
		return
	}
	change.Estimate = &client.OrderEstimate{
		Power: estimate.Power, DurationMS: estimate.Duration.Milliseconds(), IsComplete: estimate.IsComplete,
	}
	if !estimate.IsComplete {
		change.Warnings = append(change.Warnings, fmt.Sprintf("the reachable sites can deliver only %.3f MW for %s",
			estimate.Power.MW(), estimate.Duration.Truncate(time.Second)))
	}
	change.Warnings = append(change.Warnings, describeRisks(inputs.Claims.GetSchedules(), estimate.Risks)...)
}
