// Package sunspec drives an inverter over SunSpec Modbus TCP, and serves a battery as such an inverter.
// See docs/inverters.md.
package sunspec

import (
	"fmt"
	"math"
)

// The IDs of the models in use.
const (
	modelCommon      = 1
	modelMeasurement = 701
	modelRatings     = 702
	modelControls    = 704
	modelStorage     = 713
	modelBattery     = 802
	modelEnd         = 0xFFFF
)

const (
	defaultBaseAddress = 40000
	// markerHigh and markerLow spell "SunS".
	markerHigh, markerLow = 0x5375, 0x6E53
	// headerSize is the register count of the marker, and of a model's ID and length.
	headerSize     = 2
	maxScaleFactor = 10
	valueEnabled   = 1
	valueModeWatts = 1
	// valueSleeping, valueStarting and valueStandby are values of InvSt.
	valueSleeping, valueStarting, valueStandby = 1, 2, 7
)

// format is the encoding of a point, high word first.
type format struct {
	size              uint16
	isSigned, isFloat bool
}

var (
	formatUint16  = format{size: 1}
	formatUint32  = format{size: 2}
	formatUint64  = format{size: 4}
	formatInt16   = format{size: 1, isSigned: true}
	formatInt32   = format{size: 2, isSigned: true}
	formatFloat32 = format{size: 2, isFloat: true}
)

// point is a number in a model. Offsets count from the model's ID. A scaleOffset of zero means no scale factor.
type point struct {
	name string
	format
	offset, scaleOffset uint16
}

// The points in use, as defined by github.com/sunspec/models at commit 90b4a33.
var (
	// modelMeasurement
	pointOperatingState  = point{"St", formatUint16, 3, 0}
	pointInverterState   = point{"InvSt", formatUint16, 4, 0}
	pointConnectionState = point{"ConnSt", formatUint16, 5, 0}
	pointAlarms          = point{"Alrm", formatUint32, 6, 0}
	pointOperatingMode   = point{"DERMode", formatUint32, 8, 0}
	pointPower           = point{"W", formatInt16, 10, 116}
	pointDischarged      = point{"TotWhInj", formatUint64, 19, 120}
	pointCharged         = point{"TotWhAbs", formatUint64, 23, 120}
	// modelRatings
	pointRatedPower     = point{"WMaxRtg", formatUint16, 2, 45}
	pointRatedCharge    = point{"WChaRteMaxRtg", formatUint16, 10, 45}
	pointRatedDischarge = point{"WDisChaRteMaxRtg", formatUint16, 11, 45}
	pointMaxPower       = point{"WMax", formatUint16, 26, 45}
	pointMaxCharge      = point{"WChaRteMax", formatUint16, 34, 45}
	pointMaxDischarge   = point{"WDisChaRteMax", formatUint16, 35, 45}
	// modelControls
	pointLimitEnable        = point{"WMaxLimPctEna", formatUint16, 14, 0}
	pointLimitPercent       = point{"WMaxLimPct", formatUint16, 15, 54}
	pointEnable             = point{"WSetEna", formatUint16, 22, 0}
	pointMode               = point{"WSetMod", formatUint16, 23, 0}
	pointSetpoint           = point{"WSet", formatInt32, 24, 55}
	pointReversionSetpoint  = point{"WSetRvrt", formatInt32, 26, 55}
	pointPercent            = point{"WSetPct", formatInt16, 28, 0}
	pointReversionPercent   = point{"WSetPctRvrt", formatInt16, 29, 0}
	pointReversionEnable    = point{"WSetEnaRvrt", formatUint16, 30, 0}
	pointReversionTimeout   = point{"WSetRvrtTms", formatUint32, 31, 0}
	pointReversionRemaining = point{"WSetRvrtRem", formatUint32, 33, 0}
	pointRamp               = point{"WRmp", formatUint16, 49, 0}
	// modelStorage
	pointRatedEnergy   = point{"WHRtg", formatUint16, 2, 7}
	pointStateOfCharge = point{"SoC", formatUint16, 4, 8}
	pointStateOfHealth = point{"SoH", formatUint16, 5, 8}
	pointStorageStatus = point{"Sta", formatUint16, 6, 0}
	// modelBattery
	pointControlMode    = point{"LocRemCtl", formatUint16, 17, 0}
	pointBatteryState   = point{"State", formatUint16, 22, 0}
	pointMinimumReserve = point{"SoCRsvMin", formatUint16, 10, 56}
	pointBatteryCharge  = point{"SoC", formatUint16, 11, 56}
)

