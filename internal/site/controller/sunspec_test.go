package controller

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
)

// newSunSpecFixture returns a site that reaches its battery over Modbus TCP, on virtual time.
func newSunSpecFixture(t *testing.T, charge units.WattHours, percentFactor int16) (*fixture, *sunspec.Inverter) {
	f := newFixture(t, charge)
	getNow := func() units.Instant { return f.now }
	inverter, err := sunspec.NewInverter(f.battery, getNow, sunspec.ScaleFactors{Percent: percentFactor})
	require.NoError(t, err)
	f.inverterAddress, f.records = serveInverter(t, inverter), nil
	f.restartDriver(t)
	f.advanceTime(3 * time.Second) // The driver tests the reversion timer.
	return f, inverter
}

func serveInverter(t *testing.T, inverter modbus.RequestHandler) (address string) {
	address = loopbacktest.ReserveAddress(t)
	stop, err := sunspec.StartServer(address, inverter)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stop()) })
	return address
}

// restartDriver restarts the site with a new driver.
func (f *fixture) restartDriver(t *testing.T) {
	driver, err := sunspec.Open(
		siteconfig.SunSpec{Address: f.inverterAddress, SoCErrorPercent: &f.socErrorPercent},
		func() units.Instant { return f.now },
		slog.New(slog.DiscardHandler),
	)
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	if f.checkpoint != nil && f.now.Sub(f.checkpoint.SampledAt) > MaxPreviousReadingAge {
		f.checkpoint = nil
	}
	if f.checkpoint != nil {
		driver.ResumeReporting()
	}
	f.driver = driver
	f.restartSite()
}

func TestSunSpecKeepsTheFloorAtEachResolution(t *testing.T) {
	for percentFactor := int16(-2); percentFactor <= 0; percentFactor++ {
		for _, charge := range []units.WattHours{testFloor + 30_000, testFloor - 5_000} {
			t.Run(fmt.Sprintf("factor %d from %d Wh", percentFactor, charge), func(t *testing.T) {
				f, _ := newSunSpecFixture(t, charge, percentFactor)
				for range 500 {
					previousPower := f.getTruePower()
					status := f.grantEnvelope(f.createEnvelope(testFloor, testPower))
					assertEqual(t, "Faults", status.Faults, 0)
					assertEqual(t, "Flags", status.Flags, 0)
					powerError := min((status.Power - previousPower).Abs(), (status.Power - f.getTruePower()).Abs())
					assertInRange(t, "error of Power", powerError, 0, 5) // W has steps of 10 W.
					f.advanceTime(900 * time.Millisecond)
					assertInRange(t, "Held", status.Held, 0, f.getTrueCharge())
				}
				assertEqual(t, "Held", f.getStatus().Held, testFloor)
				assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitFloor)
				assertEqual(t, "true power", f.getTruePower(), 0)
				guardBand := f.site.controller.regulator.guardBand
				assertInRange(t, "true charge", f.getTrueCharge(), testFloor+guardBand, testFloor+4*guardBand)
				t.Logf("guard band %d Wh, at rest %d Wh above the floor", guardBand, f.getTrueCharge()-testFloor)
			})
		}
	}
}

func TestSunSpecPowerEndsBeforeTheLease(t *testing.T) {
	const step = 100 * time.Millisecond
	for shortening := time.Duration(0); shortening < lease.ReportInterval; shortening += step {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		envelope := f.createEnvelope(testFloor, testPower)
		envelope.Duration -= shortening
		leaseEnd := f.grantEnvelope(envelope).LeaseEnd
		for ; f.now < leaseEnd.Add(CommandTimeout); f.advanceTime(step) {
			assertEqual(t, "Flags", f.getStatus().Flags, 0)
			if remaining := leaseEnd.Sub(f.now); remaining > 2*time.Second {
				assertEqual(t, "true power during the lease", f.getTruePower(), testPower)
			} else if remaining < 500*time.Millisecond {
				assertEqual(t, "true power at the end of the lease", f.getTruePower(), 0)
			}
		}
	}
}

