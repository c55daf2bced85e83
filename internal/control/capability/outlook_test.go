package capability

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newConstantOutlook(slot OutlookSlot) *Outlook {
	var slots OutlookSlots
	for index := range slots {
		slots[index] = slot
	}
	return NewOutlook(0, &slots)
}

func TestOutlookKeepsEveryValueAlsoInItsBinaryForm(t *testing.T) {
	random, values := rand.New(rand.NewPCG(1, 2)), []float32{0, 0.1, -40, float32(math.Inf(1))}
	for valueCount := range len(values) {
		var slots OutlookSlots
		for index := range slots {
			for _, field := range slots[index].listFields() {
				*field = values[random.IntN(valueCount+1)]
			}
		}
		original, decoded := NewOutlook(7, &slots), new(Outlook)
		data, err := original.MarshalBinary()
		require.NoError(t, err)
		require.NoError(t, decoded.UnmarshalBinary(data))
		require.Equal(t, original, decoded)
		for index, expected := range slots {
			require.Equal(t, expected, decoded.GetSlot(index), "slot %d", index)
		}
		require.ErrorContains(t, decoded.UnmarshalBinary(data[:len(data)-4]), "bytes of values")
		require.ErrorContains(t, decoded.UnmarshalBinary(data[:8]), "at least")
	}
}

func TestOutlookNamesEveryFieldOfASlot(t *testing.T) {
	slot := OutlookSlot{1, 2, 3, 4, 5, 6, 7, 8}
	outlook := newConstantOutlook(slot)
	require.Equal(t, slot, outlook.GetSlot(OutlookSlotCount-1))
	require.Len(t, outlook.runs, 4*outlookFieldCount)
}
