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
	// allowanceConfirmationTimeout exceeds the time in which a slow inverter measures a lower power.
	allowanceConfirmationTimeout = 10 * time.Second
	// faultsWithoutControl mean that the controller is not alone in setting the inverter's power.
	faultsWithoutControl = wire.FaultUncontrolled | wire.FaultConflict | wire.FaultLocalControl
)

func (v *View) getCalendarTime() fleet.UnixMilli { return fleet.UnixMilli(v.Time.UnixMilli()) }

// ignoresAllowance reports whether the newest status of a site in contact shows that its allowance has no effect. Its
// controller or its gateway may be of an earlier release.
func (v *View) ignoresAllowance(row *allowance.Row) bool {
	status := &v.Records[row.Site].Status
	return v.canTakeEnvelope(row.Site) &&
		(!status.HasAllowance && !status.Version.Before(row.Version) || status.Faults&faultsWithoutControl != 0)
}

// confirmsAllowance reports whether the newest status of a site ends what row counts beyond its present grant.
func (v *View) confirmsAllowance(row *allowance.Row) bool {
	status := &v.Records[row.Site].Status
	return !row.IsConfirmed() && status.KeepsAllowance && !status.Version.Before(row.Version) &&
		status.Faults&faultsWithoutControl == 0 && v.canTakeEnvelope(row.Site)
}

func (v *View) getLimitedSiteState(row *allowance.Row) allowance.SiteState {
	isOverdue := !row.IsConfirmed() && v.getCalendarTime() > row.UnconfirmedSince.Add(allowanceConfirmationTimeout)
	switch {
	case v.State.Ledger.Rows[row.Site].State == escrow.Retired:
		return allowance.Retired
	case !v.canTakeEnvelope(row.Site):
		return allowance.Silent
	case v.ignoresAllowance(row), isOverdue && !v.confirmsAllowance(row):
		return allowance.Uncontrolled
	default:
		return allowance.Movable
	}
}

// getMeteredRange returns the power that a site's inverter and its connection permit at its present load. It includes zero.
func (v *View) getMeteredRange(index units.SiteIndex) lease.PowerRange {
	power := lease.PowerRange{Min: -v.getChargePower(index), Max: v.getDischargePower(index)}
	return power.ClampRange(v.getConnectionRange(index).Extend(0))
}

// RestrictToAllowance returns what the saved allowance of a leased site leaves of powers.
func (v *View) RestrictToAllowance(index units.SiteIndex, powers lease.PowerRange) lease.PowerRange {
	return restrictToAllowance(v.State, index, v.getCalendarTime(), powers)
}

func restrictToAllowance(
	state *fleet.State, index units.SiteIndex, now fleet.UnixMilli, powers lease.PowerRange,
) lease.PowerRange {
	row := state.Limits.FindRow(index)
	if row == nil {
		return powers
	}
	allowed := row.Current.GetUsable(now).GetRange()
	if powers.Max < 0 && -powers.Max <= state.Sites[index].RatedPower/minRechargeDivisor {
		allowed = allowed.Extend(powers.Max) // The site replaces self-discharge (G3).
	}
	return allowed.ClampRange(powers)
}

// restrictLimitedSite keeps the dispatcher's input for a responsive site within its saved allowance. The other sites then
// make up for a lowering as it arrives, and a controller that ignores its allowance gets no setpoint beyond it.
func (l *leader) restrictLimitedSite(index units.SiteIndex, site *dispatch.Site) {
	if len(l.State.Limits.Rows) > 0 {
		site.Available = restrictToAllowance(l.State, index, l.dispatch.intervals[0].Start, site.Available)
	}
}

// getLimitedPower returns the part of the present values of its limits that a site can count on.
func (v *View) getLimitedPower(index units.SiteIndex) allowance.Powers {
	now := v.getCalendarTime()
	return v.State.GetLimitedPower(index, now, func(limit int) allowance.Powers {
		return v.State.Limits.Limits[limit].GetPower(now)
	})
}

// getHighestLimitedPower is getLimitedPower for the highest values of the limits.
func (v *View) getHighestLimitedPower(index units.SiteIndex) allowance.Powers {
	return v.State.GetLimitedPower(index, v.getCalendarTime(), func(limit int) allowance.Powers {
		if sharing := &v.State.Limits.Limits[limit].Sharing; sharing.IsSet {
			return sharing.Highest
		}
		return allowance.UnlimitedPowers
	})
}
