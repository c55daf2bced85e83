// Package alarming evaluates the rules of alarms. Its Recorder saves their transitions, and archives the ended alarms.
package alarming

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	maxAlarmSiteCount  = 20
	reserveDeficitName = "reserve_deficit"
	// settlementFailingName is the rule whose condition comes from Recorder.ObserveSettlement.
	settlementFailingName = "settlement_failing"
)

// alarmRule is a kind of alarm. It has either describeFleet, or findSubjects, or findCondition, or affectsSite and
// siteCondition, unless the Recorder supplies its condition.
type alarmRule struct {
	name, severity string
	// delay is the time for which the leader must see the condition before the alarm is active.
	delay time.Duration
	// describeFleet and findCondition return "" while the alarm is inactive. members is nil except on the leader.
	describeFleet func(*round.View) string
	findCondition func(view *round.View, members []replica.MemberProgress) (string, alarmlog.Scope)
	// findSubjects returns a message for each affected trade or raise.
	findSubjects func(*round.View) []subjectMessage
	// affectsSite is called for reachable sites or, if isForSilentSites is set, for the others.
	isForSilentSites bool
	affectsSite      func(*round.View, units.SiteIndex) bool
	siteCondition    string
	// describeCause, if set, explains the condition of an affected site.
	describeCause func(*round.View, units.SiteIndex) string
}

