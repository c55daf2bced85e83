package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
)

const uncheckedSalesWarning = "the leader was too busy to check the open schedules; watch the alarm schedule_at_risk"

func (s *Server) getPosition(ctx context.Context, input *WindowQuery) (result client.Position, err error) {
	err = s.runQuery(ctx, input, func(query *capabilityQuery) {
		claims, window := query.inputs.Position, query.window
		result = client.Position{
			Time: claims.Time.Time(), Region: input.Region, Coverage: query.coverage, Claims: []client.Claim{},
		}
		claims = claims.Remove(func(claim position.Claim) bool {
			return claim.End <= window.Start || claim.Start >= window.End || !claim.Concerns(window.Scope)
		})
		for _, claim := range claims.Claims {
			result.Claims = append(result.Claims, convertClaim(claim, query.regions))
		}
		intervals, _ := query.inputs.ComputeOffers(window)
		boundaries := []fleet.UnixMilli{window.Start}
		for _, offers := range intervals {
			boundaries = append(boundaries, offers.End)
		}
		for index, sum := range claims.Summarize(window.Scope, boundaries) {
			result.Intervals = append(result.Intervals, client.PositionInterval{
				CapabilityPeriod: query.convertOffers(intervals[index]),
				Called:           sum.Called, Scheduled: sum.Scheduled, Ordered: sum.Ordered, Displaced: sum.Displaced,
				RaiseIDs: sum.RaiseIDs,
			})
		}
	})
	return result, err
}

func convertClaim(claim position.Claim, regions []string) client.Claim {
	converted := client.Claim{Kind: claim.Kind.String(), ID: claim.ID, Power: claim.Power, Energy: claim.Energy}
	if claim.Scope != dispatch.FleetRegion {
		converted.Region = regions[claim.Scope]
	}
	if claim.Start != 0 {
		converted.Start = claim.Start.Time()
	}
	if claim.End != position.NoEnd {
		converted.End = claim.End.Time()
	}
	return converted
}

// listActiveClaims returns the claims on power that apply now.
func listActiveClaims(view *round.View) []client.Claim {
	return convertAll(view.State.ListActiveClaims(fleet.UnixMilli(view.Time.UnixMilli())),
		func(claim position.Claim) client.Claim { return convertClaim(claim, view.State.Regions) })
}

// describeSuspension names the element of active that displaces an active order. It returns "" if none does.
func describeSuspension(active []position.Claim, order *fleet.Order) string {
	call := position.FindDisplacer(active, new(order.GetClaim()))
	if call == nil || order.State != fleet.OrderActive {
		return ""
	}
	return fmt.Sprintf("the order is suspended, because standby call %d takes precedence", call.ID)
}

func convertDisplacement(displacement position.Displacement) client.Displacement {
	return client.Displacement{
		Kind: displacement.Displacer.Kind.String(), ID: displacement.Displacer.ID,
		Start: displacement.Start.Time(), End: displacement.End.Time(), Energy: displacement.Energy,
	}
}

// describeDisplacements describes the displacements of the open schedules that satisfy isIncluded.
func describeDisplacements(view *round.View, isIncluded func(position.Displacement) bool) (messages []string) {
	if len(view.State.Schedules.Open) == 0 {
		return nil
	}
	for _, found := range view.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli())).ListDisplacements() {
		if isIncluded(found) {
			// The energy falls as time passes, so it would change the alarm's message in every second.
			messages = append(messages, fmt.Sprintf("%s %d displaces %s until %s",
				strings.ReplaceAll(found.Displacer.Kind.String(), "_", " "), found.Displacer.ID,
				nameSchedule(&view.State.Schedules, fleet.ScheduleID(found.Schedule)), found.End.FormatRFC3339()))
		}
	}
	return messages
}

func describeDisplacedSchedules(view *round.View) string {
	return strings.Join(describeDisplacements(view, func(position.Displacement) bool { return true }), "; ")
}

// listSaleWarnings names the schedules that a saved change displaces, and those that are at risk after it (D4).
func (s *Server) listSaleWarnings(ctx context.Context, change *fleet.Change, result *fleet.Result) (warnings []string) {
	mayEndanger := change.PlaceOrder != nil || change.PlaceCall != nil || change.SetSchedule != nil ||
		change.WithdrawSchedule != 0 || change.StartRaise != nil || change.SetSettings != nil ||
		change.Economics != nil || change.SetService != nil || change.EditSite != nil ||
		change.RetireSite != "" || change.RevokeCertificate != ""
	s.backend.ReadApplied(func(view *round.View) {
		book := &view.State.Schedules
		mayEndanger = len(book.Open) > 0 &&
			(mayEndanger || change.SetReserves != nil && !view.KeepsSoldEnergy(result.Sites))
		if change.SetSignal != nil { // Its later values are unknown, so nothing can be computed ahead.
			warnings = describeRisks(book, book.Risks)
		}
		if change.PlaceOrder != nil || change.PlaceCall != nil || change.SetSchedule != nil {
			warnings = describeDisplacements(view, func(found position.Displacement) bool {
				ids := map[position.Kind]uint64{
					position.KindOrder: uint64(result.Order), position.KindCall: uint64(result.Call),
				}
				return found.Schedule == uint64(result.Schedule) || found.Displacer.ID == ids[found.Displacer.Kind]
			})
		}
	})
	if !mayEndanger {
		return warnings
	}
	if !s.capabilityLimiter.startEstimate(ctx) {
		return append(warnings, uncheckedSalesWarning)
	}
	defer s.capabilityLimiter.estimates.Release(1)
	inputs := s.capabilityLimiter.readRiskInputs(s.backend, change)
	if inputs == nil {
		return append(warnings, uncheckedSalesWarning)
	}
	risks := inputs.ListRisks()
	s.backend.ReadApplied(func(view *round.View) {
		warnings = slices.Concat(warnings, describeRisks(&view.State.Schedules, risks))
	})
	return warnings
}

// checkSoldEnergyOption refuses the option while a node could not decode it (R4).
func (s *Server) checkSoldEnergyOption(isSet bool) (err error) {
	if isSet {
		s.backend.ReadApplied(func(view *round.View) {
			if view.State.ClusterVersion != 0 && !view.State.HasVersion3() { // A new cluster starts at this version.
				err = newFinalRefusal(client.CodeConflict, "take_sold_energy is refused until every node is upgraded")
			}
		})
	}
	return err
}
