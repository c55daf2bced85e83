package sunspec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/simonvetter/modbus"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

// unlimitedTimeout is the timeout of a setpoint without a reversion timer.
const unlimitedTimeout = math.MaxUint32 * time.Second

// ScaleFactors holds the configurable powers of ten of an Inverter.
type ScaleFactors struct {
	// Setpoint is WSet_SF. Percent is the scale factor of SoC, SoH and SoCRsvMin.
	Setpoint, Percent int16
}

// Inverter presents a battery as SunSpec registers. It is a modbus.RequestHandler.
// It stores the minimum reserve and does not enforce it (S1).
type Inverter struct {
	now func() units.Instant

	mutex   sync.Mutex // guards the fields below
	battery device.Device
	// registers starts at defaultBaseAddress. The blocks of models are parts of it.
	registers []uint16
	models    map[uint16]block
	addresses map[uint16]int
	// reversionAt is zero while no timer runs.
	reversionAt units.Instant
}

// NewInverter returns an Inverter with control disabled. now is the clock of battery's commands.
func NewInverter(battery device.Device, now func() units.Instant, factors ScaleFactors) (*Inverter, error) {
	if factors.Percent < -2 || factors.Percent > 0 {
		return nil, fmt.Errorf("scale factor of SoC is %d, expected -2 to 0", factors.Percent)
	}
	i := &Inverter{battery: battery, now: now, models: map[uint16]block{}, addresses: map[uint16]int{}}
	i.createModels()
	nameplate, controls := battery.GetNameplate(), i.models[modelControls]
	power, capacity := float64(nameplate.RatedPower), float64(nameplate.Capacity)
	var failures []error
	for _, initial := range []struct {
		model  uint16
		point  point
		factor int16
		value  float64
	}{
		{modelMeasurement, pointPower, computeScaleFactor(pointPower, power), 0},
		{modelMeasurement, pointCharged, 0, 0},
		{modelRatings, pointRatedPower, computeScaleFactor(pointRatedPower, power), power},
		{modelControls, pointSetpoint, factors.Setpoint, power}, // This checks that rated power fits.
		{modelStorage, pointRatedEnergy, computeScaleFactor(pointRatedEnergy, capacity), capacity},
		{modelStorage, pointStateOfHealth, factors.Percent, 100},
		{modelBattery, pointMinimumReserve, factors.Percent, 0},
	} {
		i.models[initial.model][initial.point.scaleOffset] = uint16(initial.factor)
		failures = append(failures, i.models[initial.model].setValue(initial.point, initial.value, math.Floor))
	}
	clear(controls[pointEnable.offset:pointReversionRemaining.offset])
	for offset, text := range map[int]string{2: "Zephra", 18: "Simulated battery", serialNumberOffset: "1"} {
		var padded [32]byte
		copy(padded[:], text)
		_, err := binary.Decode(padded[:], binary.BigEndian, []uint16(i.models[modelCommon][offset:][:len(padded)/2]))
		failures = append(failures, err)
	}
	return i, errors.Join(failures...)
}

// computeScaleFactor returns the smallest scale factor, from zero, with which p holds value.
func computeScaleFactor(p point, value float64) (factor int16) {
	for ; value >= float64(p.getUnimplemented()); value /= 10 {
		factor++
	}
	return factor
}

// createModels builds the model chain. Registers are 0xFFFF, except for the strings of modelCommon.
func (i *Inverter) createModels() {
	i.registers = []uint16{markerHigh, markerLow}
	for _, header := range [][]uint16{
		{modelCommon, 66}, {modelMeasurement, 153}, {modelRatings, 50}, {modelControls, 65}, {modelStorage, 7},
		{modelBattery, 62}, {modelEnd, 0},
	} {
		i.addresses[header[0]] = defaultBaseAddress + len(i.registers)
		i.registers = slices.Concat(i.registers, header, slices.Repeat([]uint16{math.MaxUint16}, int(header[1])))
	}
	for id, address := range i.addresses {
		registers := i.registers[address-defaultBaseAddress:]
		i.models[id] = registers[:headerSize+registers[1]]
	}
	clear(i.models[modelCommon][headerSize:serialNumberEnd])
}

