package round

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
)

// targetCache holds the targets of the two newest lists of claims. A round needs them several times for each award, and
// rarely curtails a claim in between. The zero value is empty.
type targetCache [2]struct {
	claims  []position.Claim
	targets []dispatch.Target
}

// compute is position.ComputeTargets. Callers must not change the result.
func (c *targetCache) compute(claims []position.Claim) []dispatch.Target {
	if !slices.Equal(c[0].claims, claims) {
		if c[0], c[1] = c[1], c[0]; !slices.Equal(c[0].claims, claims) {
			c[0].claims, c[0].targets = append(c[0].claims[:0], claims...), position.ComputeTargets(claims)
		}
	}
	return c[0].targets
}
