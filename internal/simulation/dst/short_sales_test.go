package dst

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// In each seed, a small sale loses 1 to 3% while much larger trades of its fleet step or are divided anew.
func TestKnownIssueSmallSaleBesideLargeOnesFallsShort(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "without a higher claim or a loss of sites", func(t require.TestingT) {
		for _, seed := range []uint64{3618, 23497, 23656} {
			_, err := Run(Market, seed, nil)
			require.NoError(t, err, "seed %d", seed)
		}
	})
}
