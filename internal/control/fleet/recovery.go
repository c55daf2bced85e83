package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// LostPeriod is an element of State.LostPeriods.
type LostPeriod struct {
	Start, End UnixMilli
	// HeldStep is the clock step that was held at Start. A lost entry may have accepted it.
	HeldStep time.Duration
}

// StartEpoch turns a backup, or the state of a surviving replica, into the initial state of a recovered cluster, all
// of whose nodes run this release. Any later change is lost, so it suspends the lowering of shares and raised
// reserves, which may have been raised since. It reads no clock: only the voters know calendar time (R6).
func (s *State) StartEpoch(epoch uint64) {
	s.advanceClusterVersion(&Command{ClusterVersion: SupportedVersion})
	s.Version.Epoch, s.AwaitsCommitment, s.AwaitsTradeCancellation = epoch, true, true
	if s.Calendar.Time != 0 { // Cluster version 2 saves no time.
		s.LostPeriods = append(s.LostPeriods,
			LostPeriod{Start: s.Calendar.Time, HeldStep: s.Calendar.GetSaved().HeldStep})
	}
	s.Ledger.StartEpoch(s.Version)
	s.Limits.StartEpoch(s.Version)
	s.Credentials.CancelTokens() // A lost entry may have used or revoked a token.
	for index := range s.Sites {
		s.Sites[index].Setpoint, s.Sites[index].Changes, s.Sites[index].Lapse = 0, nil, SavedLapse{}
		s.Sites[index].ResumesRebalance, s.Sites[index].IsNew = false, false
	}
}

// MarkTelemetryDiscarded records that the stored readings up to the first entry of the next recovery epoch are lost.
func (s *State) MarkTelemetryDiscarded() { s.TelemetryDiscardedUntil = math.MaxInt64 }

// cancelRecoveredTrades ends the orders, schedules and signals at the first entry of a recovery epoch, because a lost
// entry may have ended them. Standby calls stay open, because they are owed to the utility.
func (t *transaction) cancelRecoveredTrades() {
	if !t.AwaitsTradeCancellation {
		return
	}
	now := t.command.Time
	t.AwaitsTradeCancellation, t.TelemetryDiscardedUntil = false, min(t.TelemetryDiscardedUntil, now)
	if t.DatesRecoveries() {
		t.RecoveredAt = now
	}
	for index := range t.LostPeriods {
		t.LostPeriods[index].End = cmp.Or(t.LostPeriods[index].End, now.Add(lease.Duration))
	}
	t.SignalHistory = t.CopySignalHistory(now) // Settlement needs the last value of each signal too.
	t.advanceTargets(t.command)
	t.Orders.closeOrders(t.command, OrderCancelled, func(*Order) bool { return true })
	t.withdrawAllTrades(now)
	if t.Rebalance.Running {
		t.Rebalance.Running, t.Rebalance.FinishedAt = false, now
	}
}

// DatesRecoveries reports whether the first entry of a recovery epoch sets State.RecoveredAt.
func (s *State) DatesRecoveries() bool { return s.hasVersion6() }

func (t *transaction) applyAdoptions() {
	for _, site := range t.command.AdoptedStops {
		t.adoptStop(site)
	}
	t.adoptOperatorStops()
	heldBases := map[units.SiteIndex]units.WattHours{}
	for _, base := range t.command.HeldBases {
		heldBases[base.Site] = base.Value
	}
	for _, adoption := range t.command.Adoptions {
		t.adoptFloors(adoption.Site, adoption.Value, heldBases[adoption.Site])
	}
}

