package settlement

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestSlowMeteringSettlesOneIntervalInEachPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.editValue = func(units.SiteIndex, fleet.UnixMilli, *telemetry.MeterValue) { time.Sleep(time.Hour) }
		for passCount := 1; passCount < 12; passCount++ {
			progress, err := f.service.RecordIntervals(t.Context(), f.inputs.Horizon, f.copyInputs)
			require.Len(t, f.records[recordstore.Settlement], passCount, "stored lines")
			require.ErrorIs(t, err, errBacklog)
			require.LessOrEqual(t, progress.StoredUntil, tradeStart)
		}
		_, err := f.service.RecordIntervals(t.Context(), f.inputs.Horizon, f.copyInputs)
		require.ErrorIs(t, err, errBacklog, "the interval before the trade has yet to be examined")
		require.Equal(t, f.inputs.Horizon, f.recordIntervals().StoredUntil)
		f.requireResult(client.SettlementComplete, 7_200)
	})
}

// blockedRecords is a telemetry log that commits nothing.
type blockedRecords struct{ Records }

func (blockedRecords) SaveRecords(ctx context.Context, _ recordstore.Kind, _ []recordstore.Item) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestBlockedWriteEndsThePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newFixture(t), time.Now()
		_, err := NewService(f, blockedRecords{f}).RecordIntervals(t.Context(), f.inputs.Horizon, f.copyInputs)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.LessOrEqual(t, time.Since(start), maxPassDuration+storeTimeout)
	})
}
