// Package energyplan divides ranked claims on power among batteries over time, as one maximum flow (C2). It performs no
// I/O, reads no clock and keeps no state between calls. docs/energy-plan.md describes the model.
//
// Quantities are watts, watt-hours and hours. Power is measured at the grid, and is positive for a discharge. Energy is
// stored energy above a battery's present floor, which includes its granted share.
package energyplan

// NoTarget is the index of a missing target.
const NoTarget = -1

// Problem is the input of Solve. A Plan refers to it, so it must not change.
type Problem struct {
	Batteries []Battery
	Slots     []Slot
	// GetLimits returns the limits of a battery in a slot.
	GetLimits func(slotIndex, batteryIndex int) Limits
	// UnplacedReserve is the part of the commitment that no share holds and no call has released, after losses.
	// A contingency makes it negative.
	UnplacedReserve float64
	// CalledReserve is what the running calls have released so far, after losses.
	CalledReserve float64
	// Coverage selects the slots of the network. The others keep the initial flow.
	Coverage Coverage
}

// Coverage is a set of slots, from the first on.
type Coverage uint8

// Values of Coverage.
const (
	// CoverPromises extends CoverLimit to the last slot with Slot.HasPromise that the initial flow leaves short.
	CoverPromises Coverage = iota
	// CoverLimit ends at GetNetworkSlotLimit.
	CoverLimit
	CoverNone
)

// Battery is one site, or the sum of similar sites.
type Battery struct {
	// Scope is the innermost scope that contains the battery. It is an index of Slot.TargetByScope.
	Scope int
	// Energy is negative below the floor.
	Energy, Capacity float64
	// Efficiency applies to each direction.
	Efficiency float64
	// Share is the part of the floor that a call can release.
	Share float64
	// IsPassive is set for a battery that follows no target. The others must offset its forced recharge.
	IsPassive bool
	// RechargesSlowly is set if its floor alone makes the battery charge at less than Limits.MinPower. A claim that needs
	// that charge must then ask for it, so Step.Required includes it.
	RechargesSlowly bool
}

// Limits bound one battery in one slot. The energies apply at the end of the slot.
type Limits struct {
	// MinPower is positive if the load exceeds an import limit.
	MinPower, MaxPower float64
	// The battery discharges only above Floor. Below ForcedFloor it charges at MinPower, whatever its target.
	Floor, ForcedFloor float64
	// KeptEnergy lies above Floor. No target may spend it.
	KeptEnergy float64
	// Held is nil, or what Subtract has removed.
	Held *Hold
	// The unplaced reserve takes up to ReserveHeadroom of the energy above ReserveFloor.
	ReserveFloor, ReserveHeadroom float64
	// IsRamp is set if ForcedFloor rises through the slot, so that a forced recharge lies at its end.
	IsRamp bool
	// MayStopRecharge is set if ForcedFloor can fall at any time. A forced recharge then takes power and stores nothing.
	MayStopRecharge bool
}

// Slot is a time in which no claim and no limit changes.
type Slot struct {
	Hours float64
	// Targets form a forest, in which each target precedes its parent.
	Targets []Target
	// TargetByScope holds the index of the innermost target that steers each scope, or NoTarget. A battery without a
	// target may take any power within its limits.
	TargetByScope []int
	// YieldingScopes is nil, or marks the scopes without a target in which charging costs an order its power.
	// The plan needs as little of that as possible, and as late as possible.
	YieldingScopes []bool
	// CalledReserve is what the running calls have released by the end of the slot, after losses. With EndsCalls it
	// then becomes unplaced reserve.
	CalledReserve float64
	EndsCalls     bool
	// DisplacedReserve is the sum of the shares that must move because of raised floors, after losses.
	DisplacedReserve float64
	// IsDisplacementDue is set if, by the end of the slot, the displaced reserve that no contingency covers must be placed.
	IsDisplacementDue bool
	// ForcesReserve is set if the batteries charge for the unplaced reserve whatever their targets.
	ForcesReserve bool
	// DefersReserve is set if the unplaced reserve takes no charge before the end of the slot's calls.
	DefersReserve bool
	// HasOnlyCalls is set if no other claim asks for a discharge. A call can spend a share, so it awaits no refill.
	HasOnlyCalls bool
	// HasPromise is set if the slot has a schedule or a call.
	HasPromise bool
}

