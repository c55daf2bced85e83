package telemetry

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var shortRetention = Retention{Readings: 8 * time.Hour, Totals: 48 * time.Hour}

func (s *testStore) advanceAndCheckpoint(duration time.Duration) {
	s.now = s.now.Add(duration)
	s.writeCheckpoint()
}

func (s *testStore) readAllReadings() []Reading {
	return s.readAllPages(ReadingQuery{Range: allTime, Limit: 7})
}

func TestRetentionIgnoresWallClocksAndSurvivesRestart(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	generator := newReadingGenerator(1)
	var history []Reading
	for _, step := range []time.Duration{0, century, -2 * century, century} {
		generator.previous.CorrectedUnixMilli += step.Milliseconds()
		history = append(history, generator.generateReadings(10)...)
	}
	fs := vfs.NewCrashableMem()
	s := openTestStore(t, fs, "store", shortRetention)
	s.applyReadings(0, Live, history...)
	s.writeCheckpoint()
	s.advanceAndCheckpoint(5 * time.Hour)

	s = openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), "store", shortRetention)
	s.advanceAndCheckpoint(3 * time.Hour)
	s.requireHistories(history)

	totals, lifetime := computeExpectedTotals(history)
	s.advanceAndCheckpoint(time.Second)
	s.applyReadings(0, Backlog, history...)
	requireEqualSlices(t, "readings after expiry and replay", nil, s.readAllReadings())
	requireEqualSlices(t, "totals after the readings expired", totals, s.readAllTotals(0))

	s.advanceAndCheckpoint(40 * time.Hour)
	requireEqualSlices(t, "totals after expiry", nil, slices.Concat(s.readAllTotals(0), s.readAllTotals(fleetIndex)))
	requireEqual(t, "lifetime energy", lifetime, s.getSiteSummary(0).Lifetime)
	var prefixes []byte
	require.NoError(t, scanRange(s.db, allKeys, func(key, _ []byte) error {
		prefixes = append(prefixes, key[0])
		return nil
	}))
	requireEqualSlices(t, "prefixes of the remaining keys", []byte{prefixMetadata, prefixSite}, prefixes)
}

func TestLateBacklogHasItsOwnRetention(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(40)
	s := openTestStore(t, vfs.NewMem(), "store", shortRetention)
	s.applyReadings(0, Live, history[20:]...)
	s.writeCheckpoint()
	s.applyReadings(0, Backlog, history[:20]...)
	s.advanceAndCheckpoint(7 * time.Hour)
	s.requireHistories(history)
	s.advanceAndCheckpoint(8 * time.Hour)
	requireEqualSlices(t, "readings", history[:20], s.readAllReadings())
}

func TestInvalidRetentionIsRefused(t *testing.T) {
	for _, retention := range []Retention{{Readings: MinRetention - 1}, {Totals: -time.Hour}} {
		if _, err := retention.resolveDefaults(); !errors.Is(err, ErrInvalidArgument) {
			t.Errorf("retention %+v: expected ErrInvalidArgument, actual %v", retention, err)
		}
	}
}

func TestSiteRestartsDoNotExtendTheRetentionOfTotals(t *testing.T) {
	const day = 24 * time.Hour
	s, generator := openTestStore(t, vfs.NewMem(), "store", shortRetention), newReadingGenerator(1)
	for range 10 {
		generator.restartSite()
		generator.previous.CorrectedUnixMilli += day.Milliseconds()
		s.applyReadings(0, Live, generator.generateReadings(2)...)
		s.advanceAndCheckpoint(day)
	}
	requireEqual(t, "days with totals", 3, len(s.readAllTotals(fleetIndex)))
}

func TestRetentionWaitsForSettlement(t *testing.T) {
	s, readings := openTestStore(t, vfs.NewMem(), "store", shortRetention), newReadingGenerator(1).generateReadings(10)
	period := TimeRange{startUnixMilli, startUnixMilli + TotalInterval.Milliseconds()}
	hold := RetentionHold{Awaited: period}
	s.getHold = func() RetentionHold { return hold }
	s.applyReadings(0, Live, readings...)
	s.writeCheckpoint()
	s.advanceAndCheckpoint(DefaultReadingRetention)
	s.requireHistories(readings)
	hold = RetentionHold{Unsettled: period}
	s.advanceAndCheckpoint(DefaultReadingRetention)
	s.requireHistories(readings)
	hold = RetentionHold{Unsettled: TimeRange{period.ToUnixMilli, allTime.ToUnixMilli}, Awaited: period}
	s.advanceAndCheckpoint(time.Second)
	require.Empty(t, s.readAllReadings())
}
