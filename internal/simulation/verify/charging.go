package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// maxCommitmentWait is the time for which a raised commitment charges only with the power that orders leave (D1).
const maxCommitmentWait = 12 * time.Hour

// checkChosenCharging checks the times that the commitment excuses. It may keep energy from a target, but the center
// may charge against one only after a loss, or for a refill that is at risk (D1). A raised commitment must wait for
// maxCommitmentWait.
func (a *analysis) checkChosenCharging(fleet *tracking.Fleet) {
	scope := fleet.Scopes[0]
	for _, excused := range a.report.Tracking.Excused {
		window := interval{a.convertSeconds(excused.StartS), a.convertSeconds(excused.EndS)}
		if excused.Reason != tracking.Commitment || excused.Region != "" || a.mayNeedCharge(window.end) {
			continue
		}
		window.end = a.findOverdueTime(window)
		var importTime time.Duration
		for part, power := range scope.IteratePower(window.export()) {
			if scope.FindTarget(part.Start).Power > 0 && power < 0 && !isDelivered(scope, power, 0) {
				importTime += part.End.Sub(part.Start)
			}
		}
		if a.countCheck(Tracking, importTime > tracking.MaxOffTarget) {
			a.addViolation(Tracking, window.start,
				"the fleet charged for a pending commitment for %v against a discharge target",
				importTime.Round(time.Millisecond))
		}
	}
}

// findOverdueTime returns the time within window from which a commitment that free charge cannot cover has been pending
// for maxCommitmentWait, or else the end of window.
func (a *analysis) findOverdueTime(window interval) units.Instant {
	end := window.end
	for _, write := range a.commitment.listSavedWrites() {
		overdueAt := max(write.SentAt.Add(maxCommitmentWait), window.start)
		if overdueAt >= end {
			continue
		}
		lowest, _ := a.commitment.getRange(interval{write.repliedAt + 1, overdueAt}, nil)
		if a.addLosses(float64(lowest)) > a.freeCharges.GetSum(overdueAt).energyWh {
			end = overdueAt
		}
	}
	return end
}

// mayNeedCharge reports whether, by t, the fleet may have lost reserve, or have a floor or a refill to charge for.
func (a *analysis) mayNeedCharge(t units.Instant) bool {
	past := interval{0, t}
	return a.disruptions.overlaps(past) || slices.ContainsFunc(a.sites, func(s *site) bool {
		return s.isImpaired(past) || s.getHighestClientReserve(past) > s.ClientReserve
	}) || slices.ContainsFunc(a.calls, func(c call) bool { return c.SentAt < t && c.Call.RefillTime != 0 })
}

// convertSeconds is the inverse of getSeconds.
func (a *analysis) convertSeconds(seconds float64) units.Instant {
	return a.run.Start.Add(time.Duration(seconds * float64(time.Second)))
}
