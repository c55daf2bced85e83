package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// appliedRound is a command with setpoints. Each node sends their envelopes as it applies the command.
type appliedRound struct {
	version   lease.Version
	appliedAt units.Instant
	command   *fleet.Command
}

// recentRounds holds the rounds of the time in which a silent site is detected, oldest first. Every replica keeps them,
// because a cut may coincide with an election.
type recentRounds []appliedRound

func (r *recentRounds) add(round appliedRound) {
	*r = slices.DeleteFunc(*r, func(previous appliedRound) bool {
		return round.appliedAt.Sub(previous.appliedAt) > statementSaveDelay
	})
	*r = append(*r, round)
}

// searchSite returns the position of site in values, which ascend by site, or else that of the next site.
func searchSite[T any](values fleet.SiteValues[T], site units.SiteIndex) (position int, exists bool) {
	return slices.BinarySearchFunc(values, site, func(item fleet.SiteValue[T], site units.SiteIndex) int {
		return cmp.Compare(item.Site, site)
	})
}

// findSiteValue returns the value of site in values, which ascend by site.
func findSiteValue[T any](values fleet.SiteValues[T], site units.SiteIndex) (value T, exists bool) {
	position, exists := searchSite(values, site)
	if exists {
		value = values[position].Value
	}
	return value, exists
}

// findSetpoints returns the timetable that the round has saved for a site, with its origin at the Unix epoch.
func (r appliedRound) findSetpoints(index units.SiteIndex) (setpoints lease.Timetable, exists bool) {
	setpoints.Initial, exists = findSiteValue(r.command.Setpoints, index)
	setpoints.Changes, _ = findSiteValue(r.command.SetpointChanges, index)
	return setpoints, exists
}

// deliveredEnvelope is what a site probably follows in place of its statement: an envelope whose acknowledgement a cut
// has lost, or the lapse of a step whose confirmation it has lost.
type deliveredEnvelope struct {
	// setpoints have their origin at the Unix epoch.
	setpoints lease.Timetable
	// statusSequence identifies the site's last status before the cut. Any other status is better evidence.
	statusSequence uint64
}

// findDeliveredEnvelope returns the newest unacknowledged envelope that left for a site by passedUntil. After a step
// that lapses, the site returns to the setpoints before that step, unless a final one follows. lapse is that of the
// acknowledged step.
func (r recentRounds) findDeliveredEnvelope(
	index units.SiteIndex, record *contact.StatusRecord, lapse fleet.LapseKind, passedUntil units.Instant,
) (envelope deliveredEnvelope, exists bool) {
	for _, round := range r {
		if !record.Status.Version.Before(round.version) {
			continue
		}
		if round.appliedAt > passedUntil {
			break
		}
		if kind, hasLapse := findSiteValue(round.command.Lapses, index); hasLapse {
			lapse = kind
		}
		if setpoints, hasSetpoints := round.findSetpoints(index); hasSetpoints && lapse == fleet.LapseNever {
			envelope.setpoints, exists = setpoints, true
		}
	}
	envelope.statusSequence = record.Status.Sequence
	return envelope, exists
}

// findDeliveredEnvelopes returns the delivered envelopes of a region that has just been cut off. It leaves out the
// sites that were silent before the cut or had lost their downlink, and those whose power depends on more than their
// setpoints.
func (l *leader) findDeliveredEnvelopes(view *View, region *regionState) map[units.SiteIndex]deliveredEnvelope {
	delivered, cutAt := map[units.SiteIndex]deliveredEnvelope{}, region.contact.cutAt
	var lastSampledAt units.Instant
	for _, index := range region.sites {
		lastSampledAt = max(lastSampledAt, view.Records[index].SampledAt)
	}
	for _, index := range region.sites {
		record, status := &view.Records[index], &view.Records[index].Status
		// Most sites have acknowledged their newest envelope, and need no search of the rounds.
		if cutAt.Sub(record.ReceivedAt) > lease.ReportInterval || l.isProlonged(index) ||
			!status.Version.Before(l.State.Sites[index].Version) && !status.Statement.IsInDoubt ||
			region.contact.downlink.hasFailedBefore(cutAt, record.GetAnswerTimeout()) {
			continue
		}
		// An envelope has passed a cut in mid-path if it left before the region's last status did. That was half a
		// round trip before cutAt, and as long after lastSampledAt. A delay of the status moves only cutAt.
		// The cut follows by half a gap between reports, but precedes the acknowledgement.
		delay := record.GetRoundTrip() / 2
		passedUntil := min(cutAt.Add(-delay), lastSampledAt.Add(delay)).Add(min(region.getReportGap()/2, delay))
		lapse := fleet.LapseNever
		// A node confirms a step when its answer arrives, and a report may follow that answer.
		confirmedAt := min(record.ReceivedAt, record.ContactAt.Add(record.GetRoundTrip()))
		if status.Statement.IsInDoubt && confirmedAt > passedUntil {
			origin := time.Duration(view.Time.UnixNano()) + record.ConvertSiteInstant(status.SampledAt).Sub(view.Now)
			setpoints := status.Statement.PowerAfterLapse.MoveOrigin(-origin.Round(time.Millisecond))
			lapse, delivered[index] = fleet.LapseUnlessConfirmed, deliveredEnvelope{setpoints, status.Sequence}
		}
		envelope, exists := l.recentRounds.findDeliveredEnvelope(index, record, lapse, passedUntil)
		if exists && canFollowSetpoints(view, index, &envelope.setpoints) {
			delivered[index] = envelope
		}
	}
	return delivered
}

// canFollowSetpoints reports whether no limit, floor or full battery keeps a site from setpoints for a lease.
func canFollowSetpoints(view *View, index units.SiteIndex, setpoints *lease.Timetable) bool {
	status := &view.Records[index].Status
	limits := status.Available.ClampRange(lease.PowerRange{
		Min: -max(view.GetCapacity(index)-status.Charge, 0).Over(lease.ContactDuration),
		Max: max(status.Charge-status.RestLevel, 0).Over(lease.ContactDuration),
	})
	isLimited := func(change lease.PowerChange) bool { return limits.Clamp(change.Power) != change.Power }
	return status.Mode == wire.ModeLeased && limits.Clamp(setpoints.Initial) == setpoints.Initial &&
		!slices.ContainsFunc(setpoints.Changes, isLimited)
}

// applyDeliveredEnvelope returns stated, the timetable of a silent site with its origin at delay, with the setpoints of
// its delivered envelope until the end of its lease.
func (l *leader) applyDeliveredEnvelope(
	view *View, index units.SiteIndex, stated lease.Timetable, delay time.Duration,
) lease.Timetable {
	record, region := &view.Records[index], l.State.Ledger.Rows[index].Region
	if region >= len(l.dispatch.regions) {
		return stated
	}
	envelope, exists := l.dispatch.regions[region].contact.delivered[index]
	if !exists || envelope.statusSequence != record.Status.Sequence || record.Closure != contact.ClosureInconclusive {
		return stated
	}
	leaseEnd := getStatedLeaseEnd(&record.Status)
	end := (record.ConvertSiteInstant(leaseEnd).Sub(view.Now) - delay).Round(time.Millisecond)
	if end <= 0 {
		return stated
	}
	timetable := envelope.setpoints.MoveOrigin(fleet.UnixMilli(view.Time.UnixMilli()).GetOffset() + delay)
	timetable.SetPowerFrom(end, stated.GetPower(end+intervalGuard))
	timetable.ReplaceFrom(end+intervalGuard, &stated)
	return timetable
}
