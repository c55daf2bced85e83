package telemetry

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// TestMain fixes the default seed of property tests. The -rapid.seed flag overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// drawHistory returns readings with restarts, meter resets, marked dips, idle periods, clock steps and losses.
func drawHistory(t *rapid.T) []Reading {
	generator := newReadingGenerator(rapid.Uint64().Draw(t, "seed"))
	events := rapid.SampledFrom([]string{"none", "idle", "restart", "loss", "dip", "reset", "clock step"})
	var history []Reading
	isIdle := false
	for _, event := range rapid.SliceOfN(events, 10, 80).Draw(t, "events") {
		switch event {
		case "idle":
			isIdle = !isIdle
		case "restart":
			generator.restartSite()
		case "loss":
			generator.generateReadings(3)
		case "reset":
			generator.resetMeter()
		case "clock step":
			generator.previous.CorrectedUnixMilli += rapid.Int64Range(-3000, 3000).Draw(t, "step minutes") * 60_000
		}
		generator.previous.CorrectedUnixMilli += 100_000
		charged, discharged := generator.charged, generator.discharged
		reading := generator.generateReading()
		if isIdle {
			generator.charged, generator.discharged = charged, discharged
			reading.Charged, reading.Discharged = units.WattHours(charged), units.WattHours(discharged)
		}
		if event == "clock step" {
			// Equal registers in two runs are ordered by time, which the oracle cannot follow across a step.
			generator.charged++
			reading.Charged++
		}
		if event == "dip" {
			reading.Charged, reading.Discharged, reading.Flags = 0, 0, wire.FlagMeterInvalid
		}
		history = append(history, reading)
	}
	return history
}

func TestResultsDoNotDependOnOrderRepetitionOrBatching(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := drawHistory(t)
		var submissions [][]Reading
		for range rapid.IntRange(1, 3).Draw(t, "copy count") {
			submissions = slices.AppendSeq(
				submissions,
				slices.Chunk(history, rapid.IntRange(1, 12).Draw(t, "submission size")),
			)
		}
		s := openMemoryStore(t)
		for _, submission := range rapid.Permutation(submissions).Draw(t, "arrival order") {
			s.applyReadings(0, Backlog, submission...)
			if rapid.IntRange(0, 15).Draw(t, "checkpoint") == 7 {
				s.writeCheckpoint()
			}
		}
		s.requireHistories(history)
	})
}

func TestMeterFaultsAddNoEnergy(t *testing.T) {
	type sample struct {
		epoch    uint64
		register units.WattHours
		flags    wire.Flags
	}
	for name, test := range map[string]struct {
		samples  []sample
		expected units.WattHours
	}{
		"marked dip":     {[]sample{{1, 15_500_000, 0}, {1, 0, wire.FlagMeterInvalid}, {1, 15_500_100, 0}}, 100},
		"dip at start":   {[]sample{{1, 0, wire.FlagMeterInvalid}, {1, 15_500_000, 0}, {1, 15_500_100, 0}}, 100},
		"unmarked dip":   {[]sample{{1, 15_500_000, 0}, {1, 0, 0}, {1, 15_500_100, 0}}, 100},
		"unmarked spike": {[]sample{{1, 500, 0}, {1, 1<<32 - 1, 0}, {1, 600, 0}}, 100},
		"daily reset":    {[]sample{{9, 7000, 0}, {9, 7050, 0}, {4, 0, 0}, {4, 30, 0}, {6, 0, 0}, {6, 5, 0}}, 85},
		"wrap":           {[]sample{{1, 1<<32 - 60, 0}, {1, 1<<32 - 10, 0}, {2, 40, 0}, {2, 90, 0}}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			readings := newReadingGenerator(1).generateReadings(len(test.samples))
			for index, sample := range test.samples {
				r := &readings[index]
				r.MeterEpoch, r.Charged, r.Discharged, r.Flags = sample.epoch, 0, sample.register, sample.flags
			}
			s := openMemoryStore(t)
			random := rand.New(rand.NewPCG(1, 1))
			for site := range units.SiteIndex(30) {
				s.applyReadings(site, Backlog, readings...)
				requireEqualSlices(
					t,
					"totals",
					[]IntervalTotal{{startUnixMilli, Energy{0, test.expected}}},
					s.readAllTotals(site),
				)
				random.Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
			}
		})
	}
}

