package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// callCheckInterval is the period at which the leader looks at the contact check that a call waits for.
	callCheckInterval = 10 * time.Millisecond
	// splitAnswerTime is the time for which a call in a split, or beside a sale, gathers answers, so that the first sites
	// to answer do not give all of its energy.
	splitAnswerTime = 300 * time.Millisecond
	// suspensionTime is the time from the decision to suspend trades until their power has ended.
	suspensionTime = time.Second
	// callSplitDivisor is the ratio of a call's remaining time to the period at which its power is divided anew.
	callSplitDivisor = 10
)

// callState is the leader's memory of the active standby call (D5).
type callState struct {
	// id is that of the newest call that was active in the newest allocation round, or 0.
	id          fleet.CallID
	nextSplitAt units.Instant
	// sustainedPowers holds, by site, the power at which its free energy lasts until the end of the call.
	sustainedPowers []units.Watts
	// releasedPowers holds, by site, the discharge that it can start after a release that is in flight, or zero.
	releasedPowers []units.Watts
	// suspendedRegions lists the regions and groups whose own discharge the calls have suspended.
	suspendedRegions []int
}

func (l *leader) getActiveCallID() fleet.CallID {
	if call := l.State.Calls.GetActive(); call != nil {
		return call.ID
	}
	return 0
}

// updateCallState reports whether a call has started or ended since the newest allocation round.
func (l *leader) updateCallState() bool {
	id := l.getActiveCallID()
	if id == l.allocation.call.id {
		return false
	}
	// Evidence must be newer than the request (E5).
	l.allocation.call, l.allocation.check = callState{id: id}, contactCheck{}
	return true
}

// planCall releases shares for the active calls, and decides whether orders can run beside them.
func (l *leader) planCall(view *View, command *fleet.Command) {
	supply, state := view.computeCallSupply(l.State.Calls.ListActive(), false), &l.allocation
	supply.subtractIncreases(command.Shares)
	call := supply.call
	round := fleet.CallRound{ID: call.ID, SuspendsOrders: call.SuspendsOrders}
	if len(command.Shares) == 0 { // A command names a site only once.
		check := state.check
		round.Spends = l.planRelease(view, supply, command)
		round.IsInSplit = round.Spends && l.checks.findSplit(check, view) != ""
		// A deficit that arises after the planning hides a part of what the lowerings give up (P2).
		round.SpendsOnlyRelease = round.Spends && !call.HasSpent && l.State.SpendsOnlyReleaseInDeficit() &&
			l.State.Ledger.GetDeficit() > 0
		if round.Spends {
			for _, joined := range supply.joined {
				round.JoinedIDs = append(round.JoinedIDs, joined.ID)
			}
		}
	}
	if awaitsFirstRelease := !call.HasSpent && state.check.firstToken != 0; !awaitsFirstRelease {
		checkInterval := max(allocationInterval, 2*state.pause) // A round takes less than its pause.
		tradable := supply.excludeDeferredModes().excludeForcedFloors()
		round.SuspendsOrders = !tradable.canServeOrders(checkInterval+suspensionTime) ||
			tradable.sumReadyPower() < min(supply.power, supply.sumReadyPower())
	}
	if command.EvidenceTerm != 0 || round.SuspendsOrders != call.SuspendsOrders {
		command.Call = round
	}
	state.call.sustainedPowers, state.call.suspendedRegions = supply.listSustainedPowers(), nil
	state.call.releasedPowers = supply.listReleasedPowers(state.call.releasedPowers)
	for _, claim := range l.State.ListActiveClaims(supply.now) {
		if round.SuspendsOrders && claim.Power >= 0 && claim.Scope != dispatch.FleetRegion {
			state.call.suspendedRegions = append(state.call.suspendedRegions, claim.Scope)
		}
	}
	if round.Spends {
		state.call.nextSplitAt = view.Now.Add(allocationInterval) // By then most sites have their new floors.
	} else if view.Now >= state.call.nextSplitAt {
		state.call.nextSplitAt = view.Now.Add(max(supply.getMeanTime()/callSplitDivisor, time.Second))
		l.sitePlans.needsSplit = true
	}
}

