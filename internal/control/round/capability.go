package round

import (
	"cmp"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// CopyCapability returns the claims and the sites that can be steered now. The copy outlives the view.
func (v *View) CopyCapability() *capability.Fleet {
	state := v.State
	sites := make([]capability.Site, 0, len(v.Records))
	var usableCapacity units.WattHours
	for index := range units.SiteIndex(len(v.Records)) {
		row, status := &state.Ledger.Rows[index], &v.Records[index].Status
		isFaulted := status.HasLastingChargeFault() || status.Flags&(wire.FlagDeviceFault|wire.FlagIslanded) != 0
		if row.State != escrow.Leased || isFaulted || !v.Records[index].IsReachable(v.Now) {
			continue
		}
		terms, rated := state.Economics.GetTerms(index), state.Sites[index].RatedPower
		rated = min(rated, cmp.Or(status.RatedPower, rated))
		site := capability.Site{
			Index: index, Region: row.Region, Charge: status.Charge, Capacity: v.GetCapacity(index),
			Floor: v.getRestLevel(index), Efficiency: terms.Efficiency,
			Power:  lease.PowerRange{Min: -rated, Max: max(rated-status.Derating, 0)},
			Import: terms.Import, Export: terms.Export, Load: status.Load, Outlook: v.GetOutlook(index),
		}
		usableCapacity += max(site.Capacity-site.Floor, 0)
		sites = append(sites, site)
	}
	// The commitment outranks every sale (D1), so the part that no site holds yet is taken from all of them.
	if pending := v.getPendingCommitment(); pending > 0 {
		fraction := float64(pending) / float64(max(usableCapacity, 1))
		for index := range sites {
			site := &sites[index]
			site.Floor += units.WattHours(min(fraction/site.Efficiency, 1) * float64(max(site.Capacity-site.Floor, 0)))
		}
	}
	return &capability.Fleet{Sites: sites, Claims: state.CopyClaims(fleet.UnixMilli(v.Time.UnixMilli()))}
}

// getRestLevel returns the charge at which a site stops discharging, also under floors that it has yet to apply.
func (v *View) getRestLevel(site units.SiteIndex) units.WattHours {
	return max(v.State.GetFloors(site).Total(), v.Records[site].Status.RestLevel)
}

// getPendingCommitment returns the part of the commitment that has yet to be granted, or to return after a call.
func (v *View) getPendingCommitment() units.WattHours {
	ledger := &v.State.Ledger
	pending := ledger.Policy.Commitment
	if ledger.Confirmed >= pending {
		return 0
	}
	for index := range ledger.Rows {
		if row := &ledger.Rows[index]; row.Counted {
			pending -= row.Delivery.ComputeReserve(row.Granted)
		}
	}
	return pending
}

// GetOutlook returns a site's plan for the next 24 hours. It is nil without a plan, and on every node but the leader.
func (v *View) GetOutlook(site units.SiteIndex) *capability.Outlook {
	if v.leader == nil || int(site) >= len(v.leader.sitePlans.bySite) {
		return nil
	}
	return v.leader.sitePlans.bySite[site].Outlook
}

// GetEscrow returns what each site must keep for sold energy. It is nil without any, and on every node but the leader.
func (v *View) GetEscrow() *capability.Escrow {
	if v.leader == nil {
		return nil
	}
	return v.leader.sales.escrow
}
