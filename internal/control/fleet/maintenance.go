package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Operations of maintenance.
const (
	OperationEditSite   Operation = "edit_site"
	OperationSetService Operation = "set_service"
)

// SiteEdit changes the registration of a site. A zero field keeps its value.
type SiteEdit struct {
	Site       string
	Region     string          `json:",omitempty"`
	Capacity   units.WattHours `json:",omitempty"`
	RatedPower units.Watts     `json:",omitempty"`
	// Group is like GroupUpdate.Group. Without it, a site that changes its region has no group.
	Group *string `json:",omitempty"`
}

const (
	// maxFormerRegionCount bounds Site.FormerRegions, apart from the moves that an open month needs.
	maxFormerRegionCount = 100
	// maxOpenMonthAge is the default retention of totals, and so of what a month that is never closed can report.
	maxOpenMonthAge = 5 * 366 * 24 * time.Hour
)

// FormerRegion is the index of the region in which settlement counts a site's energy before Until.
type FormerRegion struct {
	Region int
	Until  UnixMilli
	// GroupScope is the scope index of the site's group in that time, or zero.
	GroupScope int
}

// GetScope returns the innermost scope that had the site.
func (f FormerRegion) GetScope() int { return cmp.Or(f.GroupScope, f.Region) }

// recordFormerScope precedes a change of the site's region or group.
func (t *transaction) recordFormerScope(index units.SiteIndex) {
	site, row := &t.Sites[index], &t.Ledger.Rows[index]
	if row.State == escrow.NeverLeased || !t.SavesFormerRegistrations() {
		return
	}
	t.recordDeparture(index)
	left := FormerRegion{Region: row.Region, Until: t.command.Time}
	if site.Group != 0 {
		left.GroupScope = t.GetSiteScope(index)
	}
	kept := site.FormerRegions
	for len(kept) >= maxFormerRegionCount && (!t.KeepsMovesOfOpenMonths() || !t.isInOpenMonth(kept[0].Until)) {
		kept = kept[1:]
	}
	site.FormerRegions = append(kept, left) //nolint:gocritic // This changes no element that a reader has.
}

// KeepsMovesOfOpenMonths reports whether Site.FormerRegions may exceed maxFormerRegionCount.
func (s *State) KeepsMovesOfOpenMonths() bool { return s.hasVersion7() }

// isInOpenMonth reports whether, in any time zone, at lies in a month that is not closed and has not expired.
func (t *transaction) isInOpenMonth(at UnixMilli) bool {
	isOpen := func(offset time.Duration) bool {
		return t.ClosedMonths.Find(at.Add(offset).Time().Format("2006-01")) == nil
	}
	return at.Add(maxOpenMonthAge) > t.command.Time && (isOpen(minZoneOffset) || isOpen(maxZoneOffset))
}

// ServiceUpdate takes a site out of service, or returns it.
type ServiceUpdate struct {
	Site        string
	IsInService bool
}

// readRegistration returns the edit that restores a site's present values. They are zero for an unknown id.
func (s *State) readRegistration(id string) *SiteEdit {
	index, exists := s.FindSite(id)
	if !exists {
		return &SiteEdit{Site: id}
	}
	row := &s.Ledger.Rows[index]
	group := s.GetGroupPath(s.Sites[index].NextGroup)
	return &SiteEdit{id, s.Regions[row.Region], row.Capacity, s.Sites[index].RatedPower, &group}
}

