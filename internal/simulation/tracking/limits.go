package tracking

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Site is one battery with its controller.
type Site struct {
	Region   string
	GetState func(units.Instant) SiteState
}

// SiteState is the truth about a site at one time.
type SiteState struct {
	Power units.Watts
	// Range is the power that the battery's rating, its meter limits and the floors that it has reached permit.
	Range    PowerRange
	IsLeased bool
	// Base is the higher of the maker's minimum and the client's reserve in the site's newest envelope.
	Base units.WattHours
	// MustCharge is true while the site recharges to a floor that the center did not raise above its charge.
	MustCharge bool
	// IsStopped is true while the controller is killed or paused.
	IsStopped bool
	// SilentSince is the time since which the run's faults have kept new setpoints from the site, or else zero.
	SilentSince units.Instant
	// HiddenStopAt is the time at which the controller stopped in this silence without leaving evidence. It is zero
	// if it did not, and once the lease that the site then held has ended.
	HiddenStopAt units.Instant
	// StepInDoubt is the size of a step whose confirmation was in transit when the silence began (D3).
	StepInDoubt units.Watts
}

// limits bounds the power of a set of sites at one time. Each range adds a restriction to the one before.
type limits struct {
	// feasible holds sites without a lease at their power.
	feasible PowerRange
	// permitted also holds the sites that must charge.
	permitted PowerRange
	// reachable also holds the silent sites.
	reachable PowerRange
	// These bound the errors that silent sites, hidden stops and steps in doubt add to the reachable power.
	silentError, stopError, doubt PowerRange
	// uncontrolledFall is how far power can have just fallen at sites that do not follow the center.
	uncontrolledFall units.Watts
	hasLapsedLease   bool
}

func (l *limits) add(other limits) {
	l.feasible = l.feasible.add(other.feasible)
	l.permitted = l.permitted.add(other.permitted)
	l.reachable = l.reachable.add(other.reachable)
	l.silentError = l.silentError.add(other.silentError)
	l.stopError = l.stopError.add(other.stopError)
	l.doubt = l.doubt.add(other.doubt)
	l.uncontrolledFall += other.uncontrolledFall
	l.hasLapsedLease = l.hasLapsedLease || other.hasLapsedLease
}

// ComputeFeasiblePower returns the power nearest to target that the leased batteries of scope can deliver at t.
func (f *Fleet) ComputeFeasiblePower(scope *Scope, t units.Instant, target units.Watts) units.Watts {
	return f.computeLimits(scope, t).feasible.clamp(target)
}

// targetAge holds the newest times at which the targets of a site changed.
type targetAge struct {
	// announcedAt is when the present targets became known, and scheduledAt when a change known in advance took place.
	announcedAt, scheduledAt units.Instant
}

// include returns the later of a and the times of scope at t.
func (a targetAge) include(scope *Scope, t units.Instant) targetAge {
	target := scope.findTarget(t)
	a.announcedAt = max(a.announcedAt, target.AnnouncedAt)
	if target.isStartUncertain {
		a.announcedAt = max(a.announcedAt, target.Start)
	}
	for !target.isKnownInAdvance() && target.Start > max(0, t.Add(-leaseDuration)) {
		target = scope.findTarget(target.Start - 1)
	}
	if target.isKnownInAdvance() {
		a.scheduledAt = max(a.scheduledAt, target.Start)
	}
	return a
}

// computeLimits sums the limits of the scope's sites. In the fleet, a region with a target is held at that target.
func (f *Fleet) computeLimits(scope *Scope, t units.Instant) (total limits) {
	age := targetAge{}.include(scope, t)
	heldRegions := map[string]bool{}
	for _, region := range f.Scopes {
		if region.Region == "" {
			// A change of the fleet's target may be in the timetables of any region.
			age.scheduledAt = age.include(region, t).scheduledAt
		}
		if scope.Region != "" || region == scope {
			continue
		}
		age = age.include(region, t)
		target, isAmbiguous := region.findTarget(t), region.findCandidates(t) != nil
		if target.Kind != Active && !isAmbiguous {
			continue
		}
		if isAmbiguous {
			target.Power = region.getPower(t)
		}
		regional := f.computeLimits(region, t)
		for _, bound := range []*PowerRange{&regional.feasible, &regional.permitted, &regional.reachable} {
			*bound = newPoint(bound.clamp(target.Power))
		}
		total.add(regional)
		heldRegions[region.Region] = true
	}
	isEnding := scope.findTarget(t).Kind == Ending
	for _, site := range f.Sites {
		if site.Region == scope.Region || scope.Region == "" && !heldRegions[site.Region] {
			l := site.computeLimits(t, age)
			if isEnding {
				// Without a target, no site offsets the power that another cannot stop.
				l.permitted, l.reachable = newPoint(l.permitted.clamp(0)), newPoint(l.reachable.clamp(0))
			}
			total.add(l)
		}
	}
	return total
}

// leaseDuration is the longest time for which a silent site follows its timetable.
const leaseDuration = 30 * time.Second

// transitionTime bounds how long before or after its start a change known in advance is under way.
const transitionTime = time.Second

func (s Site) computeLimits(t units.Instant, age targetAge) limits {
	state := s.GetState(t)
	actual := newPoint(state.Power)
	l := limits{feasible: actual, permitted: actual}
	if state.IsLeased {
		l.feasible = state.Range.include(state.Power)
	}
	if !state.MustCharge {
		l.permitted = l.feasible
	}
	l.reachable = l.permitted
	if state.SilentSince != 0 || state.Power >= l.permitted.High {
		l.uncontrolledFall = max(0, max(0, s.GetState(t.Add(-MaxOffTarget)).Power)-state.Power)
	}
	if state.SilentSince == 0 {
		return l
	}

	// assigned is what the site's lease may ask of it now.
	before := s.GetState(state.SilentSince - 1)
	assigned := newPoint(before.Power)
	isNew := age.announcedAt > state.SilentSince.Add(-MaxOffTarget)
	isInTimetable := age.scheduledAt > state.SilentSince.Add(-transitionTime)
	if isInTimetable {
		assigned = before.Range.include(before.Power)
	}
	// A lease that began in the silence came through a slow link, with a setpoint for an earlier time.
	hasLateLease := t.Sub(state.SilentSince) > leaseDuration
	hasRecharged := before.MustCharge && !state.MustCharge
	switch {
	case isNew || hasLateLease || (state.IsStopped || hasRecharged) && !isInTimetable:
		l.reachable = actual
	case isInTimetable:
		if state.IsStopped {
			l.reachable = actual
		}
		l.silentError = PowerRange{min(0, l.reachable.High-assigned.High), max(0, l.reachable.Low-assigned.Low)}
		if hasRecharged {
			l.silentError = l.silentError.include(-before.Power)
		}
	default:
		l.reachable = newPoint(l.permitted.clamp(before.Power))
	}
	l.doubt = PowerRange{-state.StepInDoubt, state.StepInDoubt}
	if state.MustCharge && state.Base > before.Base {
		// The site heard of a higher floor of its own and charges for it, but the center cannot know that it did.
		l.silentError.Low += state.Power - max(0, assigned.High)
	}
	l.hasLapsedLease = !isNew && !state.IsLeased
	if state.HiddenStopAt != 0 {
		assigned = assigned.include(s.GetState(state.HiddenStopAt - 1).Power)
		l.stopError = PowerRange{state.Power - assigned.High, state.Power - assigned.Low}.include(0)
	}
	return l
}
