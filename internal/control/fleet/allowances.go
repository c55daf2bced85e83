package fleet

import (
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// AllowanceRound holds the leader's changes of allowances (G2). It needs State.AcceptsLimits.
type AllowanceRound struct {
	// Confirmations name the index of the allowance.Row.Version that each site keeps.
	Confirmations SiteValues[int64]
	// Losses lists the sites that keep no allowance, and so count at their rated power.
	Losses []units.SiteIndex
	// Grants are saved as far as the limits permit.
	Grants SiteValues[allowance.Grant]
	// TestBlocks holds 1 to set allowance.Row.IsTestBlocked, and 0 to clear it. It needs State.SavesBlockedTests.
	TestBlocks SiteValues[int64]
}

// CountItems returns the length of all lists.
func (r *AllowanceRound) CountItems() int {
	return len(r.Confirmations) + len(r.Losses) + len(r.Grants) + len(r.TestBlocks)
}

func codeAllowanceRound(coder *codec.Codec, round *AllowanceRound) {
	codeSiteInts(coder, 1, &round.Confirmations)
	codec.PackedList(coder, 2, &round.Losses, MaxSiteCount, codeSiteIndex)
	codeSiteStructs(coder, 3, &round.Grants, func(coder *codec.Codec, grant *allowance.Grant) {
		codec.Int(coder, 1, &grant.Leased[allowance.Discharge])
		codec.Int(coder, 2, &grant.Leased[allowance.Charge])
		codec.Int(coder, 3, &grant.Fallback[allowance.Discharge])
		codec.Int(coder, 4, &grant.Fallback[allowance.Charge])
		codec.Int(coder, 5, &grant.Until)
	})
	codeSiteInts(coder, 4, &round.TestBlocks)
}

// addAllowance adds the allowance of a site, if it has one, to its envelope.
func (s *State) addAllowance(index units.SiteIndex, envelope *lease.Envelope) {
	row := s.Limits.FindRow(index)
	if row == nil {
		return
	}
	envelope.Allowance = row.GetEnvelopeAllowance(s.Sites[index].AnchorTime)
	if envelope.GetStopKind() == lease.StopNone {
		envelope.Power = lease.RestrictRange(envelope.Power, envelope.Allowance.Leased)
		envelope.FallbackPower = lease.RestrictRange(envelope.FallbackPower, envelope.Allowance.Fallback)
	}
}

func (t *transaction) issueAllowance(site units.SiteIndex) {
	if t.Ledger.Rows[site].State != escrow.Retired {
		t.issueEnvelope(site)
	}
}

// applyAllowances follows the entry's leases and requests, and then applies its AllowanceRound.
func (t *transaction) applyAllowances() {
	book, round, now := &t.Limits, &t.command.Allowances, t.command.Time
	t.updateImportBound()
	if len(book.Limits)+len(book.Rows) == 0 {
		return
	}
	for _, expiry := range t.command.Expiries {
		if row := book.FindRow(expiry.Site); row != nil && t.Ledger.Rows[expiry.Site].State == escrow.Expired {
			row.Expire()
		}
	}
	for _, site := range round.Losses {
		if row := book.FindRow(site); row != nil {
			row.SetLost(now)
		}
	}
	for _, item := range round.Confirmations {
		if row := book.FindRow(item.Site); row != nil && row.Version.Index == uint64(item.Value) {
			t.changesLimitedSites = t.changesLimitedSites || len(row.Departures) > 0
			row.Confirm()
			t.Sites[item.Site].FormerPaths = nil
		}
	}
	t.followLimitedSites()
	t.applyTestBlocks()
	if len(round.Grants) == 0 {
		return
	}
	counter := book.NewCounter(now)
	for _, item := range round.Grants {
		position, exists := book.FindPosition(item.Site)
		if exists && t.Ledger.Rows[item.Site].State != escrow.Retired &&
			counter.Grant(position, item.Value, t.Version) {
			t.issueEnvelope(item.Site)
		}
	}
}

// followMovedSites follows the moves between groups that come after applyAllowances.
func (t *transaction) followMovedSites() {
	if len(t.effect.Moved) > 0 && len(t.Limits.Limits)+len(t.Limits.Rows) > 0 {
		t.followLimitedSites()
	}
}

// followLimitedSites updates the rows and the deliverable reserve after a change of the limits' sites, and the latter
// also as time passes.
func (t *transaction) followLimitedSites() {
	book, now := &t.Limits, t.command.Time
	hasOperation := func(operations ...Operation) bool {
		return slices.ContainsFunc(t.effect.Results, func(result *Result) bool {
			return result.Version == t.Version && result.Refusal == nil && slices.Contains(operations, result.Operation)
		})
	}
	if t.changesLimitedSites || len(t.effect.Moved) > 0 ||
		hasOperation(OperationAddSites, OperationEditSite, OperationRetireSite) {
		for _, site := range t.rebuildLimitIndex(now) {
			t.Ledger.SetMaxDeliverable(site, false, 0)
			t.issueAllowance(site)
		}
		for position := range book.Rows {
			if site := book.Rows[position].Site; t.Ledger.Rows[site].State == escrow.Retired { // It never expires.
				book.Rows[position].LimitLease(t.Sites[site].AnchorTime.Add(lease.Duration))
			}
		}
		book.Revision++
	} else if now < book.ReviewAt &&
		!hasOperation(OperationSetSettings) {
		return
	}
	t.reviewDeliverableReserves()
}
