package controller

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	testMeterDelay  = siteconfig.DefaultMeterDelayMillis * time.Millisecond
	testProbePower  = testPower / meterProbeDivisor
	meterFaults     = wire.FaultMeterLost | wire.FaultMeterUnresponsive
	observationStep = 250 * time.Millisecond
)

// boundedMeter states the default delay of a real meter, whatever the delay of the simulated one.
type boundedMeter struct{ *faultyDevice }

func (d boundedMeter) GetNameplate() device.Nameplate {
	nameplate := d.faultyDevice.GetNameplate()
	nameplate.MeterDelay = testMeterDelay
	return nameplate
}

// meterFixture renews one setpoint and one set of limits.
type meterFixture struct {
	*fixture
	setpoint units.Watts
	limits   lease.MeterLimits
	// isSetpointClamped limits each granted setpoint to the range that the site last stated, as dispatch does.
	isSetpointClamped bool
}

func newMeterFixture(t *testing.T, battery siteconfig.Battery) *meterFixture {
	battery.Capacity, battery.RatedPower, battery.InitialCharge = testCapacity, testPower, 2*testFloor
	f := &meterFixture{fixture: newFixtureWithBattery(t, battery)}
	f.driver = boundedMeter{f.battery}
	f.restartSite()
	return f
}

// replaceGridReading makes the meter report a function of the true grid import.
func (f *meterFixture) replaceGridReading(convert func(grid units.Watts) units.Watts) {
	f.battery.modifySample = func(s *device.Sample) { s.Load = convert(s.Load-s.Power) + s.Power }
}

// observePower returns the range of the true power during duration, and every fault of that time.
func (f *meterFixture) observePower(duration time.Duration) (powers lease.PowerRange, faults wire.Faults) {
	powers = createPointRange(f.getTruePower())
	for elapsed := time.Duration(0); elapsed < duration; elapsed += observationStep {
		if elapsed%lease.RenewalInterval == 0 {
			setpoint := f.setpoint
			if f.isSetpointClamped {
				setpoint = f.getStatus().Available.Clamp(setpoint)
			}
			f.grantMeterLimits(setpoint, f.limits)
		}
		f.advanceTime(observationStep)
		powers, faults = extendRange(powers, f.getTruePower()), faults|f.getStatus().Faults
	}
	return powers, faults
}

func TestMeterLoopIsStableForEveryDelayAndInterval(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		battery := siteconfig.Battery{Load: units.Watts(20+random.IntN(100)) * units.Kilowatt}
		battery.MeterDelayMillis = random.Int64N(testMeterDelay.Milliseconds())
		battery.MeterIntervalMillis = random.Int64N(testMeterDelay.Milliseconds() - battery.MeterDelayMillis)
		if seed%4 == 0 {
			battery.ResponseDelayMillis, battery.RampPercentPerSecond = random.Int64N(2000), 10+90*random.Float64()
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, load, noise := newMeterFixture(t, battery), battery.Load, units.Watts(seed%2*500)
			f.replaceGridReading(func(grid units.Watts) units.Watts {
				return grid + load - battery.Load + units.Watts(random.Int64N(int64(noise)+1))
			})
			var margin units.Watts
			switch seed % 3 {
			case 0:
				f.setpoint, f.limits.Export = testPower, createLimit(0)
			case 1:
				f.limits.Demand, margin = createLimit(10), -10*units.Kilowatt
			case 2:
				f.setpoint, f.limits.Import, margin = -testPower, createLimit(250), -250*units.Kilowatt
			}
			for range 4 {
				before, expected, tolerance := f.getTruePower(), load+margin, testProbePower+noise
				transient, transientFaults := f.observePower(4 * testMeterDelay)
				low, high := min(before, expected)-2*tolerance, max(before, expected)+2*tolerance
				assertInRange(t, "lowest power of the transient", transient.Min, low, high)
				assertInRange(t, "highest power of the transient", transient.Max, low, high)
				settled, faults := f.observePower(4 * testMeterDelay)
				assertInRange(t, "lowest settled power", settled.Min, expected-tolerance, expected+tolerance)
				assertInRange(t, "highest settled power", settled.Max, expected-tolerance, expected+tolerance)
				assertEqual(t, "Faults", transientFaults|faults, 0)
				load = units.Watts(20+random.IntN(200)) * units.Kilowatt
			}
		})
	}
}

