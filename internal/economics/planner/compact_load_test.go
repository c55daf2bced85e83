package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactLoadKeepsItsStatedPrecision(t *testing.T) {
	for magnitudeKW := float32(0.001); magnitudeKW < 4.19e6; magnitudeKW *= 1.0003 {
		for _, loadKW := range []float32{magnitudeKW, -magnitudeKW} {
			require.InEpsilon(t, loadKW, newCompactLoad(loadKW).getKW(), 0.0005)
		}
	}
	for loadKW, expectedKW := range map[float32]float32{
		0: 0, 0.0009: 0, -0.0009: 0, 2047: 2047, 1e9: 4_192_256, -1e9: -4_192_256,
	} {
		require.InDelta(t, expectedKW, newCompactLoad(loadKW).getKW(), 0, "%g kW", loadKW)
	}
}
