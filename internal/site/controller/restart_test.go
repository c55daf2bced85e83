package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// checkpointKind is the state of the meter checkpoint at a boot.
type checkpointKind string

const (
	checkpointRecent  checkpointKind = "recent"
	checkpointExpired checkpointKind = "expired"
	checkpointMissing checkpointKind = "missing"
)

// saveCheckpoint returns the Config of a next boot, with the newest reading and the balances as kind requires.
func (f *fixture) saveCheckpoint(kind checkpointKind) Config {
	f.bootCount++
	config := Config{BootID: lease.BootID(f.bootCount << 32), Battery: f.driver, Spool: f.spool, Record: f.Append}
	reports, balances := listMessages[*wire.Report](f.connection), f.site.controller.regulator.getBalances()
	switch reading := &reports[len(reports)-1].Reading; kind {
	case checkpointRecent:
		config.PreviousReading, config.Balances = reading, &balances
	case checkpointExpired:
		config.ExpiredReading, config.Balances = reading, &balances
	case checkpointMissing:
	}
	return config
}

func (f *fixture) restartAfter(downtime time.Duration, config Config) {
	f.now = f.now.Add(downtime)
	f.site = New(f.getTime(), config)
	f.connectSite(testClusterID)
}

// runAcrossRestart discharges before and after a downtime of 35 s, all between two updates of the register.
func runAcrossRestart(t *testing.T, kind checkpointKind, laterPower units.Watts) *fixture {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.delayRegister(2*time.Minute, keepRegister)
	f.renewLease(testFloor, testPower, 55*time.Second)
	f.restartAfter(35*time.Second, f.saveCheckpoint(kind))
	f.renewLease(testFloor, laterPower, 20*time.Second)
	f.renewLease(testFloor, 0, 30*time.Second)
	return f
}

func countMissedAfterRestart(t *testing.T, kind checkpointKind, laterPower units.Watts) units.WattHours {
	f := runAcrossRestart(t, kind, laterPower)
	discharged := units.WattHours(f.battery.ComputeState().DischargedWh)
	require.Greater(t, discharged, units.WattHours(4000))
	counted := f.sumRegisterRanges(getDischarged)
	return discharged - counted
}

// sumRegisterRanges adds the range of one register in each meter epoch (T2).
func (f *fixture) sumRegisterRanges(getRegister func(*history.Reading) units.WattHours) units.WattHours {
	var total units.WattHours
	newest := map[uint64]units.WattHours{}
	for _, record := range f.records {
		if record.Reading == nil || record.Reading.MeterInvalid {
			continue
		}
		epoch := record.Reading.MeterEpoch
		value := getRegister(record.Reading)
		if previous, exists := newest[epoch]; exists {
			total += value - previous
		}
		newest[epoch] = value
	}
	return total
}

func TestLongRestartKeepsTheNextUpdateOfASlowRegister(t *testing.T) {
	require.Zero(t, countMissedAfterRestart(t, checkpointExpired, testPower))
	require.Zero(t, countMissedAfterRestart(t, checkpointExpired, 0))
	require.Zero(t, countMissedAfterRestart(t, checkpointMissing, testPower))
}

// Without any checkpoint and without power since the boot, the update has the same samples as a spike of the register.
// The center puts the jump between two meter epochs into the range of the trades at that time.
func TestNewHostReportsTheUpdateOfASlowRegisterAsAJumpBetweenEpochs(t *testing.T) {
	f := runAcrossRestart(t, checkpointMissing, 0)
	var previous *history.Reading
	var jump units.WattHours
	for _, record := range f.records {
		if reading := record.Reading; reading != nil && !reading.MeterInvalid {
			if previous != nil && previous.MeterEpoch != reading.MeterEpoch {
				jump += getDischarged(reading) - getDischarged(previous)
			}
			previous = reading
		}
	}
	require.Greater(t, jump, units.WattHours(4000))
	require.Equal(t, units.WattHours(f.battery.ComputeState().DischargedWh), f.sumRegisterRanges(getDischarged)+jump)
}

func TestExpiredCheckpointDoesNotCountTheEnergyOfTheDowntime(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.renewLease(testFloor, 0, 5*time.Second)
	config := f.saveCheckpoint(checkpointExpired)
	f.restartSite() // This boot is a spare controller.
	f.renewLease(testFloor, testPower, 40*time.Second)
	f.renewLease(testFloor, 0, 5*time.Second)
	f.restartAfter(0, config)
	f.renewLease(testFloor, 0, 10*time.Second)
	require.InDelta(t, f.battery.ComputeState().DischargedWh, float64(f.sumDischarged()), 1)
}

func TestRegisterDipAcrossARestartAddsNoEnergy(t *testing.T) {
	for _, kind := range []checkpointKind{checkpointRecent, checkpointExpired} {
		for _, dipBeforeRestart := range []time.Duration{0, 10 * time.Second} {
			f, _ := newSunSpecFixture(t, 2*testFloor, -2)
			offset := units.MegawattHour
			f.battery.modifySample = func(s *device.Sample) { s.Meter.Discharged += offset }
			f.records = nil
			f.restartSite()
			f.renewLease(testFloor, 0, 10*time.Second)
			offset -= 100
			f.renewLease(testFloor, 0, dipBeforeRestart)
			f.restartAfter(20*time.Second, f.saveCheckpoint(kind))
			f.renewLease(testFloor, 0, 10*time.Second)
			offset += 100
			f.renewLease(testFloor, 0, 10*time.Second)
			require.Zero(t, f.sumDischarged(), "%s checkpoint, dip of %v before it", kind, dipBeforeRestart)
		}
	}
}

func TestKillBeforeTheFirstReadingOfARechargeKeepsTheUpdateOfASlowRegister(t *testing.T) {
	for _, deficit := range []units.WattHours{1000, 50_000} { // The smaller recharge ends during the downtime.
		f, _ := newSunSpecFixture(t, testFloor, -2)
		var register units.WattHours
		isUpdated := true
		f.battery.modifySample = func(s *device.Sample) {
			if isUpdated {
				register = s.Meter.Charged
			}
			s.Meter.Charged = register
		}
		f.renewLease(0, 0, 10*time.Second)
		isUpdated = false
		config := f.saveCheckpoint(checkpointRecent)
		config.Balances.Charged.IsIncomplete = false
		f.grantEnvelope(f.createEnvelope(testFloor+deficit, 0))
		f.restartAfter(25*time.Second, config)
		f.renewLease(0, 0, 10*time.Second)
		isUpdated = true
		f.renewLease(0, 0, 10*time.Second)
		charged := f.battery.ComputeState().ChargedWh
		require.Greater(t, charged, 1000.0)
		counted := f.sumRegisterRanges(getCharged)
		require.InDelta(t, charged, float64(counted), 2, "deficit of %d Wh", deficit)
	}
}
