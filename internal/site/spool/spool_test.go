package spool

import (
	"encoding/hex"
	"errors"
	"flag"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const testCapacity = 10_000

func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func createReading(bootID lease.BootID, sequence uint64) wire.Reading {
	return wire.Reading{
		BootID: bootID, Sequence: sequence, SiteUnixMilli: 3, SampledAt: 4, Charge: units.WattHours(5 * sequence),
		Power: -6, Load: 7, MeterEpoch: 8, Charged: 9, Discharged: 10, Flags: 11,
	}
}

func openSpool(t rapid.TB, directory string, capacity int) *Spool {
	s, err := Open(directory, capacity)
	require.NoError(t, err)
	return s
}

func appendReadings(t rapid.TB, s *Spool, bootID lease.BootID, first, count uint64) (readings []wire.Reading) {
	for index := range count {
		readings = append(readings, createReading(bootID, first+index))
		require.NoError(t, s.AppendReading(readings[index]))
	}
	return readings
}

func loadAll(t rapid.TB, s *Spool, excluded ...wire.SequenceRange) []wire.Reading {
	readings, err := s.LoadBacklog(excluded, math.MaxInt)
	require.NoError(t, err)
	return readings
}

func TestRecordFormatIsStable(t *testing.T) {
	const expected = "0100000000000000" + "0200000000000000" + "0300000000000000" + "0400000000000000" + "0a00000000000000" +
		"faffffffffffffff" + "0700000000000000" + "0800000000000000" + "0900000000000000" + "0a00000000000000" + "0b"
	record, err := encodeRecord(createReading(1, 2))
	require.NoError(t, err)
	if actual := hex.EncodeToString(record[:payloadSize]); actual != expected || len(record) != recordSize {
		t.Fatalf(
			"record is %x, expected payload %s: a change of wire.Reading needs a new format version",
			record,
			expected,
		)
	}
}

func TestBacklogEqualsTheUnconfirmedReadings(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		s, bootID, next := openSpool(t, directory, testCapacity), lease.BootID(math.MaxUint64), uint64(1)
		var expected []wire.Reading
		var confirmed, resendable []wire.SequenceRange
		for range 12 {
			switch rapid.SampledFrom([]string{"append", "confirm", "reopen"}).Draw(t, "action") {
			case "append":
				count := rapid.Uint64Range(1, 70).Draw(t, "count")
				expected, next = append(expected, appendReadings(t, s, bootID, next, count)...), next+count
			case "confirm":
				if len(expected) == 0 {
					continue
				}
				last := rapid.SampledFrom(expected).Draw(t, "last")
				saved := wire.SequenceRange{
					BootID: last.BootID,
					First:  rapid.Uint64Range(0, last.Sequence).Draw(t, "first"),
					Last:   last.Sequence,
				}
				require.NoError(t, s.ConfirmReadings([]wire.SequenceRange{saved}))
				confirmed = append(confirmed, saved)
				expected = slices.DeleteFunc(expected, func(r wire.Reading) bool {
					return r.BootID == saved.BootID && saved.First <= r.Sequence && r.Sequence <= saved.Last
				})
			case "reopen":
				s, bootID, next, resendable = openSpool(t, directory, testCapacity), bootID-1, 1, confirmed
			}
			if actual := loadAll(t, s, resendable...); !slices.Equal(actual, expected) {
				t.Fatalf("backlog is %v, expected %v", actual, expected)
			}
		}
	})
}

func TestOpenFileFollowsTheNewestSegment(t *testing.T) {
	s := openSpool(t, t.TempDir(), testCapacity)
	s.KeepsFileOpen = true
	expected := slices.Concat(appendReadings(t, s, 1, 1, segmentLength+2), appendReadings(t, s, 2, 1, 2))
	require.Equal(t, expected, loadAll(t, openSpool(t, s.directory, testCapacity)))

	require.NoError(t, s.file.Close())
	require.ErrorIs(t, s.AppendReading(createReading(2, 3)), os.ErrClosed)
	expected = append(expected, appendReadings(t, s, 2, 4, 1)...)
	require.NoError(t, s.Close())
	require.Equal(t, expected, loadAll(t, s))
}