// planRelease adds the lowerings for the call to command, or works on their contact check (E5).
// It reports whether the check has passed for a release.
func (l *leader) planRelease(view *View, supply *callSupply, command *fleet.Command) bool {
	state, allowsSplit := &l.allocation, l.State.Standby.AllowsCallInSplit
	isSplit := view.FindSplit() != ""
	// The setting lets a call spend shares in a split, and a grant that the site does not hold is none to spend (P4).
	supply.withdrawsGrants = (supply.call.HasSpent || l.State.Ledger.GetDeficit() > 0) && !isSplit
	needsRelease := supply.needsRelease()
	switch age := state.check.getProbeAge(view.Now); {
	case !needsRelease && len(state.sitesWithKeptFloors) == 0 || l.State.AwaitsCommitment || !allowsSplit && isSplit:
		state.check = contactCheck{}
		return false
	case view.Now > state.check.deadline:
		state.check, l.checks.isProbeRequested = l.checks.startCheck(view.Now), true
	case age < splitAnswerTime && l.awaitsAnswersForSales(view, supply):
	case allowsSplit && age >= splitAnswerTime || l.checks.findSplit(state.check, view) == "":
		if !needsRelease { // An earlier release is saved, and its sites wait for this evidence.
			command.EvidenceTerm, state.check = l.term, contactCheck{}
			break
		}
		for index := range supply.sites {
			if !l.checks.hasAnswered(state.check, &view.Records[index], view.Now) {
				supply.sites[index].releasable, supply.sites[index].chargesForGrant = 0, false
			}
		}
		supply.withdrawsGrants = supply.withdrawsGrants && l.checks.findSplit(state.check, view) == ""
		command.Shares = supply.releaseShares()
		command.Deferrals = slices.DeleteFunc(supply.deferrals, func(site units.SiteIndex) bool {
			return !l.checks.hasAnswered(state.check, &view.Records[site], view.Now)
		})
		if len(command.Shares)+len(command.Deferrals) > 0 || !supply.call.HasSpent {
			command.EvidenceTerm, state.check = l.term, contactCheck{}
			return true
		}
	}
	state.nextAt = view.Now.Add(callCheckInterval)
	return false
}

// awaitsAnswersForSales reports whether the first release would leave out a site that has yet to answer, while a schedule
// or an award is open. Their admission counts on the power of every site with a share, and later releases only replace
// energy that the calls themselves lack.
func (l *leader) awaitsAnswersForSales(view *View, supply *callSupply) bool {
	if supply.call.HasSpent || len(l.State.Schedules.Open)+len(l.State.Awards.Open) == 0 {
		return false
	}
	for index := range supply.sites {
		if site := &supply.sites[index]; supply.getUsefulRelease(site) > 0 &&
			!l.checks.hasAnswered(l.allocation.check, &view.Records[index], view.Now) {
			return true
		}
	}
	return false
}

// addReleasedPower extends the available range of a site at its floor by a release that is in flight. Otherwise the
// first sites to acknowledge theirs would get all of a call's power, and run empty early.
func (l *leader) addReleasedPower(view *View, index units.SiteIndex, available lease.PowerRange) lease.PowerRange {
	status, row, powers := &view.Records[index].Status, &l.State.Ledger.Rows[index], l.allocation.call.releasedPowers
	if int(index) >= len(powers) || !status.Version.Before(row.FloorsVersion) || isHeldAtZero(status) {
		return available
	}
	free := max(status.Charge-status.RestLevel-row.Capacity/restMarginDivisor, 0)
	if hasOtherLimit := available.Max < free.Over(commandHorizon); !hasOtherLimit {
		available.Max = max(available.Max, powers[index])
	}
	return available
}

// distributeCall makes dispatch take a call from each site in proportion to its free energy, so that none runs out
// early. Until a leader's first allocation round, each site can keep its setpoint.
func (l *leader) distributeCall(index units.SiteIndex, site *dispatch.Site) {
	power := max(site.Sustained.Max, l.State.Sites[index].GetSetpoint(l.dispatch.intervals[0].Start), 0)
	if powers := l.allocation.call.sustainedPowers; int(index) < len(powers) {
		power = powers[index]
	}
	site.Sustained = lease.PowerRange{Min: site.Available.Clamp(0), Max: site.Available.Clamp(power)}
}

// suspendCharging keeps a region whose discharge is suspended from charging instead, for example to offset a silent
// site. That ends with the calls, so it depends on the start of the interval.
func (l *leader) suspendCharging(index units.SiteIndex, start fleet.UnixMilli, site *dispatch.Site) {
	hasSite := func(scope int) bool { return scopetree.Contains(scope, l.State.GetSiteScope(index)) }
	if !slices.ContainsFunc(l.allocation.call.suspendedRegions, hasSite) ||
		!slices.ContainsFunc(l.State.Calls.ListActive(), func(call fleet.Call) bool { return start < call.End }) {
		return
	}
	site.Available.Min = site.Available.Clamp(0)
	if site.Offer != nil {
		site.Offer = new(*site.Offer) // The site's input shares it.
		// A discharge that holds a demand limit still yields to the call (D1).
		site.Offer.PeakHeadroom = min(site.Offer.PeakHeadroom, max(site.Available.Min, 0))
	}
}