// updateRegisters applies an expired reversion timer, and samples the battery.
func (i *Inverter) updateRegisters() error {
	controls, measurement, storage := i.models[modelControls], i.models[modelMeasurement], i.models[modelStorage]
	now := i.now()
	if i.reversionAt != 0 && now >= i.reversionAt {
		copy(controls[pointSetpoint.offset:][:pointSetpoint.size], controls[pointReversionSetpoint.offset:])
		controls[pointEnable.offset] = controls[pointReversionEnable.offset]
		if err := i.commandBattery(0); err != nil {
			return err
		}
	}
	controls.setBits(pointReversionRemaining, uint64(math.Ceil(max(i.reversionAt.Sub(now), 0).Seconds())))
	sample, err := i.battery.ReadSample()
	err = errors.Join(
		err,
		measurement.setValue(pointPower, float64(sample.Power), math.Round),
		measurement.setValue(pointCharged, float64(sample.Meter.Charged), math.Floor),
		measurement.setValue(pointDischarged, float64(sample.Meter.Discharged), math.Floor),
		storage.setValue(
			pointStateOfCharge,
			100*float64(sample.Charge)/float64(i.battery.GetNameplate().Capacity),
			math.Round,
		),
	)
	if !sample.HasCharge {
		storage.setBits(pointStateOfCharge, pointStateOfCharge.getUnimplemented())
	}
	return err
}

// commandBattery passes the setpoint to the battery. A timeout of zero starts no reversion timer.
func (i *Inverter) commandBattery(timeout time.Duration) error {
	controls, command := i.models[modelControls], device.Command{IssuedAt: i.now(), Timeout: unlimitedTimeout}
	i.reversionAt = 0
	if controls[pointEnable.offset] == valueEnabled && controls[pointMode.offset] == valueModeWatts {
		power, _ := controls.getValue(pointSetpoint)
		command.Power = units.Watts(power)
		if timeout > 0 {
			command.Timeout = timeout
			i.reversionAt = command.GetEnd()
		}
	}
	return i.battery.WriteCommand(command)
}

// isWithinPoints reports whether request addresses only the points of model from first to last.
func (i *Inverter) isWithinPoints(request *modbus.HoldingRegistersRequest, model uint16, first, last point) bool {
	offset := int(request.Addr) - i.addresses[model]
	return offset >= int(first.offset) && offset+int(request.Quantity) <= int(last.offset+last.size)
}

// HandleHoldingRegisters implements modbus.RequestHandler. Each write to the controls restarts the reversion timer.
func (i *Inverter) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	index := int(request.Addr) - defaultBaseAddress
	isControl := i.isWithinPoints(request, modelControls, pointEnable, pointReversionTimeout)
	isWritable := isControl || i.isWithinPoints(request, modelBattery, pointMinimumReserve, pointMinimumReserve)
	switch {
	case request.UnitId != siteconfig.DefaultUnitID:
		return nil, modbus.ErrGWTargetFailedToRespond
	case index < 0 || index+int(request.Quantity) > len(i.registers) || request.IsWrite && !isWritable:
		return nil, modbus.ErrIllegalDataAddress
	}
	err := i.updateRegisters()
	registers := i.registers[index:][:request.Quantity]
	if err == nil && request.IsWrite {
		copy(registers, request.Args)
		if isControl {
			seconds, _ := i.models[modelControls].getValue(pointReversionTimeout)
			err = i.commandBattery(time.Duration(seconds) * time.Second)
		}
	}
	return slices.Clone(registers), err
}

// HandleCoils refuses the request, because SunSpec uses only holding registers.
func (*Inverter) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

// HandleDiscreteInputs refuses the request.
func (*Inverter) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

// HandleInputRegisters refuses the request.
func (*Inverter) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

// StartServer serves handler over Modbus TCP at address, a HOST:PORT, until the call of stop.
func StartServer(address string, handler modbus.RequestHandler) (stop func() error, err error) {
	server, err := modbus.NewServer(
		&modbus.ServerConfiguration{URL: "tcp://" + address, Logger: newDiscardLogger()},
		handler,
	)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	return server.Stop, server.Start()
}
