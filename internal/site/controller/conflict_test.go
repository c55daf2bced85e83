package controller

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/siteconfig"
)

// maxElectionDuration is the longest time for which a new boot in a blackout withholds its registers.
const maxElectionDuration = 15 * time.Second

// startSecondHost returns a running site, and a second controller of its inverter that starts delay later.
func startSecondHost(t *testing.T, setpoint units.Watts, delay time.Duration) (first, second *fixture) {
	first, inverter := newSunSpecFixture(t, 2*testFloor, -2)
	runHosts(setpoint, delay, first)
	return first, startOtherHost(t, first, inverter)
}

func startOtherHost(t *testing.T, first *fixture, inverter modbus.RequestHandler) *fixture {
	second := &fixture{t: t, spool: &memorySpool{}, bootCount: 100, battery: first.battery}
	second.inverterAddress = serveInverter(t, inverter)
	restartOtherHost(t, first, second)
	return second
}

func restartOtherHost(t *testing.T, first, second *fixture) {
	driver, err := sunspec.Open(siteconfig.SunSpec{Address: second.inverterAddress, SoCErrorPercent: new(0.0)},
		func() units.Instant { return first.now }, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	second.now, second.driver = first.now, driver
	second.restartSite()
}

func (f *fixture) setCheckpointFromReport() {
	reports := listMessages[*wire.Report](f.connection)
	f.checkpoint = &reports[len(reports)-1].Reading
	assertEqual(f.t, "FlagMeterInvalid of the checkpoint", f.checkpoint.Flags&wire.FlagMeterInvalid, 0)
}

// runHosts gives all hosts equal envelopes, once in each second of the shared virtual time.
func runHosts(setpoint units.Watts, duration time.Duration, hosts ...*fixture) {
	const step = 50 * time.Millisecond
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		for _, host := range hosts {
			host.advanceTime(step)
			if elapsed%time.Second == 0 {
				host.grantEnvelope(host.createEnvelope(testFloor, setpoint))
			}
		}
	}
}

func pauseFirstHost(first, second *fixture, pause time.Duration) {
	for end := first.now.Add(pause); first.now < end; {
		first.now = first.now.Add(settlingInterval) // This is also the inverter's clock.
		second.advanceTime(settlingInterval)
	}
}

func TestTwoHostsOnOneInverterStopItUntilOneEnds(t *testing.T) {
	for _, setpoint := range []units.Watts{0, testPower} {
		for delay := 4 * time.Second; delay < 6*time.Second; delay += 350 * time.Millisecond {
			first, second := startSecondHost(t, setpoint, delay)
			runHosts(setpoint, 10*time.Second, first, second)
			energy := first.battery.ComputeState().DischargedWh
			runHosts(setpoint, 70*time.Second, first, second)
			runHosts(testPower, time.Minute, first, second)
			require.InDelta(t, energy, first.battery.ComputeState().DischargedWh, 0, "energy that both hosts report")
			for _, host := range []*fixture{first, second} {
				assertEqual(t, "Faults", host.getStatus().Faults, wire.FaultConflict|wire.FaultSharedInverter)
				assertEqual(t, "Held", host.getStatus().Held, 0)
			}
			runHosts(testPower, 40*time.Second, first)
			assertEqual(t, "Faults", first.getStatus().Faults, 0)
			assertEqual(t, "Held", first.getStatus().Held, testFloor)
			assertEqual(t, "true power", first.getTruePower(), testPower)
		}
	}
}

// startSharedBlackout returns the energy that the inverter has given its building, as of its newest sample.
func (f *fixture) startSharedBlackout() *units.WattHours {
	start, metered := f.now, new(units.WattHours)
	f.battery.modifySample = func(s *device.Sample) {
		*metered = units.WattHours(float64(islandLoad) * f.now.Sub(start).Hours())
		s.IsIslanded, s.Power, s.Meter.Discharged = true, islandLoad, s.Meter.Discharged+*metered
	}
	return metered
}

