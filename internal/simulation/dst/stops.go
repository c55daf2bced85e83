package dst

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/device/simulated"
)

// selfDischargeDivisor is the ratio of rated power to the most that replaces self-discharge under a stop.
const selfDischargeDivisor = 200

// stopScope stops the fleet, a region or a site, and resumes it by the end of the faults.
func (s *simulation) stopScope() {
	definition := &s.drawSite().definition
	s.stopTemporarily(drawElement(s.random,
		scopetree.Scope{}, scopetree.Scope{Path: s.drawPath(definition)}, scopetree.Scope{SiteID: definition.ID}))
}

func (s *simulation) stopTemporarily(scope scopetree.Scope) {
	s.submitChange(fleet.Change{Stop: &fleet.StopRequest{Scope: scope, Reason: drawElement(s.random, "a", "b")}})
	stop := s.requests[len(s.requests)-1]
	var resumeScope func()
	resumeScope = func() {
		switch {
		case stop.result == nil:
			s.scheduleAfter(nil, time.Second, resumeScope)
		case stop.result.Refusal == nil:
			s.submitChange(fleet.Change{Resume: stop.result.Stop})
		case scope == scopetree.Scope{} || stop.result.Refusal.Code == fleet.RefusedSplit:
			reportViolation("G3", "the stop of %s is refused: %s", scope, stop.result.Refusal.Reason)
		}
	}
	s.scheduleAfter(nil, s.drawDuration(max(s.faultsEnd.Sub(s.now), time.Second)), resumeScope)
}

// isInStoppedScope restates which sites a stop contains. While a move is pending, the stops of both groups apply.
func (h *siteHost) isInStoppedScope(state *fleet.State) bool {
	paths := []string{state.GetPath(h.index)}
	if site := &state.Sites[h.index]; site.NextGroup != 0 {
		paths = append(paths, state.GetGroupPath(site.NextGroup))
	}
	return slices.ContainsFunc(state.Stops.Open, func(stop fleet.Stop) bool {
		return stop.Scope.SiteID == h.definition.ID || stop.Scope.SiteID == "" &&
			slices.ContainsFunc(paths, func(path string) bool { return tracking.ContainsPath(stop.Scope.Path, path) })
	})
}

// checkOperatorStop checks a battery whose newest envelope, of any boot, is an operator's stop. It may only supply an
// island, and replace self-discharge at its floor or, after a restart, at the charge that it found (G3).
func (h *siteHost) checkOperatorStop(battery simulated.State) {
	if !h.applied.IsOperatorStop || battery.Power == 0 || battery.IsIslanded || battery.IsEventResult {
		return
	}
	restLevel := float64(h.getTotalFloor() + h.getRestMargin())
	if battery.Power > 0 || -battery.Power > max(h.definition.RatedPower/selfDischargeDivisor, 1) ||
		h.controller.envelope != nil && battery.ChargeWh > restLevel && !h.isLossUnreported {
		reportViolation(
			"G3",
			"%s runs at %d W and %.0f Wh under a stop",
			h.definition.ID,
			battery.Power,
			battery.ChargeWh,
		)
	}
}

// checkStopTransition checks the envelopes and the shares of the entry that has led to state (G3).
func (s *simulation) checkStopTransition(state *fleet.State) {
	if state.Stops.LastID == 0 {
		return
	}
	before, after := &s.reserve.published, &state.Ledger
	var deliverable units.WattHours
	hasLowering := false
	for index, h := range s.registered {
		row, isStopped := &after.Rows[index], h.isInStoppedScope(state)
		envelope, _ := state.GetEnvelope(0, h.index)
		kind := envelope.GetStopKind()
		if row.State != escrow.Retired && kind != lease.StopOutOfService &&
			isStopped != (kind == lease.StopByOperator) {
			reportViolation("G3", "%s has the stop kind %d with isStopped=%t", h.definition.ID, kind, isStopped)
		}
		if !isStopped && row.Counted {
			deliverable += row.GetReserve()
		}
		if index >= len(before.Rows) || row.Granted == before.Rows[index].Granted {
			continue
		}
		if isStopped {
			reportViolation("G3", "the share of %s changes from %d Wh to %d Wh under a stop",
				h.definition.ID, before.Rows[index].Granted, row.Granted)
		}
		hasLowering = hasLowering || row.GetReserve() < before.Rows[index].GetReserve()
	}
	if hasLowering && len(state.Stops.Open) > 0 && !after.Policy.IsCalled && deliverable < before.ActiveCommitment {
		reportViolation("G3", "a lowering leaves %d Wh outside the stops, expected %d Wh",
			deliverable, before.ActiveCommitment)
	}
}

// checkShownStops checks that each site that view does not list as running has a stop or has never had an envelope,
// unless a later entry has resumed it.
func (s *simulation) checkShownStops(view *round.View) {
	for _, h := range s.registered[:len(view.Records)] {
		if !h.isInStoppedScope(view.State) || h.applied.Version[1] > view.State.Version.Index ||
			h.applied.IsOperatorStop || h.applied.IsStop || h.applied.Version[1] == 0 {
			continue
		}
		if !h.isRetired && view.GetRunningCause(h.index) == "" {
			reportViolation("G3", "%s shows as stopped, but has the envelope %+v", h.definition.ID, h.applied)
		}
		h.checkShownTimetableEnd(view)
	}
}

// checkShownTimetableEnd checks that a site without its stop is listed, with a true end, while it holds an offline
// timetable.
func (h *siteHost) checkShownTimetableEnd(view *round.View) {
	envelope := h.controller.envelope
	if envelope == nil || h.controller.isStopped || h.sim.now >= h.offlineDeadline {
		return
	}
	setpoints := envelope.Offline.LimitSetpoints(0)
	remaining := h.leaseDeadline.Sub(h.sim.now) - leaseDuration + setpoints.GetLastChange()
	var stated time.Duration
	if view.GetRunningCause(h.index) != "" {
		stated = view.GetLatestTradeEnd(h.index).Time().Sub(view.Time)
	}
	if remaining > max(stated, 0) {
		reportViolation("G3", "%s holds its timetable for %v, and a stop states %v", h.definition.ID, remaining, stated)
	}
}
