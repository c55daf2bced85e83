package round

import (
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Periodic renewals go out in slices, so that an order never waits behind envelopes for the whole fleet.
const (
	renewalSliceInterval = 200 * time.Millisecond
	renewalSliceCount    = 10
	minRenewalSliceSize  = 500
	renewalAge           = lease.RenewalInterval - 2*renewalSliceInterval
	// maxRenewalAge overrides the slice size. A leader that plans late would otherwise starve the last sites.
	maxRenewalAge = lease.RenewalInterval + time.Second
)

// planLeases renews reachable sites (L6), saves their acknowledgements (E1, E2) and expires silent sites (L3).
func (l *leader) planLeases(view *View) *fleet.Command {
	command := newCommand(fleet.KindLease, view)
	renewalBudget := 0
	if view.Now >= l.nextRenewalAt {
		l.nextRenewalAt = view.Now.Add(renewalSliceInterval)
		renewalBudget = max(minRenewalSliceSize, len(view.Records)/renewalSliceCount)
	}
	for site := range units.SiteIndex(len(view.Records)) {
		row, record := &l.State.Ledger.Rows[site], &view.Records[site]
		status, anchorAge := &record.Status, view.Now.Sub(l.anchorAppliedAt[site])
		isSameBoot := status.Anchor.BootID == row.Anchor.BootID
		// A lower anchor in a status that follows the renewal shows that the saved one was false (R5).
		isAnchorRefuted := isSameBoot && status.Anchor.Sequence < row.Anchor.Sequence &&
			record.ContactAt > l.anchorAppliedAt[site] && l.State.HasVersion3()
		hasNewAnchor := !isSameBoot || status.Anchor.Sequence > row.Anchor.Sequence || isAnchorRefuted
		isReturning := !isSameBoot || row.State != escrow.Leased || status.Mode != wire.ModeLeased || anchorAge > 2*lease.RenewalInterval
		isDue := anchorAge >= renewalAge && len(command.Renewals) < renewalBudget || anchorAge >= maxRenewalAge
		isDue = isDue || l.State.Sites[site].Statement != nil && status.Limit != wire.LimitRecharge // It is outdated.
		isIslanded := status.Flags&wire.FlagIslanded != 0 && l.State.HasVersion3()
		needsAcknowledgement := false
		statementCount := len(command.Statements)
		view.saveStatement(site, command)
		switch {
		case row.State == escrow.Retired:
			continue
		case hasNewAnchor && (isReturning || isDue) && l.isResponsive(view, site):
			if isAnchorRefuted {
				command.RefutedAnchors.Add(site, row.Anchor)
			}
			command.Renewals.Add(site, status.Anchor)
			anchorTime := view.Time.Add(record.ConvertSiteInstant(status.SampledAt.Add(-status.AnchorAge)).Sub(view.Now))
			command.AnchorTimes.Add(site, fleet.UnixMilli(anchorTime.UnixMilli()))
			if status.Limit == wire.LimitRecharge && len(command.Statements) == statementCount {
				// The saved setpoint does not show a recharge, and a restart of the center loses the status.
				view.addStatement(site, command)
			}
			if row.AwaitsFloors {
				command.Adoptions.Add(site, l.getEnforcedFloors(row, status))
			}
			// IsChangedBy cannot see that the renewal precedes the acknowledgement. That of an island is saved
			// even if it changes nothing, so that no older one can count the share again (S4).
			needsAcknowledgement = row.State == escrow.Expired || isIslanded
		case row.State == escrow.Leased && anchorAge >= lease.ExpiryWait:
			command.Expiries.Add(site, row.Anchor)
		}
		ack := escrow.Acknowledgement{Version: status.Version, Sequence: status.Sequence, Held: view.getCountableEnergy(site)}
		if status.Flags&wire.FlagChargeInvalid != 0 || status.Faults&wire.FaultTimerUntested != 0 {
			ack.Version = lease.Version{} // Held is unproven, so it may lower the count but confirms no newer floors.
		}
		if l.State.Version.Before(ack.Version) {
			ack.Version = lease.Version{} // A node of an older release passes on versions that were never issued (R5).
		}
		if needsAcknowledgement && isIslanded && ack.Version != (lease.Version{}) {
			command.IslandLosses = append(command.IslandLosses, site)
		}
		if needsAcknowledgement || record.IsReachable(view.Now) && l.State.Ledger.IsChangedBy(site, ack) {
			command.Acknowledgements.Add(site, ack)
		}
	}
	return command
}

// getEnforcedFloors returns the floors that a site's first envelope in a recovery epoch must keep.
// A site that has restarted has forgotten them, so all of its charge is kept until E3 and E5 release it.
func (l *leader) getEnforcedFloors(row *escrow.Row, status *wire.Status) lease.Floors {
	switch accounting := l.State.Ledger.Policy.Accounting; {
	case status.Mode != wire.ModeHold:
		return status.InheritedFloors
	case row.State == escrow.NeverLeased && !l.State.AwaitsCommitment:
		return row.GetFloors(accounting)
	default:
		return row.ComputeFloorsHolding(status.Held, accounting)
	}
}
