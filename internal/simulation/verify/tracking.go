package verify

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
	"zephra.example/zephra/internal/simulation/tracking"
)

// processingTime is the part of tracking.Fleet.ResponseTime that does not depend on the network.
const processingTime = 100 * time.Millisecond

// claimActions change a target or, like history.ReplaceAuthority, no power at all. They are no events, because they end
// no settling in another scope, and excuse nothing.
var claimActions = []history.Action{
	"order", "schedule", "signal", "standby_call", "capacity_award", history.ReplaceAuthority,
}

// TrackingFigures compare the batteries' true power with the targets of all scopes.
type TrackingFigures struct {
	Settling Latency `json:"settling_ms"`
	// KnownSettling covers only the changes known in advance: a future start, and the end of a duration.
	KnownSettling       Latency `json:"known_settling_ms"`
	OffTargetFraction   float64 `json:"off_target_fraction"`
	OffTargetS          float64 `json:"off_target_s"`
	LongestOffTargetS   float64 `json:"longest_off_target_s"`
	ErrorEnergyFraction float64 `json:"error_energy_fraction"`
	ErrorEnergyMWh      float64 `json:"error_energy_mwh"`
	WorstOvershootMW    float64 `json:"worst_overshoot_mw"`
	WorstImportMW       float64 `json:"worst_import_mw"`
	InfeasibleS         float64 `json:"infeasible_s"`
}

// TrackingReport holds the figures of the whole run, and each time that would otherwise count toward a violation.
type TrackingReport struct {
	TrackingFigures
	Excused []ExcusedInterval `json:"excused"`
	// FaultFreeSettling leaves out the changes in or just before the window of an event that sets no target.
	FaultFreeSettling Latency `json:"fault_free_settling_ms"`
}

// ExcusedInterval is a time off target that is no violation. Region is empty for the fleet.
type ExcusedInterval struct {
	Region string          `json:"region,omitempty"`
	StartS float64         `json:"start_s"`
	EndS   float64         `json:"end_s"`
	Reason tracking.Reason `json:"reason"`
}

// checkTracking requires Report.Windows and Report.Settlement.
func (a *analysis) checkTracking(fleet *tracking.Fleet) *tracking.Result {
	result := fleet.Evaluate()
	a.report.Checked[Tracking] = result.CheckedCount
	for _, violation := range result.Violations {
		a.addViolation(Tracking, violation.Start, "%s", violation.Detail)
	}
	a.checkSales(fleet, result.Sales)
	a.checkAwards(fleet, result)
	a.report.Tracking = TrackingReport{
		summarizeTracking(result, interval{0, endOfTime}), []ExcusedInterval{}, a.summarizeFaultFreeSettling(result),
	}
	for _, excuse := range result.Excuses {
		excused := ExcusedInterval{excuse.Region, a.getSeconds(excuse.Start), a.getSeconds(excuse.End), excuse.Reason}
		a.report.Tracking.Excused = append(a.report.Tracking.Excused, excused)
	}
	for index, event := range a.events {
		a.report.Windows[index].Tracking = summarizeTracking(result, getReportWindow(event))
		a.report.Windows[index].RecoveryMS = convertToMilliseconds(result.MeasureRecovery(event.End))
	}
	return result
}

// faultLeadTime is the time before a fault in which a change of target may still meet it.
const faultLeadTime = time.Second

// listFaultWindows returns the times at which a change of target may meet a fault. The last is endOfTime.
func (a *analysis) listFaultWindows() intervalSet {
	faults := intervalSet{{endOfTime, endOfTime}}
	for _, event := range a.events {
		if !slices.Contains(claimActions, event.Action) {
			faults = append(faults, getReportWindow(event).extendBack(faultLeadTime))
		}
	}
	return mergeIntervals(faults)
}

func (a *analysis) summarizeFaultFreeSettling(result *tracking.Result) Latency {
	var lists [][]time.Duration
	var start units.Instant
	for _, fault := range a.listFaultWindows() {
		lists, start = append(lists, result.Summarize(interval{start, fault.start}.export()).Settling), fault.end
	}
	return summarizeDurations(lists...)
}

func summarizeTracking(result *tracking.Result, window interval) TrackingFigures {
	figures := result.Summarize(window.export())
	return TrackingFigures{
		Settling:            summarizeDurations(figures.Settling),
		KnownSettling:       summarizeDurations(figures.KnownSettling),
		OffTargetFraction:   figures.OffTargetFraction,
		OffTargetS:          figures.OffTarget.Seconds(),
		LongestOffTargetS:   figures.LongestOffTarget.Seconds(),
		ErrorEnergyFraction: figures.ErrorEnergyFraction,
		ErrorEnergyMWh:      convertToMWh(figures.ErrorWh),
		WorstOvershootMW:    figures.WorstOvershoot.MW(),
		WorstImportMW:       figures.WorstImport.MW(),
		InfeasibleS:         figures.Infeasible.Seconds(),
	}
}

func (i interval) export() tracking.Interval { return tracking.Interval{Start: i.start, End: i.end} }

