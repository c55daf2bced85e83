package round

import (
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	raiseInterval = time.Second
	// raiseStepDivisor is the ratio of capacity to a floor's step, and of rated power to a setpoint's step.
	raiseStepDivisor = 100
)

// raiseState is the leader's memory between the rounds of temporary raises.
type raiseState struct {
	nextAt units.Instant
	// check started when RaiseBook.EndedCount was endedCount, so its evidence follows every end (E5).
	check      contactCheck
	endedCount uint64
	// chargePowers holds, by site, the constant power that meets its raises in time. It is not negative.
	chargePowers []units.Watts
}

// ChargeGoal is a charge that a site's plan must hold from Start until End.
type ChargeGoal struct {
	Charge     units.WattHours
	Start, End time.Time
}

// getRaiseTarget returns the client reserve that raise requires of the installed battery, or 0 if it exempts site.
func (v *View) getRaiseTarget(raise *fleet.Raise, site units.SiteIndex) units.WattHours {
	if row := &v.State.Ledger.Rows[site]; row.State == escrow.Retired || row.Service == escrow.OutOfService {
		return 0
	}
	return min(raise.GetTarget(v.GetCapacity(site)), v.getMaxBase(site))
}

// computeRaisedFloor returns a site's total floor with the client reserve target, once any deferral has ended.
func (v *View) computeRaisedFloor(site units.SiteIndex, target units.WattHours) units.WattHours {
	floors := v.State.GetFloors(site)
	floors.ClientReserve, floors.Accounting = target, v.State.Ledger.Policy.Accounting
	return floors.Total()
}

// ListChargeGoals returns a goal for each raise that the site's floor has yet to reach.
func (v *View) ListChargeGoals(site units.SiteIndex) (goals []ChargeGoal) {
	for raise := range v.State.Raises.ListActive(site) {
		if target := v.getRaiseTarget(raise, site); target > v.State.Ledger.Rows[site].ClientReserve {
			capacity, restLevel := v.GetCapacity(site), v.computeRaisedFloor(site, target)+v.GetErrorMargin(site)
			goals = append(goals, ChargeGoal{
				Charge: min(restLevel+capacity/raiseStepDivisor, capacity),
				Start:  raise.ReadyBy.Time().Add(-fleet.RaiseLeadTime), End: raise.Until.Time(),
			})
		}
	}
	return goals
}

// planRaises advances the temporary raises. It needs only saved state, so any leader continues them.
func (l *leader) planRaises(view *View) *fleet.Command {
	command, state := newCommand(fleet.KindOperator, view), &l.raises
	state.nextAt = view.Now.Add(raiseInterval)
	state.chargePowers = make([]units.Watts, len(view.Records)) // Dispatch still reads the previous ones.
	if endedCount := l.State.Raises.EndedCount; endedCount != state.endedCount {
		state.check, state.endedCount = l.startUrgentCheck(view.Now), endedCount
	}
	for site := range units.SiteIndex(len(view.Records)) {
		row, excess := &l.State.Ledger.Rows[site], l.State.GetExcessReserve(site)
		switch {
		case l.State.Sites[site].RaiseTarget > row.ClientReserve && l.planSiteRaise(view, site, command):
		case excess == 0 || l.State.AwaitsCommitment: // A lost entry may have extended the raise.
		case row.State == escrow.NeverLeased || l.checks.hasAnswered(state.check, &view.Records[site], view.Now):
			command.ReleasedReserves.Add(site, min(excess, max(row.ClientReserve-view.getDueReserve(site), 0)))
		}
	}
	if len(command.ReleasedReserves) > 0 && l.checks.findSplit(state.check, view) == "" {
		command.EvidenceTerm = l.term
	} else {
		command.ReleasedReserves = nil
	}
	return command
}

// getDueReserve is State.GetHighestClaimedReserve for the power at which the site can really charge.
func (v *View) getDueReserve(site units.SiteIndex) (reserve units.WattHours) {
	for raise := range v.State.Raises.ListActive(site) {
		reserve = max(reserve, v.getRaiseTarget(raise, site)-v.getRaiseSlack(raise, site))
	}
	return reserve
}

func (v *View) getRaiseSlack(raise *fleet.Raise, site units.SiteIndex) units.WattHours {
	return fleet.ComputeRaiseSlack(raise.ReadyBy.Time().Sub(v.Time), v.getMaxChargePower(site))
}