func TestStuckMeterIsLostUntilItsReadingChanges(t *testing.T) {
	const load = 120 * units.Kilowatt
	for name, test := range map[string]struct {
		setpoint, expected units.Watts
		limits             lease.MeterLimits
		// settlingTime is the time for which the site runs before its meter sticks.
		settlingTime time.Duration
	}{
		"peak shaving": {0, 20 * units.Kilowatt, lease.MeterLimits{Import: createLimit(100)}, 0},
		"order":        {testPower, load, lease.MeterLimits{Export: createLimit(0)}, 0},
		"steady power": {load / 2, load / 2, lease.MeterLimits{Export: createLimit(0)}, time.Minute},
		"charge":       {-testPower, -80 * units.Kilowatt, lease.MeterLimits{Import: createLimit(200)}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMeterFixture(t, siteconfig.Battery{Load: load})
			f.setpoint, f.limits = test.setpoint, test.limits
			f.observePower(test.settlingTime)
			stuckReading := load - f.getTruePower()
			f.replaceGridReading(func(units.Watts) units.Watts { return stuckReading })
			powers, _ := f.observePower(3 * testMeterDelay)
			assertInRange(t, "largest power", max(powers.Max, -powers.Min), 0, test.expected.Abs()+testProbePower)
			powers, _ = f.observePower(10 * time.Minute)
			assertEqual(t, "power with a stuck meter", powers, lease.PowerRange{})
			assertEqual(t, "Faults", f.getStatus().Faults, meterFaults)
			assertEqual(t, "Flags", f.getStatus().Flags, wire.FlagLoadUnknown)

			f.replaceGridReading(func(grid units.Watts) units.Watts { return grid + 1 })
			f.observePower(testMeterDelay)
			assertEqual(t, "Faults after the repair", f.getStatus().Faults, 0)
			assertInRange(t, "error of the power", (f.getTruePower() - test.expected).Abs(), 0, testProbePower+1)
		})
	}
}

func TestImplausibleReadingStartsNoPower(t *testing.T) {
	const load = 80 * units.Kilowatt
	for _, wrongReading := range []units.Watts{10 * load, 2 * load, -10 * load} {
		for _, duration := range []time.Duration{lease.ReportInterval, testMeterDelay / 2} {
			for _, setpoint := range []units.Watts{0, testPower} {
				f := newMeterFixture(t, siteconfig.Battery{Load: load})
				f.setpoint, f.limits = setpoint, lease.MeterLimits{Import: createLimit(100), Export: createLimit(0)}
				f.observePower(time.Minute)
				end := f.now.Add(duration)
				f.replaceGridReading(func(grid units.Watts) units.Watts {
					if f.now <= end {
						return wrongReading
					}
					return grid
				})
				powers, faults := f.observePower(time.Minute)
				assertInRange(t, "lowest power", powers.Min, -testProbePower, min(setpoint, load))
				assertInRange(t, "highest power", powers.Max, 0, min(setpoint, load))
				assertEqual(t, "Faults", faults, 0)
				assertEqual(t, "Load", f.getStatus().Load, load)
			}
		}
	}
}

