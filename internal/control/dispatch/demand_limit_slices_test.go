package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSliceKeepsThePowerBeyondADemandLimit(t *testing.T) {
	sites := []Site{{Available: lease.PowerRange{Min: -100, Max: 500}, Current: -300, Offer: &Offer{PeakHeadroom: 400}}}
	MoveCurrent(sites, []Target{{Region: FleetRegion, Power: -300}}, []units.Watts{-300}, 1, true)
	require.EqualValues(t, -300, sites[0].Current)
}
