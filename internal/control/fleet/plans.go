package fleet

import (
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// GetPlan returns the saved plan of a site. It is zero for a site without one.
func (s *State) GetPlan(site units.SiteIndex) commercial.SavedPlan {
	if int(site) < len(s.Plans) {
		return s.Plans[site]
	}
	return commercial.SavedPlan{}
}

// TogglesDemandLimits reports whether a saved plan may have OverrideToggles.
func (s *State) TogglesDemandLimits() bool { return s.hasVersion6() }

// GetMeterLimits returns the limits that the envelope of a site has.
func (s *State) GetMeterLimits(site units.SiteIndex) (limits lease.MeterLimits) {
	if limits.Import = s.Economics.GetImportLimit(site); int(site) < len(s.Economics.Terms) {
		limits.Export = s.Economics.Terms[site].Export
	}
	if int(site) < len(s.Plans) {
		plan := s.Plans[site].MoveOrigin(s.Sites[site].AnchorTime.GetOffset())
		limits.FallbackDemand = plan.FallbackDemand
		if plan.OverrideToggles != (lease.Toggles{}) {
			limits.DemandToggles, limits.ToggledDemand = plan.OverrideToggles, plan.Demand.Power
		}
		if !plan.IsOverridden {
			limits.Demand = plan.Demand
		}
	}
	return limits
}

func (t *transaction) applyPlans() {
	for _, plan := range t.command.Plans {
		t.Plans = append(t.Plans, make([]commercial.SavedPlan, len(t.Sites)-len(t.Plans))...)
		previous := t.GetMeterLimits(plan.Site)
		t.Plans[plan.Site] = plan.Value
		if t.GetMeterLimits(plan.Site) != previous {
			t.issueEnvelope(plan.Site)
		}
	}
}