func TestLoadDropLowersTheDischargeWithinOneTick(t *testing.T) {
	f := newMeterFixture(t, siteconfig.Battery{Load: 200 * units.Kilowatt})
	f.setpoint, f.limits.Export = testPower, createLimit(0)
	f.observePower(time.Minute)
	f.replaceGridReading(func(grid units.Watts) units.Watts { return grid - 150*units.Kilowatt })
	f.observePower(lease.ReportInterval)
	powers, _ := f.observePower(time.Minute)
	assertInRange(t, "highest power", powers.Max, 50*units.Kilowatt, 50*units.Kilowatt+testProbePower)
}

func TestVaryingMeterThatDoesNotFollowTheBatteryIsLost(t *testing.T) {
	for name, convert := range map[string]func(units.Watts) units.Watts{
		"production meter": func(units.Watts) units.Watts { return 30 * units.Kilowatt },
		"reversed sign":    func(grid units.Watts) units.Watts { return -grid },
	} {
		t.Run(name, func(t *testing.T) {
			f, random := newMeterFixture(t, siteconfig.Battery{Load: 20 * units.Kilowatt}), rand.New(rand.NewPCG(1, 0))
			f.replaceGridReading(func(grid units.Watts) units.Watts {
				return convert(grid) + units.Watts(random.IntN(1000))
			})
			f.restartSite()
			f.setpoint, f.limits = testPower, lease.MeterLimits{Import: createLimit(300), Export: createLimit(0)}
			f.observePower(80 * time.Second)
			assertEqual(t, "Faults", f.getStatus().Faults, meterFaults)
			powers, _ := f.observePower(30 * time.Minute)
			assertEqual(t, "power", powers, lease.PowerRange{})
		})
	}
}

func TestPeakShavingUnderARisingLoadKeepsItsMeter(t *testing.T) {
	f := newMeterFixture(t, siteconfig.Battery{Load: 100 * units.Kilowatt})
	f.limits.Demand = createLimit(100)
	start := f.now
	f.replaceGridReading(func(grid units.Watts) units.Watts {
		return grid + units.Watts(300*f.now.Sub(start).Seconds())
	})
	_, faults := f.observePower(10 * time.Minute)
	assertEqual(t, "Faults", faults, 0)
	require.InDelta(t, 180, f.getTruePower().KW(), 5)
}

func TestGoodMeterEndsItsFaultByShowingTheStop(t *testing.T) {
	f := newMeterFixture(t, siteconfig.Battery{Load: 100 * units.Kilowatt})
	f.limits = lease.MeterLimits{Demand: createLimit(100), Export: createLimit(0)}
	f.observePower(time.Minute)
	// Until the fault, the load follows the battery's power, which hides the battery from the meter.
	const maxRise = 150 * units.Kilowatt
	var rise, noise units.Watts
	hasFault := false
	f.battery.modifySample = func(s *device.Sample) {
		hasFault = hasFault || f.getStatus().Faults != 0
		rise, noise = s.Power+30*units.Kilowatt, 100-noise
		if hasFault {
			rise = maxRise
		}
		s.Load += rise + noise
	}
	_, faults := f.observePower(10 * time.Minute)
	assertEqual(t, "Faults during the rise", faults, meterFaults)
	assertEqual(t, "Faults after the rise", f.getStatus().Faults, 0)
	require.InDelta(t, maxRise.KW(), f.getTruePower().KW(), 1)
}

// rampLoad adds a load that changes by rate in each second up to maxChange, behind a meter that updates every interval.
func (f *meterFixture) rampLoad(rate, maxChange units.Watts, interval time.Duration) {
	start, random := f.now, rand.New(rand.NewPCG(uint64(rate), 0))
	var reading units.Watts
	var updateAt units.Instant
	f.replaceGridReading(func(grid units.Watts) units.Watts {
		if f.now >= updateAt {
			change := min(units.Watts(float64(rate)*f.now.Sub(start).Seconds()), maxChange)
			reading, updateAt = grid+change+units.Watts(random.IntN(600)), f.now.Add(interval)
		}
		return reading
	})
}

