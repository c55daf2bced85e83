package tracking

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Both calls get their power from the start, so the first has no reason to run on.
func TestRunningCallExcusesNoOverrunOfAnother(t *testing.T) {
	claims := []Claim{newClaim("", Call, 4000, 1, 6), newClaim("", Call, 1000, 1, 21)}
	for endSeconds, violationCount := range map[float64]int{6.1: 0, 11: 1} {
		violations := newFleet(claims, [][2]float64{{1, 5000}, {endSeconds, 1000}}...).Evaluate().Violations
		assert.Len(t, violations, violationCount, "with the first call's power until %v s", endSeconds)
	}
}

func TestCallMakesUpForThePowerThatItSharedWithAnOverrun(t *testing.T) {
	claims := []Claim{newClaim("", Call, 4000, 1, 6), newClaim("", Call, 1000, 6, 15)}
	// With 1,000 W, the first call lacks energy, and takes four fifths of that power for 5 s.
	for firstPower, expectedWh := range map[float64]float64{1000: 4000.0 / 3600, 4100: 0} {
		fleet := newFleet(claims, [][2]float64{{1, firstPower}, {6, 1000}}...)
		actualWh := fleet.sumSharedEnergy(&fleet.claims[1], getInstant(15))
		assert.InDelta(t, expectedWh, actualWh, 0.02, "after %v W for the first call", firstPower)
	}
}
