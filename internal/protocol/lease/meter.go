package lease

import "zephra.example/zephra/internal/protocol/units"

// MeterLimit is an optional upper bound on the power through the grid connection in one direction.
type MeterLimit struct {
	IsSet bool
	// Power is not negative.
	Power units.Watts
}

// MeterLimits are the bounds that a site holds against its actual load. The zero value sets none.
type MeterLimits struct {
	// Import and Export are the ratings of the grid connection. They hold during the lease and in fallback.
	Import, Export MeterLimit
	// Demand is the import above which the bill rises. It holds during the lease, and overrides the setpoint.
	Demand MeterLimit
	// FallbackDemand replaces Demand after the lease ends.
	FallbackDemand MeterLimit
}