// planSiteRaise makes a site's floor follow its charge, because a floor above the charge forces full power.
// It leaves the raise's slack, and the energy that a standby call or the site's demand limit needs, until the remaining
// time requires the target. It reports whether it has raised the floor.
func (l *leader) planSiteRaise(view *View, site units.SiteIndex, command *fleet.Command) bool {
	row, record := l.State.Ledger.Rows[site], &view.Records[site]
	if !record.IsKnown() { // The target depends on the installed capacity, which only a status gives.
		return false
	}
	if row.AwaitsFloors { // The adoption compares the reported reserve with the saved one.
		return false
	}
	row.Capacity = view.GetCapacity(site)
	// Under overlapping accounting a share is the whole floor, so this is the highest floor that needs no charging.
	_, maxFloor := view.computePresentShares(site, &row, lease.Overlapping, overrideRampTime)
	isChargeKnown := record.IsReachable(view.Now) && record.Status.Flags&wire.FlagChargeInvalid == 0
	var peakEnergy units.WattHours
	if int(site) < len(l.sitePlans.bySite) {
		peakEnergy = l.sitePlans.bySite[site].PeakEnergy
	}
	reserve, step := row.ClientReserve, row.Capacity/raiseStepDivisor
	for raise := range l.State.Raises.ListActive(site) {
		target, remaining := view.getRaiseTarget(raise, site), raise.ReadyBy.Time().Sub(view.Time)
		deficit := view.computeRaisedFloor(site, target) - maxFloor
		gridEnergy := row.Delivery.AddLoss(max(deficit, 0))
		maxEnergy := view.getMaxChargePower(site).For(remaining - fleet.ForcedChargeMargin)
		isUrgent := isChargeKnown && fleet.ForcedChargeFactor*float64(gridEnergy) > float64(maxEnergy)
		switch {
		case remaining <= fleet.ForcedChargeMargin || isUrgent:
			reserve = max(reserve, target)
		case isChargeKnown && target > row.ClientReserve && l.State.Calls.GetActive() == nil:
			slack := view.getRaiseSlack(raise, site)
			if held := target - max(deficit+peakEnergy, slack); held == target || held >= row.ClientReserve+step {
				reserve = max(reserve, held)
			}
			power := (gridEnergy + step).Over(max(remaining-fleet.RaiseLeadTime, remaining/2))
			l.raises.chargePowers[site] = max(l.raises.chargePowers[site], power)
		}
	}
	if reserve > row.ClientReserve {
		command.RaisedReserves.Add(site, reserve)
	}
	return reserve > row.ClientReserve
}

// hasNearRaise reports whether a raise of the site has less slack than its capacity. Its share then starts to make
// room, which leaves the other sites the time to charge for it.
func (v *View) hasNearRaise(site units.SiteIndex) bool {
	for raise := range v.State.Raises.ListActive(site) {
		if v.getRaiseSlack(raise, site) < v.GetCapacity(site) {
			return true
		}
	}
	return false
}

// getMaxChargePower returns the magnitude of the power at which a site below its floor charges.
func (v *View) getMaxChargePower(site units.SiteIndex) units.Watts {
	power, status := v.getChargeSetting(site), &v.Records[site].Status
	if limit := v.State.Economics.GetImportLimit(site); limit.IsSet {
		// A load that is at the limit now is unlikely to stay there, so it does not force the floor days ahead.
		power = min(power, max(limit.Power-status.Load, limit.Power/10))
	}
	limited := v.getLimitedPower(site)[allowance.Charge]
	if limited < power/10 { // The same holds for the present step of a limit, as far as another step is higher.
		limited = min(power/10, v.getHighestLimitedPower(site)[allowance.Charge])
	}
	return min(power, limited)
}

// preferRaiseCharging makes a site without a tariff or a plan charge evenly for its raises. Plans do so for the others.
func (l *leader) preferRaiseCharging(index units.SiteIndex, site *dispatch.Site) {
	powers := l.raises.chargePowers
	if int(index) >= len(powers) || powers[index] == 0 || site.Offer != nil ||
		l.State.Economics.GetTerms(index).Tariff != "" {
		return
	}
	step := max(l.State.Sites[index].RatedPower/raiseStepDivisor, 1)
	site.Preferred = -min((powers[index]/step+1)*step, l.State.Sites[index].RatedPower)
}

// CountRaiseSites returns the number of sites that raise applies to, and the number of those that have yet to confirm
// its target or, after its end, to return to their regular reserves.
func (v *View) CountRaiseSites(raise *fleet.Raise) (siteCount, pendingCount int) {
	for _, site := range raise.Sites {
		row, target := &v.State.Ledger.Rows[site], v.getRaiseTarget(raise, site)
		if target == 0 {
			continue
		}
		siteCount++
		isHeld := min(row.ClientReserve, row.ActiveBase, row.Acknowledged.Held) >= target
		if raise.HasEnded && v.State.AwaitsRestoration(site) || !raise.HasEnded && !isHeld {
			pendingCount++
		}
	}
	return siteCount, pendingCount
}

// getRaiseProgress returns the stage of a change that started or ended a raise.
func (v *View) getRaiseProgress(result *fleet.Result) Progress {
	raise := v.State.Raises.Find(result.Raise)
	if result.Operation == fleet.OperationStartRaise && (raise == nil || raise.HasEnded) {
		return ProgressCompleted
	}
	if raise != nil {
		if _, pendingCount := v.CountRaiseSites(raise); pendingCount > 0 {
			return ProgressPending
		}
	}
	return ProgressEnforced
}