func TestTornAndCorruptRecordsLoseNoOtherReading(t *testing.T) {
	s := openSpool(t, t.TempDir(), testCapacity)
	written := appendReadings(t, s, 1, 1, 5)
	path := s.getPath(&s.segments[0])
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[recordSize+40]++
	require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))

	s = openSpool(t, s.directory, testCapacity)
	expected := slices.Concat(written[:1], written[2:4], appendReadings(t, s, 2, 1, 1))
	if actual := loadAll(t, s); !slices.Equal(actual, expected) {
		t.Fatalf("backlog is %v, expected %v", actual, expected)
	}
}

func TestFullSpoolWarnsAndThenDeletesItsOldestSegment(t *testing.T) {
	s := openSpool(t, t.TempDir(), 5*segmentLength)
	appendReadings(t, s, 1, 1, 4*segmentLength)
	wasNearlyFull := s.IsNearlyFull()
	appendReadings(t, s, 1, 4*segmentLength+1, 2*segmentLength)
	if wasNearlyFull || !s.IsNearlyFull() {
		t.Fatalf(
			"IsNearlyFull is %v at 4 segments and %v at 6, expected false and true",
			wasNearlyFull,
			s.IsNearlyFull(),
		)
	}
	if err := s.AppendReading(createReading(1, 6*segmentLength+1)); !errors.Is(err, ErrOverflow) {
		t.Fatalf("error is %v, expected ErrOverflow", err)
	}
	if readings := loadAll(t, s); len(readings) != 5*segmentLength+1 || readings[0].Sequence != segmentLength+1 {
		t.Fatalf("backlog has %d readings from sequence %d, expected 321 from 65", len(readings), readings[0].Sequence)
	}
}

func FuzzSegment(f *testing.F) {
	record, err := encodeRecord(createReading(1, 1))
	require.NoError(f, err)
	f.Add(record)
	f.Add(make([]byte, 3*recordSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := openSpool(t, t.TempDir(), testCapacity)
		require.NoError(t, os.WriteFile(s.getPath(&segment{ordinal: 1, bootID: 1, firstSequence: 1}), data, 0o600))
		for _, reading := range loadAll(t, openSpool(t, s.directory, testCapacity)) {
			encoded, err := encodeRecord(reading)
			require.NoError(t, err)
			if !slices.Equal(encoded, data[(reading.Sequence-1)*recordSize:][:recordSize]) {
				t.Fatalf("reading %v is not in the file", reading)
			}
		}
	})
}

func BenchmarkAppendAndConfirm(b *testing.B) {
	s := openSpool(b, b.TempDir(), testCapacity)
	for sequence := uint64(1); b.Loop(); sequence++ {
		saved := []wire.SequenceRange{{BootID: 1, First: sequence, Last: sequence}}
		require.NoError(b, errors.Join(s.AppendReading(createReading(1, sequence)), s.ConfirmReadings(saved)))
	}
}

func TestAppendsResumeOnceTheDirectoryCanBeCreated(t *testing.T) {
	directory := t.TempDir()
	s := openSpool(t, directory, testCapacity)
	require.NoError(t, os.Remove(directory)) // Open leaves this state on a full disk.
	require.Error(t, s.AppendReading(createReading(1, 1)))
	expected := appendReadings(t, s, 1, 2, 3)
	actual, err := s.LoadBacklog(nil, testCapacity)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRestartsUseNoCapacity(t *testing.T) {
	directory := t.TempDir()
	var expected []wire.Reading
	for index := range lease.BootID(100) {
		s := openSpool(t, directory, 5*segmentLength)
		expected = append(expected, appendReadings(t, s, index+1, 1, 2)...)
		require.False(t, s.IsNearlyFull())
	}
	require.Equal(t, expected, loadAll(t, openSpool(t, directory, 5*segmentLength)))
}

func TestPowerLossKeepsEveryAppendedReading(t *testing.T) {
	s, afterPowerLoss := openSpool(t, t.TempDir(), testCapacity), t.TempDir()
	s.SyncsEachReading = true
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(file *os.File) error {
		data, err := os.ReadFile(file.Name())
		return errors.Join(err, os.WriteFile(filepath.Join(afterPowerLoss, filepath.Base(file.Name())), data, 0o600))
	}
	expected := appendReadings(t, s, 1, 1, segmentLength+3)
	require.Equal(t, expected, loadAll(t, openSpool(t, afterPowerLoss, testCapacity)))
}
