package round

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/offline"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// offlineVisitCount bounds the slots of sites that one round visits, so that no order waits for a pass.
	offlineVisitCount = 8192
	// A pass over the sites follows the previous one after offlinePassInterval, or after offlineRetryInterval if that
	// has changed a part or the trades have changed. offlinePausePerSite replaces both in a large fleet.
	offlinePassInterval  = time.Second
	offlineRetryInterval = 100 * time.Millisecond
	offlinePausePerSite  = 20 * time.Microsecond
	// offlineMoveInterval is the least time between two moves of the parts that sites cannot deliver.
	offlineMoveInterval = 10 * time.Second
)

// offlineState is the leader's memory of the division of the offline trades (F1).
type offlineState struct {
	// division is nil between two passes. nextSite is the first site that its survey, or else its assignment, has yet
	// to visit.
	division            *offline.Division
	nextSite, siteCount int
	isSurveyed          bool
	// profile and revision are those of the newest pass.
	profile  offline.Profile
	revision offlineRevision
	// movesParts is set if that pass gives every site its proportion, and hasChanged once it has changed a part.
	movesParts, hasChanged bool
	finishedAt, nextMoveAt units.Instant
}

// offlineRevision changes with each request that can change a profile, or what a site can deliver of it.
type offlineRevision struct{ supply, requestCount uint64 }

// planOfflineParts continues the pass that divides the offline trades. command must be that of a lease round, so that no
// renewal can cross a release.
func (l *leader) planOfflineParts(view *View, command *fleet.Command) {
	state := &l.offline
	if l.State.Offline.SiteCount == 0 && !l.State.HasOfflineTrades() {
		state.division, state.profile = nil, offline.Profile{}
		return
	}
	if !l.continueOfflinePass(view, command.Time) {
		return
	}
	for budget := offlineVisitCount / (len(state.profile.Slots) + 1); budget > 0 && state.division != nil; budget-- {
		switch index := units.SiteIndex(state.nextSite); {
		case state.nextSite < state.siteCount && !state.isSurveyed:
			state.division.AddSite(view.describeOfflineSite(index))
			state.nextSite++
		case state.nextSite < state.siteCount:
			l.planOfflinePart(view, index, command)
			state.nextSite++
		case !state.isSurveyed:
			hasUndeliverableParts := state.division.FinishSurvey(l.State.GetEnergyReservedForCalls(command.Time))
			state.movesParts = state.movesParts || hasUndeliverableParts && view.Now >= state.nextMoveAt
			state.nextSite, state.isSurveyed = 0, true
		default:
			if state.movesParts {
				state.nextMoveAt = view.Now.Add(l.scaleBySiteCount(offlineMoveInterval, 10*offlinePausePerSite))
			}
			state.division, state.finishedAt, state.movesParts = nil, view.Now, false
		}
	}
	state.hasChanged = state.hasChanged || len(command.OfflineParts)+len(command.OfflineReleases) > 0
}

// continueOfflinePass starts a pass if one is due, or anew if its profile has changed. It reports whether one runs.
func (l *leader) continueOfflinePass(view *View, now fleet.UnixMilli) bool {
	state := &l.offline
	revision := offlineRevision{l.supplyRevision, l.requestCount}
	if state.division != nil && revision == state.revision {
		return true
	}
	if state.division == nil && revision == state.revision && view.Now < l.getNextOfflinePass() {
		return false
	}
	if revision.supply != state.revision.supply {
		state.nextMoveAt = 0
	}
	profile := offline.NewProfile(l.State.GetOfflinePosition(now).Withhold(l.getWithholdings()))
	isContinued := state.profile.IsContinuedBy(&profile)
	state.revision = revision
	if isContinued && (state.division != nil || view.Now < l.getNextOfflinePass()) {
		return state.division != nil
	}
	state.division, state.profile = offline.NewDivision(profile, len(l.State.Regions)), profile
	state.nextSite, state.siteCount, state.isSurveyed = 0, len(l.State.Sites), false
	state.movesParts, state.hasChanged = state.movesParts || !isContinued, false
	return true
}

// getNextOfflinePass returns the time at which a pass follows the finished one, if no trade changes.
func (l *leader) getNextOfflinePass() units.Instant {
	interval := offlinePassInterval
	if l.offline.hasChanged {
		interval = offlineRetryInterval
	}
	return l.offline.finishedAt.Add(l.scaleBySiteCount(interval, offlinePausePerSite))
}

// getOfflineWakeAt returns the time at which planOfflineParts has work, or a time in the past if it has none.
func (l *leader) getOfflineWakeAt() units.Instant {
	if l.offline.division != nil {
		return l.nextScanAt
	}
	return l.getNextOfflinePass()
}

// planOfflinePart adds what is due for the part of one site to command.
func (l *leader) planOfflinePart(view *View, index units.SiteIndex, command *fleet.Command) {
	part, site := l.State.Offline.FindPart(index), view.describeOfflineSite(index)
	switch {
	case site.IsSilent && part != nil && view.getLatestOfflineEnd(index) == 0:
		command.OfflineReleases = append(command.OfflineReleases, index)
		return
	case site.IsSilent, part != nil && view.Records[index].Status.Version.Before(part.Version):
		return
	case part != nil && part.Version.Epoch != l.State.Version.Epoch:
		if view.Records[index].Status.Version.Epoch == l.State.Version.Epoch {
			command.OfflineReleases = append(command.OfflineReleases, index)
		}
		return
	}
	if next, isChanged := l.offline.division.AssignPart(site, l.offline.movesParts); isChanged {
		command.OfflineParts.Add(index, next)
	} else if part != nil && part.Previous.IsSet() {
		command.OfflineConfirmations = append(command.OfflineConfirmations, index)
	}
}

// getStatementHorizon returns the time ahead for which dispatch needs the statement of a site. That of a site
// with an offline part lasts for hours, and every sweep would read all of it.
func (v *View) getStatementHorizon(index units.SiteIndex) time.Duration {
	if v.State.Offline.FindPart(index) != nil {
		return countedHorizon
	}
	return lease.Never / 2
}
