package fleet

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackedWeightsSurviveTheLog(t *testing.T) {
	weights := []SiteWeight{{"a", 0}, {strings.Repeat("\u00e9", 100), 1.0 / 3}, {"", 1e6}}
	change := Change{Rebalance: NewRebalanceStart(weights, true)}
	data, err := (&Command{Requests: []Request{{Change: change}}}).Encode()
	require.NoError(t, err)
	decoded, err := DecodeCommand(data)
	require.NoError(t, err)
	require.Equal(t, change, decoded.Requests[0].Change)
	require.Equal(t, weights, decoded.Requests[0].Change.Rebalance.ListWeights())
}

func TestTruncatedWeightsAreAnError(t *testing.T) {
	whole := append([]byte{2, 'i', 'd'}, make([]byte, packedWeightSize)...)
	cases := [][]byte{{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1}, {0x80}}
	for length := 1; length < len(whole); length++ {
		cases = append(cases, whole[:length])
	}
	for _, packed := range cases {
		err := new(PackedWeights).UnmarshalText(base64.StdEncoding.AppendEncode(nil, packed))
		require.ErrorIs(t, err, errTruncatedWeights, "%x", packed)
	}
}
