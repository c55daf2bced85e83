// Package allocator decides which sites hold the fleet reserve. Its functions are deterministic, keep
// no state and do not modify their arguments. They only propose changes: the ledger enforces E1 to E5.
package allocator

import "zephra.example/zephra/internal/protocol/units"

// State says how a site takes part in allocation.
type State uint8

const (
	// Excluded is the state of an expired, retired or never leased site. It counts nothing and is never changed.
	Excluded State = iota
	// Frozen is the state of a silent, unexpired site. It counts in full and is neither changed nor replaced (E4).
	Frozen
	// Active is the state of a site whose share may change.
	Active
)

// Site is the allocator's input for one ledger row. Its position in a slice is its units.SiteIndex.
type Site struct {
	// Region is in [0, Requirement.RegionCount), unless the site is Excluded.
	Region int
	State  State
	// Granted is the newest saved share.
	Granted units.WattHours
	// Confirmed is the part of Granted that the ledger counts.
	Confirmed units.WattHours
	// Limit is the largest share that the capacity can hold. It may drop below Granted.
	Limit units.WattHours
	// Displaced is the part of Confirmed whose charge a raised base or a sale needs. It moves if it can, and
	// otherwise the site charges for its base.
	Displaced units.WattHours
	// OverdueExcess is the part of Confirmed that keeps the site from a pending base, once the wait for its replacement
	// has timed out. Its lowering respects only the commitment (E3).
	OverdueExcess units.WattHours
	// Present is the share that the present charge could confirm at once, without Buffer.
	Present units.WattHours
	// Claimed is the part of Present that orders and demand limits need. They outrank restoring a contingency (D1).
	Claimed units.WattHours
	// Sold is the part of Claimed that schedules and calls need. Moving a share may take the rest (D1).
	Sold units.WattHours
	// Ordered is the part of Claimed that is energy for an order of the fleet, which any other site could supply.
	Ordered units.WattHours
	// Buffer is the further charge that lets the site add its power to a peak. Only the commitment, or a share that
	// must move, takes it.
	Buffer units.WattHours
	// Overlap is the share that raises no floor. It is zero under stacked accounting.
	Overlap units.WattHours
	// Goal is the saved result of ComputeGoals. It is read only during a rebalance.
	Goal units.WattHours
	// CanIncrease is false while the site's base is pending or its battery has failed, or a sale lacks its charge.
	CanIncrease bool
	// FloorsExceedCapacity is true while the base and the share together exceed the capacity.
	FloorsExceedCapacity bool
	// Weight scales the site's part of the reserve. The default is 1, and 0 makes the site a last resort.
	Weight float64
	// Cost is the opportunity cost per kWh of reserve.
	Cost float64
}

// Requirement is the set of lower bounds on sums of shares.
type Requirement struct {
	RegionCount int
	// Commitment is the reserve promised to the utility.
	Commitment units.WattHours
	// ActiveCommitment is the part of Commitment that is no longer pending (E7).
	ActiveCommitment units.WattHours
	// Total is the bound on the sum of all shares. A value below Commitment means Commitment.
	Total units.WattHours
	// OutsideRegion is the bound on the sum outside each region (E6), or 0 for none.
	OutsideRegion units.WattHours
	// IsSplit is true while E5 refuses all lowerings.
	// An increase that only prepares one would then lock energy for nothing.
	IsSplit bool
	// IncludesSmallHeadrooms makes increases take unclaimed charge of any size, even if it completes no bound.
	IncludesSmallHeadrooms bool
}

// Change is a new value of Granted for one site.
type Change struct {
	Site  units.SiteIndex
	Share units.WattHours
}

// headroomDivisor is the ratio of a site's Limit to its headroom: the charge that shares leave free if they can.
const headroomDivisor = 10

// hysteresisDivisor sets the saving below which no share is released or moved: 0.5% of the required total.
const hysteresisDivisor = 200

func (r Requirement) getTotal() units.WattHours { return max(r.Total, r.Commitment) }

func (r Requirement) getHysteresis() units.WattHours { return r.getTotal() / hysteresisDivisor }