var alarmRules = []alarmRule{
	{name: reserveDeficitName, severity: "critical", describeFleet: func(view *round.View) string {
		return describeDeficit(view.State.ComputeKnownDeficit())
	}},
	{name: "reserve_uncertain", severity: "critical", describeFleet: describeUncertainReserve},
	{name: "reserve_overrides_orders", severity: "critical", describeFleet: describeUncoveredCommitment},
	{name: "standby_call_short", severity: "critical", findSubjects: findShortCalls},
	{name: "openadr_unreachable", severity: "critical", delay: 15 * time.Second, describeFleet: describeOpenADRFailure},
	{name: "openadr_event_refused", severity: "critical", findSubjects: findOpenADRProblems},
	{name: "standby_call_missed", severity: "critical", findSubjects: findMissedCalls},
	{name: "refill_overdue", severity: "critical", describeFleet: describeOverdueRefill},
	{
		name:          "site_below_floor",
		severity:      "critical",
		affectsSite:   presenter.IsBelowFloor,
		siteCondition: "charge is below the enforced floor",
	},
	{name: "award_at_risk", severity: "critical", findCondition: findAwardsAtRisk},
	{name: "schedule_at_risk", severity: "critical", findCondition: findSchedulesAtRisk},
	{name: "schedule_displaced", severity: "warning", findSubjects: findDisplacedSchedules},
	{name: "split", severity: "warning", findCondition: findSplit},
	{name: "region_cut_off", severity: "warning", findCondition: findCutRegions},
	{name: "contingency_unmet", severity: "warning", describeFleet: func(view *round.View) string {
		return describeShortfall(
			"the confirmed reserve is %.3f kWh below the contingency requirement",
			view.State.Ledger.GetContingencyShortfall(),
		)
	}},
	{
		name:          "spool_nearly_full",
		severity:      "warning",
		affectsSite:   presenter.MatchFlags(wire.FlagSpoolNearlyFull),
		siteCondition: "the spool of unconfirmed readings is nearly full",
	},
	{
		name:          "device_fault",
		severity:      "warning",
		affectsSite:   presenter.HasDeviceFault,
		describeCause: describeDeviceFault,
		siteCondition: "the battery has a fault",
	},
	{name: "battery_mismatch", severity: "warning", affectsSite: presenter.HasBatteryMismatch,
		describeCause: describeBatteryMismatch, siteCondition: "the battery differs from the registered one"},
	{name: "meter_lost", severity: "warning", affectsSite: hasLostMeter, describeCause: describeLostMeter,
		siteCondition: "a meter is lost"},
	{name: "meter_missing", severity: "warning", affectsSite: (*round.View).HasUnmeteredLoad,
		siteCondition: "a tariff or an import limit has no building meter"},
	{name: "site_islanded", severity: "warning", affectsSite: presenter.MatchFlags(wire.FlagIslanded),
		siteCondition: "the grid has failed and the battery supplies the building"},
	{name: "awaits_commitment", severity: "warning", findCondition: findUnfinishedRecovery},
	{name: "clock_step", severity: "critical", describeFleet: describeHeldStep},
	{name: "replica_divergence", severity: "critical", findCondition: findDivergences},
	{name: "upgrade_incomplete", severity: "critical", findCondition: findOutdatedVoters},
	{name: "replica_down", severity: "critical", delay: 15 * time.Second, findCondition: findInactiveReplicas},
	{name: nodeSlowName, severity: "warning", delay: time.Second},
	{name: logSlowName, severity: "warning", delay: 15 * time.Second},
	{name: "center_behind", severity: "warning", delay: 5 * time.Second, describeFleet: (*round.View).DescribeLateness},
	{name: "order_missed", severity: "critical", delay: 30 * time.Second, findCondition: findMissedTargets},
	{name: settlementFailingName, severity: "critical", delay: time.Minute},
	{name: "site_offline", severity: "warning", isForSilentSites: true, affectsSite: hasExpiredLease,
		siteCondition: "the lease has expired"},
	{name: "stopped_site_below_floor", severity: "warning", affectsSite: isStoppedBelowFloor,
		siteCondition: "charge is below a floor, and is not replaced until a return to service,"},
	{name: "stopped_site_running", severity: "critical", delay: 10 * time.Second, affectsSite: runsOutOfService,
		siteCondition: "a battery that was taken out of service is running"},
	{name: "certificate_expiring", severity: "warning", affectsSite: hasOverdueRenewal,
		siteCondition: "the renewal of the certificate is overdue"},
	{name: authorityExpiringName, severity: "warning", delay: time.Second},
	{name: authorityReplacementName, severity: "warning", delay: 5 * time.Second},
	{name: "token_expiring", severity: "warning", describeFleet: describeExpiringTokens},
	{name: "stop_in_force", severity: "warning", findSubjects: findStops},
	{name: "stop_unconfirmed", severity: "critical", delay: 5 * time.Second, findCondition: findRunningSites},
	{name: "stop_delays_charging", severity: "warning", findCondition: findDelayedCharging},
	{name: "limit_pending", severity: "critical", delay: 10 * time.Second, findCondition: findPendingLimits},
	{name: "limit_exceeded", severity: "critical", delay: 10 * time.Second, findCondition: findExceededLimits},
	{
		name:          "limit_delays_charging",
		severity:      "warning",
		delay:         10 * time.Second,
		affectsSite:   (*round.View).IsRechargeLimited,
		siteCondition: "a limit slows the recharge to a floor",
	},
	{
		name:        "limit_blocks_test",
		severity:    "critical",
		delay:       30 * time.Second,
		affectsSite: (*round.View).IsTestLimited,
		siteCondition: "the battery cannot run, because a limit leaves less than 4% of its rated power for the charge " +
			"that tests its inverter's timer",
	},
	{name: "reserve_undeliverable", severity: "warning", describeFleet: describeUndeliverableReserve},
	{name: "commitment_undeliverable", severity: "critical", describeFleet: describeUndeliverableCommitment},
	{name: "offline_uncovered", severity: "warning", delay: 30 * time.Second, describeFleet: describeOfflineCoverage},
	{name: "offline_delivery", severity: "warning", isForSilentSites: true, affectsSite: holdsUnreachableTimetable,
		siteCondition: "an offline timetable cannot be changed or confirmed"},
	{name: "raise_late", severity: "warning", findSubjects: findLateRaises},
	{name: "export_blocked", severity: "warning", affectsSite: isReserveExportBlocked,
		siteCondition: "the export limit is 0, so no reserve counts"},
}

func describeDeficit(deficit units.WattHours) string {
	return describeShortfall("the enforced reserve is %.3f kWh below the active commitment", deficit)
}

func describeUncertainReserve(view *round.View) string {
	cause := "expired sites, which may have a blackout"
	if view.State.SumUnheardReserve() > 0 {
		cause = "sites that are expired, or have not answered since the recovery"
	}
	return describeShortfall("%.3f kWh of the commitment rest on "+cause,
		view.State.Ledger.GetPossibleDeficit()-view.State.ComputeKnownDeficit())
}

