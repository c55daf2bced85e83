package api

import (
	"cmp"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// siteConditions are the reasons why a site needs attention. They use its newest status, whatever the age.
var siteConditions = []struct {
	name  client.SiteCondition
	holds func(*round.View, units.SiteIndex) bool
}{
	{client.ConditionBelowFloor, func(view *round.View, site units.SiteIndex) bool {
		return view.Records[site].IsKnown() && isBelowFloor(view, site)
	}},
	{client.ConditionPendingFloor, func(view *round.View, site units.SiteIndex) bool {
		charge, isKnown := getKnownCharge(view, site)
		return isKnown && charge < view.State.GetFloors(site).Total() && !isBelowFloor(view, site)
	}},
	{client.ConditionOutOfContact, isOutOfContact},
	{client.ConditionFallback, func(view *round.View, site units.SiteIndex) bool {
		record := &view.Records[site]
		return record.Status.Mode == wire.ModeFallback || isOutOfContact(view, site) && !record.HasLease(view.Now)
	}},
	{client.ConditionDeviceFault, hasDeviceFault},
	{client.ConditionIslanded, matchFlags(wire.FlagIslanded)},
	{client.ConditionDraining, matchService(escrow.Draining)},
	{client.ConditionOutOfService, matchService(escrow.OutOfService)},
}

func matchService(service escrow.ServiceState) func(*round.View, units.SiteIndex) bool {
	return func(view *round.View, site units.SiteIndex) bool { return view.GetService(site) == service }
}

// listSiteConditions returns the conditions that hold at an unretired site and that filter selects.
func listSiteConditions(
	view *round.View, site units.SiteIndex, filter client.SiteCondition,
) (names []client.SiteCondition) {
	if view.State.Ledger.Rows[site].State == escrow.Retired {
		return nil
	}
	for _, condition := range siteConditions {
		if (filter == client.ConditionAny || filter == condition.name) && condition.holds(view, site) {
			names = append(names, condition.name)
		}
	}
	return names
}

func getKnownCharge(view *round.View, site units.SiteIndex) (charge units.WattHours, isKnown bool) {
	record := &view.Records[site]
	return record.Status.Charge, record.IsKnown() && record.Status.Flags&wire.FlagChargeInvalid == 0
}

// getChargeLevel compares the charge with the battery that holds it, which may be larger than the registered one.
func getChargeLevel(view *round.View, site units.SiteIndex) (level client.ChargeLevel, isKnown bool) {
	charge, isKnown := getKnownCharge(view, site)
	capacity := cmp.Or(view.Records[site].Status.Capacity, view.State.Ledger.Rows[site].Capacity)
	return client.ChargeLevel{
		Percent: 100 * float64(charge) / float64(max(capacity, charge)),
		Margin:  charge - view.State.GetFloors(site).Total(),
	}, isKnown
}

func convertChargeLevel(view *round.View, site units.SiteIndex) *client.ChargeLevel {
	if level, isKnown := getChargeLevel(view, site); isKnown {
		return &level
	}
	return nil
}
