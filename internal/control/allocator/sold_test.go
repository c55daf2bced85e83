package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestCommitmentTakesSoldChargeLast(t *testing.T) {
	for commitment, expected := range map[units.WattHours][]units.WattHours{600: {100, 500}, 1400: {400, 1000}} {
		site := Site{State: Active, Weight: 1, CanIncrease: true, Limit: 2000, Present: 1000, Claimed: 1000}
		sites, grants := []Site{site, site}, make([]units.WattHours, 2)
		sites[0].Sold = 800
		increaseForCommitment(sites, Requirement{Commitment: commitment}, grants)
		require.Equal(t, expected, grants)
	}
}
