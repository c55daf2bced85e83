package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// allocationStartDelay lets the sites of a failed leader reconnect before a new leader places shares.
	allocationStartDelay = 1500 * time.Millisecond
	// reconnectTimeout bounds a new leader's wait for silent sites before it saves goals, which leave such sites
	// unchanged. Some sites are always silent, so the longer wait applies only while the fleet is split.
	reconnectTimeout      = 3 * time.Second
	splitReconnectTimeout = 10 * time.Second
	allocationInterval    = 200 * time.Millisecond
	// isolatedCheckInterval is the time without a contact check after which the allocator's next one is worth a probe.
	// That releases the surplus after a cut at once, and leaves continual lowerings to the periodic reports.
	isolatedCheckInterval = 30 * time.Second
)

type allocationState struct {
	nextAt, electedAt units.Instant
	// pause is the time after the newest round before which no other starts.
	pause time.Duration
	// check is the contact check for the next lowerings. Its firstToken is 0 if none was started.
	check contactCheck
	// checkedAt is the start of the allocator's newest check.
	checkedAt units.Instant
	// blockedAt holds the time since which a site's share has kept it from a pending base.
	blockedAt map[units.SiteIndex]units.Instant
	sites     []allocator.Site
	charging  chargingState
	call      callState
	// sitesWithKeptFloors is the newest result of listSitesWithKeptFloors.
	sitesWithKeptFloors []units.SiteIndex
}

// planAllocation takes one step of "raise, confirm, lower" (E3).
func (l *leader) planAllocation(view *View) *fleet.Command {
	command, state, rebalance := newCommand(fleet.KindAllocation, view), &l.allocation, &l.State.Rebalance
	call, hasCallChanged := l.State.Calls.GetActive(), l.updateCallState()
	isRebalancing := call == nil && rebalance.Running && (rebalance.HasGoals || !l.awaitsReconnects(view))
	needsGoals := isRebalancing && !rebalance.HasGoals
	if view.Now < state.nextAt && !needsGoals && !hasCallChanged {
		return command
	}
	state.nextAt = view.Now.Add(allocationInterval)
	state.sitesWithKeptFloors = l.listSitesWithKeptFloors(view)
	requirement := view.getRequirement()
	// During a call, as in a split, the allocator lowers nothing: only the called energy is released (D5).
	requirement.IsSplit = call != nil || view.FindSplit() != ""
	sites := l.describeShares(view, requirement.IsSplit)
	l.planCharging(view, sites, requirement)
	if !requirement.IsSplit { // No site charges for a raise that may yet be refused.
		l.displaceWaitingShares(sites)
	}
	l.markOverdueExcess(view, sites, requirement.IsSplit)
	view.reviseRefills(command)
	if isRebalancing {
		command.RebalanceIndex = rebalance.Version.Index
	}
	if needsGoals {
		command.Goals = allocator.ComputeGoals(sites, requirement)
		for index, goal := range command.Goals {
			sites[index].Goal = goal
			command.Goals[index] = view.convertToShare(units.SiteIndex(index), goal)
			// Some site is always silent, so a rebalance would never end if its resumption listed further ones.
			isSilent := l.State.Ledger.Rows[index].State == escrow.Leased && !view.Records[index].IsReachable(view.Now)
			if isSilent && (!rebalance.IsResumed || l.State.Sites[index].ResumesRebalance) &&
				l.State.SavesSilentSites() {
				command.SilentSites = append(command.SilentSites, units.SiteIndex(index))
			}
		}
	}
	for _, raise := range l.planIncreases(view, sites, requirement, isRebalancing) {
		command.Shares.Add(raise.Site, view.convertToShare(raise.Site, raise.Share))
		sites[raise.Site].Granted, sites[raise.Site].State = raise.Share, allocator.Frozen
	}
	switch {
	case call != nil:
		l.planCall(view, command)
	case needsGoals:
		state.check = l.startUrgentCheck(view.Now) // The rebalance has requested its lowerings.
	case len(allocator.PlanLowerings(sites, requirement, isRebalancing)) > 0,
		l.State.HasPendingRecount() && !isRebalancing, len(state.sitesWithKeptFloors) > 0:
		l.planLowerings(view, requirement, isRebalancing, command)
	default:
		state.check = contactCheck{}
		command.FinishesRebalance = isRebalancing && len(command.Shares) == 0 && l.knowsClaimedCharge(view) &&
			!slices.ContainsFunc(sites, func(site allocator.Site) bool {
				return site.State == allocator.Active && site.CanIncrease &&
					site.Confirmed < min(site.Granted, site.Present) // Charging may take hours (E7).
			})
	}
	return command
}

// awaitsReconnects reports whether this leader is new and a counted site is silent, or a resumed rebalance waits for
// the end of a split.
func (l *leader) awaitsReconnects(view *View) bool {
	if l.State.Rebalance.IsResumed && view.FindSplit() != "" {
		return true
	}
	for index := range view.Records {
		if l.State.Ledger.Rows[index].Counted && !view.Records[index].IsReachable(view.Now) {
			elapsed := view.Now.Sub(l.allocation.electedAt)
			return elapsed < reconnectTimeout || elapsed < splitReconnectTimeout && view.FindSplit() != ""
		}
	}
	return false
}

// planLowerings adds the lowerings that the allocator's contact check permits, or starts that check (E5).
func (l *leader) planLowerings(
	view *View,
	requirement allocator.Requirement,
	isRebalancing bool,
	command *fleet.Command,
) {
	state := &l.allocation
	switch {
	case l.State.AwaitsCommitment || requirement.IsSplit:
		state.check = contactCheck{}
	case (len(l.waitingIncreases) > 0 || len(state.sitesWithKeptFloors) > 0) &&
		(view.Now > state.check.deadline || state.check.probedAt == 0 && l.canProbeOften()),
		view.Now > state.check.deadline && (isRebalancing || view.Now.Sub(state.checkedAt) > isolatedCheckInterval):
		state.check, state.checkedAt = l.startUrgentCheck(view.Now), view.Now
	case view.Now > state.check.deadline:
		state.check, state.checkedAt = l.checks.startCheck(view.Now), view.Now
	case state.check.probedAt == 0 && view.Now.Sub(state.check.startedAt) < reportCycle:
		// The sites that have yet to report would need another check.
	case l.checks.findSplit(state.check, view) == "":
		for index := range state.sites {
			site := &state.sites[index]
			if site.State == allocator.Active && !l.checks.hasAnswered(state.check, &view.Records[index], view.Now) {
				site.State = allocator.Frozen
			}
		}
		for _, lowering := range allocator.PlanLowerings(state.sites, requirement, isRebalancing) {
			command.Shares.Add(lowering.Site, view.convertToShare(lowering.Site, lowering.Share))
		}
		command.EvidenceTerm, state.check = l.term, contactCheck{}
	}
}
