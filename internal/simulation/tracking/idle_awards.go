package tracking

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// isIdleAward reports whether the only claims of the scope at t are bases of awards without a value.
func (s *Scope) isIdleAward(t units.Instant) bool {
	return s.FindTarget(t).Kind == Active && !slices.ContainsFunc(s.sources, func(source *source) bool {
		claim := source.findActive(t)
		return claim != nil && (claim.Kind != Award || !claim.isBase())
	})
}

// holdsDemandLimits reports whether s exceeds target only by what the other sites cannot offset of the demand limits
// that sites hold under idle awards (C1).
func (f *Fleet) holdsDemandLimits(scope *Scope, s *span, target PowerRange, l limits) bool {
	if len(f.Awards) == 0 || s.power < target.High {
		return false
	}
	lowest := l.permitted.Low + f.sumDemandLimitRises(scope, s.Start)
	return lowest > l.permitted.Low &&
		s.isBetween(scope, target, PowerRange{lowest, max(lowest, target.High)}, PowerRange{})
}

// sumDemandLimitRises returns the power by which such demand limits raise the lowest power of scope at t.
func (f *Fleet) sumDemandLimitRises(scope *Scope, t units.Instant) (rise units.Watts) {
	for _, inner := range scope.listActiveInner(t) { // Its own check judges its excess.
		rise += min(f.sumDemandLimitRises(inner, t), max(inner.getPower(t)-inner.FindTarget(t).Power, 0))
	}
	if !scope.isIdleAward(t) {
		return rise
	}
	for index := range f.Sites {
		if site := &f.Sites[index]; f.findSteeringScope(site, t) == scope {
			rise += site.GetState(t).DemandLimitRise
		}
	}
	return rise
}
