package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/platform/largeslice"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// inputUpdate carries what describeInput has found to applyInputUpdate, which changes the state that sites share.
type inputUpdate struct {
	previous  siteInput
	timetable lease.Timetable
	// wakeAt, if not zero, is the time at which the input is outdated.
	wakeAt    units.Instant
	roundTrip time.Duration
	// hasEndedStep is set if a step of the site's plan has ended.
	hasEndedStep, isTimeDependent bool
}

// addInputs gives each new site an empty input in its zone, and marks it as changed.
func (l *leader) addInputs(siteCount int) {
	state, knownCount := &l.dispatch, len(l.dispatch.inputs)
	state.inputs = largeslice.Grow(state.inputs, siteCount-knownCount)[:siteCount]
	l.runParts(siteCount-knownCount, func(first, end int) {
		for index := knownCount + first; index < knownCount+end; index++ {
			zone := state.findZone(l.State.GetSiteScope(units.SiteIndex(index)))
			state.inputs[index] = siteInput{Site: dispatch.Site{Region: zone.scope}, zone: zone}
		}
	})
	for site := units.SiteIndex(knownCount); int(site) < siteCount; site++ {
		zone := state.inputs[site].zone
		region := &state.regions[scopetree.GetRegion(zone.scope)]
		region.sites, zone.sites = append(region.sites, site), append(zone.sites, site)
	}
	state.changed.addRange(knownCount, siteCount)
}

// updateChangedInputs describes the changed sites in parallel, in batches that stay in the processors' caches.
func (l *leader) updateChangedInputs(view *View) {
	state := &l.dispatch
	for sites := range slices.Chunk(state.listMembers(state.changed), maxWorkerCount*l.getPartSize()) {
		state.updates = slices.Grow(state.updates[:0], len(sites))[:len(sites)]
		l.runParts(len(sites), func(position, end int) {
			for index := range l.prefetchSites(view, slices.Values(sites[position:end])) {
				l.describeInput(view, index, &state.updates[position])
				position++
			}
		})
		for position, index := range sites {
			l.applyInputUpdate(view, index, &state.updates[position])
		}
	}
}

// describeInput replaces the input of a site, except for its timetable. It runs concurrently for different sites, so
// neither it nor its callees may write anything else than update and that site's own elements.
func (l *leader) describeInput(view *View, index units.SiteIndex, update *inputUpdate) {
	state, row, record := &l.dispatch, &l.State.Ledger.Rows[index], &view.Records[index]
	input, previous := &state.inputs[index], &update.previous
	*update = inputUpdate{previous: *input}
	isPrompt := l.Contacts.IsResponsive(index, view.Now)
	*input = siteInput{
		Site: dispatch.Site{Region: previous.Region}, zone: previous.zone, timetable: previous.timetable,
		fixedFrom: lease.Never, ratedPower: l.State.Sites[index].RatedPower,
		isResponsive: row.State == escrow.Leased && record.Status.Mode == wire.ModeLeased &&
			(isPrompt || view.Watermarks.IsReportingInCongestion(record, view.Now)) &&
			!state.regions[row.Region].contact.isCut,
	}
	if input.isResponsive {
		l.describeSite(view, index, update)
		input.hasLapsed = input.hasLapsed || l.needsEnvelopeAfterEvidence(view, index)
		update.timetable, update.roundTrip = l.restrictSetpoints(index, !previous.isResponsive), record.GetRoundTrip()
	} else {
		update.timetable, update.wakeAt = l.countStatement(view, index, input)
		input.SilentHeadroom = l.computeSilentHeadroom(view, index, input.power)
	}
	update.isTimeDependent = !input.isResponsive || !isPrompt || input.forcedPower != 0 ||
		isContactEnding(record, view.Now)
}

// applyInputUpdate completes the input of a site, and updates the sums, sets, timers and ramps.
func (l *leader) applyInputUpdate(view *View, index units.SiteIndex, update *inputUpdate) {
	state := &l.dispatch
	input, previous, timetable := &state.inputs[index], &update.previous, update.timetable
	input.zone.add(previous, -1)
	if update.wakeAt != 0 {
		state.timers.start(index, update.wakeAt)
	}
	l.sitePlans.needsSplit = l.sitePlans.needsSplit || update.hasEndedStep
	if input.isResponsive {
		sweep := &state.sweep
		sweep.minRoundTrip = min(sweep.minRoundTrip, update.roundTrip)
		sweep.sweepRoundTrip = min(sweep.sweepRoundTrip, update.roundTrip)
		input.isSlow = update.roundTrip > 2*sweep.minRoundTrip+slowRoundTripMargin
		if fixed := l.fixPower(view, index, previous.fixedFrom); input.fixedFrom <= state.getNow() {
			timetable = fixed
		} else if input.fixedFrom != lease.Never {
			timetable.ReplaceFrom(input.fixedFrom, &fixed)
		}
	} else {
		delete(state.ramps, index)
		if previous.isResponsive {
			l.recordLostEnvelope(view, index)
		}
	}
	state.setTimetable(index, timetable)
	if !previous.isResponsive {
		state.recordOutdatedSteps(&previous.timetable, &input.timetable)
	} else if previous.fixedFrom != input.fixedFrom && previous.fixedFrom != lease.Never && !previous.isRamping {
		state.outdatedSteps = append(state.outdatedSteps, previous.fixedFrom)
	}
	state.sweep.timeDependent.setMember(index, update.isTimeDependent)
	input.reach = input.getReach()
	if len(l.awards.meters) > 0 {
		state.backdatePower(view, index, previous)
	}
	input.zone.add(input, 1)
	state.unsaved.add(index)
	state.idle.update(index, input)
}
