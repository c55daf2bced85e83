package presenter

import (
	"cmp"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// siteConditions are the reasons why a site needs attention. They use its newest status, whatever the age.
var siteConditions = []struct {
	name  client.SiteCondition
	holds func(*round.View, units.SiteIndex) bool
}{
	{client.ConditionBelowFloor, func(view *round.View, site units.SiteIndex) bool {
		return view.Records[site].IsKnown() && IsBelowFloor(view, site)
	}},
	{client.ConditionPendingFloor, func(view *round.View, site units.SiteIndex) bool {
		charge, isKnown := getKnownCharge(view, site)
		floors := view.State.Ledger.Rows[site].GetFloors(view.State.Ledger.Policy.Accounting)
		return isKnown && charge < floors.Total() && !IsBelowFloor(view, site)
	}},
	{client.ConditionOutOfContact, IsOutOfContact},
	{client.ConditionFallback, func(view *round.View, site units.SiteIndex) bool {
		record := &view.Records[site]
		return record.Status.Mode == wire.ModeFallback || IsOutOfContact(view, site) && !record.HasLease(view.Now)
	}},
	{client.ConditionDeviceFault, HasDeviceFault},
	{client.ConditionBatteryMismatch, HasBatteryMismatch},
	{client.ConditionIslanded, MatchFlags(wire.FlagIslanded)},
	{client.ConditionDraining, matchService(escrow.Draining)},
	{client.ConditionOutOfService, matchService(escrow.OutOfService)},
}

func matchService(service escrow.ServiceState) func(*round.View, units.SiteIndex) bool {
	return func(view *round.View, site units.SiteIndex) bool { return view.GetService(site) == service }
}

// ListSiteConditions returns the conditions that hold at an unretired site and that filter selects.
func ListSiteConditions(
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

// GetChargeLevel compares the charge with the battery that holds it, which may be larger than the registered one.
func GetChargeLevel(view *round.View, site units.SiteIndex) (level client.ChargeLevel, isKnown bool) {
	charge, isKnown := getKnownCharge(view, site)
	capacity := cmp.Or(view.Records[site].Status.Capacity, view.State.Ledger.Rows[site].Capacity)
	return client.ChargeLevel{
		Percent: 100 * float64(charge) / float64(max(capacity, charge)),
		Margin:  charge - view.State.GetFloors(site).Total(),
	}, isKnown
}

func convertChargeLevel(view *round.View, site units.SiteIndex) *client.ChargeLevel {
	if level, isKnown := GetChargeLevel(view, site); isKnown {
		return &level
	}
	return nil
}

// IsBelowFloor compares the charge with the floors that the site has confirmed.
// It ignores a raise toward which the site is still charging (E7), and a reserve that a blackout used (S4).
func IsBelowFloor(view *round.View, site units.SiteIndex) bool {
	ledger, status := &view.State.Ledger, &view.Records[site].Status
	row := &ledger.Rows[site]
	floors := lease.Floors{ClientReserve: row.ActiveBase, Share: row.Confirmed, Accounting: ledger.ActiveAccounting}
	return status.Flags&(wire.FlagChargeInvalid|wire.FlagIslanded|wire.FlagRefilling) == 0 &&
		status.Charge < floors.Total()
}

// MatchFlags returns a test of whether a site's newest status has any of flags.
func MatchFlags(flags wire.Flags) func(*round.View, units.SiteIndex) bool {
	return func(view *round.View, site units.SiteIndex) bool { return view.Records[site].Status.Flags&flags != 0 }
}
