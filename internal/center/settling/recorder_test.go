package settling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
)

func TestSkippedTimeIsRecordedOnceAnEntryIncludesTheStep(t *testing.T) {
	now := fleet.UnixMilli(0).Add(24 * time.Hour)
	view := &round.View{State: fleet.NewState(), Time: now.Time()}
	view.State.Calendar.AcceptedSteps = time.Hour
	require.Equal(t, settlement.GetHorizon(now.Add(-time.Hour)), getRecordingHorizon(view))
	view.State.Calendar.Steps.Accepted = time.Hour
	require.Equal(t, settlement.GetHorizon(now), getRecordingHorizon(view))
}