func TestBacklogsReplayedTwiceOutOfOrder(t *testing.T) {
	const siteCount, partCount, partSize = 1200, 3, 10
	s := openMemoryStore(t)
	histories := make([][]Reading, siteCount)
	for site := range histories {
		histories[site] = newReadingGenerator(uint64(site)).generateReadings(partCount*partSize + 1)
		s.applyReadings(units.SiteIndex(site), Live, histories[site][partCount*partSize])
	}
	for step, number := range rand.New(rand.NewPCG(9, 9)).Perm(2 * siteCount * partCount) {
		site, part := number%siteCount, number/siteCount%partCount
		s.applyReadings(units.SiteIndex(site), Backlog, histories[site][part*partSize:][:partSize]...)
		requireEqual(
			t,
			"newest reading",
			histories[site][partCount*partSize],
			s.getSiteSummary(units.SiteIndex(site)).Newest,
		)
		if step%3000 == 0 {
			s.writeCheckpoint()
		}
	}
	s.requireHistories(histories...)
}

func TestNewestReadingNeverRegresses(t *testing.T) {
	generator := newReadingGenerator(1)
	firstBoot := generator.generateReadings(3)
	generator.restartSite()
	secondBoot := generator.generateReadings(2)
	generator.restartSite()
	generator.previous.CorrectedUnixMilli -= time.Hour.Milliseconds()
	afterStep := generator.generateReading()

	s := openMemoryStore(t)
	for _, step := range []struct {
		name              string
		priority          Priority
		reading, expected Reading
	}{
		{"first report", Live, firstBoot[1], firstBoot[1]},
		{"delayed report", Live, firstBoot[0], firstBoot[1]},
		{"restart", Live, secondBoot[0], secondBoot[0]},
		{"delayed report of the previous boot", Live, firstBoot[2], secondBoot[0]},
		{"backlog", Backlog, secondBoot[1], secondBoot[0]},
		{"restart with a stepped node clock", Live, afterStep, afterStep},
	} {
		s.applyReadings(0, step.priority, step.reading)
		requireEqual(t, step.name, step.expected, s.getSiteSummary(0).Newest)
	}
}

func TestRunCountIsBoundedInACrashLoop(t *testing.T) {
	generator := newReadingGenerator(1)
	s := openMemoryStore(t)
	var history []Reading
	for range maxRunCount + 50 {
		generator.restartSite()
		history = append(history, generator.generateReadings(2)...)
	}
	s.applyReadings(0, Backlog, history...)
	s.applyReadings(0, Backlog, history[len(history)-2*maxRunCount:]...)
	requireEqual(t, "run count", maxRunCount, len(s.sites.findValue(0).runs))
	s.requireHistories(history)
}

func TestQueriesApplyHalfOpenRanges(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(5000)
	s := openMemoryStore(t)
	s.applyReadings(0, Live, history[:4000]...)
	s.writeCheckpoint()
	s.applyReadings(0, Live, history[4000:]...)
	timeRange := TimeRange{history[10].CorrectedUnixMilli, history[4500].CorrectedUnixMilli}
	requireEqualSlices(t, "readings", history[10:4500], s.readAllPages(ReadingQuery{Range: timeRange, Limit: 449}))
	requireEqualSlices(
		t,
		"readings of an unknown site",
		nil,
		s.readAllPages(ReadingQuery{Site: 1, Range: allTime, Limit: 1}),
	)

	expected, _ := computeExpectedTotals(history)
	actual, err := s.listTotals(0, TimeRange{expected[1].StartUnixMilli, expected[30].StartUnixMilli})
	require.NoError(t, err)
	requireEqualSlices(t, "totals", expected[1:30], actual)
}

func TestReadingsWithEqualTimesArePaged(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(2*maxChunkRowCount + 1)
	for index := range history {
		history[index].CorrectedUnixMilli = -1
	}
	s := openMemoryStore(t)
	s.applyReadings(0, Backlog, history...)
	s.writeCheckpoint()
	s.requireHistories(history)
}

func TestInvalidQueriesAreRefused(t *testing.T) {
	s := openMemoryStore(t)
	for _, query := range []ReadingQuery{
		{Limit: 0},
		{Limit: MaxPageSize + 1},
		{Limit: 1, Range: TimeRange{2, 1}},
		{Limit: 1, Cursor: "not base64"},
		{Limit: 1, Cursor: "AgI"},
	} {
		if _, err := s.listReadings(query); !errors.Is(err, ErrInvalidArgument) {
			t.Errorf("query %+v: expected ErrInvalidArgument, actual %v", query, err)
		}
	}
}
