package dst

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// trackingInterval is the time between two samples of the true power and of the faults.
	trackingInterval = 100 * time.Millisecond
	// responseTime covers two round trips on the slowest link, and one trackingInterval.
	responseTime = 600 * time.Millisecond
	// roundTrip covers one round trip on the slowest link, and the sampling of both a step and a fault.
	roundTrip = 240*time.Millisecond + 2*trackingInterval
)

// timeline is a value that changes in steps. It is the zero value before the first step.
type timeline[T comparable] struct {
	times  []units.Instant
	values []T
}

func (l *timeline[T]) setValue(t units.Instant, value T) {
	if len(l.values) == 0 || l.values[len(l.values)-1] != value {
		l.times = append(l.times, t)
		l.values = append(l.values, value)
	}
}

func (l *timeline[T]) getValue(t units.Instant) (value T) {
	if count := sort.Search(len(l.times), func(index int) bool { return l.times[index] > t }); count > 0 {
		value = l.values[count-1]
	}
	return value
}

// trackingRecorder samples a simulation for package tracking. It changes nothing and draws no random number.
type trackingRecorder struct {
	sim         *simulation
	center      centerObserver
	calendar    calendarObserver
	sites       []*siteObserver
	lacksQuorum timeline[bool]
	needsCharge timeline[bool]
	spareEnergy timeline[float64]
	commitment  timeline[units.WattHours]
}

func (s *simulation) startTracking() *trackingRecorder {
	r := &trackingRecorder{sim: s, center: centerObserver{sim: s}, calendar: calendarObserver{sim: s}}
	r.takeSample()
	return r
}

func (r *trackingRecorder) takeSample() {
	s := r.sim
	for _, h := range s.sites[len(r.sites):] {
		h.evidence = &evidenceObserver{}
		r.sites = append(r.sites, &siteObserver{siteHost: h, center: &r.center})
	}
	r.center.takeSample()
	r.calendar.takeSample()
	var reserveWh float64
	for _, site := range r.sites {
		reserveWh += site.takeSample()
	}
	r.lacksQuorum.setValue(s.now, r.center.lacksQuorum())
	r.needsCharge.setValue(s.now, r.center.needsCharge())
	r.spareEnergy.setValue(s.now, reserveWh-float64(r.center.getOwedCommitment()))
	r.commitment.setValue(s.now, s.reserve.published.Policy.Commitment)
	s.scheduleAfter(nil, trackingInterval, r.takeSample)
}

// checkTracking reports the first violation of the time up to now.
func (r *trackingRecorder) checkTracking() (*tracking.Fleet, *tracking.Result) {
	s := r.sim
	fleet := tracking.Fleet{
		End:            s.now,
		ResponseTime:   responseTime,
		RoundTrip:      roundTrip,
		OnsetError:     trackingInterval,
		HasPlans:       s.counts["plans set"] > 0,
		LacksQuorum:    r.lacksQuorum.getValue,
		NeedsCharge:    r.needsCharge.getValue,
		GetSpareEnergy: r.spareEnergy.getValue,
		GetCommitment:  r.commitment.getValue,
		Limits:         r.listLimits(),
	}
	for _, site := range r.sites {
		fleet.Sites = append(fleet.Sites, site.listMemberships()...)
	}
	claims, regions := r.listClaims(), map[string]bool{"": true}
	fleet.Awards = r.listAwards(r.listSavedRequests())
	for _, award := range fleet.Awards {
		claims, regions[award.Region] = append(claims, award.ListClaims()...), true
		s.writeTrace("award %d has the curtailments %v", award.ID, award.Curtailments)
	}
	for _, claim := range claims {
		regions[claim.Region] = true
		if strings.Contains(claim.Region, "/") {
			s.counts["tracked group"]++
		}
		s.writeTrace("claim %+v", claim)
	}
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		fleet.Scopes = append(fleet.Scopes, r.buildScope(region))
	}
	fleet.SetClaims(claims)
	result := fleet.Evaluate()
	s.counts["tracked target"] += result.CheckedCount
	for _, excuse := range result.Excuses {
		s.counts["excused as "+string(excuse.Reason)]++
	}
	r.reportViolations("tracking", result.Violations)
	return &fleet, result
}

func (r *trackingRecorder) reportViolations(rule string, violations []tracking.Violation) {
	for _, violation := range violations {
		r.traceSites(violation.Interval)
		reportViolation(rule, "from %v, %s", time.Duration(violation.Start), violation.Detail)
	}
}

func (r *trackingRecorder) buildScope(region string) *tracking.Scope {
	scope := &tracking.Scope{Region: region}
	changes := map[units.Instant]units.Watts{}
	for _, site := range r.sites {
		isInScope := func(path string) bool { return tracking.ContainsPath(region, path) }
		if !slices.ContainsFunc(site.paths.values, isInScope) {
			continue
		}
		scope.RatedPower += site.definition.RatedPower
		var previous units.Watts
		for _, t := range slices.Sorted(slices.Values(slices.Concat(site.states.times, site.paths.times))) {
			var power units.Watts
			if isInScope(site.paths.getValue(t)) {
				power = site.states.getValue(t).Power
			}
			changes[t], previous = changes[t]+power-previous, power
		}
	}
	var power units.Watts
	for _, t := range slices.Sorted(maps.Keys(changes)) {
		power += changes[t]
		scope.Power = append(scope.Power, tracking.Step{Time: t, Power: power})
	}
	return scope
}

func (r *trackingRecorder) traceSites(violation tracking.Interval) {
	middle := (violation.Start + violation.End) / 2
	for _, site := range r.sites {
		r.sim.writeTrace("%s of %s had %+v at %v",
			site.definition.ID, site.paths.getValue(middle), site.states.getValue(middle), time.Duration(middle))
	}
}
