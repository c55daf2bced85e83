package planner

import "math"

// A compactLoad has a sign bit, 5 bits of exponent and the leading 10 bits of a float32's mantissa.
const (
	droppedBitCount = 13
	compactSignBit  = 1 << 15
	// exponentOffset turns a float32's shifted bits into those of a compactLoad. Its least exponent stands for 2^-10 kW.
	exponentOffset = (127 - 10) << 10
)

// compactLoad holds a load to within 0.05%. Magnitudes below 1 W become 0, and those above 4.19 GW become that limit.
type compactLoad uint16

func newCompactLoad(loadKW float32) compactLoad {
	bits := math.Float32bits(loadKW)
	rounded := int32(bits<<1>>1+1<<(droppedBitCount-1)) >> droppedBitCount
	return compactLoad(bits>>16&compactSignBit) | compactLoad(min(max(rounded-exponentOffset, 0), compactSignBit-1))
}

func (c compactLoad) getKW() float32 {
	magnitude := uint32(c &^ compactSignBit)
	if magnitude == 0 {
		return 0
	}
	return math.Float32frombits(uint32(c&compactSignBit)<<16 | (magnitude+exponentOffset)<<droppedBitCount)
}
