package settling

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

var errMeteringStarted = errors.New("a metering has started")

// viewBackend is a leader whose ReadFleet, the first step of a metering, returns errMeteringStarted.
type viewBackend struct {
	controllog.Backend
	view *round.View
}

func (viewBackend) WatchStatus() (replica.Status, <-chan struct{}) {
	return replica.Status{IsLeader: true}, nil
}
func (viewBackend) WaitForRead(context.Context) error                  { return nil }
func (viewBackend) ReadFleet(context.Context, func(*round.View)) error { return errMeteringStarted }
func (b viewBackend) ReadApplied(read func(*round.View))               { read(b.view) }

func TestCallWithDiscardedReadingsIsNotMetered(t *testing.T) {
	state := fleet.NewState()
	state.ClusterVersion, state.Calls = 4, fleet.CallLog{{State: fleet.CallCompleted, End: 60_000}}
	recorder := NewRecorder(viewBackend{view: &round.View{State: state, Time: time.UnixMilli(120_000)}}, nil, nil)
	require.ErrorIs(t, recorder.MeterCalls(t.Context()), errMeteringStarted)
	state.TelemetryDiscardedUntil = 30_000
	require.NoError(t, recorder.MeterCalls(t.Context()))
}
