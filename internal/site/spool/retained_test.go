package spool

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
)

var (
	firstCenter     = wire.Center{ClusterID: 7}
	recoveredCenter = wire.Center{ClusterID: 7, Epoch: 1_800_000_000}
)

// openConfirmedSpool returns a spool whose readings, of five and a half segments, firstCenter has confirmed.
func openConfirmedSpool(t *testing.T, capacity, retainedCapacity int) (*Spool, []wire.Reading) {
	s := openSpool(t, t.TempDir(), capacity)
	s.RetainedCapacity = retainedCapacity
	require.NoError(t, s.SetCenter(firstCenter))
	var readings []wire.Reading
	for sequence := range uint64(11 * segmentLength / 2) {
		readings = append(readings, appendReadings(t, s, 1, sequence+1, 1)...)
		confirmAll(t, s)
	}
	require.Empty(t, loadAll(t, s))
	return s, readings
}

func confirmAll(t *testing.T, s *Spool) {
	require.NoError(t, s.ConfirmReadings([]wire.SequenceRange{{BootID: 1, Last: math.MaxUint64}}))
}

func TestRecoveredCenterGetsConfirmedReadingsOnce(t *testing.T) {
	s, readings := openConfirmedSpool(t, testCapacity, testCapacity)
	require.NoError(t, s.SetCenter(firstCenter))
	require.Empty(t, loadAll(t, s))

	require.NoError(t, s.SetCenter(recoveredCenter))
	readings = append(readings, appendReadings(t, s, 1, uint64(len(readings)+1), 1)...)
	require.Equal(t, readings, loadAll(t, s))
	require.Equal(t, readings, loadAll(t, openSpool(t, s.directory, testCapacity)), "after a restart")

	confirmAll(t, s)
	s = openSpool(t, s.directory, testCapacity)
	require.NoError(t, s.SetCenter(recoveredCenter))
	require.Equal(t, readings[5*segmentLength:], loadAll(t, s), "only the newest segment follows a restart")
}

func TestRetainedReadingsPrecedeThoseOfALaterBoot(t *testing.T) {
	s, readings := openConfirmedSpool(t, testCapacity, testCapacity)
	s = openSpool(t, s.directory, testCapacity)
	s.RetainedCapacity = testCapacity
	readings = slices.Concat(readings, appendReadings(t, s, 2, 1, 3))
	require.NoError(t, s.SetCenter(recoveredCenter))
	require.Equal(t, readings, loadAll(t, s))
}

// A node from before the recovery still runs, and confirms the readings again.
func TestConfirmationOfAnEarlierEpochDoesNotCount(t *testing.T) {
	s, readings := openConfirmedSpool(t, testCapacity, testCapacity)
	require.NoError(t, s.SetCenter(recoveredCenter))
	require.NoError(t, s.SetCenter(firstCenter))
	confirmAll(t, s)
	require.NoError(t, s.SetCenter(recoveredCenter))
	require.Equal(t, readings, loadAll(t, s))
}

func TestAnotherClusterGetsNoConfirmedReading(t *testing.T) {
	s, _ := openConfirmedSpool(t, testCapacity, testCapacity)
	require.NoError(t, s.SetCenter(wire.Center{ClusterID: 8, Epoch: recoveredCenter.Epoch}))
	require.Empty(t, loadAll(t, s))
}

func TestEachCapacityBoundsTheRetainedSegments(t *testing.T) {
	for _, capacities := range [][2]int{{2 * segmentLength, testCapacity}, {testCapacity, 2 * segmentLength}} {
		s, readings := openConfirmedSpool(t, capacities[0], capacities[1])
		entries, err := os.ReadDir(filepath.Join(s.directory, retainedDirectoryName))
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.NoError(t, s.SetCenter(recoveredCenter))
		require.Equal(t, readings[3*segmentLength:], loadAll(t, s))
	}
}

func TestRetainedSegmentsYieldToANewReadingOnAFullDisk(t *testing.T) {
	s, readings := openConfirmedSpool(t, testCapacity, testCapacity)
	s.SyncsEachReading = true
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(*os.File) error {
		if entries, _ := os.ReadDir(filepath.Join(s.directory, retainedDirectoryName)); len(entries) > 3 {
			return syscall.ENOSPC
		}
		return nil
	}
	readings = append(readings, appendReadings(t, s, 1, uint64(len(readings)+1), 1)...)
	require.NoError(t, s.SetCenter(recoveredCenter))
	require.Equal(t, readings[3*segmentLength:], loadAll(t, s))
}
