package fleet

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/platform/largeslice"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Limits of a fleet. Retired sites count toward MaxSiteCount.
const (
	MaxSiteCount   = 1_000_000
	MaxRegionCount = scopetree.MaxRegionCount
)

func (t *transaction) findActiveSite(id string) (units.SiteIndex, *Refusal) {
	index, exists := t.FindSite(id)
	switch {
	case !exists:
		return 0, newRefusal(RefusedNotFound, "site %q does not exist", id)
	case t.Ledger.Rows[index].State == escrow.Retired:
		return 0, newRefusal(RefusedConflict, "site %q is retired", id)
	default:
		return index, nil
	}
}

// checkUniqueSites refuses a request that names a site twice.
func checkUniqueSites[T any](items []T, getID func(T) string) *Refusal {
	seen := make(map[string]bool, len(items))
	for _, item := range items {
		id := getID(item)
		if seen[id] {
			return newRefusal(RefusedInvalid, "the request names site %q twice", id)
		}
		seen[id] = true
	}
	return nil
}

func (t *transaction) addSites(definitions []SiteDefinition, result *Result) *Refusal {
	if refusal := checkUniqueSites(definitions, func(d SiteDefinition) string { return d.ID }); refusal != nil {
		return refusal
	}
	if count := len(t.Sites) + len(definitions); count > MaxSiteCount {
		return newRefusal(RefusedInvalid, "%d sites exceed the limit of %d", count, MaxSiteCount)
	}
	regions := slices.Clone(t.Regions)
	for _, definition := range definitions {
		if _, exists := t.FindSite(definition.ID); exists {
			return newRefusal(
				RefusedConflict,
				"site %q already exists or was retired; IDs are not reused",
				definition.ID,
			)
		}
		base := max(definition.MakerMinimum, definition.ClientReserve)
		if err := escrow.ValidateBase(definition.Capacity, base); err != nil {
			return newRefusal(RefusedCapacity, "site %q: %v", definition.ID, err)
		}
		if !slices.Contains(regions, definition.Region) {
			regions = append(regions, definition.Region)
			if len(regions) > MaxRegionCount {
				return newRefusal(
					RefusedInvalid,
					"region %q exceeds the limit of %d regions",
					definition.Region,
					MaxRegionCount,
				)
			}
		}
	}
	paths := make([]string, len(definitions))
	for position, definition := range definitions {
		var refusal *Refusal
		if paths[position], refusal = ResolveGroupPath(definition.Group, definition.Region, regions); refusal != nil {
			return newRefusal(refusal.Code, "site %q: %s", definition.ID, refusal.Reason)
		}
	}
	if refusal := t.checkGroupCount(paths...); refusal != nil {
		return refusal
	}
	if refusal := t.setInitialTerms(definitions); refusal != nil {
		return refusal
	}
	t.Regions = regions
	isNew := t.hasFinishedRecovery()
	t.Sites = largeslice.Grow(t.Sites, len(definitions))
	t.Ledger.Rows = largeslice.Grow(t.Ledger.Rows, len(definitions))
	for position, definition := range definitions {
		index := units.SiteIndex(len(t.Sites))
		t.siteIndexes[definition.ID] = index
		t.Sites = append(t.Sites, Site{ID: definition.ID, RatedPower: definition.RatedPower, Weight: 1, IsNew: isNew})
		t.ratedPowers = append(t.ratedPowers, definition.RatedPower)
		t.Ledger.AddSite(
			slices.Index(regions, definition.Region),
			definition.Capacity,
			definition.MakerMinimum,
			definition.ClientReserve,
			t.Version,
		)
		if definition.Group != "" {
			t.startGroupMove(index, paths[position])
			t.Sites[index].Group = t.Sites[index].NextGroup
			t.indexSite(index)
		}
		if _, isRevoked := slices.BinarySearch(t.RevokedSiteIDs, definition.ID); isRevoked {
			t.Credentials.Edit(index, len(t.Sites)).Revoke()
		}
		result.Sites = append(result.Sites, index)
	}
	t.applyStops(slices.Values(result.Sites))
	return nil
}

func (t *transaction) retireSite(id string, evidence *Evidence) *Refusal {
	index, refusal := t.findActiveSite(id)
	if refusal == nil && t.Ledger.Rows[index].State == escrow.Leased {
		refusal = t.checkEvidence(evidence, index)
	}
	if refusal == nil {
		refusal = cmp.Or(
			t.checkInstalledRemoval(index),
			t.checkReleaseDelivery(index, escrow.Delivery{HasMaxEnergy: true}, 0),
		)
	}
	if refusal != nil {
		return refusal
	}
	staysAtRest := !t.MayHavePower(index) || t.equipment[index].IsStopped && t.Sites[index].HasStop()
	err := t.Ledger.ValidateRemoval(index)
	if err == nil && t.ChecksContingency() {
		err = t.Ledger.ValidateContingency(index)
	}
	if err == nil || t.command.IsFormat1 { // The release that wrote format 1 lacks that rule.
		err = t.Ledger.Retire(index)
	}
	if err != nil {
		refusal = convertLedgerError(err)
		refusal.Reason += "; first lower the commitment, or move the share by a rebalance with weight 0 for this site"
		if errors.Is(err, escrow.ErrContingency) {
			refusal.Reason = err.Error() + "; first take the site out of service, which moves its share"
		}
		return refusal
	}
	if t.DatesRetirements() {
		t.Sites[index].RetiredAt = t.command.Time
	}
	t.Sites[index].IsDisconnected = staysAtRest && t.AcceptsLimits()
	t.effect.Revoked = append(t.effect.Revoked, index)
	return nil
}

