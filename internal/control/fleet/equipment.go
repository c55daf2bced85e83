package fleet

import (
	"cmp"
	"iter"
	"slices"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// Equipment is what a site has reported to lack. The leader adds it to a request, because statuses are not replicated.
type Equipment struct {
	// Capacity is that of an installed battery that is smaller or weaker than the registered one, or zero.
	Capacity    units.WattHours `json:",omitempty"`
	IsUnmetered bool            `json:",omitempty"`
	// MissingReserve is the part of the site's share capacity that its installed battery lacks.
	MissingReserve units.WattHours `json:",omitempty"`
	// IsStopped is set, for a retirement, if the site has confirmed that it is out of service (S5). It needs
	// State.TracksPresence.
	IsStopped bool `json:",omitempty"`
	// MaxBase, unless zero, is the highest base that leaves room for the site's guard band. It needs
	// State.BoundsBasesByGuardBands.
	MaxBase units.WattHours `json:",omitempty"`
}

// SiteEquipment holds the Equipment that can affect one request.
type SiteEquipment map[units.SiteIndex]Equipment

// OtherSites is the key of SiteEquipment for the missing reserve that no listed site accounts for.
const OtherSites units.SiteIndex = MaxSiteCount

// DependsOnCapacity reports whether the change is checked against the share capacity of the installed batteries.
func (c *Change) DependsOnCapacity() bool {
	return c.SetSettings != nil || len(c.SetReserves) > 0 || c.StartRaise != nil || c.getRemovedSite() != ""
}

// BoundsBasesByGuardBands reports whether a request may have Equipment.MaxBase.
func (s *State) BoundsBasesByGuardBands() bool { return s.hasVersion7() }

// checkInstalledCapacity refuses a raise of the base that the site's installed battery cannot hold (E7).
func (t *transaction) checkInstalledCapacity(site units.SiteIndex, base units.WattHours) *Refusal {
	row, capacity := &t.Ledger.Rows[site], t.equipment[site].Capacity
	if capacity != 0 && base > max(row.GetBase(), escrow.GetUsableCapacity(capacity)) {
		return newRefusal(RefusedCapacity,
			"the installed battery of %d Wh cannot hold %d Wh; it is registered with %d Wh",
			capacity, base, row.Capacity)
	}
	if maxBase := t.equipment[site].MaxBase; maxBase != 0 && base > max(row.GetBase(), maxBase) {
		return newRefusal(
			RefusedCapacity,
			"a floor of %d Wh exceeds the %d Wh that the battery can confirm beside the "+
				"error of its measured charge",
			base,
			maxBase,
		)
	}
	return nil
}

// computeMissingCapacity returns the share capacity that the installed batteries lack beside the targets of the
// temporary raises (E7).
func (t *transaction) computeMissingCapacity() units.WattHours {
	return t.equipment.SumMissingReserve() + t.Ledger.ShareCapacity - t.ComputeRaisedShareCapacity()
}

// SumMissingReserve returns the share capacity that the listed batteries lack.
func (s SiteEquipment) SumMissingReserve() (missing units.WattHours) {
	for _, equipment := range s {
		missing += equipment.MissingReserve
	}
	return missing
}

// AddOtherSites adds the part of missing, which is the whole fleet's, that the listed batteries do not account for.
func (s SiteEquipment) AddOtherSites(missing units.WattHours) {
	if others := missing - s.SumMissingReserve(); others > 0 {
		s[OtherSites] = Equipment{MissingReserve: others}
	}
}

// ListRaisedBases yields each site whose loss of share capacity change is checked for, with the base that it would get.
// That of a removed site is its capacity.
func (s *State) ListRaisedBases(change *Change) iter.Seq2[units.SiteIndex, units.WattHours] {
	return func(yield func(units.SiteIndex, units.WattHours) bool) {
		if site, exists := s.FindSite(change.getRemovedSite()); exists && !yield(site, s.Ledger.Rows[site].Capacity) {
			return
		}
		for _, update := range change.SetReserves {
			if site, exists := s.FindSite(update.Site); exists {
				floors := s.resolveFloors(update, site)
				if !yield(site, max(floors.makerMinimum, floors.clientReserve)) {
					return
				}
			}
		}
		var raise Raise
		if request := change.StartRaise; request != nil {
			raise.Reserve = request.Reserve
			raise.Sites, _ = (&transaction{State: s}).selectRaiseSites(request) // Apply repeats a refusal.
		} else if change.SetSettings == nil {
			return
		}
		for site := range units.SiteIndex(len(s.Sites)) {
			if !yield(site, s.getHighestTarget(&raise, site)) {
				return
			}
		}
	}
}

// getHighestTarget returns a site's target under the active raises and raise.
func (s *State) getHighestTarget(raise *Raise, site units.SiteIndex) units.WattHours {
	if _, isIncluded := slices.BinarySearch(raise.Sites, site); isIncluded {
		return max(s.Sites[site].RaiseTarget, raise.GetTarget(s.Ledger.Rows[site].Capacity))
	}
	return s.Sites[site].RaiseTarget
}

// computeInstalledLoss returns the share capacity that a site's installed battery loses if its base rises to base.
func (t *transaction) computeInstalledLoss(site units.SiteIndex, base units.WattHours) units.WattHours {
	row, equipment := &t.Ledger.Rows[site], t.equipment[site]
	capacity := cmp.Or(equipment.Capacity, row.Capacity)
	return row.ComputeInstalledLoss(t.Ledger.Policy.Accounting, base, capacity, equipment.MissingReserve)
}

// checkInstalledLoss refuses a loss of share capacity after which the installed batteries, which lack missing, cannot
// hold the commitment (E7). If they lack nothing, the ledger's own check decides.
func (t *transaction) checkInstalledLoss(loss, missing units.WattHours) *Refusal {
	if loss == 0 || len(t.equipment) == 0 {
		return nil
	}
	remaining := max(t.Ledger.ShareCapacity-missing-loss, 0)
	return convertLedgerError(escrow.ValidateTarget(t.Ledger.Policy.Commitment, remaining))
}

// checkInstalledRemoval is checkInstalledLoss for a site that leaves the fleet, like a battery of no capacity.
func (t *transaction) checkInstalledRemoval(site units.SiteIndex) *Refusal {
	row := &t.Ledger.Rows[site]
	loss := row.ComputeInstalledLoss(t.Ledger.Policy.Accounting, row.Capacity, 0, t.equipment[site].MissingReserve)
	return t.checkInstalledLoss(loss, t.equipment.SumMissingReserve())
}

func (t *transaction) checkMeters(update *commercial.TermsUpdate, sites []units.SiteIndex) *Refusal {
	for _, site := range sites {
		if t.equipment[site].IsUnmetered && update.NeedsMeter() {
			return newRefusal(
				RefusedConflict,
				"site %q has no building meter, which a tariff or an import limit needs; "+
					"set sunspec.meter in its configuration",
				t.Sites[site].ID,
			)
		}
	}
	return nil
}