func TestLoadRampNeitherLosesTheMeterNorStopsTheBattery(t *testing.T) {
	const maxRise = 250 * units.Kilowatt
	for name, configure := range map[string]func(*meterFixture){
		"import limit":     func(*meterFixture) {},
		"both limits":      func(f *meterFixture) { f.limits.Export = createLimit(100) },
		"clamped setpoint": func(f *meterFixture) { f.isSetpointClamped = true },
		"clamped order": func(f *meterFixture) {
			f.setpoint, f.limits, f.isSetpointClamped = testPower, lease.MeterLimits{Export: createLimit(0)}, true
		},
	} {
		for _, interval := range []time.Duration{0, 4 * time.Second, 7 * time.Second} {
			for rate := units.Watts(400); rate <= 6000; rate += 400 {
				t.Run(fmt.Sprintf("%s, %v, %d W per s", name, interval, rate), func(t *testing.T) {
					f := newMeterFixture(t, siteconfig.Battery{})
					f.limits.Import = createLimit(0)
					configure(f)
					f.rampLoad(rate, maxRise, interval)
					var peak units.Watts
					for range 180 {
						powers, faults := f.observePower(lease.RenewalInterval)
						assertEqual(t, "Faults", faults, 0)
						if peak > testPower/4 {
							assertInRange(t, "lowest power", powers.Min, peak/4, testPower)
						}
						peak = max(peak, powers.Max)
					}
					require.InDelta(t, maxRise.KW(), f.getTruePower().KW(), 4)
				})
			}
		}
	}
}

func TestWrongMeterSlightlyBeyondALimitIsLost(t *testing.T) {
	for name, limits := range map[string]lease.MeterLimits{
		"import limit": {Import: createLimit(100)},
		"both limits":  {Import: createLimit(100), Export: createLimit(0)},
	} {
		f, random := newMeterFixture(t, siteconfig.Battery{Load: 20 * units.Kilowatt}), rand.New(rand.NewPCG(1, 0))
		f.replaceGridReading(func(units.Watts) units.Watts { return 105_000 + units.Watts(random.IntN(1000)) })
		f.restartSite()
		f.limits, f.isSetpointClamped = limits, true
		powers, _ := f.observePower(10 * time.Minute)
		assertEqual(t, "Faults under the "+name, f.getStatus().Faults, meterFaults)
		assertInRange(t, "highest power under the "+name, powers.Max, 0, testPower/2)
	}
}

func TestReversedMeterUnderAnImportLimitIsLostAtEveryDelay(t *testing.T) {
	for delay := int64(0); delay < 9000; delay += 1000 {
		for _, load := range []units.Watts{-105 * units.Kilowatt, -130 * units.Kilowatt} {
			f := newMeterFixture(t, siteconfig.Battery{MeterDelayMillis: delay})
			var noise units.Watts
			f.replaceGridReading(func(grid units.Watts) units.Watts {
				noise = 100 - noise
				return noise - grid - load
			})
			f.restartSite()
			f.limits = lease.MeterLimits{Import: createLimit(100), Export: createLimit(200)}
			f.observePower(5 * time.Minute)
			powers, _ := f.observePower(10 * time.Minute)
			assertEqual(t, fmt.Sprintf("power at a delay of %d ms and %d W", delay, load), powers, lease.PowerRange{})
		}
	}
}

func TestMeterTrialUnderSolarNeverDischargesTheBattery(t *testing.T) {
	for _, isLeased := range []bool{true, false} {
		f := newMeterFixture(t, siteconfig.Battery{Load: 10 * units.Kilowatt})
		f.limits.Export = createLimit(0)
		f.observePower(2 * lease.RenewalInterval)
		start, trialCount := f.now, 0
		f.replaceGridReading(func(grid units.Watts) units.Watts {
			return grid - units.Watts(4000*min(f.now.Sub(start).Seconds(), 100)) + units.Watts(f.now/1e9%7*30)
		})
		for range 600 {
			if isLeased {
				f.grantMeterLimits(0, f.limits)
			}
			f.advanceTime(time.Second)
			require.LessOrEqual(t, f.getTruePower(), units.Watts(0), "isLeased %t", isLeased)
			require.Zero(t, f.getStatus().Faults, "isLeased %t", isLeased)
			if f.site.controller.regulator.loadEstimator.response.trial.isRunning() {
				trialCount++
			}
		}
		require.Positive(t, trialCount, "isLeased %t", isLeased)
	}
}