// buildFleet translates the history for package tracking.
func (a *analysis) buildFleet() *tracking.Fleet {
	fleet := &tracking.Fleet{
		End:            a.run.SettledAt,
		ResponseTime:   processingTime + 2*(a.run.RoundTrip+a.maxClockError),
		RoundTrip:      processingTime + a.run.RoundTrip + 2*a.maxClockError,
		OnsetError:     schedulingSlack + a.run.RoundTrip/2 + 2*time.Duration(a.getFaultMargin()),
		HasPlans:       a.run.HasPlans,
		LacksQuorum:    func(t units.Instant) bool { return a.quorumLosses.overlaps(interval{t, t}) },
		GetSpareEnergy: a.computeSpareEnergy, PrepareSpareEnergy: a.freeCharges.PrepareSums,
		GetCommitment: func(t units.Instant) units.WattHours {
			_, highest := a.commitment.getRange(interval{t, t}, nil)
			return highest
		},
	}
	fleet.Sites = slices.Concat(parallel.MapParts(a.sites, func(part []*site) (sites []tracking.Site) {
		for _, s := range part {
			sites = append(sites, tracking.Site{Region: s.getPath(), GetState: a.newCapability(s).getState})
		}
		return sites
	})...)
	for _, event := range a.events {
		if slices.Contains(claimActions, event.Action) {
			continue
		}
		fleet.Events = append(fleet.Events, event.Start)
		if event.UndoAt > event.AppliedAt {
			fleet.Events = append(fleet.Events, event.UndoAt)
		}
	}
	claims, regions := a.listClaims(), map[string]bool{"": true}
	fleet.Awards = a.listAwards()
	for _, award := range fleet.Awards {
		claims, regions[award.Region] = append(claims, award.ListClaims()...), true
	}
	for _, claim := range claims {
		regions[claim.Region] = true
	}
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		fleet.Scopes = append(fleet.Scopes, a.buildScope(region))
	}
	fleet.SetClaims(claims)
	return fleet
}

// listClaims returns what the requests ask of the batteries. A schedule or a call that was refused asks nothing.
func (a *analysis) listClaims() (claims []tracking.Claim) {
	for index, r := range a.requests {
		id := uint64(index)
		switch {
		case r.Order != nil:
			claims = append(claims, a.convertClaim(r, *r.Order, tracking.Order, 0))
		case r.Signal != nil && r.SignalAward == "":
			claims = append(claims, a.convertClaim(r, *r.Signal, tracking.Signal, 0))
		case r.Outcome == history.Refused:
		case r.Schedule != nil:
			claims = a.appendSchedule(claims, r, id)
		case r.Call != nil:
			call := history.Order{Power: r.Call.Power, Duration: r.Call.Duration}
			claims = append(claims, a.convertClaim(r, call, tracking.Call, id))
		}
	}
	return claims
}

// convertClaim converts part, which r asks for. A refusal makes it void only if the center had no quorum.
func (a *analysis) convertClaim(r request, part history.Order, kind tracking.ClaimKind, id uint64) tracking.Claim {
	start := max(r.ScheduledAt, part.Start)
	return tracking.Claim{
		Region: part.Region, Kind: kind, ID: id, Power: part.Power,
		Request: interval{r.ScheduledAt, r.repliedAt}.export(),
		Start:   interval{start, start}.export(), End: r.getExpiry(&part).export(),
		IsUnknown: r.Outcome == history.Unknown,
		IsRefused: r.Outcome == history.Refused && a.quorumLosses.overlaps(r.getInterval()),
	}
}

// getExpiry bounds the end of an order of r. Without a start, its duration counts from when the leader got it.
func (r request) getExpiry(order *history.Order) interval {
	switch {
	case order.Duration == 0:
		return interval{endOfTime, endOfTime}
	case order.Start != 0:
		return interval{order.Start.Add(order.Duration), order.Start.Add(order.Duration)}
	case r.Outcome == history.Unknown:
		return interval{r.SentAt.Add(order.Duration), endOfTime}
	default:
		return interval{r.SentAt.Add(order.Duration), r.repliedAt.Add(order.Duration)}
	}
}

// buildScope sums the true power of the batteries in region, or of all if region is empty.
func (a *analysis) buildScope(region string) *tracking.Scope {
	scope := &tracking.Scope{Region: region, Power: a.sumPower(region, nil)}
	for _, s := range a.sites {
		if s.isInScope(region) {
			scope.RatedPower += s.RatedPower
		}
	}
	return scope
}

// sumPower returns the true power of the batteries in region, plus the power that addedChanges describe.
func (a *analysis) sumPower(region string, addedChanges []step) []tracking.Step {
	parts := parallel.MapParts(a.sites, func(part []*site) (changes []step) {
		for _, s := range part {
			if s.isInScope(region) {
				changes = s.appendPowerChanges(changes)
			}
		}
		return changes
	})
	sums := accumulateSteps(slices.Concat(append(parts, addedChanges)...))
	power := make([]tracking.Step, len(sums))
	for index, sum := range sums {
		power[index] = tracking.Step{Time: sum.time, Power: units.Watts(sum.value)}
	}
	return power
}

// appendPowerChanges appends each change of the power that the site gives the fleet.
func (s *site) appendPowerChanges(changes []step) []step {
	var power units.Watts
	leftAt := s.getDepartureTime()
	for index := range s.battery {
		if part := &s.battery[index]; part.getGridPower() != power && part.start < leftAt {
			changes = append(changes, step{part.start, float64(part.getGridPower() - power)})
			power = part.getGridPower()
		}
	}
	if power != 0 {
		changes = append(changes, step{leftAt, float64(-power)})
	}
	return changes
}