// Target is the sum of the claims on one scope. A parent's claims come on top of those of its children.
type Target struct {
	// Parent is the index of the innermost target that contains this one, or NoTarget.
	Parent int
	// Claims ascend by Rank, and are not empty.
	Claims []Claim
	// CarriedPower is the most that the batteries of the inner targets, at any depth, may deliver for this target.
	CarriedPower float64
	// CarriesRecharge is set if they may also offset the net recharge that floors force on this target's own batteries.
	CarriesRecharge bool
	// CoversChildren is set if this target also delivers what its children lack, and OffsetsChildren if it delivers
	// what their forced recharges take beyond their own power.
	CoversChildren, OffsetsChildren bool
	// IsOptional is set if the batteries move only in the direction of the claims, and otherwise offset no recharge.
	IsOptional bool
	// SparePower is a further power for which the division of all claims leaves as much energy as it can.
	// It is not a part of the result.
	SparePower float64
}

// Claim is a constant power. Claims are served by ascending Rank, and within a rank by time. Serving one can move an
// earlier one to other batteries, but never reduces it.
type Claim struct {
	Rank  int
	Power float64
}

// Range is a closed interval of energy or power.
type Range struct{ Low, High float64 }

func (r Range) extend(value float64) Range { return Range{min(r.Low, value), max(r.High, value)} }

// ComputeDrain returns the energy that power takes from the battery in the given time. A charge is negative.
func (b *Battery) ComputeDrain(power, hours float64) float64 {
	if power > 0 {
		return power * hours / b.Efficiency
	}
	return power * hours * b.Efficiency
}

// computeStoredDrain is ComputeDrain under a target, for a battery with the given energy at the start of the slot.
func (b *Battery) computeStoredDrain(power, hours float64, limits *Limits, before Range) float64 {
	if limits.storesNothing(before) {
		power = max(power, 0)
	}
	return b.ComputeDrain(power, hours)
}

// storesNothing reports whether MayStopRecharge applies to a battery with the given energy at the start of the slot.
func (l *Limits) storesNothing(before Range) bool {
	return l.MayStopRecharge && before.High < l.ForcedFloor
}

// ComputePower is the inverse of ComputeDrain.
func (b *Battery) ComputePower(drain, hours float64) float64 {
	if drain > 0 {
		return drain * b.Efficiency / hours
	}
	return drain / (hours * b.Efficiency)
}

func (s *Slot) isYielding(scope int) bool {
	return s.YieldingScopes != nil && s.YieldingScopes[scope] && s.TargetByScope[scope] == NoTarget
}

// findCarriedTarget returns the innermost target with a CarriedPower around that at targetIndex, or NoTarget.
func (s *Slot) findCarriedTarget(targetIndex int) int {
	outer := s.Targets[targetIndex].Parent
	for outer != NoTarget && s.Targets[outer].CarriedPower == 0 {
		outer = s.Targets[outer].Parent
	}
	return outer
}

// GetPower returns the sum of the claims.
func (t *Target) GetPower() (power float64) {
	for _, claim := range t.Claims {
		power += claim.Power
	}
	return power
}

// Clamp is faster than the built-in min and max, which also order NaN and signed zeros. upper takes precedence.
func Clamp(value, lower, upper float64) float64 {
	if value < lower {
		value = lower
	}
	if value > upper {
		return upper
	}
	return value
}

// limitAmount returns the part of value that lies between zero and limit.
func limitAmount(value, limit float64) float64 { return Clamp(value, min(limit, 0), max(limit, 0)) }
