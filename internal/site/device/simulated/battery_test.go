package simulated

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

// fixture is a process with batteries of 240 kWh, 100 kW, 80% efficiency and 100 W of self-discharge.
type fixture struct {
	t       *testing.T
	path    string
	file    *StateFile
	now     units.Instant
	events  []siteconfig.BatteryEvent
	records []history.Record

	rampPercentPerSecond float64
	responseDelayMillis  int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, path: filepath.Join(t.TempDir(), "batteries"), now: units.Instant(time.Hour)}
	f.openFile()
	t.Cleanup(func() { require.NoError(f.t, f.file.Close()) })
	return f
}

func (f *fixture) Append(record history.Record) { f.records = append(f.records, record) }

func (f *fixture) openFile() {
	file, err := OpenStateFile(f.path)
	require.NoError(f.t, err)
	f.file = file
}

func (f *fixture) restartProcess() {
	require.NoError(f.t, f.file.Close())
	f.openFile()
}

func (f *fixture) openBattery(siteID string) *Battery {
	battery, err := f.file.OpenBattery(Config{
		SiteID: siteID, Recorder: f,
		Parameters: siteconfig.Battery{
			Capacity:                   240_000,
			RatedPower:                 100_000,
			InitialCharge:              200_000,
			Efficiency:                 0.8,
			SelfDischargePercentPerDay: 1,
			Events:                     f.events,
			RampPercentPerSecond:       f.rampPercentPerSecond,
			ResponseDelayMillis:        f.responseDelayMillis,
		},
		Now:           func() units.Instant { return f.now },
		ConvertToTrue: func(instant units.Instant) units.Instant { return instant },
	})
	require.NoError(f.t, err)
	return battery
}

func (f *fixture) runCommand(battery *Battery, power units.Watts, timeout, duration time.Duration) {
	require.NoError(
		f.t,
		battery.WriteCommand(device.Command{Power: power, IssuedAt: f.now, Timeout: timeout, MinimumReserve: 190_000}),
	)
	f.now = f.now.Add(duration)
}

func (f *fixture) assertEnergy(battery *Battery, charge, charged, discharged float64) {
	f.t.Helper()
	state := battery.ComputeState()
	chargeError := math.Abs(state.ChargeWh - charge)
	if chargeError+math.Abs(state.ChargedWh-charged)+math.Abs(state.DischargedWh-discharged) > 1e-3 {
		f.t.Fatalf("state is %+v, expected charge %g, charged %g, discharged %g", state, charge, charged, discharged)
	}
}

func TestBatteryFollowsItsLossesLimitsAndTimeout(t *testing.T) {
	f := newFixture(t)
	battery := f.openBattery("a")
	f.runCommand(battery, 900_000, time.Hour, 2*time.Hour)
	f.assertEnergy(battery, 200_000-125_000-200, 0, 100_000)
	f.runCommand(battery, -50_000, time.Hour, time.Hour)
	f.assertEnergy(battery, 74_800+40_000-100, 50_000, 100_000)
	f.runCommand(battery, 100_000, 9*time.Hour, 9*time.Hour)
	discharged := 100_000 + 100_000*114_700/125_100.0
	f.assertEnergy(battery, 0, 50_000, discharged)
	f.runCommand(battery, -100_000, 9*time.Hour, 9*time.Hour)
	hoursToFull := 240_000 / 79_900.0
	f.assertEnergy(battery, 240_000-100*(9-hoursToFull), 50_000+100_000*hoursToFull, discharged)
}

func TestCommandOutlivesTheProcessAndItsRecordIsRepeated(t *testing.T) {
	f := newFixture(t)
	f.openBattery("a")
	f.runCommand(f.openBattery("b"), 80_000, time.Hour, time.Hour/2)
	last := f.records[len(f.records)-1]
	f.records = nil
	f.restartProcess()
	second, first := f.openBattery("b"), f.openBattery("a")
	if f.records[0].Time != last.Time || *f.records[0].Battery != *last.Battery {
		t.Fatalf("first record is %+v, expected %+v", f.records[0].Battery, last.Battery)
	}
	f.now = f.now.Add(time.Hour / 2)
	f.assertEnergy(first, 199_900, 0, 0)
	f.assertEnergy(second, 99_900, 0, 80_000)

	f.now = 1 // The host reboots.
	f.restartProcess()
	f.assertEnergy(f.openBattery("b"), 99_900, 0, 80_000)
}

