package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// maxSetpointTimeout is the longest timeout of a site's command, other than a recharge.
	maxSetpointTimeout = 2 * lease.ReportInterval
	// rechargeTimeFactor bounds the ratio of the duration of a recharge to that without losses.
	rechargeTimeFactor = 2
	// minRechargeDivisor is the ratio of rated power to the recharge that overrides every limit of a site.
	minRechargeDivisor = 200
)

// UnconfirmedPower is the power of a site without a valid measurement. Range holds at the load of its last status.
type UnconfirmedPower struct {
	Expected units.Watts
	Range    lease.PowerRange
	// LostRange is the part of each end of Range that needs an envelope which the site has evidently not received.
	LostRange lease.PowerRange
}

// FindUnconfirmedPower returns false if the site's newest status is a valid measurement of its power. Only such a
// measurement may enter a sum of power.
func (v *View) FindUnconfirmedPower(index units.SiteIndex) (power UnconfirmedPower, exists bool) {
	status, rated := &v.Records[index].Status, v.State.Sites[index].RatedPower
	power.Expected = status.Power
	switch timeout := status.Statement.CommandTimeout; {
	case !v.Records[index].IsReachable(v.Now):
		power = v.boundSilentPower(index)
	case status.Faults&wire.FaultUnreachable != 0:
		// The inverter may continue its last command at any power, until the timeout of that command.
		if status.Power < 0 || timeout > 0 {
			power.Range.Min = min(-rated, status.Power)
		}
		if status.Power >= 0 && 0 < timeout && timeout <= maxSetpointTimeout {
			power.Range.Max = rated
		}
	case status.Faults&wire.FaultPowerUnknown != 0:
		power.Range = lease.PowerRange{Min: -rated, Max: rated}.Extend(status.Power)
	case status.Flags&wire.FlagMeterInvalid != 0 && status.Power.Abs() > rated,
		status.Flags&wire.FlagMeterInvalid != 0 && status.Power.Abs() == rated && status.RatedPower > rated:
		// The site's node has reduced the power to the registered rating, or to its tolerance (R5).
		capacity := max(v.State.Ledger.Rows[index].Capacity, status.Capacity)
		highest := contact.ComputeMaxMeasuredPower(max(rated, status.RatedPower), capacity)
		power.Range = lease.PowerRange{Min: status.Power, Max: status.Power}.
			Extend(highest * (status.Power / status.Power.Abs()))
	default:
		return UnconfirmedPower{}, false
	}
	return power, true
}

// boundSilentPower extends a site's statement by all that it may have received, or done, since its last status (D3).
func (v *View) boundSilentPower(index units.SiteIndex) UnconfirmedPower {
	record, site, stated := &v.Records[index], &v.State.Sites[index], v.GetStatedPower(index, 0)
	if record.Closure == contact.ClosureRevoked {
		return UnconfirmedPower{}
	}
	powers := v.boundStatedPower(index)
	now := fleet.UnixMilli(v.Time.UnixMilli())
	if v.isDoubtOpen(index) {
		powers = powers.Extend(v.boundPeakShaving(index, now))
	}
	if v.State.Offline.FindPart(index) != nil {
		powers = powers.Join(v.boundOfflinePower(index, 0))
	}
	if v.mayHoldLostEnvelope(index) && v.MayHaveLostTimetables() {
		powers = powers.Extend(-site.RatedPower).Extend(site.RatedPower)
	}
	if v.mayRechargeUnseen(index, now) {
		powers = powers.Extend(-site.RatedPower).Extend(0)
	}
	power := UnconfirmedPower{Expected: stated.Expected, Range: v.extendForUnseenStop(index, powers)}
	if v.isDoubtOpen(index) && now < site.Doubt.Until {
		undoubted := power.Range
		powers = powers.Join(site.Doubt.Setpoints)
		power.Range = v.extendForUnseenStop(index, powers)
		if hasLostDownlink(record) {
			power.LostRange = lease.PowerRange{
				Min: power.Range.Min - undoubted.Min,
				Max: power.Range.Max - undoubted.Max,
			}
		}
	}
	return power
}