// adoptFloors adopts the floors that a site enforces at its first renewal in a recovery epoch. A client reserve
// that no saved raise explains is adopted as the regular one, until the end of any raise that the site reports with it.
// Only a base above both heldBase and the saved active one is pending.
func (t *transaction) adoptFloors(index units.SiteIndex, enforced lease.Floors, heldBase units.WattHours) {
	row, site := &t.Ledger.Rows[index], &t.Sites[index]
	saved, regular, savedRaise := *row, t.GetRegularReserve(index), t.describeRaises(index)
	savedRegular := regular
	if t.DiscardsRecoveredSharesInCalls() && t.Calls.GetActive() != nil {
		// A lost entry may have released the share, and the site would charge for it against the call.
		t.Ledger.DiscardSavedShare(index)
	}
	t.Ledger.AdoptFloors(index, enforced, t.Version)
	if !t.RecoversRaises() || saved.AwaitsFloors == row.AwaitsFloors {
		return
	}
	t.Ledger.LimitActiveBase(index, max(saved.ActiveBase, heldBase))
	raise, reported := enforced.Raise, enforced.ClientReserve
	if raise.Until == 0 && site.RecoveredRaise.Until != 0 && t.RecognizesSavedRaises() {
		// An earlier recovery explains the saved reserve.
		raise.Until = site.RecoveredRaise.Until
		if reported != saved.ClientReserve {
			raise.RegularReserve = reported
		}
	}
	raise.RegularReserve = max(raise.RegularReserve, savedRaise.RegularReserve)
	regular = max(regular, min(raise.RegularReserve, row.ClientReserve))
	savedEnd := t.getRaiseEnd(index, regular, reported)
	outlastsSavedRaises := raise.Until > max(savedEnd, t.command.Time)
	isSavedTarget := reported == site.RaiseTarget && (raise.Until <= t.command.Time || raise.Until == savedEnd)
	isSavedStep := t.RecognizesSavedRaises() && raise.Until != 0 && raise.Until == savedEnd &&
		reported <= t.GetHighestClaimedReserve(index)
	if reported != saved.ClientReserve && !isSavedTarget && !isSavedStep || outlastsSavedRaises {
		regular = max(regular, reported)
	}
	site.TemporaryReserve, site.RecoveredRaise = row.ClientReserve-regular, lease.TemporaryRaise{}
	if raise.Until != 0 && raise.RegularReserve < regular {
		site.RecoveredRaise = raise
	}
	if t.MarksAdoptedReserves() && regular > savedRegular && site.RecoveredRaise.Until == 0 {
		site.HasAdoptedReserve = true
	}
	if raise.Until != 0 && raise.Until <= t.command.Time && t.ReleasesRaisesToActiveClaims() {
		t.markEndedRaiseHeld(index)
	}
}

// MarksAdoptedReserves reports whether a recovery sets Site.HasAdoptedReserve.
func (s *State) MarksAdoptedReserves() bool { return s.hasVersion6() }

// getRaiseEnd returns the latest end of the active raises that account for a site's reserve: those that already claim
// more than regular, and the first that is due with such a target, as a slow site starts early. Without any, all count.
func (s *State) getRaiseEnd(index units.SiteIndex, regular, reserve units.WattHours) UnixMilli {
	var latest, latestClaiming UnixMilli
	var first *Raise
	for raise := range s.Raises.ListActive(index) {
		latest = max(latest, raise.Until)
		if s.GetClaimedReserve(raise, index) > regular {
			latestClaiming = max(latestClaiming, raise.Until)
		}
		if raise.GetTarget(s.Ledger.Rows[index].Capacity) >= reserve &&
			(first == nil || raise.ReadyBy < first.ReadyBy) {
			first = raise
		}
	}
	if first != nil {
		latestClaiming = max(latestClaiming, first.Until)
	}
	return cmp.Or(latestClaiming, latest)
}

// describeRaises returns the client reserve that remains after all raises of a site, and the end of the last one.
// Until is zero if the site holds no raised reserve.
func (s *State) describeRaises(index units.SiteIndex) lease.TemporaryRaise {
	site := &s.Sites[index]
	result := cmp.Or(site.RecoveredRaise, lease.TemporaryRaise{RegularReserve: s.GetRegularReserve(index)})
	if site.TemporaryReserve > 0 {
		result.Until = max(result.Until, 1) // Without an active raise, the end has passed.
	}
	if result.Until != 0 {
		result.Until = max(
			result.Until,
			s.getRaiseEnd(index, result.RegularReserve, s.Ledger.Rows[index].ClientReserve),
		)
	}
	return result
}

