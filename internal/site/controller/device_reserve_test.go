package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
)

// recordReserves returns the successive values of the device's minimum reserve from now on.
func (f *fixture) recordReserves() *[]units.WattHours {
	var reserves []units.WattHours
	f.battery.modifyCommand = func(command *device.Command) {
		if command.MinimumReserve != 0 {
			reserves = slices.Compact(append(reserves, command.MinimumReserve))
		}
	}
	return &reserves
}

func TestRestartInAnIslandDoesNotRaiseTheMinimumReserve(t *testing.T) {
	f := newIslandFixture(t, 1)
	f.renewFloors(islandFloors, lease.MeterLimit{}, time.Minute)
	reserves := f.recordReserves()
	f.restartSite()
	f.renewFloors(islandFloors, lease.MeterLimit{}, time.Minute)
	expected := []units.WattHours{islandFloors.MakerMinimum + islandFloors.Share + testGuardBand}
	require.Equal(t, expected, *reserves, "MinimumReserve")
}

func TestMinimumReserveFollowsAChargeBelowTheFloor(t *testing.T) {
	const floor = 2 * testFloor
	for name, renew := range map[string]func(*fixture){
		"limit": func(f *fixture) { f.grantAllowance(floor, 0, testPower) },
		"stop":  func(f *fixture) { f.grantEnvelope(f.createOperatorStop(floor)) },
	} {
		f := newFixture(t, testFloor)
		reserves := f.recordReserves()
		for range 120 {
			renew(f)
			f.advanceTime(lease.RenewalInterval)
			require.NotEmpty(t, *reserves, "MinimumReserve under the %s", name)
			reserve := (*reserves)[len(*reserves)-1]
			require.LessOrEqual(t, reserve, f.getTrueCharge()+1)
			require.Greater(t, reserve, f.getTrueCharge()-testCapacity/50)
		}
		require.Less(t, len(*reserves), 12, "the count of writes, which may go to flash memory")
	}
}

func TestMinimumReserveFollowsTheChargeAcrossTheMakersMinimum(t *testing.T) {
	const makerMinimum = testFloor + testCapacity/400
	f := newFixture(t, testFloor)
	reserves := f.recordReserves()
	var shortfall units.WattHours
	for f.getTrueCharge() < makerMinimum+2*testGuardBand {
		envelope := f.createEnvelope(2*testFloor, 0)
		envelope.Floors = lease.Floors{MakerMinimum: makerMinimum, Share: testFloor}
		envelope.Allowance = &lease.Allowance{
			Leased: lease.PowerRange{Min: -testPower / 10}, Fallback: lease.PowerRange{Min: -testPower / 10},
		}
		f.grantEnvelope(envelope)
		f.advanceTime(lease.ReportInterval)
		if f.site.controller.regulator.getCharge() >= makerMinimum {
			shortfall = max(shortfall, makerMinimum-(*reserves)[len(*reserves)-1])
		}
	}
	require.Zero(t, shortfall, "the shortfall of MinimumReserve")
}
