package dst

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// In seed 2734 an envelope is delayed beyond its site's next contact. In 2512 the only region is off its order within
// its own tolerance, which exceeds the fleet's. Seeds drift, so packages contact and tracking test both causes.
func TestSingleFaultRegressionSeeds(t *testing.T) {
	for _, seed := range []uint64{2734, 2512} {
		_, err := runScript(singleFault, seed, nil, (*simulation).runSingleFault)
		assert.NoError(t, err, "seed %d", seed)
	}
}
