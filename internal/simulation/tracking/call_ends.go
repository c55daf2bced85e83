package tracking

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// callExtension is the time by which every call outlasts its duration.
	callExtension = time.Second
	// overrunDivisor is the ratio of a call's power to the least excess discharge that counts as its overrun.
	overrunDivisor = 10
)

// checkCallEnds adds a violation for each call that runs on beyond its limit, or for over MaxOffTarget although it has
// its energy. The check of targets misses both if the fleet has no target after the call, but a region has.
func (f *Fleet) checkCallEnds(result *Result) {
	for index := range f.claims {
		call := &f.claims[index]
		if call.Kind != Call || call.IsRefused || call.IsUnknown || call.Cancellation.Start != 0 || f.HasPlans {
			continue
		}
		maxOverrun := callExtension + GetMaxCallOverrun(call.End.Start.Sub(call.Start.Start))
		overrun, unneeded := Interval{call.End.End, call.End.End}, time.Duration(0)
		for ; overrun.End < f.End; overrun.End = overrun.End.Add(limitsInterval) {
			silentSince, isOverrunning := f.findCallOverrun(call, overrun.End)
			if !isOverrunning {
				break
			}
			if silentSince == 0 && !f.isCallCatchingUp(overrun.End) {
				unneeded += limitsInterval
			}
		}
		// The last step of limitsInterval may have ended at any time.
		duration := overrun.getDuration() - limitsInterval
		var detail string
		isOverlapping := func(other Violation) bool { return other.getOverlap(overrun) > 0 }
		switch {
		case slices.ContainsFunc(result.Violations, isOverlapping):
			continue
		case duration > maxOverrun+f.ResponseTime:
			detail = fmt.Sprintf("expected at most %v", maxOverrun)
		case unneeded-limitsInterval > MaxOffTarget:
			detail = fmt.Sprintf("and had its energy for %v of that", unneeded-limitsInterval)
		default:
			continue
		}
		result.Violations = append(result.Violations, Violation{overrun,
			fmt.Sprintf("a standby call of %.3f MW ran on for %v, %s", call.Power.MW(), duration, detail)})
	}
}

// findCallOverrun reports whether the fleet has a discharge at t that only call, which is past its duration, explains.
// It also returns the start of the oldest silence of a site at t, or zero.
func (f *Fleet) findCallOverrun(call *Claim, t units.Instant) (silentSince units.Instant, isOverrunning bool) {
	fleet := f.Scopes[fleetIndex]
	minExcess := max(call.Power/overrunDivisor, fleet.getTolerance(0))
	// Sites may discharge to make room for a future charge (D4), and the power of calls that overlap is not told apart.
	permitsAnyDischarge := func(other Claim) bool {
		if other.Kind == Call {
			return other != *call && other.Start.Start <= t && other.End.End > call.End.End
		}
		return other.Power < 0 && other.Request.Start <= t && t < min(other.Start.End, other.getEnd())
	}
	if fleet.getPower(t) <= minExcess || slices.ContainsFunc(f.claims, permitsAnyDischarge) {
		return 0, false
	}
	for _, site := range f.Sites {
		if since := site.GetState(t).SilentSince; since != 0 {
			silentSince = min(cmp.Or(silentSince, since), since)
		}
	}
	// A silent site may still follow its part of any target since its silence began.
	knownUntil := cmp.Or(silentSince, t).Add(-f.ResponseTime)
	traded := max(f.boundTradedDischarge(t, knownUntil), f.boundTradedDischarge(knownUntil, knownUntil))
	return silentSince, fleet.getPower(t)-traded > max(minExcess, fleet.getTolerance(traded))
}

// boundTradedDischarge returns the most that orders, signals and sales may ask of the fleet at t. See getPossible.
func (f *Fleet) boundTradedDischarge(t, knownUntil units.Instant) (power units.Watts) {
	for _, demands := range f.collectDemands(func(s *source) demand { return s.getPossible(t, knownUntil) }) {
		power += max(demands[Order].getHull().High, demands[Sale].getHull().High, 0) +
			max(demands.getAdded().getHull().High, 0)
	}
	return power
}