// getHeld returns the confirmed share that the site can keep.
func (s *Site) getHeld() units.WattHours { return max(0, min(s.Confirmed-s.Displaced, s.Limit)) }

// clampShare returns the share nearest to share that lowers nothing and that the site can hold.
func (s *Site) clampShare(share units.WattHours) units.WattHours {
	return max(s.getHeld(), min(share, s.getChargedCeiling()))
}

// getConfirmableCeiling returns the largest share that the site can confirm without charging.
func (s *Site) getConfirmableCeiling() units.WattHours { return s.clampShare(s.Present + s.Buffer) }

// getPresentCeiling is getConfirmableCeiling without Buffer.
func (s *Site) getPresentCeiling() units.WattHours { return s.clampShare(s.Present) }

// getUnclaimedCeiling is getPresentCeiling without Claimed. It includes a grant that awaits its confirmation.
func (s *Site) getUnclaimedCeiling() units.WattHours { return s.getCeilingBeside(s.Claimed) }

// getUnsoldCeiling is getUnclaimedCeiling for Sold.
func (s *Site) getUnsoldCeiling() units.WattHours { return s.getCeilingBeside(s.Sold) }

// getMoveCeiling is getUnclaimedCeiling with Ordered.
func (s *Site) getMoveCeiling() units.WattHours {
	return s.getCeilingBeside(max(s.Claimed-s.Ordered, s.Sold))
}

// getReplacementCeiling is getUnsoldCeiling with Buffer, which counts as sold at a site that holds any sold charge.
func (s *Site) getReplacementCeiling() units.WattHours {
	if s.Sold > 0 {
		return s.getUnsoldCeiling()
	}
	return s.getConfirmableCeiling()
}

func (s *Site) getCeilingBeside(kept units.WattHours) units.WattHours {
	return s.clampShare(max(s.Present-kept, min(s.Granted, s.Present+s.Buffer)))
}

// getPreferredCeiling is getPresentCeiling, but 0 for a last-resort site.
func (s *Site) getPreferredCeiling() units.WattHours {
	if s.isLastResort() {
		return 0
	}
	return s.getPresentCeiling()
}

// getChargedCeiling returns the largest share that the site can confirm after charging.
func (s *Site) getChargedCeiling() units.WattHours {
	if !s.CanIncrease {
		return s.getHeld()
	}
	return max(0, s.Limit)
}

// getOverlapCeiling returns the largest share that costs the site nothing.
func (s *Site) getOverlapCeiling() units.WattHours { return min(s.Present, s.Overlap) }

// getHeadroomCeiling returns the largest share that leaves Claimed, and at least the headroom, free for trading.
func (s *Site) getHeadroomCeiling() units.WattHours {
	return min(s.Present, s.Limit) - max(s.Limit/headroomDivisor, s.Claimed)
}

// getMinimumHeadroom returns the least unused charge, 2% of Limit, for which a site is raised while others
// have room. Without it a share would follow a rising charge in every call.
func (s *Site) getMinimumHeadroom() units.WattHours { return max(1, s.Limit/50) }

func (s *Site) isRaisable() bool { return s.State == Active && s.CanIncrease }

func (s *Site) isLastResort() bool { return !(s.Weight > 0) }

// getProportion returns Weight x Limit, or Limit for a last-resort site. Weight is clamped so that
// sums and quotients of proportions stay finite.
func (s *Site) getProportion() float64 {
	const minWeight, maxWeight = 1e-9, 1e9
	if s.isLastResort() {
		return float64(s.Limit)
	}
	return min(max(s.Weight, minWeight), maxWeight) * float64(s.Limit)
}

func copyGrants(sites []Site) []units.WattHours {
	grants := make([]units.WattHours, len(sites))
	for index := range sites {
		grants[index] = sites[index].Granted
	}
	return grants
}

// listChanges returns a Change for each element of grants that differs from its site's Granted.
func listChanges(sites []Site, grants []units.WattHours) []Change {
	var changes []Change
	for index, grant := range grants {
		if grant != sites[index].Granted {
			changes = append(changes, Change{Site: units.SiteIndex(index), Share: grant})
		}
	}
	return changes
}
