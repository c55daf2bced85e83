package api

import (
	"context"
	"fmt"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

const maxAlarmSiteCount = 20

// alarmRule has either describeFleet, or affectsSite and siteCondition.
type alarmRule struct {
	name, severity string
	// describeFleet returns "" while the alarm is inactive.
	describeFleet func(*round.View) string
	affectsSite   func(*escrow.Ledger, *escrow.Row, *wire.Status) bool
	siteCondition string
}

var alarmRules = []alarmRule{
	{name: "reserve_deficit", severity: "critical", describeFleet: func(view *round.View) string {
		return describeShortfall("the enforced reserve is %.3f kWh below the active commitment", view.State.Ledger.GetDeficit())
	}},
	{name: "reserve_overrides_orders", severity: "critical", describeFleet: func(view *round.View) string {
		return describeShortfall("the unexpired sites lack %.3f kWh of charge for the active commitment, "+
			"so charging takes precedence over orders", view.GetUncoveredCommitment())
	}},
	{name: "site_below_floor", severity: "critical", affectsSite: isBelowFloor, siteCondition: "charge is below the enforced floor"},
	{name: "split", severity: "warning", describeFleet: describeSplit},
	{name: "region_cut_off", severity: "warning", describeFleet: describeCutRegions},
	{name: "contingency_unmet", severity: "warning", describeFleet: func(view *round.View) string {
		return describeShortfall("the confirmed reserve is %.3f kWh below the contingency requirement", view.State.Ledger.GetContingencyShortfall())
	}},
	{name: "spool_nearly_full", severity: "warning", affectsSite: matchFlags(wire.FlagSpoolNearlyFull), siteCondition: "the spool of unconfirmed readings is nearly full"},
	{name: "device_fault", severity: "warning", affectsSite: matchFlags(wire.FlagDeviceFault | wire.FlagChargeInvalid), siteCondition: "the battery reports a fault or an invalid charge"},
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

// isBelowFloor ignores a raise toward which the site is still charging (E7).
func isBelowFloor(ledger *escrow.Ledger, row *escrow.Row, status *wire.Status) bool {
	floors := lease.Floors{ClientReserve: row.ActiveBase, Share: row.Confirmed, Accounting: ledger.ActiveAccounting}
	return status.Flags&wire.FlagChargeInvalid == 0 && status.Charge < floors.Total()
}

func matchFlags(flags wire.Flags) func(*escrow.Ledger, *escrow.Row, *wire.Status) bool {
	return func(_ *escrow.Ledger, _ *escrow.Row, status *wire.Status) bool { return status.Flags&flags != 0 }
}

// findAlarms returns the active alarms, in the order of alarmRules.
func findAlarms(view *round.View) []client.Alarm {
	alarms, ledger := make([]client.Alarm, len(alarmRules)), &view.State.Ledger
	for site := range view.Records {
		row, record := &ledger.Rows[site], &view.Records[site]
		if row.State == escrow.Retired || !record.IsReachable(view.Now) {
			continue
		}
		for index := range alarmRules {
			if alarm, affectsSite := &alarms[index], alarmRules[index].affectsSite; affectsSite != nil && affectsSite(ledger, row, &record.Status) {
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
		}
	}
	return slices.DeleteFunc(alarms, func(alarm client.Alarm) bool { return alarm.Message == "" })
}

func containsAlarm(alarms []client.Alarm, name string) bool {
	return slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Name == name })
}

func (s *Server) listAlarms(ctx context.Context, _ *struct{}) (client.AlarmList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.AlarmList, error) {
		return client.AlarmList{Time: convertUnixMilli(view.Time.UnixMilli()), Alarms: findAlarms(view), Coverage: summarizeFleet(view).fleet.Coverage}, nil
	})
}
