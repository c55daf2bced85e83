package settlement

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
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

func TestMeteringSlowsDownOnAnOverloadedNode(t *testing.T) {
	for isOverloaded, expected := range map[bool]time.Duration{false: 0, true: 2 * overloadPause} {
		synctest.Test(t, func(t *testing.T) {
			f, start, visitCount := newFixture(t), time.Now(), 0
			f.service.IsOverloaded = func() bool { return isOverloaded }
			period := Period{tradeStart, tradeStart + intervalLength}
			sites := slices.Repeat(f.inputs.listPlacements(period)[:1], 3*economics.SitesPerTask)
			getRequest := newMeterRequest([]Period{period}).getForSite
			countVisit := func(int, siteMeter) { visitCount++ }
			require.NoError(
				t,
				f.service.readMeters(t.Context(), f.inputs, sites, sites[0].scope, getRequest, countVisit),
			)
			require.Equal(t, len(sites), visitCount)
			require.Equal(t, expected, time.Since(start))
		})
	}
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
