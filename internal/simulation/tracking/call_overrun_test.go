package tracking

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

func TestCallThatHasItsEnergyDisplacesNoSoldChargeDespiteTheResponseTime(t *testing.T) {
	fleet := newFleetAfterCall(3601, -7200)
	fleet.ResponseTime = 600 * time.Millisecond
	assert.Error(t, fleet.Evaluate().Sales[0].CheckSettlement(0, 0))
}

// A call of 3,000 W is due from 1 s to 11 s. The north sells 1,000 W throughout, so the fleet has no target afterwards.
func TestCallBesideARegionalSaleEndsInTime(t *testing.T) {
	for name, c := range map[string]struct {
		startSeconds, endSeconds float64
		expected                 string
	}{
		"on time":                      {1, 12, ""},
		"has its energy":               {1, 16, "had its energy for 4.8s"},
		"makes up its energy":          {3.9, 15, ""},
		"makes up energy beyond 6.1 s": {3.9, 17.5, "ran on for 6.4s, expected at most 6.1s"},
	} {
		claims := []Claim{newClaim("", Call, 3000, 1, 11), newClaim("north", Sale, 1000, 1, 21)}
		fleet := newFleet(nil, [][2]float64{{1, 1000}, {c.startSeconds, 4000}, {c.endSeconds, 1000}}...)
		fleet.Scopes = append(fleet.Scopes, &Scope{Region: "north", Power: []Step{{getInstant(1), units.Kilowatt}}})
		fleet.SetClaims(claims)
		if violations := fleet.Evaluate().Violations; c.expected == "" {
			assert.Empty(t, violations, name)
		} else {
			assert.Contains(t, fmt.Sprint(violations), c.expected, name)
		}
	}
}