// isDoubtOpen reports whether no status shows which of the envelopes of its saved doubt a site has applied.
func (v *View) isDoubtOpen(index units.SiteIndex) bool {
	return v.Records[index].Status.Version.Before(v.State.Sites[index].Doubt.Version)
}

// boundPeakShaving returns the discharge with which a site may hold a demand limit that it has not stated, until it
// has spent the charge of the doubtful setpoints.
func (v *View) boundPeakShaving(index units.SiteIndex, now fleet.UnixMilli) (power units.Watts) {
	site, plan := &v.State.Sites[index], v.State.GetPlan(index)
	for _, limit := range []lease.MeterLimit{plan.Demand, plan.FallbackDemand} {
		excess := min(v.Records[index].Status.Load-limit.Power, site.RatedPower)
		spent := float64(excess) * (now - site.Doubt.Until).GetOffset().Seconds()
		if limit.IsSet && spent < float64(-site.Doubt.Setpoints.Min)*lease.Duration.Seconds() {
			power = max(power, excess)
		}
	}
	return power
}

// mayRechargeUnseen reports whether a site may be recharging to floors that it has not acknowledged. It can have
// received them until the end of its lease.
func (v *View) mayRechargeUnseen(index units.SiteIndex, now fleet.UnixMilli) bool {
	site, row, status := &v.State.Sites[index], &v.State.Ledger.Rows[index], &v.Records[index].Status
	if site.HasStop() || !status.Version.Before(row.FloorsVersion) ||
		!row.Acknowledged.Version.Before(row.FloorsVersion) {
		return false
	}
	floor, charge, power := v.State.GetFloors(index).Total(), row.Acknowledged.Held, site.RatedPower
	if !v.isRecordOutdated(index) {
		spent := max(status.Statement.Power.GetRange(0).Max, 0).For(rechargeTimeFactor * lease.Duration)
		charge = max(status.Charge-spent, min(status.Charge, status.RestLevel))
		power = max(-status.Available.Min, site.RatedPower/minRechargeDivisor)
	}
	elapsed := (now - site.AnchorTime).GetOffset() - lease.Duration
	return charge < floor && float64(power)*elapsed.Hours() < rechargeTimeFactor*float64(floor-charge)
}

// saveDoubt adds the setpoints that a site may have received since its last status to command, once in each silence.
// It must precede the restatement, which replaces them in the log.
func (l *leader) saveDoubt(view *View, index units.SiteIndex, command *fleet.Command) {
	site, version := &l.State.Sites[index], view.Records[index].Status.Version
	doubt := fleet.Doubt{Version: site.Version, Until: site.AnchorTime.Add(lease.Duration)}
	isChanged := version.Epoch != site.Version.Epoch || version.Index < site.ChangeIndex
	if doubt.Until <= command.Time {
		return
	}
	if view.isDoubtOpen(index) && command.Time < site.Doubt.Until {
		doubt.Setpoints = site.Doubt.Setpoints
	}
	if !isChanged && !view.isRecordOutdated(index) {
		if steps := view.boundStepsOfExtendedLease(index); steps != (lease.PowerRange{}) {
			doubt.Version.Index++ // The status may have site.Version, so only a later envelope ends this doubt.
			doubt.Setpoints = doubt.Setpoints.Join(steps)
			command.Doubts.Add(index, doubt)
		}
		return
	}
	addSetpoints := func(setpoints lease.Timetable) {
		doubt.Setpoints = doubt.Setpoints.Join(setpoints.GetRange(time.Duration(view.Time.UnixNano())))
	}
	addSetpoints(site.GetTimetable())
	if version.Index < site.Lapse.StepIndex {
		addSetpoints(site.Lapse.Setpoints)
	}
	for _, round := range slices.Backward(l.recentRounds) {
		if setpoints, exists := round.findSetpoints(index); exists && version.Before(round.version) {
			addSetpoints(setpoints)
			// This bounds the search if the status is lost. A site with an overdue acknowledgement gets no renewal.
			if round.command.Time.Add(lease.ReportInterval) < site.AnchorTime {
				break
			}
		}
	}
	command.Doubts.Add(index, doubt)
}