func TestEachEventTakesEffectOnce(t *testing.T) {
	f := newFixture(t)
	f.events = []siteconfig.BatteryEvent{{Action: siteconfig.ActionSetCharge, Charge: 1000}}
	f.runCommand(f.openBattery("a"), -10_000, time.Hour, time.Hour)
	f.events = append(
		f.events,
		siteconfig.BatteryEvent{Action: siteconfig.ActionResetMeter},
		siteconfig.BatteryEvent{Action: siteconfig.ActionFail},
	)
	f.restartProcess()
	battery := f.openBattery("a")
	f.assertEnergy(battery, 8900, 0, 0)
	if err := battery.WriteCommand(device.Command{}); !errors.Is(err, ErrFailed) {
		t.Fatalf("error is %v, expected ErrFailed", err)
	}
	if last := f.records[len(f.records)-1].Battery; last.Event != history.EventFail || last.MeterEpoch != 2 {
		t.Fatalf("last record is %+v, expected event fail and meter epoch 2", last)
	}
}

func TestStateFileIsLocked(t *testing.T) {
	_, err := OpenStateFile(newFixture(t).path)
	if err == nil || !strings.Contains(err.Error(), "locked by another process") {
		t.Fatalf("error is %v, expected a lock conflict", err)
	}
}

func FuzzOpenStateFile(f *testing.F) {
	f.Add(append([]byte{slotVersion}, make([]byte, slotSize-1)...))
	f.Add(make([]byte, slotSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "batteries")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := OpenStateFile(path)
		if err == nil && file.Close() == nil && len(data) > 0 && data[0] != slotVersion {
			t.Fatalf("accepted slot version %d", data[0])
		}
	})
}

func TestRampAndDelayAreRecordedEvenAcrossARestart(t *testing.T) {
	f := newFixture(t)
	f.rampPercentPerSecond, f.responseDelayMillis = 100, 500
	start := f.now
	battery := f.openBattery("a")
	f.runCommand(battery, 20_000, time.Minute, 550*time.Millisecond)
	require.Zero(t, battery.ComputeState().Power)
	f.runCommand(battery, 35_000, time.Minute, time.Second)
	require.EqualValues(t, 35_000, battery.ComputeState().Power)
	f.restartProcess()
	battery = f.openBattery("a")
	f.runCommand(battery, -5_000, time.Second, 2*time.Second)
	_, err := battery.ReadSample()
	require.NoError(t, err)
	actual := map[int64]units.Watts{}
	for _, record := range f.records {
		actual[record.Time.Sub(start).Milliseconds()] = record.Battery.Power
	}
	require.Equal(t, map[int64]units.Watts{
		0: 0, 550: 0, 600: 10_000, 700: 20_000, 800: 30_000, 900: 35_000, 1550: 0, 2150: -5_000,
	}, actual)
	require.InDelta(t, (60_000*0.1+35_000*0.65)/3600, battery.ComputeState().DischargedWh, 1e-6)
	require.InDelta(t, 5_000*0.4/3600, battery.ComputeState().ChargedWh, 1e-6)
}

func TestIslandedBatteryRunsOnlyUnderABackupCommand(t *testing.T) {
	f := newFixture(t)
	battery := f.openBattery("a")
	getPower := func(isBackup bool) units.Watts {
		command := device.Command{Power: 90_000, IsBackup: isBackup, IssuedAt: f.now, Timeout: time.Second}
		require.NoError(t, battery.WriteCommand(command))
		return battery.ComputeState().Power
	}
	require.Zero(t, getPower(true))
	require.NoError(
		t,
		battery.ApplyEvents([]siteconfig.BatteryEvent{{Action: siteconfig.ActionBlackout, Load: 30_000}}),
	)
	require.Zero(t, getPower(false))
	require.EqualValues(t, 30_000, getPower(true))
}
