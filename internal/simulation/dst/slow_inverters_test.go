package dst

import (
	"flag"
	"testing"
)

var slowInverterSeedCount = flag.Uint64(
	"slow-inverter-seeds",
	4,
	"number of seeds for each profile with slow inverters",
)

// The tracking check allows no inverter delay, so these seeds judge floors, leases, stops, limits and offline timetables.
func TestEarlyCommandsBreakNoSafetyRuleWithAnyStatedDelay(t *testing.T) {
	for _, profile := range []Profile{Minute, Limits, Offline} {
		profile.hasSlowInverters = true
		runSeeds(t, profile, *firstSeed, *slowInverterSeedCount)
	}
}
