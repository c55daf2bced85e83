package siteruntime

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

type recordList []history.Record

func (l *recordList) Append(record history.Record) { *l = append(*l, record) }

func TestOnlyATimerThatIsASecondLateIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		// The host's clock advances by 999 ms after 0.9 s, and by 1 s after 1.9 s, while no timer runs.
		readClock := func() units.Instant {
			elapsed := time.Since(start)
			now := units.Instant(elapsed)
			if elapsed > 900*time.Millisecond {
				now = now.Add(999 * time.Millisecond)
			}
			if elapsed > 1900*time.Millisecond {
				now = now.Add(time.Second)
			}
			return now
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var actual recordList
		recordStalls(ctx, &actual, "north-0", readClock)
		stall := &history.Stall{Duration: time.Second}
		require.Equal(
			t,
			recordList{{Time: units.Instant(3999 * time.Millisecond), Site: "north-0", Stall: stall}},
			actual,
		)
	})
}
