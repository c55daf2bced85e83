package datagram

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeVarints(values []uint64) (data []byte) {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

// The expected delta is computed from the values, so it does not depend on their positions within words.
func TestDeltaListsExactlyTheChangedVarints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawValue := func() uint64 { return random.Uint64() >> (random.IntN(2) * 57) >> random.IntN(64) }
	for range 20_000 {
		base, body := make([]uint64, random.IntN(40)), make([]uint64, 1+random.IntN(40))
		for index := range base {
			base[index] = drawValue()
		}
		copy(body, base)
		var expected []byte
		var equalCount uint64
		for index, previous := range body {
			if random.IntN(8) == 0 {
				body[index] = drawValue()
			}
			if body[index] == previous {
				equalCount++
				continue
			}
			expected = binary.AppendVarint(binary.AppendUvarint(expected, equalCount), int64(body[index]-previous))
			equalCount = 0
		}
		delta := appendDelta(nil, encodeVarints(base), encodeVarints(body))
		require.Equal(t, binary.AppendUvarint(expected, equalCount), delta)
		restored, isValid := applyDelta(nil, encodeVarints(base), delta)
		require.True(t, isValid)
		require.Equal(t, encodeVarints(body), restored)
	}
}
