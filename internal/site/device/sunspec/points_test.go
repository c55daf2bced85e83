package sunspec

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

func FuzzDecodeSample(f *testing.F) {
	f.Add(make([]byte, 250), []byte{2, 201, 0, 7, 234, 96, 0, 0, 0, 75, 0, 100, 0, 0, 0, 1, 0, 0})
	f.Add([]byte{2, 189, 0, 0}, []byte{})
	f.Fuzz(func(t *testing.T, measurement, storage []byte) {
		const capacity = 600_000
		blocks := modelBlocks{modelMeasurement: decodeBlock(t, measurement), modelStorage: decodeBlock(t, storage)}
		sample := decodeSample(blocks, device.Nameplate{Capacity: capacity})
		c := decodeCondition(blocks)
		require.False(t, c.isIslanded && c.faults&wire.FaultsWithoutPower != 0, "condition is %+v", c)
		require.True(
			t,
			min(sample.Charge, capacity-sample.Charge, sample.Meter.Charged, sample.Meter.Discharged) >= 0,
			"sample is %+v",
			sample,
		)
	})
}

func FuzzDecodePowerLimits(f *testing.F) {
	f.Add(make([]byte, 104), make([]byte, 134))
	f.Fuzz(func(t *testing.T, ratings, controls []byte) {
		const rated = 300_000
		blocks := modelBlocks{modelRatings: decodeBlock(t, ratings), modelControls: decodeBlock(t, controls)}
		limits := decodePowerLimits(blocks, rated)
		require.True(t, min(limits.Min+rated, -limits.Min, limits.Max, rated-limits.Max) >= 0, "limits are %+v", limits)
	})
}

func decodeBlock(t *testing.T, data []byte) block {
	registers := make([]uint16, len(data)/2)
	_, err := binary.Decode(data, binary.BigEndian, registers)
	require.NoError(t, err)
	return registers
}
