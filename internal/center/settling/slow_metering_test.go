package settling

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

// slowCenter is a leader whose only site takes an hour for each read of its meter.
type slowCenter struct {
	viewBackend
	// termEnded is closed when another node is elected.
	termEnded  chan struct{}
	savedCount int
}

func (c *slowCenter) WatchStatus() (replica.Status, <-chan struct{}) {
	select {
	case <-c.termEnded:
		return replica.Status{Term: 2}, nil
	default:
		return replica.Status{Term: 1, IsLeader: true}, c.termEnded
	}
}

func (c *slowCenter) ReadFleet(_ context.Context, read func(*round.View)) error {
	read(c.view)
	return nil
}

func (*slowCenter) Submit(context.Context, fleet.Change) (*fleet.Result, error) {
	return &fleet.Result{}, nil
}

func (*slowCenter) OpenMeterReader(context.Context) (telemetry.MeterReader, error) {
	return func(_ units.SiteIndex, times []int64) ([]telemetry.MeterValue, error) {
		time.Sleep(time.Hour)
		return make([]telemetry.MeterValue, len(times)), nil
	}, nil
}

func (*slowCenter) OpenRangeReader(context.Context) (telemetry.RangeReader, error) {
	return func(query telemetry.RangeQuery) ([]telemetry.EnergyRange, error) {
		return make([]telemetry.EnergyRange, len(query.Periods)), nil
	}, nil
}

func (*slowCenter) ListReadings(context.Context, telemetry.ReadingQuery) (telemetry.ReadingPage, error) {
	return telemetry.ReadingPage{}, nil
}

func (*slowCenter) ListCopiedSites([]units.SiteIndex) []units.SiteIndex { return nil }

func (*slowCenter) ListFleetUsage(context.Context, telemetry.TimeRange) ([]telemetry.IntervalUsage, error) {
	return nil, nil
}

func (*slowCenter) ScanRecords(
	context.Context, recordstore.Kind, recordstore.Key, recordstore.Key, func(recordstore.Item) bool,
) error {
	return nil
}

func (c *slowCenter) SaveRecords(ctx context.Context, _ recordstore.Kind, items []recordstore.Item) error {
	if ctx.Err() == nil {
		c.savedCount += len(items)
	}
	return ctx.Err()
}

// newSlowCenter has one interval to settle, which holds a call.
func newSlowCenter() (*slowCenter, *Recorder) {
	state := fleet.NewState()
	start := fleet.UnixMilli(0).Add(100 * 24 * time.Hour)
	state.ClusterVersion, state.Regions = fleet.SupportedVersion, []string{"north"}
	state.Sites, state.Ledger.Rows = []fleet.Site{{ID: "a", RatedPower: 1000}}, make([]escrow.Row, 1)
	call := fleet.Call{ID: 1, State: fleet.CallCompleted, End: start.Add(time.Minute)}
	call.Start, call.Power, call.Duration = start, 1000, time.Minute
	state.Calls = fleet.CallLog{call}
	c := &slowCenter{viewBackend: viewBackend{view: &round.View{State: state, Time: start.Add(time.Hour).Time()}}}
	c.termEnded = make(chan struct{})
	return c, NewRecorder(c, settlement.NewService(c, c), func(error) {})
}

func TestIntervalIsStoredAfterAMeteringOfHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, recorder := newSlowCenter()
		require.NoError(t, recorder.RecordSettlement(t.Context()))
		require.Equal(t, 1, c.savedCount, "stored lines")
	})
}

func TestMeteringEndsWithItsTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, recorder := newSlowCenter()
		time.AfterFunc(time.Minute, func() { close(c.termEnded) })
		require.ErrorIs(t, recorder.RecordSettlement(t.Context()), context.Canceled)
		require.Zero(t, c.savedCount, "stored lines")
	})
}