// editSite lowers no floor and no total: an edit that could reduce a counted share needs a site that has none.
func (t *transaction) editSite(change *Change, result *Result) *Refusal {
	edit := change.EditSite
	index, refusal := t.findActiveSite(edit.Site)
	if refusal != nil {
		return refusal
	}
	row, previous := &t.Ledger.Rows[index], t.readRegistration(edit.Site)
	region := cmp.Or(edit.Region, previous.Region)
	capacity, power := cmp.Or(edit.Capacity, previous.Capacity), cmp.Or(edit.RatedPower, previous.RatedPower)
	canReduceReserve := region != previous.Region || capacity < previous.Capacity || power < previous.RatedPower
	if canReduceReserve && row.Service != escrow.OutOfService && row.State != escrow.NeverLeased {
		return newRefusal(RefusedConflict,
			"site %q must be out of service for a new region, a lower capacity or a lower power", edit.Site)
	}
	if region != previous.Region && t.Offline.FindPart(index) != nil { // Its part would count in the new region (F1).
		return newRefusal(
			RefusedConflict,
			"site %q may still follow an offline timetable in region %q; move it once that has ended",
			edit.Site,
			previous.Region,
		)
	}
	if err := escrow.ValidateBase(capacity, row.GetBase()); err != nil {
		return newRefusal(RefusedCapacity, "site %q: %v; first lower that floor", edit.Site, err)
	}
	path := region
	if edit.Group != nil {
		if path, refusal = ResolveGroupPath(*edit.Group, region, t.Regions); refusal != nil {
			return refusal
		}
	}
	if refusal := t.checkGroupCount(path); refusal != nil {
		return refusal
	}
	isMove := edit.Group != nil || region != previous.Region
	if refusal := t.checkFreedSites(change, []units.SiteIndex{index}, []string{path}); isMove && refusal != nil {
		return refusal
	}
	if !slices.Contains(t.Regions, region) {
		if len(t.Regions) >= MaxRegionCount {
			return newRefusal(RefusedInvalid, "region %q exceeds the limit of %d regions", region, MaxRegionCount)
		}
		t.Regions = append(slices.Clip(t.Regions), region)
	}
	if isMove {
		t.startGroupMove(index, path)
	}
	if region != previous.Region { // The site is at rest, so its group changes at once.
		t.recordFormerScope(index)
		t.finishGroupMove(index)
		t.updateGroupIndex()
	}
	t.Ledger.EditSite(index, slices.Index(t.Regions, region), capacity)
	if power < previous.RatedPower && t.SavesFormerRegistrations() {
		t.Sites[index].FormerPower = max(t.Sites[index].FormerPower, previous.RatedPower)
	}
	t.Sites[index].RatedPower, t.ratedPowers[index] = power, power
	t.issueEnvelope(index)
	result.Sites = []units.SiteIndex{index}
	t.updateRaiseTargets(result.Sites)
	t.applyStartedGroupMoves(result.Sites)
	return nil
}

func (t *transaction) setService(update *ServiceUpdate, evidence *Evidence, result *Result) *Refusal {
	index, refusal := t.findActiveSite(update.Site)
	switch {
	case refusal != nil:
	case update.IsInService:
		t.Ledger.ReturnToService(index)
		t.endDraining(index)
	case t.Ledger.Rows[index].Service == escrow.InService:
		refusal = t.startDraining(index, evidence)
	}
	if refusal == nil {
		result.Sites = []units.SiteIndex{index}
	}
	return refusal
}

// adoptStop keeps a site out of service although the data of a recovery lacks that change.
func (t *transaction) adoptStop(index units.SiteIndex) {
	if t.Ledger.Rows[index].AwaitsFloors {
		t.Ledger.AdoptStop(index)
		t.endDraining(index)
	}
}

func (t *transaction) endDraining(index units.SiteIndex) {
	t.DrainingSites = slices.DeleteFunc(t.DrainingSites, func(site units.SiteIndex) bool { return site == index })
	t.updateStop(index)
}

// startDraining needs evidence for a leased site, so a silent one counts toward a split until its lease expires (E5).
func (t *transaction) startDraining(index units.SiteIndex, evidence *Evidence) *Refusal {
	if t.Ledger.Rows[index].State == escrow.Leased {
		if refusal := t.checkEvidence(evidence, index); refusal != nil {
			refusal.Reason += "; a site whose lease has expired can leave service without contact"
			return refusal
		}
		if refusal := t.checkInstalledRemoval(index); refusal != nil {
			return refusal
		}
	}
	err := t.Ledger.StartDraining(index)
	if err == nil {
		t.DrainingSites = append(t.DrainingSites, index)
	}
	return convertLedgerError(err)
}

// finishDraining takes a site out of service once its share has moved and the active calls have no released energy left
// there (D5). It reports whether it did.
func (t *transaction) finishDraining(site units.SiteIndex) bool {
	holdsRelease := t.KeepsReleaseDeliverable() && t.getMaxSiteRelease(site) > 0
	if holdsRelease || !t.Ledger.FinishDraining(site, t.DrainsStoppedSites()) {
		return false
	}
	t.updateStop(site)
	return true
}

// DrainsStoppedSites reports whether a site leaves service with a share that a stop blocks.
func (s *State) DrainsStoppedSites() bool { return s.hasVersion7() }

// StopsSitesOutOfService reports whether the envelope of a site that is out of service is a stop (S5).
func (s *State) StopsSitesOutOfService() bool { return s.hasVersion6() }

// getRemovedSite returns the ID of the site that the change retires or takes out of service, or "".
func (c *Change) getRemovedSite() string {
	if c.SetService != nil && !c.SetService.IsInService {
		return c.SetService.Site
	}
	return c.RetireSite
}

// invalidatePlans makes the leader plan again, if the fleet has terms or prices.
func (t *transaction) invalidatePlans() {
	if t.Economics.Revision != (lease.Version{}) {
		t.Economics.Revision = t.Version
	}
}
