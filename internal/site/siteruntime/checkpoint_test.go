package siteruntime

import (
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
)

type discardSpool struct{ controller.Spool }

func (discardSpool) AppendReading(wire.Reading) {}

var checkpointReading = wire.Reading{SampledAt: units.Instant(time.Hour), MeterEpoch: 7, Discharged: 1000}

// openCheckpoint opens the checkpoint of one site in directory, as a new boot does.
func openCheckpoint(t *testing.T, directory string) *checkpointSpool {
	file, err := openCheckpointFile(
		siteconfig.Site{ID: "north-0", SunSpec: &siteconfig.SunSpec{RuntimeDirectory: directory}},
	)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return &checkpointSpool{Spool: discardSpool{}, file: file}
}

func TestCheckpointIsUsedOnlyIfCompleteAndRecent(t *testing.T) {
	directory, reading := sunspectest.CreateRuntimeDirectory(t), checkpointReading
	checkpoint := openCheckpoint(t, directory)
	loadReading := func(age time.Duration) *wire.Reading {
		return openCheckpoint(t, directory).loadReading(reading.SampledAt.Add(age))
	}
	require.Nil(t, loadReading(0))
	checkpoint.AppendReading(reading)
	checkpoint.AppendReading(wire.Reading{SampledAt: reading.SampledAt, Flags: wire.FlagMeterInvalid})
	require.Equal(t, &reading, loadReading(0))
	require.Equal(
		t,
		&reading,
		loadReading(controller.MaxPreviousReadingAge),
		"a boot without a reading keeps the checkpoint",
	)
	require.Nil(t, loadReading(-1))
	require.Nil(t, loadReading(controller.MaxPreviousReadingAge+1))
	require.NoError(t, checkpoint.file.Truncate(40))
	require.Nil(t, loadReading(0))
}

func TestDiscardedCheckpointIsNotUsedUntilTheNextValidReading(t *testing.T) {
	checkpoint := openCheckpoint(t, sunspectest.CreateRuntimeDirectory(t))
	checkpoint.AppendReading(checkpointReading)
	checkpoint.discardReading()
	require.Nil(t, checkpoint.loadReading(checkpointReading.SampledAt))
	checkpoint.AppendReading(checkpointReading)
	require.Equal(t, &checkpointReading, checkpoint.loadReading(checkpointReading.SampledAt))
}

// A spare controller may have counted that time, and leaves the inverter in the same state.
func TestOldCheckpointOfARechargeIsNotUsed(t *testing.T) {
	checkpoint, reading := openCheckpoint(t, sunspectest.CreateRuntimeDirectory(t)), checkpointReading
	reading.Power = -250_000
	checkpoint.AppendReading(reading)
	require.Nil(t, checkpoint.loadReading(reading.SampledAt.Add(45*time.Second)))
}

func TestCheckpointKeepsTheBalancesIfItHasAny(t *testing.T) {
	directory := sunspectest.CreateRuntimeDirectory(t)
	previous := openCheckpoint(t, directory)
	previous.balances.Discharged = controller.RegisterBalance{UnregisteredWh: 3000, Fall: 100}
	previous.AppendReading(checkpointReading)
	next := openCheckpoint(t, directory)
	require.Equal(t, &checkpointReading, next.loadReading(checkpointReading.SampledAt))
	require.Equal(t, previous.balances, next.balances)

	require.NoError(t, previous.file.Truncate(int64(binary.Size(checkpointReading))))
	next = openCheckpoint(t, directory)
	require.Equal(t, &checkpointReading, next.loadReading(checkpointReading.SampledAt))
	unknown := controller.RegisterBalance{IsIncomplete: true}
	require.Equal(t, controller.MeterBalances{Charged: unknown, Discharged: unknown}, next.balances)
}

func TestExpiredCheckpointKeepsItsReadingAndBalances(t *testing.T) {
	directory := sunspectest.CreateRuntimeDirectory(t)
	previous := openCheckpoint(t, directory)
	previous.balances.Discharged = controller.RegisterBalance{UnregisteredWh: 3000, Fall: 100, IsIncomplete: true}
	previous.AppendReading(checkpointReading)
	next := openCheckpoint(t, directory)
	require.Nil(t, next.loadReading(checkpointReading.SampledAt.Add(time.Hour)))
	require.Equal(t, &checkpointReading, next.expiredReading)
	require.Equal(t, previous.balances, next.balances)
}

func TestHostRebootKeepsTheBalanceOfALaggingRegister(t *testing.T) {
	path, writeCount := filepath.Join(t.TempDir(), checkpointCopyName), 0
	rebootHost := func() *checkpointSpool {
		checkpoint := openCheckpoint(t, sunspectest.CreateRuntimeDirectory(t))
		checkpoint.diskCopy = &checkpointCopy{path: path, meterError: 350, enqueueWrite: func(write func() error) {
			writeCount++
			require.NoError(t, write())
		}}
		checkpoint.diskCopy.ratedPower = 240_000
		require.Nil(t, checkpoint.loadReading(units.Instant(time.Minute)), "the meter epoch must end")
		return checkpoint
	}
	previous := rebootHost()
	require.Nil(t, previous.expiredReading)
	for _, energyWh := range []float64{300, 400, 500} {
		previous.balances.Discharged = controller.RegisterBalance{UnregisteredWh: energyWh, SinceChangeWh: energyWh}
		previous.AppendReading(checkpointReading)
	}
	require.Equal(t, 1, writeCount)
	next := rebootHost()
	require.Equal(t, &wire.Reading{SampledAt: units.Instant(time.Minute), Discharged: 1000}, next.expiredReading)
	require.InDelta(t, 400, next.balances.Discharged.UnregisteredWh, 0)

	for energyWh := 500.0; energyWh < 40_000; energyWh += 100 { // The register lags by 10 minutes of rated power.
		next.balances.Discharged = controller.RegisterBalance{UnregisteredWh: energyWh, SinceChangeWh: energyWh}
		next.AppendReading(checkpointReading)
	}
	require.InDelta(t, 36_000, rebootHost().balances.Discharged.UnregisteredWh, 0)
	require.Equal(t, 11, writeCount)
}

func TestCheckpointNeedsNoConfiguration(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", sunspectest.CreateRuntimeDirectory(t))
	openCheckpoint(t, "").AppendReading(checkpointReading)
	require.Equal(t, &checkpointReading, openCheckpoint(t, "").loadReading(checkpointReading.SampledAt))
}

func TestCheckpointOnADiskIsRefused(t *testing.T) {
	directory := t.TempDir()
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &filesystem))
	if filesystem.Type == unix.TMPFS_MAGIC {
		t.Skip("TMPDIR is on tmpfs")
	}
	_, err := openCheckpointFile(siteconfig.Site{SunSpec: &siteconfig.SunSpec{RuntimeDirectory: directory}})
	require.ErrorContains(t, err, "expected tmpfs")
}