func TestChangingLoadNeverStopsASaturatedBattery(t *testing.T) {
	profiles := map[string]func(seconds float64) float64{}
	for rate := 0.5; rate <= 4; rate += 0.5 {
		profiles[fmt.Sprint("fall at ", rate)] = func(seconds float64) float64 { return -rate * seconds }
		for period := 30.0; period <= 150; period += 20 {
			profiles[fmt.Sprint("triangle at ", rate, " of ", period)] = func(seconds float64) float64 {
				return rate * math.Abs(math.Mod(seconds, period)-period/2)
			}
		}
	}
	for rate := 6.0; rate <= 12; rate += 2 {
		for period := 30.0; period <= 90; period += 10 {
			for phase := 0.0; phase < period; phase += period / 4 {
				name := fmt.Sprint("triangle at ", rate, " of ", period, " from ", phase)
				profiles[name] = func(seconds float64) float64 {
					return rate * math.Abs(math.Mod(seconds+phase, period)-period/2)
				}
			}
		}
	}
	for period := 20.0; period <= 200; period += 7 {
		for _, height := range []float64{30, 60} {
			profiles[fmt.Sprint("square of ", height, " and ", period)] = func(seconds float64) float64 {
				return -height * math.Round(math.Mod(seconds, period)/period)
			}
		}
	}
	for name, getChangeKW := range profiles {
		for _, interval := range []time.Duration{0, 6 * time.Second} {
			f := newMeterFixture(t, siteconfig.Battery{Load: 4 * units.Megawatt})
			f.limits.Import, f.isSetpointClamped = createLimit(100), true
			start, random := f.now, rand.New(rand.NewPCG(1, 0))
			var reading units.Watts
			var updateAt units.Instant
			f.replaceGridReading(func(grid units.Watts) units.Watts {
				if f.now >= updateAt {
					change := units.Watts(1000 * getChangeKW(f.now.Sub(start).Seconds()))
					reading, updateAt = grid+change+units.Watts(random.IntN(300)), f.now.Add(interval)
				}
				return reading
			})
			_, faults := f.observePower(12 * time.Minute)
			assert.Zero(t, faults, "faults under a %s, every %v", name, interval)
		}
	}
}

// Until the probe goes unanswered, a stuck meter gives the same readings as a constant load.
func TestStuckMeterPassesALimitForABoundedTime(t *testing.T) {
	const load = 80 * units.Kilowatt
	f := newMeterFixture(t, siteconfig.Battery{Load: load})
	var noise units.Watts
	f.replaceGridReading(func(grid units.Watts) units.Watts {
		noise = 100 - noise
		return grid + noise
	})
	f.setpoint, f.limits = testPower, lease.MeterLimits{Export: createLimit(0)}
	f.observePower(time.Minute)
	f.replaceGridReading(func(units.Watts) units.Watts { return 0 }) // The load may fall now.
	for elapsed := time.Duration(0); elapsed < 2*testMeterDelay+4*lease.ReportInterval; elapsed += time.Second {
		f.observePower(time.Second)
		assertInRange(t, "true power", f.getTruePower(), 0, load+2*testPower/meterProbeDivisor)
	}
	assertEqual(t, "true power", f.getTruePower(), 0)
	assertEqual(t, "meter_lost", f.getStatus().Faults&wire.FaultMeterLost, wire.FaultMeterLost)
}
