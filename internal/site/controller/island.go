package controller

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// shareReleaseDelay is the time after its last envelope from which a site knows that the center has stopped
	// counting on its lease. The center may have saved later renewals that never arrived (L3).
	shareReleaseDelay = lease.ExpiryWait + 3*lease.RenewalInterval
)

// island decides which floors apply while the grid has failed (S4).
type island struct {
	// since is the first of the present run of islanded samples, or zero.
	since units.Instant
	// isShareReleased lasts until the grid returns, because an islanded site confirms no share.
	isShareReleased bool
	// isRefilling is true from a confirmed island until the charge is back above the total floor.
	isRefilling bool
	// isRefillDeferred is true from a confirmed island until a node answers a report after the grid's return.
	isRefillDeferred bool
}

func (i *island) isActive() bool { return i.since != 0 }

// isConfirmed reports whether the island has lasted long enough to release any energy.
func (i *island) isConfirmed(now units.Instant) bool {
	return i.isActive() && now.Sub(i.since) >= confirmationTime
}

func (i *island) addSample(now units.Instant, isIslanded bool) {
	switch {
	case !isIslanded:
		i.since, i.isShareReleased = 0, false
	case i.since == 0:
		i.since = now
	}
}

// recordSavedLoss releases the share if the report that was sampled at reportedAt belongs to the present island.
// Between two islands the site may have acknowledged the share again.
func (i *island) recordSavedLoss(reportedAt units.Instant) {
	i.isShareReleased = i.isShareReleased || i.isActive() && reportedAt >= i.since
}

// defersRefill reports whether the center may still be counting the island's statement, which has no power (D3).
func (i *island) defersRefill(now units.Instant, target goal) bool {
	return i.isRefillDeferred && now < target.leaseEnd
}

// permitRefill notes that the center can hear of a refill, and reports whether one was waiting for that.
func (i *island) permitRefill() (wasDeferred bool) {
	if i.isActive() {
		return false
	}
	wasDeferred, i.isRefillDeferred = i.isRefillDeferred, false
	return wasDeferred
}

// releaseFloors returns the floor that applies under target.
func (i *island) releaseFloors(now units.Instant, target goal) units.WattHours {
	if !target.hasFloor || !i.isConfirmed(now) {
		return target.floor
	}
	i.isRefilling, i.isRefillDeferred = true, true
	i.isShareReleased = i.isShareReleased || now.Sub(target.appliedAt) >= shareReleaseDelay
	if i.isShareReleased {
		target.floors.Share = 0
	}
	return getIslandFloor(target.floors)
}

func getIslandFloor(floors lease.Floors) units.WattHours {
	floors.ClientReserve = 0
	return floors.Total()
}

// getRechargePower returns the magnitude of the forced charge. After an island it sets no demand peak.
func (r *regulator) getRechargePower(now units.Instant, target goal) units.Watts {
	demand := target.meter.Demand
	if now >= target.leaseEnd {
		demand = target.meter.FallbackDemand
	}
	power := r.rechargePower
	if target.power.Min < 0 {
		power = min(power, -target.power.Min) // The registered rating may be below that of a replaced inverter.
	}
	switch {
	case !r.island.isRefilling:
		return power
	case r.island.defersRefill(now, target):
		return 0
	case demand.IsSet:
		return min(power, max(demand.Power-r.load, 0))
	}
	return min(power, r.nameplate.RatedPower/lease.RefillDivisor)
}
