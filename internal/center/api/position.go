package api

import (
	"context"
	"fmt"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
)

const uncheckedSalesWarning = "the leader was too busy to check the open schedules; watch the alarm schedule_at_risk"

const outrankedCallWarning = "the higher floor takes energy that was released for standby call %d, " +
	"which may then fall short; watch the alarm standby_call_short"

func (s *Server) getPosition(ctx context.Context, input *WindowQuery) (client.Position, error) {
	return runQuery(ctx, s, input, func(query *capabilityQuery) (result client.Position) {
		claims, window := query.inputs.Position, query.window
		result = client.Position{
			Time: claims.Time.Time(), Region: input.Region, Coverage: query.coverage, Claims: []client.Claim{},
		}
		claims = claims.Remove(func(claim position.Claim) bool {
			return claim.End <= window.Start || claim.Start >= window.End || !claim.Concerns(window.Scope)
		})
		for _, claim := range claims.Claims {
			result.Claims = append(result.Claims, presenter.ConvertClaim(claim, query.names))
		}
		intervals, _ := query.inputs.ComputeOffers(window)
		boundaries := []fleet.UnixMilli{window.Start}
		for _, offers := range intervals {
			boundaries = append(boundaries, offers.End)
		}
		var withheld position.Withholdings
		s.backend.ReadApplied(func(view *round.View) { withheld = view.GetWithholdings() })
		for index, sum := range claims.Summarize(window.Scope, boundaries, withheld) {
			result.Intervals = append(result.Intervals, client.PositionInterval{
				CapabilityPeriod: query.convertOffers(intervals[index]),
				Called:           sum.Called, Scheduled: sum.Scheduled, Ordered: sum.Ordered, Displaced: sum.Displaced,
				RaiseIDs: sum.RaiseIDs, AwardedUp: sum.AwardedUp, AwardedDown: sum.AwardedDown,
			})
		}
		return result
	})
}

func convertDisplacement(displacement position.Displacement) client.Displacement {
	return client.Displacement{
		Kind: displacement.Displacer.Kind.String(), ID: displacement.Displacer.ID,
		Start: displacement.Start.Time(), End: displacement.End.Time(), Energy: displacement.Energy,
	}
}

// listSaleWarnings names the schedules that a saved change displaces, the trades that it offsets, and the schedules
// and awards that are at risk after it (D4). A higher floor also names the standby calls that it outranks.
func (s *Server) listSaleWarnings(ctx context.Context, change *fleet.Change, result *fleet.Result) (warnings []string) {
	mayAffectSchedules := change.PlaceOrder != nil || change.PlaceCall != nil || change.SetSchedule != nil ||
		change.WithdrawSchedule != 0 || change.StartRaise != nil || change.SetSettings != nil ||
		change.Economics != nil || change.SetService != nil || change.EditSite != nil || change.SetGroups != nil ||
		change.RetireSite != "" || change.RevokeCertificate != "" || change.CancelOrder != 0 || change.EndCall != 0 ||
		change.SetLimit != nil || change.RemoveLimit != "" || change.SetAward != nil
	s.backend.ReadApplied(func(view *round.View) {
		book := &view.State.Schedules
		mayAffectSchedules = len(book.Open)+len(view.State.Awards.Open) > 0 &&
			(mayAffectSchedules || change.SetReserves != nil && !view.KeepsSoldEnergy(result.Sites))
		if value := change.SetSignal; value != nil && value.Award != "" {
			if award := view.State.Awards.FindByName(value.Award); award != nil && award.Risk.At != 0 {
				warnings = []string{presenter.DescribeAwardRisk(award, award.Risk)}
			}
		} else if value != nil { // Its later values are unknown, so nothing can be computed ahead.
			warnings = presenter.DescribeRisks(view.State, book.Risks)
		}
		if change.PlaceOrder != nil || change.PlaceCall != nil || change.SetSchedule != nil {
			warnings = presenter.DescribeDisplacements(view, func(found position.Displacement) bool {
				ids := map[position.Kind]uint64{
					position.KindOrder: uint64(result.Order), position.KindCall: uint64(result.Call),
				}
				return found.Schedule == uint64(result.Schedule) || found.Displacer.ID == ids[found.Displacer.Kind]
			})
		}
		if change.PlaceOrder != nil {
			offset := presenter.DescribeOffset(view, position.KindOrder, uint64(result.Order))
			warnings = presenter.AppendText(warnings, offset)
		} else if change.SetSchedule != nil {
			offset := presenter.DescribeOffset(view, position.KindSchedule, uint64(result.Schedule))
			warnings = presenter.AppendText(warnings, offset)
		}
		for _, id := range view.ListOutrankedCalls(result) {
			warnings = append(warnings, fmt.Sprintf(outrankedCallWarning, id))
		}
	})
	if !mayAffectSchedules {
		return warnings
	}
	riskWarnings, isChecked := runEstimate(ctx, s, func() []string { return s.listRiskWarnings(change) })
	if !isChecked {
		return append(warnings, uncheckedSalesWarning)
	}
	return append(warnings, riskWarnings...)
}

// listRiskWarnings names the schedules and awards that are at risk after change. It needs capabilityLimiter.estimates.
func (s *Server) listRiskWarnings(change *fleet.Change) (warnings []string) {
	inputs := s.capabilityLimiter.readRiskInputs(s.backend, change)
	if inputs == nil {
		return []string{uncheckedSalesWarning}
	}
	inputs.Position = round.SubtractOfflineParts(s.backend.ReadApplied, inputs.Position)
	risks, awardRisks := inputs.ListAllRisks()
	s.backend.ReadApplied(func(view *round.View) {
		warnings = presenter.DescribeRisks(view.State, risks)
		for _, award := range view.State.Awards.Open {
			if risk, exists := awardRisks[award.ID]; exists {
				warnings = append(warnings, presenter.DescribeAwardRisk(&award, risk))
			}
		}
	})
	return warnings
}

// checkSoldEnergyOption refuses the option while a node could not decode it (R4).
func (s *Server) checkSoldEnergyOption(isSet bool) (err error) {
	if isSet {
		s.backend.ReadApplied(func(view *round.View) {
			// A new cluster starts at this version.
			if view.State.ClusterVersion != 0 && !view.State.AcceptsTakingSoldEnergy() {
				err = newFinalRefusal(client.CodeConflict, "take_sold_energy is refused until every node is upgraded")
			}
		})
	}
	return err
}
