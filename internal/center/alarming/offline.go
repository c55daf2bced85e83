package alarming

import (
	"fmt"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// minOfflineCoveragePercent is the part of the offline trades' energy below which their coverage is an alarm.
const minOfflineCoveragePercent = 95

func describeOfflineCoverage(view *round.View) string {
	coverage := view.ComputeOfflineCoverage()
	if coverage.Covered*100 >= coverage.Due*minOfflineCoveragePercent {
		return ""
	}
	return fmt.Sprintf("without contact, the sites would deliver %.3f of the %.3f kWh that are due within the "+
		"trades' offline durations", coverage.Covered.KWh(), coverage.Due.KWh())
}

// holdsUnreachableTimetable reports whether a site whose lease has expired may be delivering a trade.
func holdsUnreachableTimetable(view *round.View, site units.SiteIndex) bool {
	if view.State.Offline.SiteCount == 0 || !hasExpiredLease(view, site) {
		return false
	}
	_, exists := view.FindOfflineSite(site)
	return exists
}
