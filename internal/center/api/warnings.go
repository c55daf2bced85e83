package api

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// listWarnings describes what now limits the effect of a saved change.
func listWarnings(view *round.View, result *fleet.Result) []string {
	if overwrite := view.State.Results.FindOverwrite(result); overwrite.OverwrittenCount > 0 {
		return []string{fmt.Sprintf("%d of its %d values were overwritten, the last by change %s",
			overwrite.OverwrittenCount, overwrite.ValueCount, overwrite.Key)}
	}
	if call := view.State.Calls.ListOpen().Find(result.Call); call != nil {
		return listCallWarnings(view, call)
	}
	order := view.State.Orders.Find(result.Order)
	if order == nil {
		return nil
	}
	warnings := describeInterruption(view.State.Orders.FindInterruption(order))
	if order.State == fleet.OrderActive && !hasReachableSite(view, order.Scope) {
		warnings = append(warnings, "no site in the order's scope is in contact")
	}
	active := view.State.ListActiveClaims(fleet.UnixMilli(view.Time.UnixMilli()))
	return presenter.AppendText(warnings, presenter.DescribeSuspension(active, order))
}

func describeInterruption(next fleet.Interruption) []string {
	if next.Order == 0 {
		return nil
	}
	at := next.At.Time().Format(time.RFC3339)
	return []string{fmt.Sprintf("scheduled order %d will replace this order early, at %s", next.Order, at)}
}

func hasReachableSite(view *round.View, scope int) bool {
	for site := range view.State.ListScopeSites(scope) {
		if int(site) < len(view.Records) && view.Records[site].IsReachable(view.Now) {
			return true
		}
	}
	return false
}
