package fleet

import (
	"time"

	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// OfflinePart is what one site may deliver without a lease (F1). Its timetables have their origin at the Unix epoch,
// and end with zero.
type OfflinePart struct {
	// Current is the timetable of the site's envelopes from Version on. The site may hold Previous instead, until an
	// entry saves that it has acknowledged Version.
	Current, Previous lease.OfflineTimetable
	Version           lease.Version
}

// IsSet reports whether the site may hold any offline timetable.
func (p *OfflinePart) IsSet() bool { return p.Current.IsSet() || p.Previous.IsSet() }

// OfflineBook holds the sites' parts of the trades that have an offline duration. It is zero while no site has one.
type OfflineBook struct {
	// Parts is indexed by site, and may be shorter than State.Sites. SiteCount of its elements are set.
	Parts     []OfflinePart
	SiteCount int
}

// FindPart returns the part of site, or nil if that holds no offline timetable.
func (b *OfflineBook) FindPart(site units.SiteIndex) *OfflinePart {
	if int(site) < len(b.Parts) && b.Parts[site].IsSet() {
		return &b.Parts[site]
	}
	return nil
}

func (b *OfflineBook) setPart(site units.SiteIndex, part OfflinePart) {
	if b.FindPart(site) != nil {
		b.SiteCount--
	}
	if part.IsSet() {
		b.SiteCount++
	} else {
		part = OfflinePart{}
	}
	b.Parts = append(b.Parts, make([]OfflinePart, max(int(site)+1-len(b.Parts), 0))...)
	b.Parts[site] = part
	if b.SiteCount == 0 {
		b.Parts = nil
	}
}

// shiftParts follows a step of the calendar. A site keeps to its timetable by its own clock.
func (b *OfflineBook) shiftParts(step time.Duration) {
	for index := range b.Parts {
		part := &b.Parts[index]
		part.Current.Setpoints = part.Current.Setpoints.MoveOrigin(-step)
		part.Previous.Setpoints = part.Previous.Setpoints.MoveOrigin(-step)
	}
}

// DeliversOffline reports whether a trade may have an offline duration, and a command offline parts.
func (s *State) DeliversOffline() bool { return s.isNewOrHasVersion6() }

// HasOfflineTrades reports whether an open schedule or call has an offline duration.
func (s *State) HasOfflineTrades() bool {
	for index := range s.Schedules.Open {
		if s.Schedules.Open[index].OfflineDuration != 0 {
			return true
		}
	}
	calls := s.Calls.ListOpen()
	for index := range calls {
		if calls[index].OfflineDuration != 0 {
			return true
		}
	}
	return false
}

// GetOfflinePosition is GetPosition without the power and the time by which a call catches up. A site without contact
// could not learn that the call has caught up.
func (s *State) GetOfflinePosition(now UnixMilli) position.Position {
	return s.GetPosition(now).Edit(func(claim *position.Claim) {
		if claim.Kind == position.KindCall {
			call := s.Calls.ListOpen().Find(CallID(claim.ID))
			claim.Power, claim.End = call.Power, min(call.End, call.GetDueEnd().Add(callResponseTime))
		}
	})
}

// checkOfflineDuration refuses a trade whose offline duration no site would accept.
func checkOfflineDuration(duration time.Duration) *Refusal {
	if duration < 0 || duration > lease.MaxOfflineDuration {
		return newRefusal(RefusedInvalid, "the offline duration is %v, expected 0 to %v",
			duration, lease.MaxOfflineDuration)
	}
	return nil
}

// getOfflineTimetable returns that of a site's newest envelope. A part from before a recovery stays counted, and is not
// sent again, because a lost entry may have ended it.
func (s *State) getOfflineTimetable(index units.SiteIndex) lease.OfflineTimetable {
	part := s.Offline.FindPart(index)
	if part == nil || part.Version.Epoch != s.Version.Epoch {
		return lease.OfflineTimetable{}
	}
	setpoints := part.Current.Setpoints.MoveOrigin(s.Sites[index].AnchorTime.GetOffset())
	return lease.OfflineTimetable{Duration: part.Current.Duration, Setpoints: setpoints}
}

// BoundOfflineEnd returns the end, on the slowest clock, of every offline timetable that a site may hold, whatever the
// evidence about its controller. It is zero for a site that has none.
func (s *State) BoundOfflineEnd(index units.SiteIndex) UnixMilli {
	latest, anchorTime := s.Sites[index].ReleasedOfflineEnd, s.Sites[index].AnchorTime
	if part := s.Offline.FindPart(index); part != nil {
		for _, timetable := range [...]*lease.OfflineTimetable{&part.Current, &part.Previous} {
			setpoints := timetable.LimitSetpoints(anchorTime.GetOffset())
			duration := max(setpoints.GetLastChange()-anchorTime.GetOffset(), 0)
			latest = max(latest, anchorTime.Add(duration+lease.BoundDrift(duration)))
		}
	}
	return latest
}

func (t *transaction) applyOfflineParts() {
	book := &t.Offline
	for _, site := range t.command.OfflineConfirmations {
		if part := book.FindPart(site); part != nil {
			book.setPart(site, OfflinePart{Current: part.Current, Version: part.Version})
		}
	}
	for _, site := range t.command.OfflineReleases {
		t.Sites[site].ReleasedOfflineEnd = t.BoundOfflineEnd(site)
		book.setPart(site, OfflinePart{})
		t.issueEnvelope(site)
	}
	for _, item := range t.command.OfflineParts {
		next := OfflinePart{Current: item.Value, Version: t.Version}
		if part := book.FindPart(item.Site); part != nil {
			next.Previous = part.Current
		}
		book.setPart(item.Site, next)
		t.issueEnvelope(item.Site)
	}
}

// ResolvesOfflineScopesFirst reports whether an unknown scope or schedule is refused as such beside an offline schedule.
func (s *State) ResolvesOfflineScopesFirst() bool { return s.hasVersion7() }

// checkOfflineScope refuses an offline duration beside an offline schedule inside or around the request's, unless one of
// them is the fleet's. A site's timetable holds a part of one such scope and of the fleet.
func (s *State) checkOfflineScope(request *ScheduleRequest) *Refusal {
	scope, refusal := s.FindScope(request.Region)
	if amended := s.Schedules.Find(request.ID); amended != nil {
		scope = amended.Scope
	} else if (refusal != nil || request.ID != 0) && s.ResolvesOfflineScopesFirst() {
		return nil // The caller refuses the unknown scope or schedule.
	}
	for index := range s.Schedules.Open {
		other := &s.Schedules.Open[index]
		if *request.OfflineDuration != 0 && other.OfflineDuration != 0 && other.Scope != scope &&
			min(scope, other.Scope) != scopetree.Fleet && scopetree.Overlaps(scope, other.Scope) {
			return newRefusal(RefusedConflict, "schedule %d of %q has an offline duration, so no schedule of a group "+
				"inside it or of a scope around it can have one, except the fleet's", other.ID, other.Region)
		}
	}
	return nil
}
