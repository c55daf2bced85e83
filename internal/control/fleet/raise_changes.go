package fleet

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// Operations of temporary raises. OperationCompleteRaise has no request.
const (
	OperationStartRaise    Operation = "start_reserve_raise"
	OperationEndRaise      Operation = "end_reserve_raise"
	OperationCompleteRaise Operation = "complete_reserve_raise"
)

const (
	maxOpenRaiseCount = 32
	maxRaiseDuration  = 30 * 24 * time.Hour
)

// startRaise changes no floor, so it needs no evidence. The leader's rounds then raise the floors.
func (t *transaction) startRaise(change *Change, result *Result) *Refusal {
	request, now := change.StartRaise, t.command.Time
	switch {
	case request.Until <= max(request.ReadyBy, now) || request.Until > now.Add(maxRaiseDuration):
		return newRefusal(RefusedInvalid, "until is %s, expected a time after ready_by and within the next %.0f days",
			request.Until.Time().Format(time.RFC3339), maxRaiseDuration.Hours()/24)
	case len(t.Raises.Open) >= maxOpenRaiseCount:
		return newRefusal(RefusedConflict, "the limit of %d open raises is reached", maxOpenRaiseCount)
	}
	sites, refusal := t.selectRaiseSites(request)
	if refusal != nil {
		return refusal
	}
	raise := Raise{
		ID: t.Raises.LastID + 1, Actor: change.Actor, Region: request.Region, Reserve: request.Reserve,
		ReadyBy: max(request.ReadyBy, now), Until: request.Until, Sites: sites,
	}
	if refusal := t.checkRaiseCapacity(&raise); refusal != nil {
		return refusal
	}
	unreleased := slices.DeleteFunc(slices.Clone(sites), func(site units.SiteIndex) bool {
		return t.GetExcessReserve(site) == 0 || !t.ReleasesRaisesToActiveClaims()
	})
	t.Raises.Open = append(t.Raises.Open, raise)
	t.Raises.LastID, result.Raise = raise.ID, raise.ID
	t.updateRaiseTargets(sites)
	for _, site := range unreleased {
		t.markEndedRaiseHeld(site)
	}
	return nil
}

func (t *transaction) selectRaiseSites(request *RaiseRequest) ([]units.SiteIndex, *Refusal) {
	sites, refusal := t.selectSites(request.Sites, request.Region)
	if len(request.Sites) == 0 && request.Region == "" {
		for site := range units.SiteIndex(len(t.Sites)) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites), refusal
}

// checkRaiseCapacity refuses a raise that, with the active ones, leaves the commitment too little capacity (E7).
func (t *transaction) checkRaiseCapacity(raise *Raise) *Refusal {
	ledger := t.Ledger.Clone()
	ledger.Policy.Commitment = 0 // The check of the sum below then states the whole shortfall.
	var installedLoss units.WattHours
	for site := range units.SiteIndex(len(t.Sites)) {
		row, target := &ledger.Rows[site], t.getHighestTarget(raise, site)
		installedLoss += t.computeInstalledLoss(site, target)
		if target > row.ClientReserve && row.State != escrow.Retired {
			_ = ledger.SetBase(site, row.MakerMinimum, target, t.Version) // A target is within the usable capacity.
		}
	}
	if refusal := t.checkInstalledLoss(installedLoss, t.equipment.SumMissingReserve()); refusal != nil {
		return refusal
	}
	return convertLedgerError(escrow.ValidateTarget(t.Ledger.Policy.Commitment, ledger.ShareCapacity))
}

func (t *transaction) endRaise(id RaiseID, result *Result) *Refusal {
	raise := t.Raises.Find(id)
	if raise == nil {
		return newRefusal(RefusedNotFound, "raise %d does not exist or is complete", id)
	}
	t.markRaiseEnded(raise)
	result.Raise = id
	return nil
}

// Find returns the open raise with the given ID, or nil.
func (b *RaiseBook) Find(id RaiseID) *Raise {
	if index := slices.IndexFunc(b.Open, func(raise Raise) bool { return raise.ID == id }); index >= 0 {
		return &b.Open[index]
	}
	return nil
}
