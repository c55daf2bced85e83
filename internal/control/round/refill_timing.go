package round

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// minRefillAdvance is the least time by which a temporary raise moves a refill's full power, so that noise saves no entry.
const minRefillAdvance = 5 * time.Second

// reviseRefills sets the RefillFullPowerTime of command, and its EarlierRefill for one part a round.
func (v *View) reviseRefills(command *fleet.Command) {
	command.RefillFullPowerTime = max(
		v.State.ReviseFullPowerTime(command.Time, v.getMaxChargePower),
		v.reviseRefillForRaises(v.State.Refill.GetLastPart()),
	)
	if !v.State.RefillsEarlierDeadlines() {
		return
	}
	for _, part := range v.State.Refill.Earlier {
		if fullPowerTime := v.reviseRefillForRaises(part); fullPowerTime > 0 {
			command.EarlierRefill = fleet.RefillRevision{Deadline: part.Deadline, FullPowerTime: fullPowerTime}
			return
		}
	}
}

// reviseRefillForRaises returns the time before its deadline from which the refill needs full power, if temporary raises
// make that longer, and otherwise 0. A site takes no share while a raise forces it to charge (D1). So either the other
// sites refill alone, or the refill ends before the first raise is forced.
func (v *View) reviseRefillForRaises(refill fleet.RefillPart) time.Duration {
	if len(v.State.Raises.Open) == 0 || refill.Deadline == 0 || !v.State.RevisesRefillTimes() {
		return 0
	}
	powers, firstForcedAt := make([]units.Watts, len(v.Records)), refill.Deadline
	for site := range units.SiteIndex(len(v.Records)) {
		powers[site] = v.getMaxChargePower(site)
		for raise := range v.State.Raises.ListActive(site) {
			at, isForced := v.predictForcedCharging(raise, site)
			if isForced && at < refill.Deadline && raise.ReadyBy > refill.FullPowerAt {
				powers[site], firstForcedAt = 0, min(firstForcedAt, at)
			}
		}
	}
	if firstForcedAt == refill.Deadline {
		return 0
	}
	needed := min(
		v.State.ComputeFullPowerTimeAt(refill, func(site units.SiteIndex) units.Watts { return powers[site] }),
		v.State.ComputeFullPowerTimeAt(refill, v.getMaxChargePower)+(refill.Deadline-firstForcedAt).GetOffset(),
	)
	if needed < (refill.Deadline-refill.FullPowerAt).GetOffset()+minRefillAdvance {
		return 0
	}
	return needed
}

// predictForcedCharging returns the time from which raise forces site to charge, unless the site has charged before.
func (v *View) predictForcedCharging(raise *fleet.Raise, site units.SiteIndex) (at fleet.UnixMilli, isForced bool) {
	row, target, power := v.State.Ledger.Rows[site], v.getRaiseTarget(raise, site), v.getMaxChargePower(site)
	if target <= row.ClientReserve || power <= 0 || !v.Records[site].IsReachable(v.Now) {
		return 0, false
	}
	row.Capacity = v.GetCapacity(site)
	_, maxFloor := v.computePresentShares(site, &row, lease.Overlapping, overrideRampTime)
	missing := row.Delivery.AddLoss(max(v.computeRaisedFloor(site, target)-maxFloor, 0))
	hours := min(fleet.ForcedChargeFactor*float64(missing)/float64(power), raise.ReadyBy.Time().Sub(v.Time).Hours())
	return raise.ReadyBy.Add(-fleet.ForcedChargeMargin - time.Duration(hours*float64(time.Hour))), missing > 0
}