// Operators have reported holds that ended unnoticed, through an owner's timer or a reset of the inverter.
func TestChangedRegistersAreRewrittenAndFlagged(t *testing.T) {
	for name, change := range map[string]struct {
		address uint16
		values  []uint16
	}{
		"discharge without a timer": {sunspectest.AddressWSet, []uint16{1, 0, 0, 0, 0, 0, 1, 0, 0}},
		"setpoint":                  {sunspectest.AddressWSet, []uint16{1, 0}},
		"reversion setpoint":        {sunspectest.AddressWSet + 2, []uint16{1, 0}},
		"control disabled":          {sunspectest.AddressWSetEna, []uint16{0}},
		"reset":                     {sunspectest.AddressWSetEna, make([]uint16, 11)},
		"minimum reserve":           {sunspectest.AddressSoCRsvMin, []uint16{500}},
	} {
		t.Run(name, func(t *testing.T) {
			f, inverter := newSunSpecFixture(t, 2*testFloor, -2)
			accessRegisters := func(values []uint16) []uint16 {
				registers, err := inverter.HandleHoldingRegisters(&modbus.HoldingRegistersRequest{
					UnitId:   1,
					Addr:     change.address,
					Quantity: uint16(len(change.values)),
					IsWrite:  values != nil,
					Args:     values,
				})
				require.NoError(t, err)
				return registers
			}
			f.renewLease(testFloor, 0, 10*time.Second)
			assertEqual(t, "Flags before the change", f.getStatus().Flags, 0)
			expected := accessRegisters(nil)
			require.NotEqual(t, expected, accessRegisters(change.values))
			f.advanceTime(lease.ReportInterval)
			require.Equal(t, expected, accessRegisters(nil))
			assertEqual(t, "true power", f.getTruePower(), 0)
			f.renewLease(testFloor, 0, 25*time.Second)
			assertEqual(t, "Flags", f.getStatus().Flags, wire.FlagDeviceFault)
			assertEqual(t, "Faults", f.getStatus().Faults, wire.FaultConflict)
			f.renewLease(testFloor, 0, 10*time.Second)
			assertEqual(t, "Flags after 37 s", f.getStatus().Flags, 0)
		})
	}
}

func TestPreviousReadingContinuesOnlyAContinuousMeter(t *testing.T) {
	for _, jump := range []units.WattHours{0, -units.MegawattHour, units.MegawattHour} {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		offset := units.MegawattHour
		f.battery.modifySample = func(s *device.Sample) { s.Meter.Discharged += offset }
		f.restartSite()
		f.renewLease(testFloor, testPower, 10*time.Second)
		reports := listMessages[*wire.Report](f.connection)
		f.now, offset = f.now.Add(10*time.Second), offset+jump
		f.site = New(
			f.getTime(),
			Config{
				BootID:          1,
				Battery:         f.driver,
				Spool:           f.spool,
				Record:          f.Append,
				PreviousReading: &reports[len(reports)-1].Reading,
			},
		)
		f.connectSite(testClusterID)
		f.renewLease(testFloor, 0, 10*time.Second)
		missed := units.WattHours(f.battery.ComputeState().DischargedWh) - f.sumDischarged()
		t.Logf("jump %d Wh: missed %d Wh", jump, missed)
		if jump == 0 {
			assertEqual(t, "missed energy", missed, 0)
		} else {
			assertInRange(t, "missed energy", missed, 1, 417) // 5 s at testPower
		}
	}
}

func TestSunSpecReportsMeasuredPowerIfItDeviates(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.battery.modifyCommand = func(command *device.Command) { command.Power /= 2 }
	f.renewLease(testFloor, testPower, 15*time.Second) // A repeated value of W counts only after 5 s more.
	assertEqual(t, "Faults", f.getStatus().Faults, wire.FaultShortfall)
	assertInRange(t, "Power", f.getStatus().Power, f.getTruePower()-5, f.getTruePower()+5)
	assertInRange(t, "Available.Max", f.getStatus().Available.Max, 1, testPower/2)
}

func TestSunSpecWithTheOppositeSignIsStopped(t *testing.T) {
	f, _ := newSunSpecFixture(t, testFloor+900, -2)
	f.battery.modifyCommand = func(command *device.Command) { command.Power = -command.Power }
	f.renewLease(testFloor, 0, 5*time.Minute)
	assertEqual(t, "Faults", f.getStatus().Faults, wire.FaultOppositeSign)
	assertEqual(t, "true power", f.getTruePower(), 0)
	assertInRange(t, "true charge", f.getTrueCharge(), testFloor, testFloor+800)
}

func TestPowerRegisterThatUpdatesEveryFiveSecondsCausesNoFault(t *testing.T) {
	for phase := time.Duration(0); phase < 5*time.Second; phase += 250 * time.Millisecond {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		var register units.Watts
		updateAt := f.now.Add(phase)
		f.battery.modifySample = func(s *device.Sample) {
			for f.now >= updateAt {
				register, updateAt = s.Power, updateAt.Add(5*time.Second)
			}
			s.Power = register
		}
		for _, setpoint := range []units.Watts{100_000, -100_000, 100_000, 0, -100_000, 100_000} {
			f.grantEnvelope(f.createEnvelope(testFloor, setpoint))
			for range 107 {
				f.advanceTime(100 * time.Millisecond)
				assertEqual(t, "Faults", f.getStatus().Faults, 0)
				assertEqual(t, "true power", f.getTruePower(), setpoint)
			}
		}
	}
}

