package verify

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

// processingTime is the part of tracking.Fleet.ResponseTime that does not depend on the network.
const processingTime = 100 * time.Millisecond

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
}

// ExcusedInterval is a time off target that is no violation. Region is empty for the fleet.
type ExcusedInterval struct {
	Region string          `json:"region,omitempty"`
	StartS float64         `json:"start_s"`
	EndS   float64         `json:"end_s"`
	Reason tracking.Reason `json:"reason"`
}

// checkTracking requires Report.Windows.
func (a *analysis) checkTracking(fleet *tracking.Fleet) {
	result := fleet.Evaluate()
	a.report.Checked[Tracking] = result.CheckedCount
	for _, violation := range result.Violations {
		a.addViolation(Tracking, violation.Start, "%s", violation.Detail)
	}
	a.report.Tracking = TrackingReport{summarizeTracking(result, interval{0, endOfTime}), []ExcusedInterval{}}
	for _, excuse := range result.Excuses {
		excused := ExcusedInterval{excuse.Region, a.getSeconds(excuse.Start), a.getSeconds(excuse.End), excuse.Reason}
		a.report.Tracking.Excused = append(a.report.Tracking.Excused, excused)
	}
	for index, event := range a.events {
		a.report.Windows[index].Tracking = summarizeTracking(result, getReportWindow(event))
		a.report.Windows[index].RecoveryMS = convertToMilliseconds(result.MeasureRecovery(event.End))
	}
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
		End:          a.run.SettledAt,
		ResponseTime: processingTime + 2*(a.run.RoundTrip+a.maxClockError),
		HasPlans:     a.run.HasPlans,
		LacksQuorum:  func(t units.Instant) bool { return a.quorumLosses.overlaps(interval{t, t}) },
		LacksReserve: a.lacksReserve,
	}
	for _, s := range a.sites {
		fleet.Sites = append(fleet.Sites, tracking.Site{Region: s.Region, GetState: a.newCapability(s).getState})
	}
	for _, event := range a.events {
		fleet.Events = append(fleet.Events, event.Start)
		if event.UndoAt > event.AppliedAt {
			fleet.Events = append(fleet.Events, event.UndoAt)
		}
	}
	orders := map[string][]tracking.Order{}
	for _, r := range a.requests {
		switch {
		case r.Order != nil:
			orders[r.Order.Region] = append(orders[r.Order.Region], a.convertOrder(r))
		case r.Signal != nil:
			orders[r.Signal.Region] = append(orders[r.Signal.Region],
				a.convertPart(r, *r.Signal, tracking.SignalSource))
		case r.Schedule != nil && r.Outcome != history.Refused:
			orders[r.Schedule.Region] = a.appendSchedule(orders[r.Schedule.Region], r)
		}
	}
	for _, region := range slices.Sorted(maps.Keys(orders)) {
		scope := a.buildScope(region)
		scope.ResolveOrders(orders[region])
		fleet.Scopes = append(fleet.Scopes, scope)
	}
	a.addCallTargets(fleet)
	return fleet
}

// convertOrder makes every order a target, except after a reply that leaves it unknown or refuses it without a quorum.
func (a *analysis) convertOrder(r request) tracking.Order {
	start := max(r.ScheduledAt, r.Order.Start)
	order := tracking.Order{
		Power: r.Order.Power, AnnouncedAt: r.ScheduledAt, IsUnknown: r.Outcome == history.Unknown,
		Start: interval{start, start}.export(), End: r.getExpiry().export(),
	}
	if order.IsUnknown || r.Outcome == history.Refused && a.quorumLosses.overlaps(r.getInterval()) {
		order.FailedAt = r.repliedAt
	}
	return order
}

// getExpiry bounds the end of an order. Without a start time, its duration counts from when the leader received it.
func (r request) getExpiry() interval {
	switch order := r.Order; {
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
	scope := &tracking.Scope{Region: region}
	var changes []step
	for _, s := range a.sites {
		if !s.isInScope(region) {
			continue
		}
		scope.RatedPower += s.RatedPower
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
	}
	for _, sum := range accumulateSteps(changes) {
		scope.Power = append(scope.Power, tracking.Step{Time: sum.time, Power: units.Watts(sum.value)})
	}
	return scope
}