// The offsets in modelCommon of the consecutive points Opt, Vr and SN, and of the end of SN.
const optionsOffset, versionOffset, serialNumberOffset, serialNumberEnd = 34, 42, 50, 66

// block holds the first registers of a model, from its ID.
type block []uint16

// modelBlocks holds blocks by model ID.
type modelBlocks map[uint16]block

// maxBlockSize is the number of registers that one Modbus request can return.
const maxBlockSize = 125

// getUnimplemented returns the bit pattern that means "not implemented".
func (f format) getUnimplemented() uint64 {
	if f.isSigned {
		return 1 << (16*f.size - 1)
	}
	return math.MaxUint64 >> (64 - 16*f.size)
}

// scaleValue returns value × 10^exponent. It divides for a negative exponent, because 0.1 has no exact float64.
func scaleValue(value float64, exponent int) float64 {
	if exponent < 0 {
		return value / math.Pow10(-exponent)
	}
	return value * math.Pow10(exponent)
}

// getScaleFactor returns false if b is too short for p, or if the scale factor is invalid.
func (b block) getScaleFactor(p point) (factor int, isValid bool) {
	if int(max(p.offset+p.size-1, p.scaleOffset)) >= len(b) {
		return 0, false
	}
	if p.scaleOffset != 0 {
		factor = int(int16(b[p.scaleOffset]))
	}
	return factor, max(factor, -factor) <= maxScaleFactor
}

// getResolution returns the step between two values of an implemented point.
func (b block) getResolution(p point) float64 {
	factor, _ := b.getScaleFactor(p)
	return scaleValue(1, factor)
}

// getValue returns the scaled value of p, or false if p is not implemented.
func (b block) getValue(p point) (value float64, isImplemented bool) {
	factor, isValid := b.getScaleFactor(p)
	if !isValid {
		return 0, false
	}
	var bits uint64
	for _, register := range b[p.offset:][:p.size] {
		bits = bits<<16 | uint64(register)
	}
	switch unusedBitCount := 64 - 16*p.size; {
	case p.isFloat:
		value = float64(math.Float32frombits(uint32(bits)))
		if math.IsNaN(value) {
			return 0, false
		}
		return value, true
	case bits == p.getUnimplemented():
		return 0, false
	case p.isSigned:
		return scaleValue(float64(int64(bits<<unusedBitCount)>>unusedBitCount), factor), true
	}
	return scaleValue(float64(bits), factor), true
}

// getBitfield returns the bits of p, or zero if p is not implemented.
func (b block) getBitfield(p point) uint32 {
	value, _ := b.getValue(p)
	return uint32(value)
}

// setValue stores value in p, after round has made it a multiple of the resolution.
func (b block) setValue(p point, value float64, round func(float64) float64) error {
	factor, isValid := b.getScaleFactor(p)
	if !isValid {
		return fmt.Errorf("model %d does not implement %s or its scale factor", b[0], p.name)
	}
	raw := round(scaleValue(value, -factor))
	if math.Abs(raw) >= float64(p.getUnimplemented()) || raw < 0 && !p.isSigned {
		return fmt.Errorf("%s cannot hold %g with scale factor %d", p.name, value, factor)
	}
	b.setBits(p, uint64(int64(raw)))
	return nil
}

func (b block) setBits(p point, bits uint64) {
	for index := range p.size {
		b[p.offset+index] = uint16(bits >> (16 * (p.size - 1 - index)))
	}
}

// requirePoints returns an error that names the first of points that is not implemented.
func (b block) requirePoints(points ...point) error {
	for _, p := range points {
		if _, isImplemented := b.getValue(p); !isImplemented {
			return fmt.Errorf("model %d does not implement %s or its scale factor", b[0], p.name)
		}
	}
	return nil
}

// comparePoints returns an error that names the first of points whose value differs from that in expected.
func (b block) comparePoints(expected block, points ...point) error {
	for _, p := range points {
		expectedValue, _ := expected.getValue(p)
		if value, isImplemented := b.getValue(p); isImplemented && value != expectedValue {
			return fmt.Errorf("%s is %g, expected %g", p.name, value, expectedValue)
		}
	}
	return b.requirePoints(points...)
}
