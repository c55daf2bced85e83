package runner_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/verify"
)

// corruption changes the records of a history, which are sorted by time.
type corruption func(records []history.Record)

func corruptOrders(change func(*history.Request)) corruption {
	return func(records []history.Record) {
		for _, record := range records {
			if record.Request != nil && record.Request.Order != nil {
				change(record.Request)
			}
		}
	}
}

func corruptTimestamps(kind history.ReadKind, change func(unixMilli int64) int64) corruption {
	return func(records []history.Record) {
		for _, record := range records {
			if request := record.Request; request != nil && request.Read != nil && request.Read.Kind == kind {
				for index, shown := range request.Read.Shown {
					request.Read.Shown[index].UnixMilli = change(shown.UnixMilli)
				}
			}
		}
	}
}

func findFault(records []history.Record, action history.Action) *history.Fault {
	hasAction := func(record history.Record) bool { return record.Fault != nil && record.Fault.Action == action }
	return records[slices.IndexFunc(records, hasAction)].Fault
}

func refuseOrdersDuringFollowerPause(records []history.Record) {
	pause := findFault(records, history.PauseReplica)
	corruptOrders(func(request *history.Request) {
		if request.SentAt > pause.AppliedAt {
			request.Outcome, request.Version = history.Refused, history.Version{}
		}
	})(records)
}

// scaleSharesInCut multiplies the shares outside the north by factor, from delay after the cut's start until its end.
// Each site's last envelope before that time arrives exactly then.
func scaleSharesInCut(delay time.Duration, factor float64) corruption {
	return func(records []history.Record) {
		cut, isComplete := findFault(records, history.IsolateSites), map[string]bool{}
		for index, record := range slices.Backward(records) {
			if record.Apply == nil || record.Time > cut.UndoAt || isComplete[record.Site] ||
				slices.Contains(cut.Sites, record.Site) {
				continue
			}
			record.Apply.Share = units.WattHours(factor * float64(record.Apply.Share))
			records[index].Time = max(record.Time, cut.AppliedAt.Add(delay))
			isComplete[record.Site] = records[index].Time != record.Time
		}
	}
}

func TestVerifyRejectsCorruptedHistories(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a scenario in real time for 30 s")
	}
	t.Parallel()
	outputDirectory := t.ArtifactDir()
	runProgram(t, 0, buildPrograms(t), "sim", "run", "testdata/corruption.yaml", "--output", outputDirectory)
	moveTo1970 := func(unixMilli int64) int64 { return 1 + unixMilli%time.Hour.Milliseconds() }
	for name, c := range map[string]struct {
		promise verify.Promise
		detail  string
		corrupt corruption
	}{
		"orders halved": {
			verify.Tracking, "off a feasible target", corruptOrders(func(r *history.Request) { r.Order.Power /= 2 }),
		},
		"site timestamps in 1970":    {verify.Staleness, "1970", corruptTimestamps(history.ReadSite, moveTo1970)},
		"history timestamps in 1970": {verify.Staleness, "1970", corruptTimestamps(history.ReadHistory, moveTo1970)},
		"fleet timestamps in 1970":   {verify.Staleness, "1970", corruptTimestamps(history.ReadFleet, moveTo1970)},
		"stored readings dated 2 s early": {
			verify.Staleness, "showed timestamp",
			corruptTimestamps(history.ReadHistory, func(unixMilli int64) int64 { return unixMilli - 2000 }),
		},
		"orders refused with a quorum":    {verify.Refusal, "was refused", refuseOrdersDuringFollowerPause},
		"shares lowered 8 s into a split": {verify.Fallback, "during a split", scaleSharesInCut(8*time.Second, 0.999)},
		"shares raised 3 s into a cut":    {verify.FleetReserve, "unexplained", scaleSharesInCut(3*time.Second, 1.2)},
	} {
		t.Run(name, func(t *testing.T) {
			var records []history.Record
			scanHistory(t, outputDirectory, func(record history.Record) { records = append(records, record) })
			slices.SortStableFunc(records, func(x, y history.Record) int { return cmp.Compare(x.Time, y.Time) })
			c.corrupt(records)
			var checker verify.Checker
			for _, record := range records {
				checker.Append(record)
			}
			report, err := checker.Check()
			require.NoError(t, err)
			isDetected := slices.ContainsFunc(report.Violations, func(v verify.Violation) bool {
				return v.Promise == c.promise && strings.Contains(v.Detail, c.detail)
			})
			require.True(t, isDetected, "actual violations: %v", report.Violations)
		})
	}
}
