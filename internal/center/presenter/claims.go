package presenter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
)

// ConvertClaim converts claim, whose scope has one of names.
func ConvertClaim(claim position.Claim, names fleet.ScopeNames) client.Claim {
	converted := client.Claim{Kind: claim.Kind.String(), ID: claim.ID, Power: claim.Power, Energy: claim.Energy}
	converted.Region = names.GetPath(claim.Scope)
	converted.Up, converted.Down = claim.Capacity.Up, claim.Capacity.Down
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
	return ConvertAll(view.State.ListActiveClaims(fleet.UnixMilli(view.Time.UnixMilli())),
		func(claim position.Claim) client.Claim { return ConvertClaim(claim, view.State.GetScopeNames()) })
}

// DescribeDisplacements describes the displacements of the open schedules that satisfy isIncluded.
func DescribeDisplacements(view *round.View, isIncluded func(position.Displacement) bool) (messages []string) {
	if len(view.State.Schedules.Open) == 0 {
		return nil
	}
	hasSchedule := map[int]bool{}
	for index := range view.State.Schedules.Open {
		hasSchedule[view.State.Schedules.Open[index].Scope] = true
	}
	// The claims of other scopes displace nothing, and would only divide the time further.
	claims := view.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli())).Remove(func(claim position.Claim) bool {
		return claim.Kind != position.KindCall && !hasSchedule[claim.Scope]
	})
	for _, found := range claims.ListDisplacements() {
		if isIncluded(found) {
			// The energy falls as time passes, so it would change the alarm's message in every second.
			messages = append(messages, fmt.Sprintf("%s %d displaces %s until %s",
				strings.ReplaceAll(found.Displacer.Kind.String(), "_", " "), found.Displacer.ID,
				nameSchedule(&view.State.Schedules, fleet.ScheduleID(found.Schedule)), found.End.FormatRFC3339()))
		}
	}
	return messages
}

// DescribeOffset returns "" unless an order, while the given trade applies, makes the other sites of its scope run against
// the targets inside that scope. An order includes those targets (D4).
func DescribeOffset(view *round.View, kind position.Kind, id uint64) string {
	isTrade := func(claim position.Claim) bool { return claim.Kind == kind && claim.ID == id }
	claims := view.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli()))
	index := slices.IndexFunc(claims.Claims, isTrade)
	if index < 0 {
		return ""
	}
	scope, hasInnerScope := claims.Claims[index].Scope, map[int]bool{}
	for _, inner := range claims.ListScopes() {
		for inner != scopetree.Fleet {
			inner = scopetree.GetParent(inner)
			hasInnerScope[inner] = true
		}
	}
	includesOthers := func(claim position.Claim) bool {
		return claim.Kind == position.KindOrder && scopetree.Overlaps(claim.Scope, scope) && hasInnerScope[claim.Scope]
	}
	if !slices.ContainsFunc(claims.Claims, includesOthers) {
		return ""
	}
	for _, interval := range claims.ListIntervals() {
		for _, order := range interval.Claims {
			if !includesOthers(order) || !slices.ContainsFunc(interval.Claims, isTrade) {
				continue
			}
			inner := dispatch.SumPower(dispatch.ListChildren(position.ComputeTargets(interval.Claims), order.Scope))
			rest := order.Power - inner
			isOpposed := rest < 0 && inner > 0 || rest > 0 && inner < 0
			if !isOpposed || position.FindDisplacer(interval.Claims, &order) != nil {
				continue
			}
			format := "from %s, fleet order %d includes regional trades of %.3f MW, so the other regions run at %.3f MW"
			if order.Scope != dispatch.FleetRegion {
				format = "from %s, order %d includes trades of %.3f MW in its groups, so its other sites run at %.3f MW"
			}
			return fmt.Sprintf(format, interval.Start.FormatRFC3339(), order.ID, inner.MW(), rest.MW()) +
				", which is what settlement counts for that order"
		}
	}
	return ""
}

