package dst

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Seed 3618 fails if a move beyond a firm target takes several slices, and 24514 if dispatch does not predict the end
// of a recharge. The other seeds once failed, but pass without either fix, so their result proves no fix.
func TestMarketRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3618, 23497, 23656, 24514, 24724} {
		_, err := Run(Market, seed, nil)
		assert.NoError(t, err, "seed %d", seed)
	}
}
