package sunspec

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Bits of Alrm and DERMode.
const (
	// alarmsTripped holds GROUND_FAULT, DC_DISCONNECT, BLOWN_STRING_FUSE and HW_TEST_FAILURE.
	alarmsTripped = 1<<0 | 1<<3 | 1<<12 | 1<<15
	// alarmsDisconnected holds AC_DISCONNECT and GRID_DISCONNECT.
	alarmsDisconnected  = 1<<2 | 1<<4
	alarmManualShutdown = 1 << 6
	// alarmsGridQuality holds OVER_FREQUENCY, UNDER_FREQUENCY, AC_OVER_VOLT and AC_UNDER_VOLT.
	alarmsGridQuality = 0xF << 8
	modeGridForming   = 1 << 1
)

// valueLocalControl is LOCAL in LocRemCtl.
const valueLocalControl = 1

// faultyStates lists the enumerated values that are faults. An inverter that sleeps or starts needs only a command.
var faultyStates = []struct {
	model  uint16
	point  point
	values []float64
	fault  wire.Faults
}{
	{modelMeasurement, pointOperatingState, []float64{0}, wire.FaultStopped},      // OFF
	{modelMeasurement, pointInverterState, []float64{0, 5}, wire.FaultStopped},    // OFF, SHUTTING_DOWN
	{modelMeasurement, pointInverterState, []float64{6}, wire.FaultTripped},       // FAULT
	{modelStorage, pointStorageStatus, []float64{1}, wire.FaultWarning},           // WARNING
	{modelStorage, pointStorageStatus, []float64{2}, wire.FaultTripped},           // ERROR
	{modelBattery, pointBatteryState, []float64{1, 2, 6}, wire.FaultDisconnected}, // and INITIALIZING, SUSPENDING
	{modelBattery, pointBatteryState, []float64{99}, wire.FaultTripped},           // FAULT
}

// condition is what an inverter states about itself. A point that is not implemented states nothing.
type condition struct {
	faults                 wire.Faults
	isIslanded, isStarting bool
}

func (c condition) preventsSetpoints() bool {
	return c.isIslanded || c.faults&wire.FaultsWithoutPower != 0
}

// decodeCondition infers an island from an inverter that is disconnected and grid-forming. Model 701 has no point for
// it, and disconnection alone may be maintenance (S4).
func decodeCondition(blocks modelBlocks) (c condition) {
	for _, state := range faultyStates {
		value, isImplemented := blocks[state.model].getValue(state.point)
		c.addFault(state.fault, isImplemented && slices.Contains(state.values, value))
	}
	measurement := blocks[modelMeasurement]
	state, _ := measurement.getValue(pointInverterState)
	c.isStarting = state == valueSleeping || state == valueStarting || state == valueStandby
	alarms := measurement.getBitfield(pointAlarms)
	c.addFault(wire.FaultTripped, alarms&alarmsTripped != 0)
	c.addFault(wire.FaultStopped, alarms&alarmManualShutdown != 0)
	if mode, _ := blocks[modelBattery].getValue(pointControlMode); mode == valueLocalControl {
		c.addFault(wire.FaultLocalControl, !c.preventsSetpoints())
		c.faults |= wire.FaultStopped
	}
	connection, hasConnectionState := measurement.getValue(pointConnectionState)
	isOffGrid := hasConnectionState && connection == 0 || alarms&alarmsDisconnected != 0
	c.isIslanded = isOffGrid && measurement.getBitfield(pointOperatingMode)&modeGridForming != 0 &&
		!c.preventsSetpoints()
	c.addFault(wire.FaultDisconnected, isOffGrid && !c.isIslanded)
	if isOffGrid {
		c.faults &^= wire.FaultLocalControl
	}
	if c.isIslanded {
		alarms &^= alarmsGridQuality
	}
	c.addFault(wire.FaultWarning, alarms&^(alarmsTripped|alarmsDisconnected|alarmManualShutdown) != 0)
	return c
}

func (c *condition) addFault(fault wire.Faults, isPresent bool) {
	if isPresent {
		c.faults |= fault
	}
}

// decodePowerLimits returns the range that the ratings and settings allow. Devices report zero for a setting of model
// 702 that was never configured, so zero sets no limit there.
func decodePowerLimits(blocks modelBlocks, ratedPower units.Watts) lease.PowerRange {
	applySetting := func(limit float64, p point) float64 {
		if setting, _ := blocks[modelRatings].getValue(p); setting > 0 {
			return min(limit, setting)
		}
		return limit
	}
	output := applySetting(applySetting(maxQuantity, pointRatedPower), pointMaxPower)
	percent, hasPercent := blocks[modelControls].getValue(pointLimitPercent)
	if enable, _ := blocks[modelControls].getValue(pointLimitEnable); hasPercent && enable == valueEnabled {
		output *= min(percent, 100) / 100
	}
	return lease.PowerRange{
		Min: -units.Watts(applySetting(float64(ratedPower), pointMaxCharge)),
		Max: units.Watts(applySetting(min(output, float64(ratedPower)), pointMaxDischarge)),
	}
}