// updateEnvelopeRaise may run only in an entry that gives the site's envelope a new version. Every envelope states
// its regular reserve, so that a recovery cannot take that for the level of a saved raise.
func (t *transaction) updateEnvelopeRaise(index units.SiteIndex) {
	raise := t.describeRaises(index)
	if raise.Until == 0 && !t.StatesRegularReserves() || !t.RecoversRaises() {
		raise = lease.TemporaryRaise{}
	}
	t.Sites[index].EnvelopeRaise = raise
}

// endRecoveredRaise makes the reserve of Site.RecoveredRaise temporary once it is due. The leader then releases it like
// that of any ended raise (E5).
func (t *transaction) endRecoveredRaise(index units.SiteIndex) {
	site := &t.Sites[index]
	if raise := site.RecoveredRaise; raise.Until != 0 && raise.Until <= t.command.Time {
		site.TemporaryReserve = max(t.Ledger.Rows[index].ClientReserve-raise.RegularReserve, 0)
		site.RecoveredRaise = lease.TemporaryRaise{}
		t.markEndedRaiseHeld(index)
		t.Raises.EndedCount++
	}
}

// RevokeSiteKeys revokes the certificates of siteIDs in a state that no cluster runs yet. It returns the IDs that the
// state lacks, such as those of sites that were added later, and saves them in RevokedSiteIDs.
func (s *State) RevokeSiteKeys(siteIDs []string) (unknownIDs []string) {
	for _, id := range siteIDs {
		if index, exists := s.FindSite(id); exists {
			s.Credentials.Edit(index, len(s.Sites)).Revoke()
		} else {
			unknownIDs = append(unknownIDs, id)
		}
	}
	s.RevokedSiteIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.RevokedSiteIDs, unknownIDs))))
	return unknownIDs
}

// CountAdmittedSites returns the number of sites that are neither retired nor revoked.
func (s *State) CountAdmittedSites() (siteCount int) {
	for index := range units.SiteIndex(len(s.Sites)) {
		if s.Ledger.Rows[index].State != escrow.Retired && !s.Credentials.Get(index).IsRevoked {
			siteCount++
		}
	}
	return siteCount
}

// UsedIdentifiers bounds the identifiers that recovered telemetry refers to. It can be newer than the control state,
// and a site or a trade that took one of them again would show the readings or the settlement of another.
type UsedIdentifiers struct {
	SiteCount, RegionCount, GroupCount int
	LastOrderID                        OrderID
	LastScheduleID                     ScheduleID
	LastAwardID                        AwardID
	LastCallID                         CallID
}

// ReserveIdentifiers keeps the used identifiers from being assigned again. Retired sites take the indexes of lost
// sites and regions.
func (s *State) ReserveIdentifiers(used UsedIdentifiers) {
	s.Orders.LastID = max(s.Orders.LastID, used.LastOrderID)
	s.Schedules.LastID = max(s.Schedules.LastID, used.LastScheduleID)
	s.Awards.LastID = max(s.Awards.LastID, used.LastAwardID)
	s.LastLostCallID = max(s.LastLostCallID, used.LastCallID)
	for len(s.Groups) < used.GroupCount { // No request can name these, because their paths have a space.
		number := scopetree.GroupNumber(len(s.Groups) + 1)
		s.appendGroup(Group{Path: fmt.Sprintf("lost group %d", number), Scope: scopetree.NewGroup(0, number)})
	}
	for range max(used.SiteCount-len(s.Sites), used.RegionCount-len(s.Regions)) {
		id := fmt.Sprintf("%s%v-%d", lostSitePrefix, s.Version, len(s.Sites))
		definition := SiteDefinition{ID: id, Region: id, Capacity: units.KilowattHour, RatedPower: 1}
		if len(s.Regions) >= max(used.RegionCount, 1) {
			definition.Region = s.Regions[0]
		}
		t := transaction{State: s, command: &Command{}}
		if t.addSites([]SiteDefinition{definition}, &Result{}) == nil {
			t.retireSite(definition.ID, nil)
			s.Sites[len(s.Sites)-1].IsLost = true
		}
	}
	s.rebuildGroupIndex()
	s.rebuildLimitIndex(s.Calendar.Time)
}
