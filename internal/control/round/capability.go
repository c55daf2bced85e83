package round

import (
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// CopyCapability returns the claims and the sites that can be dispatched now. The copy outlives the view.
func (v *View) CopyCapability() *capability.Fleet {
	state := v.State
	sites := make([]capability.Site, 0, len(v.Records))
	for index := range units.SiteIndex(len(v.Records)) {
		row, status := &state.Ledger.Rows[index], &v.Records[index].Status
		isFaulted := status.HasLastingChargeFault() || status.Flags&(wire.FlagDeviceFault|wire.FlagIslanded) != 0
		isDispatched := row.State == escrow.Leased && row.Service == escrow.InService
		if !isDispatched || isFaulted || !v.Records[index].IsReachable(v.Now) {
			continue
		}
		terms, rated := state.Economics.GetTerms(index), v.getRatedPower(index)
		site := capability.Site{
			Index: index, Region: row.Region, Charge: status.Charge, Capacity: v.GetCapacity(index),
			Floor: v.getRestLevel(index), Efficiency: terms.Efficiency,
			Power:  lease.PowerRange{Min: -rated, Max: max(rated-status.Derating, 0)},
			Import: terms.Import, Export: terms.Export, Load: status.Load, Outlook: v.GetOutlook(index),
		}
		sites = append(sites, site)
	}
	v.addPendingCommitment(sites)
	return &capability.Fleet{Sites: sites, Claims: state.CopyClaims(fleet.UnixMilli(v.Time.UnixMilli()))}
}

// addPendingCommitment raises the floors of sites by the part of the commitment that no site holds yet, in proportion
// to the share that each can still take. The commitment outranks every sale (D1).
func (v *View) addPendingCommitment(sites []capability.Site) {
	pending := v.getPendingCommitment()
	if pending <= 0 {
		return
	}
	headrooms, headroomSum := make([]units.WattHours, len(sites)), units.WattHours(0)
	for position := range sites {
		share := v.describeShare(sites[position].Index, true)
		headrooms[position] = max(share.Limit-share.Granted, 0)
		headroomSum += headrooms[position]
	}
	fraction := float64(pending) / float64(max(headroomSum, pending))
	for position, headroom := range headrooms {
		sites[position].Floor += units.WattHours(fraction * float64(headroom) / sites[position].Efficiency)
	}
}

// getRestLevel returns the charge at which a site stops discharging, also under floors that it has yet to apply.
// Those include the target of a temporary raise, so that its energy is not sold.
func (v *View) getRestLevel(site units.SiteIndex) units.WattHours {
	reserve := max(v.State.Ledger.Rows[site].ClientReserve, v.State.Sites[site].RaiseTarget)
	return max(v.computeRaisedFloor(site, reserve), v.Records[site].Status.RestLevel)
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
