package api

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// listReserveWarnings says where a saved reserve or raise has no effect yet, or none in time.
func listReserveWarnings(view *round.View, result *fleet.Result) []string {
	if raise := view.State.Raises.Find(result.Raise); raise != nil {
		return listRaiseForecastWarnings(view, raise)
	}
	increasedCount, firstSite := 0, ""
	for _, site := range result.Sites {
		if view.State.GetRegularReserve(site) < view.State.Ledger.Rows[site].ClientReserve {
			if increasedCount++; increasedCount == 1 {
				firstSite = view.State.Sites[site].ID
			}
		}
	}
	if increasedCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("at %d of the %d sites, such as %q, the reserve applies only after a temporary raise",
		increasedCount, len(result.Sites), firstSite)}
}

func listRaiseForecastWarnings(view *round.View, raise *fleet.Raise) []string {
	forecast := view.ForecastRaise(raise)
	switch {
	case forecast.RaisedCount == 0:
		return []string{
			"no site is raised, because each already has at least this reserve; check the amount and its unit",
		}
	case forecast.LateCount > 0:
		return []string{
			fmt.Sprintf("%d of the %d raised sites cannot charge by ready_by; the last needs %s at full power",
				forecast.LateCount, forecast.RaisedCount, forecast.LongestTime.Round(time.Second)),
		}
	default:
		return nil
	}
}
