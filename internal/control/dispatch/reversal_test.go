package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// adjustUnequalSites corrects four sites of 800, 100, 100 and 100 kW, which run at 200, 100, 100 and 100 kW times sign.
func adjustUnequalSites(sign, target units.Watts) []units.Watts {
	var sites []Site
	for _, rated := range []units.Watts{800_000, 100_000, 100_000, 100_000} {
		powers := lease.PowerRange{Min: -rated, Max: rated}
		sites = append(sites, Site{Available: powers, Sustained: powers, Current: sign * min(rated, 200_000)})
	}
	setpoints := make([]units.Watts, len(sites))
	Adjust(sites, []Target{{Region: FleetRegion, Power: sign * target}}, setpoints)
	for index := range setpoints {
		setpoints[index] *= sign
	}
	return setpoints
}

func TestCorrectionReversesNoSiteWhileAnotherCanBeLowered(t *testing.T) {
	for _, sign := range []units.Watts{1, -1} {
		require.Equal(t, []units.Watts{0, 0, 50_000, 100_000}, adjustUnequalSites(sign, 150_000))
		require.Equal(t, []units.Watts{-300_000, 0, 0, 0}, adjustUnequalSites(sign, -300_000))
	}
}
