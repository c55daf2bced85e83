// Package simulated implements a battery that knows no floors and outlives its controller (S1).
// The battery has no goroutine: each call evaluates its saved trajectory at the present time.
package simulated

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

// ErrFailed is the result of a command to a failed battery.
var ErrFailed = errors.New("battery has failed")

// Config holds the dependencies of a Battery.
type Config struct {
	SiteID     string
	Parameters siteconfig.Battery
	// Now returns the true monotonic time.
	Now func() units.Instant
	// ConvertToTrue maps an instant of the controller's clock to the true clock.
	ConvertToTrue func(units.Instant) units.Instant
	// ReadWall returns calendar time. Only a battery with a load profile needs it.
	ReadWall func() time.Time
	// SaveState stores a State atomically. A change takes effect only if it succeeds.
	SaveState func(State) error
	// Recorder is optional.
	Recorder history.Recorder
}

// Battery is a device.Device. It is not safe for concurrent use.
type Battery struct {
	config  Config
	physics physics
	state   State
	// pastStates holds the states that the meter may still report, oldest first. It is empty for a meter without delay.
	pastStates []State
}

// New resumes a battery from saved, or creates one if saved is the zero State. It applies the
// configured events that have not taken effect.
func New(config Config, saved State) (*Battery, error) {
	saved.Target = cmp.Or(saved.Target, saved.Power) // The first release stored no Target.
	b := &Battery{config: config, physics: physics(config.Parameters.WithDefaults()), state: saved}
	now := config.Now()
	switch {
	case saved == State{}:
		b.state = State{Time: now, Until: now, ChargeWh: float64(b.physics.InitialCharge), MeterEpoch: 1}
	case saved.Time > now:
		// The host has rebooted, which restarts its monotonic clock.
		b.state = b.physics.advanceState(saved, saved.Until)
		b.state.Time, b.state.Until = now, now
	default:
		// SIGKILL can fall between SaveState and the record. A repeated record changes nothing.
		b.recordState()
	}
	state, err := b.commitRampSteps(now)
	if err != nil {
		return nil, err
	}
	if err := b.commitState(state); err != nil {
		return nil, err
	}
	return b, b.ApplyEvents(config.Parameters.Events)
}

// GetNameplate implements device.Device.
func (b *Battery) GetNameplate() device.Nameplate {
	return device.Nameplate{
		Capacity: b.physics.Capacity, RatedPower: b.physics.RatedPower, Efficiency: b.physics.Efficiency,
		SelfDischarge:    units.Watts(math.Ceil(b.physics.computeDrain(0))),
		MeasurementError: 1, MeterError: 1,
		ResponseDelay: b.physics.getResponseDelay(), MeterDelay: b.physics.getMeterDelay(),
		StartDelay: time.Duration(b.physics.ResponseDelayMillis) * time.Millisecond,
		IsRampless: b.physics.RampPercentPerSecond == 0, RampPercent: b.physics.RampPercentPerSecond,
	}
}

// ComputeState returns the exact present state.
func (b *Battery) ComputeState() State { return b.physics.advanceState(b.state, b.config.Now()) }

// commitRampSteps saves and records each step of a ramp up to now, at its own time. It returns the state at now.
func (b *Battery) commitRampSteps(now units.Instant) (State, error) {
	for b.state.hasStepBy(now) {
		if err := b.commitState(b.physics.applyRampStep(b.state)); err != nil {
			return State{}, err
		}
	}
	return b.physics.integratePower(b.state, now), nil
}

// ReadSample implements device.Device. It rounds energy down.
func (b *Battery) ReadSample() (device.Sample, error) {
	state, err := b.commitRampSteps(b.config.Now())
	if err != nil {
		return device.Sample{}, err
	}
	sample := device.Sample{
		MeasuredAt: state.Time,
		HasCharge:  !state.IsFailed, Charge: units.WattHours(state.ChargeWh), Capacity: b.physics.Capacity,
		Power: state.Power, PowerLimits: lease.PowerRange{Min: -b.physics.RatedPower, Max: b.physics.RatedPower},
		IsIslanded: state.IsIslanded && !state.IsFailed, HasLoad: true, Load: b.readGridMeter(state) + state.Power,
		HasMeter: true,
		Meter: device.Meter{
			Charged: units.WattHours(state.ChargedWh), Discharged: units.WattHours(state.DischargedWh),
			Epoch: state.MeterEpoch,
		},
	}
	if state.IsFailed {
		sample.Faults = wire.FaultTripped
	}
	return sample, nil
}

// WriteCommand implements device.Device. It ignores MinimumReserve, so that only the controller keeps P1.
func (b *Battery) WriteCommand(command device.Command) error {
	state, err := b.commitRampSteps(b.config.Now())
	switch {
	case err != nil:
		return err
	case state.IsFailed:
		return ErrFailed
	case command.IsBackup != state.IsIslanded:
		command.Power = 0
	case command.IsBackup:
		command.Power = min(command.Power, state.IslandLoad)
	}
	next := b.physics.setTarget(state, command.Power, b.config.ConvertToTrue(command.GetEnd()))
	if next == state {
		return nil
	}
	return b.commitState(next)
}

// ApplyEvents applies the events of the append-only list that have not taken effect.
func (b *Battery) ApplyEvents(events []siteconfig.BatteryEvent) error {
	b.config.Parameters.Events = events
	for b.state.EventCount < uint64(len(events)) {
		state, err := b.commitRampSteps(b.config.Now())
		if err != nil {
			return err
		}
		switch event := events[state.EventCount]; event.Action {
		case siteconfig.ActionSetCharge:
			state.ChargeWh = float64(event.Charge)
		case siteconfig.ActionFail, siteconfig.ActionRepair:
			state.IsFailed = event.Action == siteconfig.ActionFail
		case siteconfig.ActionResetMeter:
			state.ChargedWh, state.DischargedWh = 0, 0
			state.MeterEpoch++
		case siteconfig.ActionBlackout, siteconfig.ActionRestoreGrid:
			state = stopPower(state)
			state.IsIslanded, state.IslandLoad = event.Action == siteconfig.ActionBlackout, event.Load
		}
		state.EventCount++
		state.IsEventResult = true
		if err := b.commitState(b.physics.setPower(state, state.Power, state.Until)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Battery) commitState(state State) error {
	if err := b.config.SaveState(state); err != nil {
		return fmt.Errorf("save battery state of site %q: %w", b.config.SiteID, err)
	}
	b.state = state
	b.retainState()
	b.recordState()
	return nil
}

var historyEvents = map[siteconfig.BatteryAction]history.BatteryEvent{
	siteconfig.ActionSetCharge:  history.EventSetCharge,
	siteconfig.ActionFail:       history.EventFail,
	siteconfig.ActionResetMeter: history.EventMeterReset,
}

func (b *Battery) recordState() {
	if b.config.Recorder == nil {
		return
	}
	state := b.state
	record := history.Battery{
		ChargeWh: state.ChargeWh, Power: state.Power, Until: state.Until,
		DrainW: b.physics.computeDrain(state.Power), IdleDrainW: b.physics.computeDrain(0),
		ChargedWh: state.ChargedWh, DischargedWh: state.DischargedWh, MeterEpoch: state.MeterEpoch,
		Failed: state.IsFailed, Islanded: state.IsIslanded,
	}
	if events := b.config.Parameters.Events; state.IsEventResult && state.EventCount-1 < uint64(len(events)) {
		record.Event = historyEvents[events[state.EventCount-1].Action]
	}
	b.config.Recorder.Append(history.Record{Time: state.Time, Site: b.config.SiteID, Battery: &record})
}