// DatesRetirements reports whether a retirement sets Site.RetiredAt, up to which settlement doubts missing readings.
func (s *State) DatesRetirements() bool { return s.hasVersion6() }

func (a *Amount) resolveEnergy(capacity, current units.WattHours) units.WattHours {
	switch {
	case a == nil:
		return current
	case a.Percent != 0:
		return units.WattHours(math.Round(float64(capacity) * a.Percent / 100))
	default:
		return a.Energy
	}
}

// resolvedFloors are a site's floors after a ReserveUpdate. temporaryReserve is a part of clientReserve.
type resolvedFloors struct {
	makerMinimum, clientReserve, temporaryReserve units.WattHours
	isLowering                                    bool
}

// resolveFloors sets the regular client reserve. What an active raise has reached stays until that raise ends.
func (s *State) resolveFloors(update ReserveUpdate, index units.SiteIndex) (floors resolvedFloors) {
	row, previousRegular := &s.Ledger.Rows[index], s.GetRegularReserve(index)
	regular := update.ClientReserve.resolveEnergy(row.Capacity, previousRegular)
	floors.makerMinimum = update.MakerMinimum.resolveEnergy(row.Capacity, row.MakerMinimum)
	floors.clientReserve = row.ClientReserve
	if update.ClientReserve != nil && regular >= previousRegular && s.HoldsEndedRaises() {
		// This leaves the release of an ended raise to the leader (E5).
		floors.clientReserve = max(regular, row.ClientReserve)
	} else if update.ClientReserve != nil {
		reached := s.Sites[index].RaiseTarget
		// No raise has needed the previous reserve yet.
		if s.Sites[index].TemporaryReserve == 0 && s.ReleasesRaisesToActiveClaims() {
			reached = s.GetHighestClaimedReserve(index)
		}
		floors.clientReserve = max(regular, min(row.ClientReserve, reached))
	}
	floors.temporaryReserve = floors.clientReserve - regular
	floors.isLowering = floors.makerMinimum < row.MakerMinimum || floors.clientReserve < row.ClientReserve ||
		regular < previousRegular
	return floors
}

// IsReserveRaise reports whether change sets sites' reserves, and lowers none of them in the present state.
func (s *State) IsReserveRaise(change *Change) bool {
	return len(change.SetReserves) > 0 && !slices.ContainsFunc(change.SetReserves, func(update ReserveUpdate) bool {
		index, exists := s.FindSite(update.Site)
		return !exists || s.resolveFloors(update, index).isLowering
	})
}

// setReserves decides each site by itself, because a lowering needs contact with that site (E5).
// It returns a refusal only if every site was refused.
func (t *transaction) setReserves(updates []ReserveUpdate, evidence *Evidence, result *Result) *Refusal {
	if refusal := checkUniqueSites(updates, func(u ReserveUpdate) string { return u.Site }); refusal != nil {
		return refusal
	}
	missing := t.equipment.SumMissingReserve()
	for _, update := range updates {
		if refusal := t.setReserve(update, evidence, &missing, result); refusal != nil {
			refusal.Site = update.Site
			result.SiteRefusals = append(result.SiteRefusals, *refusal)
		}
	}
	if len(result.Sites) == 0 {
		return &result.SiteRefusals[0]
	}
	return nil
}

// setReserve updates missing, the share capacity that the fleet's installed batteries lack.
func (t *transaction) setReserve(
	update ReserveUpdate, evidence *Evidence, missing *units.WattHours, result *Result,
) *Refusal {
	index, refusal := t.findActiveSite(update.Site)
	if refusal != nil {
		return refusal
	}
	floors := t.resolveFloors(update, index)
	if floors.isLowering {
		refusal = t.checkEvidence(evidence, index)
		if refusal != nil {
			return refusal
		}
	}
	base := max(floors.makerMinimum, floors.clientReserve)
	loss, previousCapacity := t.computeInstalledLoss(index, base), t.Ledger.ShareCapacity
	if refusal := cmp.Or(t.checkInstalledCapacity(index, base), t.checkInstalledLoss(loss, *missing)); refusal != nil {
		return refusal
	}
	if err := t.Ledger.SetBase(index, floors.makerMinimum, floors.clientReserve, t.Version); err != nil {
		return convertLedgerError(err)
	}
	*missing += loss - max(previousCapacity-t.Ledger.ShareCapacity, 0)
	t.Sites[index].TemporaryReserve = floors.temporaryReserve
	if update.ClientReserve != nil {
		t.Sites[index].RecoveredRaise, t.Sites[index].HasAdoptedReserve = lease.TemporaryRaise{}, false
	}
	t.updateEnvelopeRaise(index)
	if floors.isLowering && t.keepsHistory() {
		result.LoweredCount++
	}
	t.issueEnvelope(index)
	result.Sites = append(result.Sites, index)
	return nil
}

func (t *transaction) startRebalance(weights []SiteWeight) *Refusal {
	sites := make([]units.SiteIndex, len(weights))
	for position, weight := range weights {
		var refusal *Refusal
		if sites[position], refusal = t.findActiveSite(weight.Site); refusal != nil {
			return refusal
		}
	}
	for position, weight := range weights {
		t.Sites[sites[position]].Weight = weight.Weight
	}
	t.Rebalance = Rebalance{Version: t.Version, Running: true, StartedAt: t.command.Time}
	return nil
}

// GetRatedPower returns Site.RatedPower from a dense copy, so that checking a status does not miss the cache.
func (s *State) GetRatedPower(site units.SiteIndex) units.Watts {
	if len(s.ratedPowers) != len(s.Sites) { // The caller has built the state without entries.
		return s.Sites[site].RatedPower
	}
	return s.ratedPowers[site]
}