// The second host has marked its registers as invalid, and reports them only once it knows that it is alone.
func TestTakeoverOfASharedInverterCountsAllEnergy(t *testing.T) {
	first, second := startSecondHost(t, 0, time.Minute)
	runHosts(0, 20*time.Second, first, second)
	metered := first.startSharedBlackout()
	runHosts(0, 10*time.Second, first, second)
	pauseFirstHost(first, second, time.Minute)
	counted := first.sumDischarged() + second.sumDischarged()
	assertInRange(t, "energy of both hosts", counted, *metered-islandLoad.For(2*lease.ReportInterval), *metered)
	reports := listMessages[*wire.Report](second.connection)
	index := slices.IndexFunc(reports, func(r *wire.Report) bool { return r.Reading.Flags&wire.FlagIslanded != 0 })
	require.GreaterOrEqual(t, index, 0, "the reading of the handover keeps its energy from trades")
}

func TestHostThatResumesAfterATakeoverCountsNoEnergyAgain(t *testing.T) {
	for pause := 18 * time.Second; pause < 36*time.Second; pause += 450 * time.Millisecond {
		first, second := startSecondHost(t, 0, time.Minute+pause/10)
		runHosts(0, 20*time.Second, first, second)
		metered := first.startSharedBlackout()
		runHosts(0, 10*time.Second, first, second)
		pauseFirstHost(first, second, pause)
		runHosts(0, time.Minute, first, second)
		counted := first.sumDischarged() + second.sumDischarged()
		minimum := *metered - islandLoad.For(2*lease.ReportInterval)
		assertInRange(t, "energy after a pause of "+pause.String(), counted, minimum, *metered)
	}
}

func TestSecondHostThatResumesCountsNoEnergyOfItsPause(t *testing.T) {
	for _, pause := range []time.Duration{10 * time.Second, 29 * time.Second, 2 * time.Minute} {
		first, second := startSecondHost(t, 0, time.Minute)
		runHosts(0, 20*time.Second, first, second)
		first.startSharedBlackout()
		runHosts(0, 10*time.Second, first, second)
		runHosts(0, pause, first)
		second.now = first.now
		runHosts(0, time.Minute, first, second)
		require.Zero(t, second.sumDischarged(), "energy after a pause of %v", pause)
	}
}

// The remaining host misses samples before its takeover, so it waits again.
func TestSecondHostFollowsNoSetpointBeforeItsTakeover(t *testing.T) {
	first, second := startSecondHost(t, 0, time.Minute)
	runHosts(0, 20*time.Second, first, second)
	pauseFirstHost(first, second, 20*time.Second)
	first.now = first.now.Add(8 * time.Second)
	second.now = first.now
	for range 60 {
		second.grantEnvelope(second.createEnvelope(testFloor, testPower))
		pauseFirstHost(first, second, time.Second)
		if second.getStatus().Flags&wire.FlagMeterInvalid != 0 {
			assertEqual(t, "true power", first.getTruePower(), 0)
		}
	}
	assertEqual(t, "true power", first.getTruePower(), testPower)
}

// In a blackout the inverter supplies its building without a setpoint, so a conflict does not stop that energy.
func TestTwoHostsOnOneInverterCountTheEnergyOfABlackoutOnce(t *testing.T) {
	for delay := time.Duration(0); delay < 6*time.Second; delay += 800 * time.Millisecond {
		first, second := startSecondHost(t, 0, delay)
		runHosts(0, 10*time.Second, first, second)
		metered := first.startSharedBlackout()
		runHosts(0, time.Minute, first, second)
		counted := first.sumDischarged() + second.sumDischarged()
		require.Positive(t, *metered)
		assertInRange(t, "energy of both hosts", counted, *metered-islandLoad.For(3*time.Second), *metered)

		if first.getStatus().Flags&wire.FlagMeterInvalid != 0 {
			runHosts(0, time.Minute, first)
		} else {
			pauseFirstHost(first, second, time.Minute)
		}
		counted = first.sumDischarged() + second.sumDischarged()
		assertInRange(t, "energy after a takeover", counted, *metered-islandLoad.For(6*time.Second), *metered)
	}
}

