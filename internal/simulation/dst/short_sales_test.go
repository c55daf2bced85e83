package dst

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// In each seed, a small sale loses 1 to 3% while much larger trades of its fleet step or are divided anew.
func TestKnownIssueSmallSaleBesideLargeOnesFallsShort(t *testing.T) {
	t.Parallel()
	const expectedMessage = "without a higher claim or a loss of sites"
	var shortSales []error
	for _, seed := range []uint64{3618, 23497, 23656} {
		if _, err := Run(Market, seed, nil); err != nil {
			require.ErrorContains(t, err, expectedMessage, "seed %d", seed)
			t.Logf("seed %d: %v", seed, err)
			shortSales = append(shortSales, err)
		}
	}
	expectedfailure.Run(t, expectedMessage, func(t require.TestingT) { require.NoError(t, errors.Join(shortSales...)) })
}

// The causes of these failures are unknown.
func TestKnownIssueMarketSeedsMissASaleOrATarget(t *testing.T) {
	t.Parallel()
	for seed, expectedMessage := range map[uint64]string{24514: "sale:"} {
		_, err := Run(Market, seed, nil)
		expectedfailure.Run(t, expectedMessage, func(t require.TestingT) { require.NoError(t, err, "seed %d", seed) })
	}
}
