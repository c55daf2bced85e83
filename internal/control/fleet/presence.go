package fleet

import (
	"iter"
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Presence says why the battery of a site may be running in a scope (G1).
type Presence uint8

// Values of Presence.
const (
	PresenceNone Presence = iota
	// PresenceMember includes the retired sites of the scope.
	PresenceMember
	// PresenceArriving is that of a site with a pending move into the scope, which may already be connected there.
	PresenceArriving
	// PresenceDeparted is that of a site that has left the scope, and has confirmed no envelope since.
	PresenceDeparted
	// PresenceUnknown is that of a site with Site.IsLost, in every scope but that of another site.
	PresenceUnknown
)

// TracksPresence reports whether limits count arriving sites, a departure lasts until the site confirms it, and a move
// waits for any offline part. A command may then have MoveConfirmations, and a request Equipment.IsStopped.
func (s *State) TracksPresence() bool { return s.hasVersion7() }

// GetPresence returns the first reason for which site may be in scope.
func (s *State) GetPresence(site units.SiteIndex, scope scopetree.Scope) Presence {
	switch saved := &s.Sites[site]; {
	case scope.SiteID == saved.ID, scope.IsAdopted && s.Stops.isAdopted(site):
		return PresenceMember
	case scope.SiteID != "", scope.IsAdopted:
		return PresenceNone
	case saved.IsLost:
		return PresenceUnknown
	case scope.ContainsPath(s.GetPath(site)):
		return PresenceMember
	case scope.ContainsPath(s.getNextPath(site)):
		return PresenceArriving
	case slices.ContainsFunc(saved.FormerPaths, scope.ContainsPath):
		return PresenceDeparted
	default:
		return PresenceNone
	}
}

// MayHavePower reports whether the battery of a site may follow any envelope. A retired site keeps its last one.
func (s *State) MayHavePower(site units.SiteIndex) bool {
	row := &s.Ledger.Rows[site]
	if row.State == escrow.Retired {
		return !s.Sites[site].IsDisconnected
	}
	return row.State != escrow.NeverLeased || row.AwaitsFloors && !s.Sites[site].IsNew
}

// hasFinishedRecovery reports whether operators have repeated the changes that a recovery has lost. Setting the
// commitment is their last step.
func (s *State) hasFinishedRecovery() bool {
	return s.TracksPresence() && s.Version.Epoch > lease.FirstEpoch && !s.AwaitsCommitment &&
		len(s.ListLostSites()) == 0
}

// ListPossibleSites returns each site that has any Presence in scope, in ascending order.
func (s *State) ListPossibleSites(scope scopetree.Scope) iter.Seq[units.SiteIndex] {
	return s.listSitesWith(scope, PresenceArriving, PresenceDeparted, PresenceUnknown)
}

// ListSitesIn returns the sites that a stop of scope blocks, in ascending order: its members and the arriving sites.
func (s *State) ListSitesIn(scope scopetree.Scope) iter.Seq[units.SiteIndex] {
	return s.listSitesWith(scope, PresenceArriving)
}

// listSitesWith returns the members of scope, and the other sites that have one of presences, in ascending order.
func (s *State) listSitesWith(scope scopetree.Scope, presences ...Presence) iter.Seq[units.SiteIndex] {
	if scope.IsAdopted {
		return slices.Values(s.Stops.AdoptedSites)
	}
	if site, exists := s.FindSite(scope.SiteID); exists {
		return slices.Values([]units.SiteIndex{site})
	}
	index, refusal := s.FindScope(scope.Path)
	if refusal != nil || scope.SiteID != "" {
		return slices.Values([]units.SiteIndex(nil))
	}
	var sites []units.SiteIndex
	for _, site := range slices.Concat(s.groups.moving, s.groups.lost) {
		if slices.Contains(presences, s.GetPresence(site, scope)) {
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return s.ListScopeSites(index)
	}
	sites = slices.AppendSeq(sites, s.ListScopeSites(index))
	slices.Sort(sites)
	return slices.Values(slices.Compact(sites))
}

// MayHaveMovingSites is false if no site has a pending move or Site.FormerPaths. It reads no Site, which is large.
func (s *State) MayHaveMovingSites() bool { return len(s.groups.moving) > 0 }

// ListLostSites returns the sites with Site.IsLost that no operator has released.
func (s *State) ListLostSites() []units.SiteIndex {
	return slices.DeleteFunc(slices.Clone(s.groups.lost), func(site units.SiteIndex) bool {
		return !s.MayHavePower(site)
	})
}

// IsUnderStop reports whether site has any Presence in the scope of an open stop.
func (s *State) IsUnderStop(site units.SiteIndex) bool {
	saved := &s.Sites[site]
	return s.Ledger.Rows[site].IsBlocked || (saved.IsLost || len(saved.FormerPaths) > 0) &&
		slices.ContainsFunc(s.Stops.Open, func(stop Stop) bool {
			return s.GetPresence(site, stop.Scope) != PresenceNone
		})
}

// BoundSetpointEnd returns the end of the setpoints of every saved envelope of a site that has no stop: that of their
// leases, or of their offline timetables.
func (s *State) BoundSetpointEnd(site units.SiteIndex) UnixMilli {
	anchorTime := s.Sites[site].AnchorTime
	if restAnchorTime := s.Sites[site].RestAnchorTime; restAnchorTime != 0 {
		anchorTime = restAnchorTime
	}
	return max(anchorTime.Add(lease.Duration), s.BoundOfflineEnd(site).Add(lease.AnchorTimeGuard))
}

// recordDeparture precedes a change of the region or group of a site that has had a lease.
func (t *transaction) recordDeparture(index units.SiteIndex) {
	site, path := &t.Sites[index], t.GetPath(index)
	if t.TracksPresence() {
		site.MoveVersion = t.Version
	} else if !t.AcceptsLimits() || t.Ledger.Rows[index].State == escrow.Leased {
		return
	}
	if !slices.Contains(site.FormerPaths, path) {
		site.FormerPaths = append(slices.Clip(site.FormerPaths), path)
	}
}

// applyMoveConfirmations ends the departures of the sites that have not moved again.
func (t *transaction) applyMoveConfirmations() {
	for _, item := range t.command.MoveConfirmations {
		if site := &t.Sites[item.Site]; site.MoveVersion.Index == uint64(item.Value) {
			site.FormerPaths = nil
		}
	}
}

// startTrackingPresence converts a state from before TracksPresence.
func (s *State) startTrackingPresence() {
	for index := range units.SiteIndex(len(s.Sites)) {
		site, row := &s.Sites[index], &s.Ledger.Rows[index]
		if len(site.FormerPaths) > 0 {
			site.MoveVersion = s.Version
		}
		// Cluster version 5 did not mark the retirement of a site that never had a lease.
		if row.State == escrow.Retired && !row.AwaitsFloors && site.Anchor == (lease.Anchor{}) {
			site.IsDisconnected = true
			releaseRow(s.Limits.FindRow(index))
		}
	}
	if len(s.Limits.Limits) > 0 {
		s.rebuildLimitIndex(s.Calendar.Time)
		s.Limits.Revision++
	}
}