// DescribeRisks returns a message for each of risks, which concern schedules of state. A share that moves for a new call
// duration counts at both of its sites, so a risk is then only an upper bound.
func DescribeRisks(state *fleet.State, risks []fleet.ScheduleRisk) []string {
	format := "%s is expected to fall %.3f MW short from %s"
	if state.Standby.HasPendingCallDuration() {
		format = "%s may fall up to %.3f MW short from %s while shares move for the new call duration"
	}
	return ConvertAll(risks, func(risk fleet.ScheduleRisk) string {
		message := fmt.Sprintf(format,
			nameSchedule(&state.Schedules, risk.Schedule), risk.Shortfall.MW(), risk.At.FormatRFC3339())
		if risk.YieldsToID != 0 {
			message += fmt.Sprintf(", because it is withheld for %s %d",
				strings.ReplaceAll(risk.YieldsTo.String(), "_", " "), risk.YieldsToID)
		}
		return message
	})
}

func nameSchedule(book *fleet.ScheduleBook, id fleet.ScheduleID) string {
	return fmt.Sprintf("schedule %d (%q)", id, cmp.Or(book.Find(id), &fleet.Schedule{}).Reference)
}

// ConvertRefill returns nil while the commitment is whole.
func ConvertRefill(state *fleet.State) *client.Refill {
	refill := &client.Refill{Missing: state.GetCalledEnergy()}
	if refill.Missing == 0 {
		return nil
	}
	if parts := state.ListRefills(); len(parts) > 0 {
		first := slices.MinFunc(parts, func(a, b fleet.RefillPart) int { return cmp.Compare(a.Deadline, b.Deadline) })
		refill.Due = state.GetRefillEnergy(first)
		refill.OverridesAt, refill.Deadline = first.OverridesAt.Time(), first.Deadline.Time()
	}
	return refill
}

// DescribeForecast returns "" unless forecast expects call to miss its energy.
func DescribeForecast(call *fleet.Call, forecast round.CallForecast) string {
	if forecast.MaxShortfall == 0 {
		return ""
	}
	message := fmt.Sprintf("standby call %d will be %.3f kWh short of its %.3f kWh",
		call.ID, forecast.Shortfall.KWh(), call.GetEnergy().KWh())
	if forecast.Shortfall < forecast.MaxShortfall {
		message = fmt.Sprintf(
			"standby call %d will be %.3f to %.3f kWh short of its %.3f kWh; the meters decide after its end",
			call.ID,
			forecast.Shortfall.KWh(),
			forecast.MaxShortfall.KWh(),
			call.GetEnergy().KWh(),
		)
	}
	if forecast.IncludesRaises {
		message += "; a reserve raise takes charge during it"
	} else if forecast.IncludesCharging {
		message += ", although the sites charge for it as far as they can"
	} else if call.State == fleet.CallScheduled {
		message += " at the fleet's present charge"
	}
	if forecast.HasStop {
		message += "; a stop keeps batteries at rest"
	}
	if forecast.Obstacle != "" {
		message += "; it can release no share, because " + forecast.Obstacle
	}
	return message
}

// ConvertRaise converts a temporary raise, with its progress in view.
func ConvertRaise(view *round.View, raise *fleet.Raise) client.ReserveRaise {
	converted := client.ReserveRaise{ID: uint64(raise.ID), Actor: raise.Actor, RaiseTerms: client.RaiseTerms{
		Region: raise.Region, Reserve: raise.Reserve.Energy, ReservePercent: raise.Reserve.Percent,
		ReadyBy: raise.ReadyBy.Time(), Until: raise.Until.Time(),
	}}
	converted.SiteCount, converted.PendingCount = view.CountRaiseSites(raise)
	switch {
	case raise.HasEnded:
		converted.State = "ending"
	case converted.PendingCount == 0:
		converted.State = "ready"
	case view.Time.After(converted.ReadyBy):
		converted.State = "late"
	default:
		converted.State = "charging"
	}
	return converted
}
