package siteruntime

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
)

type discardSpool struct{ controller.Spool }

func (discardSpool) AppendReading(wire.Reading) {}

func TestCheckpointIsUsedOnceAndOnlyIfCompleteAndRecent(t *testing.T) {
	directory, checkpoint := sunspectest.CreateRuntimeDirectory(t), &checkpointSpool{Spool: discardSpool{}}
	reading := wire.Reading{SampledAt: units.Instant(time.Hour), MeterEpoch: 7, Discharged: 1000}
	takeReading := func(age time.Duration) *wire.Reading {
		previous, err := checkpoint.takeReading(directory, "north-0", reading.SampledAt.Add(age))
		require.NoError(t, err)
		return previous
	}
	require.Nil(t, takeReading(0))
	checkpoint.AppendReading(reading)
	checkpoint.AppendReading(wire.Reading{SampledAt: reading.SampledAt, Flags: wire.FlagMeterInvalid})
	require.Equal(t, &reading, takeReading(maxCheckpointAge))
	require.Nil(t, takeReading(0))
	for _, age := range []time.Duration{-1, maxCheckpointAge + 1} {
		checkpoint.AppendReading(reading)
		require.Nil(t, takeReading(age))
	}
	checkpoint.AppendReading(reading)
	require.NoError(t, os.Truncate(checkpoint.path, 40))
	require.Nil(t, takeReading(0))
}

func TestCheckpointOnADiskIsRefused(t *testing.T) {
	directory := t.TempDir()
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &filesystem))
	if filesystem.Type == unix.TMPFS_MAGIC {
		t.Skip("TMPDIR is on tmpfs")
	}
	_, err := new(checkpointSpool).takeReading(directory, "north-0", 0)
	require.ErrorContains(t, err, "expected tmpfs")
}