func TestHostThatStartsInASharedBlackoutCountsNoEnergyTwice(t *testing.T) {
	for delay := time.Minute; delay < time.Minute+6*time.Second; delay += 350 * time.Millisecond {
		first, second := startSecondHost(t, 0, delay)
		metered := first.startSharedBlackout()
		runHosts(0, time.Minute, first, second)
		counted := first.sumDischarged() + second.sumDischarged()
		assertInRange(t, "energy of both hosts", counted, *metered-islandLoad.For(3*time.Second), *metered)
	}
}

func TestSecondHostThatRestartsCountsNoEnergyAndConfirmsNoShare(t *testing.T) {
	for downtime := time.Duration(0); downtime < 8*time.Second; downtime += 900 * time.Millisecond {
		first, second := startSecondHost(t, 0, time.Minute)
		second.setCheckpointFromReport()
		runHosts(0, 12*time.Second, first, second)
		assertEqual(t, "Held of the first host", first.getStatus().Held, testFloor)
		assertEqual(t, "Held of the second host", second.getStatus().Held, 0)
		metered := first.startSharedBlackout()
		runHosts(0, 8*time.Second, first, second)
		runHosts(0, downtime, first)
		restartOtherHost(t, first, second)
		runHosts(0, time.Minute, first, second)
		assertEqual(t, "energy of the second host", second.sumDischarged(), 0)
		assertInRange(
			t,
			"energy of the first host",
			first.sumDischarged(),
			*metered-islandLoad.For(3*time.Second),
			*metered,
		)
	}
}

func TestHostThatContinuesItsEpochKeepsReportingIfBothRestart(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Second; delay += 350 * time.Millisecond {
		first, second := startSecondHost(t, 0, time.Minute)
		runHosts(0, 20*time.Second, first, second)
		metered := first.startSharedBlackout()
		runHosts(0, 10*time.Second, first, second)
		first.setCheckpointFromReport()
		restartOtherHost(t, first, second)
		pauseFirstHost(first, second, delay)
		first.restartDriver(t)
		runHosts(0, time.Minute, first, second)
		counted := first.sumDischarged() + second.sumDischarged()
		assertInRange(t, "energy of both hosts", counted, *metered-islandLoad.For(3*time.Second), *metered)
	}
}

// A checkpoint does not show that another host has run since. The center estimates the energy between two meter epochs.
func TestHostThatRestartsCountsNoEnergyOfAnInterimHostAgain(t *testing.T) {
	for downtime := 2 * time.Second; downtime < 35*time.Second; downtime += 1500 * time.Millisecond {
		first, inverter := newSunSpecFixture(t, 2*testFloor, -2)
		metered := first.startSharedBlackout()
		runHosts(0, time.Minute, first)
		first.setCheckpointFromReport()
		second := startOtherHost(t, first, inverter)
		pauseFirstHost(first, second, downtime)
		first.restartDriver(t)
		runHosts(0, time.Minute, first)
		counted, minimum := first.sumDischarged()+second.sumDischarged(), *metered-islandLoad.For(3*time.Second)
		if downtime > MaxPreviousReadingAge-lease.ReportInterval {
			minimum -= islandLoad.For(maxElectionDuration)
		}
		assertInRange(t, "energy after a downtime of "+downtime.String(), counted, minimum, *metered)
	}
}

func TestHostThatRestartsCountsNoRechargeOfAnInterimHostAgain(t *testing.T) {
	first, inverter := newSunSpecFixture(t, testFloor/2, -2)
	runHosts(0, 20*time.Second, first)
	first.setCheckpointFromReport()
	second := startOtherHost(t, first, inverter)
	pauseFirstHost(first, second, 7*time.Second)
	first.restartDriver(t)
	runHosts(0, 10*time.Second, first)
	getCharged := func(reading *history.Reading) units.WattHours { return reading.Charged }
	require.Positive(t, second.sumRegisterRanges(getCharged))
	require.LessOrEqual(t, first.sumRegisterRanges(getCharged)+second.sumRegisterRanges(getCharged),
		units.WattHours(first.battery.ComputeState().ChargedWh))
}

