package tracking

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Battery holds the physical limits of one site at one time.
type Battery struct {
	RatedPower units.Watts
	// HeadroomWh is the charge above the reached floor and its guard band. FreeCapacityWh is the empty capacity.
	HeadroomWh, FreeCapacityWh float64
	// DeadbandWh is the distance from either limit within which no command toward it starts.
	DeadbandWh float64
	// Horizon is the time for which the battery must be able to sustain a power, with an allowance for losses.
	Horizon time.Duration
}

// ComputeRange returns the power that a command can request safely for its whole timeout (S2).
func (b Battery) ComputeRange() PowerRange {
	getSustainedPower := func(energyWh float64) units.Watts {
		if energyWh <= b.DeadbandWh {
			return 0
		}
		return min(b.RatedPower, units.Watts(energyWh/b.Horizon.Hours()))
	}
	return PowerRange{-getSustainedPower(b.FreeCapacityWh), getSustainedPower(b.HeadroomWh)}
}

// LimitExport returns the part of p that keeps the export of a building with load under limit.
func (p PowerRange) LimitExport(load, limit units.Watts) PowerRange {
	return PowerRange{p.Low, p.clamp(load + limit)}
}

// LimitImport returns the part of p that keeps the import of a building with load under limit, as far as possible.
func (p PowerRange) LimitImport(load, limit units.Watts) PowerRange {
	return PowerRange{p.clamp(load - limit), p.High}
}

// LimitTo returns what an allowance leaves of p.
func (p PowerRange) LimitTo(allowed PowerRange) PowerRange { return allowed.clampRange(p) }
