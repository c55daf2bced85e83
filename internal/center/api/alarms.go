package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const maxAlarmSiteCount = 20

// alarmRule has either describeFleet, or affectsSite and siteCondition.
type alarmRule struct {
	name, severity string
	// describeFleet returns "" while the alarm is inactive.
	describeFleet func(*round.View) string
	affectsSite   func(*round.View, units.SiteIndex) bool
	siteCondition string
	// describeCause, if set, explains the condition of an affected site.
	describeCause func(*round.View, units.SiteIndex) string
}

var alarmRules = []alarmRule{
	{name: "reserve_deficit", severity: "critical", describeFleet: func(view *round.View) string {
		return describeShortfall("the enforced reserve is %.3f kWh below the active commitment", view.State.Ledger.GetDeficit())
	}},
	{name: "reserve_overrides_orders", severity: "critical", describeFleet: func(view *round.View) string {
		return describeShortfall("the unexpired sites lack %.3f kWh of charge for the commitment, "+
			"so charging takes precedence over orders", view.GetUncoveredCommitment())
	}},
	{name: "standby_call_short", severity: "critical", describeFleet: describeCallShortfall},
	{name: "refill_overdue", severity: "critical", describeFleet: describeOverdueRefill},
	{name: "site_below_floor", severity: "critical", affectsSite: isBelowFloor, siteCondition: "charge is below the enforced floor"},
	{name: "schedule_at_risk", severity: "critical", describeFleet: describeSchedulesAtRisk},
	{name: "split", severity: "warning", describeFleet: describeSplit},
	{name: "region_cut_off", severity: "warning", describeFleet: describeCutRegions},
	{name: "contingency_unmet", severity: "warning", describeFleet: func(view *round.View) string {
		return describeShortfall("the confirmed reserve is %.3f kWh below the contingency requirement", view.State.Ledger.GetContingencyShortfall())
	}},
	{name: "spool_nearly_full", severity: "warning", affectsSite: matchFlags(wire.FlagSpoolNearlyFull), siteCondition: "the spool of unconfirmed readings is nearly full"},
	{name: "device_fault", severity: "warning", affectsSite: hasDeviceFault, describeCause: describeDeviceFault,
		siteCondition: "the battery has a fault"},
	{name: "battery_mismatch", severity: "warning", affectsSite: hasBatteryMismatch,
		describeCause: describeBatteryMismatch, siteCondition: "the battery differs from the registered one"},
	{name: "meter_lost", severity: "warning", affectsSite: hasLostMeter, describeCause: describeLostMeter,
		siteCondition: "a meter is lost"},
	{name: "meter_missing", severity: "warning", affectsSite: (*round.View).LacksMeter,
		siteCondition: "a tariff or an import limit has no building meter"},
	{name: "site_islanded", severity: "warning", affectsSite: matchFlags(wire.FlagIslanded),
		siteCondition: "the grid has failed and the battery supplies the building"},
	{name: "awaits_commitment", severity: "warning", describeFleet: func(view *round.View) string {
		if !view.State.AwaitsCommitment {
			return ""
		}
		return "the cluster was recovered, and lowers no share until the commitment is set again"
	}},
	{name: "replica_divergence", severity: "critical", describeFleet: describeDivergences},
	{name: "upgrade_incomplete", severity: "critical", describeFleet: describeOutdatedVoters},
}

func describeShortfall(format string, shortfall client.WattHours) string {
	if shortfall <= 0 {
		return ""
	}
	return fmt.Sprintf(format, float64(shortfall)/1000)
}

// isBelowFloor ignores a raise toward which the site is still charging (E7), and a reserve that a blackout used (S4).
func isBelowFloor(view *round.View, site units.SiteIndex) bool {
	ledger, status := &view.State.Ledger, &view.Records[site].Status
	row := &ledger.Rows[site]
	floors := lease.Floors{ClientReserve: row.ActiveBase, Share: row.Confirmed, Accounting: ledger.ActiveAccounting}
	return status.Flags&(wire.FlagChargeInvalid|wire.FlagIslanded|wire.FlagRefilling) == 0 &&
		status.Charge < floors.Total()
}

func matchFlags(flags wire.Flags) func(*round.View, units.SiteIndex) bool {
	return func(view *round.View, site units.SiteIndex) bool { return view.Records[site].Status.Flags&flags != 0 }
}

// findAlarms returns the active alarms: critical ones first, and then in the order of alarmRules.
func findAlarms(view *round.View) []client.Alarm {
	alarms, ledger := make([]client.Alarm, len(alarmRules)), &view.State.Ledger
	for site := range units.SiteIndex(len(view.Records)) {
		row, record := &ledger.Rows[site], &view.Records[site]
		if row.State == escrow.Retired || !record.IsReachable(view.Now) {
			continue
		}
		for index := range alarmRules {
			if alarm, affectsSite := &alarms[index], alarmRules[index].affectsSite; affectsSite != nil && affectsSite(view, site) {
				if alarm.SiteCount++; alarm.SiteCount <= maxAlarmSiteCount {
					alarm.SiteIDs = append(alarm.SiteIDs, view.State.Sites[site].ID)
				}
			}
		}
	}
	for index, rule := range alarmRules {
		alarm := &alarms[index]
		if alarm.Name, alarm.Severity = rule.name, rule.severity; rule.describeFleet != nil {
			alarm.Message = rule.describeFleet(view)
		} else if alarm.SiteCount > 0 {
			alarm.Message = fmt.Sprintf("%s at %d of the reachable sites", rule.siteCondition, alarm.SiteCount)
			alarm.Message += rule.listCauses(view, alarm.SiteIDs)
		}
	}
	slices.SortStableFunc(alarms, func(a, b client.Alarm) int { return cmp.Compare(a.Severity, b.Severity) })
	return slices.DeleteFunc(alarms, func(alarm client.Alarm) bool { return alarm.Message == "" })
}

// listCauses returns a suffix for the alarm's message: each distinct cause, with the first of siteIDs that has it.
func (r *alarmRule) listCauses(view *round.View, siteIDs []string) (suffix string) {
	if r.describeCause == nil {
		return ""
	}
	var causes []string
	for _, id := range siteIDs {
		site, _ := view.State.FindSite(id)
		if cause := r.describeCause(view, site); !slices.Contains(causes, cause) {
			causes = append(causes, cause)
			suffix += fmt.Sprintf("; at %s, %s", id, cause)
		}
	}
	return suffix
}

func containsAlarm(alarms []client.Alarm, name string) bool {
	return slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Name == name })
}

func (s *Server) listAlarms(ctx context.Context, _ *struct{}) (client.AlarmList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.AlarmList, error) {
		return client.AlarmList{Time: convertUnixMilli(view.Time.UnixMilli()), Alarms: findAlarms(view), Coverage: summarizeFleet(view).fleet.Coverage}, nil
	})
}
