package round

import (
	"cmp"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// GetCapacity returns the smaller of a site's registered and installed capacities.
func (v *View) GetCapacity(site units.SiteIndex) units.WattHours {
	registered := v.State.Ledger.Rows[site].Capacity
	if stated := v.Records[site].Status.Capacity; stated != 0 { // This saves the cache miss for the saved one.
		return min(registered, stated)
	}
	return min(registered, cmp.Or(v.State.Sites[site].InstalledCapacity, registered))
}

// hasUnsavedCapacityLoss reports whether site states over 1% less capacity than is saved. A smaller change waits for
// the periodic renewal, so that measurement noise adds no renewals.
func (v *View) hasUnsavedCapacityLoss(site units.SiteIndex) bool {
	registered := v.State.Ledger.Rows[site].Capacity
	saved := min(registered, cmp.Or(v.State.Sites[site].InstalledCapacity, registered))
	return v.GetCapacity(site) < saved-saved/100 && v.State.SavesInstalledCapacities()
}

// saveInstalledCapacity adds a changed capacity to command, because a restart of all voters loses the site's status.
func (v *View) saveInstalledCapacity(site units.SiteIndex, command *fleet.Command) {
	capacity := v.Records[site].Status.Capacity
	if capacity >= v.State.Ledger.Rows[site].Capacity {
		capacity = 0
	}
	if capacity != v.State.Sites[site].InstalledCapacity && v.State.SavesInstalledCapacities() {
		command.InstalledCapacities.Add(site, capacity)
	}
}

// getRatedPower returns the smaller of a site's registered and installed powers.
func (v *View) getRatedPower(site units.SiteIndex) units.Watts {
	registered := v.State.Sites[site].RatedPower
	return min(registered, cmp.Or(v.Records[site].Status.RatedPower, registered))
}

// getDischargePower is getRatedPower less the inverter's present derating. It is zero while isDischargeBlocked.
func (v *View) getDischargePower(site units.SiteIndex) units.Watts {
	if v.isDischargeBlocked(site) {
		return 0
	}
	return max(v.getRatedPower(site)-v.Records[site].Status.Derating, 0)
}

// isDischargeBlocked reports whether a site has an export limit, and has lost the meter that it needs for it.
func (v *View) isDischargeBlocked(site units.SiteIndex) bool {
	return v.Records[site].Status.HasLostMeter() && v.State.Economics.GetTerms(site).Export.IsSet
}

// CanDischarge reports whether the newest status of a site shows no fault that keeps it from discharging.
func (v *View) CanDischarge(site units.SiteIndex) bool {
	return v.Records[site].Status.CanDeliver() && !v.isDischargeBlocked(site)
}

// getChargeSetting is getRatedPower within the inverter's present setting for charging.
func (v *View) getChargeSetting(site units.SiteIndex) units.Watts {
	if status := &v.Records[site].Status; status.ChargeDerating != 0 {
		return min(v.getRatedPower(site), status.RatedPower-status.ChargeDerating)
	}
	return v.getRatedPower(site)
}

// getChargePower is getChargeSetting, except that a site with an import or demand limit and a lost meter only keeps
// its floor.
func (v *View) getChargePower(site units.SiteIndex) units.Watts {
	if v.Records[site].Status.HasLostMeter() && v.State.GetMeterLimits(site).BoundsImport() {
		return min(v.getChargeSetting(site), v.getRatedPower(site)/minRechargeDivisor)
	}
	return v.getChargeSetting(site)
}

// getConnectionLimits returns the import limit and the export limit that a site holds against its load.
func (v *View) getConnectionLimits(site units.SiteIndex) (importLimit, exportLimit lease.MeterLimit) {
	if v.Records[site].Status.HasLostMeter() {
		return importLimit, exportLimit
	}
	return v.State.Economics.GetImportLimit(site), v.State.Economics.GetTerms(site).Export
}

// getInstalledDelivery returns the delivery of a site's share at the power that its battery can discharge now (E8).
func (v *View) getInstalledDelivery(site units.SiteIndex) escrow.Delivery {
	delivery, status := v.State.GetDelivery(site), &v.Records[site].Status
	if status.RatedPower != 0 {
		installed := escrow.NewDelivery(1, status.RatedPower-status.Derating, v.State.Standby.GetCallDuration())
		delivery.MaxEnergy = min(delivery.MaxEnergy, installed.MaxEnergy)
	}
	return delivery
}

// GetMissingReserve returns the part of a site's share capacity that its installed battery lacks, or that its error
// margin or a pending call duration takes.
func (v *View) GetMissingReserve(site units.SiteIndex, accounting lease.Accounting) units.WattHours {
	return v.computeMissingReserve(site, accounting, v.GetCapacity(site)-v.GetErrorMargin(site))
}

func (v *View) computeMissingReserve(
	site units.SiteIndex, accounting lease.Accounting, capacity units.WattHours,
) units.WattHours {
	row, registeredPower := &v.State.Ledger.Rows[site], v.State.Sites[site].RatedPower
	power := cmp.Or(v.Records[site].Status.RatedPower, registeredPower)
	if capacity == row.Capacity && power >= registeredPower && !v.State.Standby.HasPendingCallDuration() {
		return 0
	}
	maxEnergy := power.For(v.State.Standby.GetCallDuration())
	if delivery := v.State.GetDelivery(site); delivery.HasMaxEnergy {
		maxEnergy = min(maxEnergy, delivery.MaxEnergy)
	}
	return row.ComputeMissingReserve(accounting, capacity, maxEnergy)
}

// getCountableEnergy returns the energy that a site holds, less the part of its share that it cannot deliver (E8).
func (v *View) getCountableEnergy(site units.SiteIndex) units.WattHours {
	row, status := &v.State.Ledger.Rows[site], &v.Records[site].Status
	held := v.excludeKeptBase(site, status.Held)
	if status.RatedPower == 0 || status.RatedPower-status.Derating >= v.State.Sites[site].RatedPower {
		return held
	}
	delivery := v.getInstalledDelivery(site)
	if share := delivery.AddLoss(delivery.MaxEnergy); share < row.Granted {
		return min(held, v.State.Ledger.ActiveAccounting.GetShareOffset(row.ActiveBase)+share)
	}
	return held
}

// canHoldShare reports whether a site's equipment and stops would let it confirm a larger share.
func (v *View) canHoldShare(site units.SiteIndex) bool {
	return !v.State.Ledger.Rows[site].IsBlocked && v.CanDischarge(site)
}

// LacksMeter reports whether a site has terms that need a building meter, and no such meter.
func (v *View) LacksMeter(site units.SiteIndex) bool {
	return v.Records[site].Status.IsUnmetered && v.State.Economics.GetTerms(site).NeedsMeter()
}

// HasUnmeteredLoad is LacksMeter, and is also true if only a utility's import limit needs that meter.
func (v *View) HasUnmeteredLoad(site units.SiteIndex) bool {
	return v.LacksMeter(site) || v.Records[site].Status.IsUnmetered && v.State.Economics.GetImportLimit(site).IsSet
}

// describeEquipment returns the reported equipment for which the state machine may have to refuse change.
// It is a pass over the fleet, which a reserve change avoids through missingReserves.
func (v *View) describeEquipment(change *fleet.Change) fleet.SiteEquipment {
	equipment := fleet.SiteEquipment{}
	if update := change.Economics; update != nil && update.SetTerms != nil && update.SetTerms.NeedsMeter() {
		for site := range units.SiteIndex(len(v.Records)) {
			if v.Records[site].Status.IsUnmetered {
				equipment[site] = fleet.Equipment{IsUnmetered: true}
			}
		}
	}
	if change.DependsOnCapacity() {
		accounting := v.State.Ledger.Policy.Accounting
		if update := change.SetSettings; update != nil && update.Accounting != nil {
			accounting = *update.Accounting
		}
		var missing units.WattHours
		for site := range units.SiteIndex(len(v.Records)) {
			v.addEquipment(equipment, site, accounting)
			missing += v.GetMissingReserve(site, accounting)
		}
		equipment.AddOtherSites(missing - v.sumCoveredMargins(change, equipment))
	}
	if site, exists := v.State.FindSite(change.RetireSite); exists && v.State.TracksPresence() &&
		v.hasConfirmedServiceStop(site) {
		entry := equipment[site]
		entry.IsStopped = true
		equipment[site] = entry
	}
	if len(equipment) == 0 {
		return nil
	}
	return equipment
}

// addEquipment adds a site whose installed battery is smaller or weaker than the registered one. It omits the error
// margin, which every site of a fleet may have.
func (v *View) addEquipment(equipment fleet.SiteEquipment, site units.SiteIndex, accounting lease.Accounting) {
	capacity := v.GetCapacity(site)
	if missing := v.computeMissingReserve(
		site,
		accounting,
		capacity,
	); missing > 0 ||
		capacity < v.State.Ledger.Rows[site].Capacity {
		equipment[site] = fleet.Equipment{Capacity: capacity, MissingReserve: missing}
	}
}

// sumCoveredMargins returns the part of the error margins that lies within the share capacity which change takes. The
// state machine subtracts that capacity from listed, which has no margins.
func (v *View) sumCoveredMargins(change *fleet.Change, listed fleet.SiteEquipment) (sum units.WattHours) {
	accounting := v.State.Ledger.Policy.Accounting
	for site, base := range v.State.ListRaisedBases(change) {
		row, capacity, margin := &v.State.Ledger.Rows[site], v.GetCapacity(site), v.GetErrorMargin(site)
		if margin > 0 {
			sum += row.ComputeInstalledLoss(accounting, base, capacity, listed[site].MissingReserve) -
				row.ComputeInstalledLoss(accounting, base, capacity-margin, v.GetMissingReserve(site, accounting))
		}
	}
	return sum
}

// addMaxBase adds a site whose guard band does not fit above its usable capacity.
func (v *View) addMaxBase(equipment fleet.SiteEquipment, site units.SiteIndex) {
	maxBase := v.getMaxBase(site)
	if maxBase < escrow.GetUsableCapacity(v.GetCapacity(site)) && v.State.BoundsBasesByGuardBands() {
		entry := equipment[site]
		entry.MaxBase = max(maxBase, 1)
		equipment[site] = entry
	}
}

// missingReserves is the sum of View.GetMissingReserve. It follows saved changes at once, and statuses within
// SweepPeriod.
type missingReserves struct {
	bySite []units.WattHours
	sum    units.WattHours
	sweep  Sweep
	// changed lists the sites whose reserves were saved since the sum was last read.
	changed []units.SiteIndex
}

func (m *missingReserves) handleResults(results []*fleet.Result) {
	for _, result := range results {
		if result.Operation == fleet.OperationSetReserves {
			m.changed = append(m.changed, result.Sites...)
		} else if len(result.Sites) > 0 || result.Operation == fleet.OperationSetSettings {
			m.sweep = Sweep{}
		}
	}
}

func (m *missingReserves) updateSite(view *View, site units.SiteIndex) {
	missing := view.GetMissingReserve(site, view.State.Ledger.Policy.Accounting)
	m.sum, m.bySite[site] = m.sum+missing-m.bySite[site], missing
}

// describeEquipment is View.describeEquipment. For a reserve change it lists the named sites, and sums the others.
func (m *missingReserves) describeEquipment(view *View, change *fleet.Change) fleet.SiteEquipment {
	if len(change.SetReserves) == 0 {
		return view.describeEquipment(change)
	}
	m.bySite = append(m.bySite, make([]units.WattHours, len(view.Records)-len(m.bySite))...)
	for site := range m.sweep.ListDueSites(view) {
		m.updateSite(view, site)
	}
	equipment := fleet.SiteEquipment{}
	for _, update := range change.SetReserves {
		if site, exists := view.State.FindSite(update.Site); exists {
			m.changed = append(m.changed, site)
			view.addEquipment(equipment, site, view.State.Ledger.Policy.Accounting)
			view.addMaxBase(equipment, site)
		}
	}
	for _, site := range m.changed {
		m.updateSite(view, site)
	}
	m.changed = m.changed[:0]
	equipment.AddOtherSites(m.sum - view.sumCoveredMargins(change, equipment))
	return equipment
}