// gridFormingInverter is islanded, and refuses every write, while isIslanded is set.
type gridFormingInverter struct {
	*sunspec.Inverter
	isIslanded atomic.Bool
}

func (g *gridFormingInverter) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	const measurementAddress, connectionState, operatingMode = 40070, 5, 8
	if request.IsWrite && g.isIslanded.Load() {
		return nil, modbus.ErrIllegalFunction
	}
	registers, err := g.Inverter.HandleHoldingRegisters(request)
	if request.Addr == measurementAddress && len(registers) > operatingMode && g.isIslanded.Load() {
		registers[connectionState], registers[operatingMode], registers[operatingMode+1] = 0, 0, 2
	}
	return registers, err
}

// The controllers cannot see each other until the grid returns, so the new one reports nothing until then.
func TestHostThatStartsWhileWritesAreRefusedCountsABlackoutOnce(t *testing.T) {
	for _, isShared := range []bool{true, false} {
		for delay := time.Minute; delay < time.Minute+4*time.Second; delay += 350 * time.Millisecond {
			first, inverter := newSunSpecFixture(t, 2*testFloor, -2)
			gridForming := &gridFormingInverter{Inverter: inverter}
			first.inverterAddress = serveInverter(t, gridForming)
			first.restartDriver(t)
			runHosts(0, delay, first)
			gridForming.isIslanded.Store(true)
			metered := first.startSharedBlackout()
			hosts := []*fixture{first}
			if isShared {
				hosts = append(hosts, startOtherHost(t, first, gridForming))
			} else {
				first.restartDriver(t)
			}
			runHosts(0, 2*time.Minute, hosts...)
			gridForming.isIslanded.Store(false)
			first.battery.modifySample = func(s *device.Sample) { s.Meter.Discharged += *metered }
			runHosts(0, time.Minute, hosts...)
			var counted units.WattHours
			for _, host := range hosts {
				counted += host.sumDischarged()
			}
			assertInRange(t, "counted energy", counted, *metered-1, *metered)
		}
	}
}

func TestOnlyHostThatStartsInABlackoutCountsAllEnergy(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	metered := f.startSharedBlackout()
	f.records = nil
	f.restartDriver(t)
	runHosts(0, time.Minute, f)
	assertInRange(t, "energy", f.sumDischarged(), *metered-islandLoad.For(3*time.Second), *metered)
}

func TestOlderOfTwoHostsReportsTheEnergy(t *testing.T) {
	for pause := time.Duration(0); pause < 8*time.Second; pause += time.Second {
		first, second := startSecondHost(t, 0, time.Minute+pause/4)
		pauseFirstHost(first, second, pause)
		runHosts(0, 20*time.Second, first, second)
		require.Zero(t, first.getStatus().Flags&wire.FlagMeterInvalid, pause)
		require.NotZero(t, second.getStatus().Flags&wire.FlagMeterInvalid, pause)
	}
}

func TestHostThatMissesTheTimerTestOfASecondHostDetectsIt(t *testing.T) {
	for pause := 10 * time.Second; pause < 16*time.Second; pause += time.Second {
		first, second := startSecondHost(t, 0, 4*time.Second)
		pauseFirstHost(first, second, pause)
		assertEqual(t, "Faults after the timer test", second.getStatus().Faults, 0)
		runHosts(0, 70*time.Second, first, second)
		for _, host := range []*fixture{first, second} {
			assertEqual(t, "Faults", host.getStatus().Faults, wire.FaultConflict|wire.FaultSharedInverter)
			assertEqual(t, "Held", host.getStatus().Held, 0)
		}
	}
}
