package tracking

import (
	"cmp"
	"slices"
	"sort"

	"zephra.example/zephra/internal/protocol/units"
)

// ClaimKind is the kind of request behind a Claim.
type ClaimKind uint8

// Values of ClaimKind.
const (
	Order ClaimKind = iota
	Signal
	Sale
	// Award is a base or a signal value of a CapacityAward.
	Award
	Call
)

// Claim is an order, a signal value, an interval of a schedule or a standby call, as its sender knows it.
// One that starts replaces the earlier ones with the same Region, Kind and ID.
type Claim struct {
	// Region is empty for the fleet.
	Region string
	Kind   ClaimKind
	// ID tells schedules apart, and calls.
	ID    uint64
	Power units.Watts
	// Request lasts from the scheduled send time until the reply.
	Request Interval
	// Start and End bound the times at which the claim starts and ends. The target takes the earlier bounds.
	// Without a duration, End is {Never, Never}.
	Start, End Interval
	// Cancellation lasts from the send time of a request that ends the claim until its reply. It may be zero.
	Cancellation Interval
	// IsRefused makes the claim void after the reply. With IsUnknown it stays the target, but may not be in effect.
	IsRefused, IsUnknown bool
}

func (c *Claim) isCancelledBy(t units.Instant) bool {
	return c.Cancellation.Start != 0 && c.Cancellation.Start <= t
}

// getEnd returns the time at which the claim stops being part of the target, unless another replaces it earlier.
func (c *Claim) getEnd() units.Instant {
	end := min(c.End.Start, cmp.Or(c.Cancellation.Start, Never))
	if c.IsRefused {
		return min(end, c.Request.End)
	}
	return end
}

// isVoid reports whether the claim is known at t never to start, so that it replaces no other.
func (c *Claim) isVoid(t units.Instant) bool {
	return c.IsRefused && c.Request.End <= t || c.isCancelledBy(min(t, c.Start.Start))
}

// source is a sequence of claims that replace each other.
type source struct {
	// claims is sorted by Start.Start.
	claims []*Claim
	// latestStarts holds, for each claim, the highest Start.End up to it.
	latestStarts []units.Instant
}

// groupClaims sorts claims, and returns their sources.
func groupClaims(claims []Claim) (sources []*source) {
	slices.SortStableFunc(claims, func(x, y Claim) int { return cmp.Compare(x.Start.Start, y.Start.Start) })
	byKey := map[Claim]*source{}
	for index := range claims {
		claim := &claims[index]
		key := Claim{Region: claim.Region, Kind: claim.Kind, ID: claim.ID}
		if byKey[key] == nil {
			byKey[key] = &source{}
			sources = append(sources, byKey[key])
		}
		s, latestStart := byKey[key], claim.Start.End
		if len(s.claims) > 0 {
			latestStart = max(latestStart, s.latestStarts[len(s.claims)-1])
		}
		s.claims, s.latestStarts = append(s.claims, claim), append(s.latestStarts, latestStart)
	}
	return sources
}

func (s *source) countStarted(t units.Instant) int {
	return sort.Search(len(s.claims), func(index int) bool { return s.claims[index].Start.Start > t })
}

// findActive returns the claim that is part of the target at t, or nil.
func (s *source) findActive(t units.Instant) *Claim {
	for _, claim := range slices.Backward(s.claims[:s.countStarted(t)]) {
		if claim.isVoid(t) {
			continue
		}
		if t < claim.getEnd() {
			return claim
		}
		break
	}
	return nil
}

// getRequested returns the source's part of the target at t.
func (s *source) getRequested(t units.Instant) demand {
	if claim := s.findActive(t); claim != nil {
		return newDemand(claim.Power)
	}
	return idle
}

// getPossible returns every power that the source may ask of sites that know the requests answered by knownUntil, and
// that may or may not know any later one.
func (s *source) getPossible(t, knownUntil units.Instant) (possible demand) {
	var replacedUntil units.Instant
	for index := s.countStarted(t) - 1; index >= 0 && s.latestStarts[index] > replacedUntil; index-- {
		claim := s.claims[index]
		isCancelled := claim.isCancelledBy(t) && claim.Cancellation.End <= knownUntil
		isVoid := claim.IsRefused && claim.Request.End <= t ||
			isCancelled && claim.Cancellation.End <= claim.Start.Start
		if isVoid || claim.Start.End <= replacedUntil {
			continue
		}
		if t < claim.End.End && !isCancelled {
			possible = possible.unite(newDemand(claim.Power))
		}
		possible.mayBeIdle = possible.mayBeIdle || t >= claim.End.Start || claim.isCancelledBy(t)
		isSaved := !claim.IsRefused && !claim.IsUnknown && claim.Request.End <= knownUntil
		if isSaved && claim.Start.End <= t && !claim.isCancelledBy(claim.Start.End) {
			replacedUntil = max(replacedUntil, claim.Start.Start)
		}
	}
	possible.mayBeIdle = possible.mayBeIdle || replacedUntil == 0
	return possible
}