func describeUncoveredCommitment(view *round.View) string {
	uncovered := view.GetUncoveredCommitment()
	if view.AwaitsSites() {
		uncovered -= view.State.SumUnheardReserve()
	}
	return describeShortfall("the unexpired sites lack %.3f kWh of charge for the commitment, "+
		"so charging takes precedence over orders", uncovered)
}

func describeShortfall(format string, shortfall client.WattHours) string {
	if shortfall <= 0 {
		return ""
	}
	return fmt.Sprintf(format, float64(shortfall)/1000)
}

func hasExpiredLease(view *round.View, site units.SiteIndex) bool {
	row := &view.State.Ledger.Rows[site]
	return row.State == escrow.Expired && row.IsContactExpected()
}

// listSiteRules returns the indexes of the rules with affectsSite for one kind of site.
func listSiteRules(isForSilentSites bool) (indexes []int) {
	for index := range alarmRules {
		if rule := &alarmRules[index]; rule.affectsSite != nil && rule.isForSilentSites == isForSilentSites {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findConditions evaluates each of alarmRules. A condition that does not hold has no message.
func findConditions(view *round.View, members []replica.MemberProgress) []alarmlog.AlarmCondition {
	conditions := make([]alarmlog.AlarmCondition, len(alarmRules))
	for _, part := range round.MapSites(view, func(first, end units.SiteIndex) [][]units.SiteIndex {
		return listAffectedSites(view, first, end)
	}) {
		for index, sites := range part {
			for _, site := range sites {
				addSiteToScope(&conditions[index].Scope, view, site)
			}
		}
	}
	for index, rule := range alarmRules {
		condition := &conditions[index]
		condition.Name, condition.Severity = rule.name, rule.severity
		switch {
		case rule.describeFleet != nil:
			condition.Message = rule.describeFleet(view)
		case rule.findSubjects != nil:
			condition.Message, condition.Scope = joinSubjects(view, rule.findSubjects(view))
		case rule.findCondition != nil:
			condition.Message, condition.Scope = rule.findCondition(view, members)
		case condition.Scope.SiteCount > 0:
			condition.Message = rule.describeSites(view, condition.Scope)
		}
	}
	return conditions
}

// listAffectedSites returns, for each of alarmRules, the sites from first up to end that it affects.
func listAffectedSites(view *round.View, first, end units.SiteIndex) [][]units.SiteIndex {
	affected := make([][]units.SiteIndex, len(alarmRules))
	silentRules, reachableRules := listSiteRules(true), listSiteRules(false)
	for site := first; site < end; site++ {
		if view.State.Ledger.Rows[site].State == escrow.Retired {
			continue
		}
		rules := silentRules
		if view.Records[site].IsReachable(view.Now) {
			rules = reachableRules
		}
		for _, index := range rules {
			if alarmRules[index].affectsSite(view, site) {
				affected[index] = append(affected[index], site)
			}
		}
	}
	return affected
}

func addSiteToScope(scope *alarmlog.Scope, view *round.View, site units.SiteIndex) {
	scope.SiteCount++
	if view.State.SavesAlarmSubjects() {
		scope.AddSiteIndex(site)
	}
	if scope.SiteCount <= maxAlarmSiteCount {
		scope.Sites = append(scope.Sites, view.State.Sites[site].ID)
	}
	if region := view.State.Regions[view.State.Ledger.Rows[site].Region]; !slices.Contains(scope.Regions, region) {
		scope.Regions = append(scope.Regions, region)
	}
}

func (r *alarmRule) describeSites(view *round.View, scope alarmlog.Scope) string {
	contact := "reachable"
	if r.isForSilentSites {
		contact = "unreachable"
	}
	causes := r.listCauses(view, scope.Sites)
	return fmt.Sprintf("%s at %d of the %s sites%s", r.siteCondition, scope.SiteCount, contact, causes)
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

// Contains reports whether alarms has one with the given name.
func Contains(alarms []client.Alarm, name string) bool {
	return slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Name == name })
}

// Kind is the name and the severity of one rule's alarms.
type Kind struct{ Name, Severity string }

// ListKinds returns the kind of each rule.
func ListKinds() []Kind {
	return presenter.ConvertAll(alarmRules, func(rule alarmRule) Kind { return Kind{rule.name, rule.severity} })
}
