package presenter

import (
	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// ListLimits returns the limits without their steps. Other readers of view may share the result.
func ListLimits(view *round.View) client.LimitList {
	return round.Memoize(view, func(view *round.View) client.LimitList {
		limits := make([]client.Limit, len(view.State.Limits.Limits))
		counter := view.State.Limits.NewCounter(fleet.UnixMilli(view.Time.UnixMilli()))
		for index := range limits {
			limits[index] = convertLimit(view, counter, index)
		}
		return client.LimitList{Limits: limits}
	})
}

// convertLimitPowers returns the directions of powers for which isSet is true.
func convertLimitPowers(powers allowance.Powers, isSet [2]bool) (converted client.LimitPowers) {
	if isSet[allowance.Discharge] {
		converted.Discharge = &powers[allowance.Discharge]
	}
	if isSet[allowance.Charge] {
		converted.Charge = &powers[allowance.Charge]
	}
	return converted
}

// convertBounds omits the directions of powers that are unlimited.
func convertBounds(powers allowance.Powers) client.LimitPowers {
	return convertLimitPowers(powers, [2]bool{powers[0] != allowance.Unlimited, powers[1] != allowance.Unlimited})
}

// ConvertLimitRequest returns the request that sets limit, without its steps.
func ConvertLimitRequest(limit *allowance.Limit) client.LimitRequest {
	constant := limit.Base
	for direction := range constant {
		if limit.HasSteps(direction) {
			constant[direction] = allowance.Unlimited
		}
	}
	return client.LimitRequest{
		Scope: limit.Scope.String(), LimitPowers: convertBounds(constant), Default: convertBounds(limit.Default),
	}
}

func convertLimit(view *round.View, counter *allowance.Counter, index int) client.Limit {
	book := &view.State.Limits
	limit, status := &book.Limits[index], view.GetLimitStatus(counter, index)
	isLimited := limit.ListLimitedDirections()
	converted := client.Limit{
		Name: limit.Name, LimitRequest: ConvertLimitRequest(&limit.Limit), Actor: limit.Actor,
		SavedAt: limit.SavedAt.Time(), State: client.ChangeState(status.Progress), StepCount: len(limit.Steps),
		Present: convertBounds(limit.GetPower(fleet.UnixMilli(view.Time.UnixMilli()))),
		Counted: convertLimitPowers(status.Counted, isLimited), Excess: convertLimitPowers(status.Excess, isLimited),
		Power: view.MeasureLimitedPower(index), Undeliverable: view.State.GetUndeliverableReserve(index),
	}
	if len(limit.Steps) > 0 {
		converted.StepsEnd = limit.Steps[len(limit.Steps)-1].End.Time()
	}
	converted.UnmeasuredCount, converted.UnmeasuredSince = view.CountUnmeasuredSites(index)
	if status.Deadline != 0 {
		converted.Deadline = status.Deadline.Time()
	}
	for _, position := range book.ListPositions(index) {
		if view.State.Ledger.Rows[book.Rows[position].Site].State != escrow.Retired {
			converted.SiteCount++
		}
	}
	for range view.ListHeldSites(counter, index) {
		converted.HeldCount++
	}
	return converted
}

// ReportLimit returns nil unless a limit has the given name.
func ReportLimit(view *round.View, name string) *client.LimitReport {
	book := &view.State.Limits
	index, exists := book.FindLimit(name)
	if !exists {
		return nil
	}
	limit, counter := &book.Limits[index], book.NewCounter(fleet.UnixMilli(view.Time.UnixMilli()))
	report := &client.LimitReport{
		Limit: convertLimit(view, counter, index), Time: ConvertUnixMilli(view.Time.UnixMilli()),
		HeldSites: []client.HeldSite{},
	}
	hasSteps := [2]bool{limit.HasSteps(allowance.Discharge), limit.HasSteps(allowance.Charge)}
	for _, step := range limit.Steps {
		report.Steps = append(report.Steps, client.LimitStep{
			Start: step.Start.Time(), End: step.End.Time(), LimitPowers: convertLimitPowers(step.Power, hasSteps),
		})
	}
	for held := range view.ListHeldSites(counter, index) {
		var isLimited [2]bool
		if held.Cause != round.HoldingLost {
			isLimited = limit.ListLimitedDirections()
		}
		report.HeldSites = append(report.HeldSites, client.HeldSite{
			SiteID: view.State.Sites[held.Site].ID,
			Cause:  string(held.Cause),
			Counted: convertLimitPowers(
				held.Counted,
				isLimited,
			),
			Fallback: convertLimitPowers(held.Fallback, isLimited),
		})
	}
	return report
}