func TestRegisterThatDeviatesAndReturnsAddsNoEnergy(t *testing.T) {
	for _, setpoint := range []units.Watts{0, testPower / 2} {
		for _, deviation := range []units.WattHours{-10_000, -500, 10_000} {
			for _, duration := range []time.Duration{10 * time.Second, 5 * time.Minute} {
				f, _ := newSunSpecFixture(t, 2*testFloor, 0)
				offset := units.MegawattHour
				f.battery.modifySample = func(s *device.Sample) { s.Meter.Discharged += offset }
				f.records = nil
				f.restartSite()
				f.renewLease(testFloor, setpoint, 10*time.Second)
				offset += deviation
				f.renewLease(testFloor, setpoint, duration)
				offset -= deviation
				f.renewLease(testFloor, setpoint, 10*time.Second)
				f.renewLease(testFloor, 0, 10*time.Second)
				missed := units.WattHours(f.battery.ComputeState().DischargedWh) - f.sumDischarged()
				name := fmt.Sprintf("missed energy at %d W after %d Wh for %v", setpoint, deviation, duration)
				assertInRange(t, name, missed, 0, units.WattHours(setpoint)*12/3600)
			}
		}
	}
}

// delayRegister makes the discharge register a function of the true one, which it follows once in each interval.
func (f *fixture) delayRegister(interval time.Duration, convert func(units.WattHours) units.WattHours) {
	var register units.WattHours
	updateAt := f.now
	f.battery.modifySample = func(s *device.Sample) {
		if f.now >= updateAt {
			register, updateAt = convert(s.Meter.Discharged), f.now.Add(interval)
		}
		s.Meter.Discharged = register
	}
}

func keepRegister(value units.WattHours) units.WattHours { return value }

func TestRegisterThatUpdatesOnceAMinuteLosesNoEnergy(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.delayRegister(time.Minute, keepRegister)
	f.renewLease(testFloor, testPower, 5*time.Minute)
	f.renewLease(testFloor, 0, 70*time.Second)
	assertEqual(t, "energy", f.sumDischarged(), units.WattHours(f.battery.ComputeState().DischargedWh))
}

func TestLastingFallOfASlowRegisterLosesNoLaterUpdate(t *testing.T) {
	for _, interval := range []time.Duration{7 * time.Second, 31 * time.Second, time.Minute} {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		offset := units.MegawattHour
		f.delayRegister(interval, func(value units.WattHours) units.WattHours { return offset + value*101/100 })
		f.records = nil
		f.restartSite()
		f.renewLease(testFloor, 0, 10*time.Second)
		offset -= 100
		f.renewLease(testFloor, 0, interval+15*time.Second)
		f.renewLease(testFloor, testPower, 12*time.Minute)
		f.renewLease(testFloor, 0, interval+15*time.Second)
		require.InDelta(t, f.battery.ComputeState().DischargedWh*1.01, float64(f.sumDischarged()), 2, interval)
	}
}

func TestRestartKeepsWhatASlowRegisterHasYetToShow(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.delayRegister(time.Minute, keepRegister)
	f.renewLease(testFloor, testPower, 45*time.Second)
	f.renewLease(testFloor, 0, 5*time.Second)
	reports, balances := listMessages[*wire.Report](f.connection), f.site.controller.regulator.getBalances()
	f.site = New(f.getTime(), Config{
		BootID: 1, Battery: f.driver, Spool: f.spool, Record: f.Append,
		PreviousReading: &reports[len(reports)-1].Reading, Balances: &balances,
	})
	f.connectSite(testClusterID)
	f.renewLease(testFloor, 0, 25*time.Second)
	assertEqual(t, "energy", f.sumDischarged(), units.WattHours(f.battery.ComputeState().DischargedWh))
}

func TestSlowRegisterThatIsPublishedLateLosesNoEnergy(t *testing.T) {
	for duration := 10 * time.Second; duration <= 2*time.Minute; duration += 10 * time.Second {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		var latched, published units.WattHours
		stepCount := 0
		f.delayRegister(20*time.Second, func(value units.WattHours) units.WattHours {
			if stepCount%3 == 0 {
				published = latched
			}
			latched, stepCount = value, stepCount+1
			return published
		})
		f.renewLease(testFloor, testPower, duration)
		f.renewLease(testFloor, 0, 2*time.Minute)
		require.InDelta(t, f.battery.ComputeState().DischargedWh, float64(f.sumDischarged()), 1, duration)
	}
}
