package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestCallGivesUpAnExtensionThatTheRegistersRefute(t *testing.T) {
	s := tradingState{NewState(), t}
	s.ClusterVersion, s.Regions = SupportedVersion, []string{"north"}
	s.applyChange(100, Change{PlaceCall: &CallRequest{Power: units.Megawatt, Duration: time.Minute}})
	call := s.Calls.GetActive()
	plannedEnd := call.End
	applySample := func(second UnixMilli, correction int64) {
		s.Apply(s.Version.Index+1, 1, &Command{
			Kind: KindDispatch, Time: 1000 * second, RegionPower: []units.Watts{units.Megawatt},
			CallCorrection: correction,
		})
	}
	for second := range UnixMilli(5) {
		applySample(101+second, 0)
	}
	applySample(106, -4_000_000)
	require.Greater(t, call.End, plannedEnd.Add(3*time.Second))
	applySample(107, 4_000_000)
	require.Equal(t, plannedEnd, call.End)
}

func TestCallLacksNoMoreThanItsEnergy(t *testing.T) {
	call := Call{CallRequest: CallRequest{Power: units.Megawatt, Duration: time.Minute}}
	expected := call.GetMissingEnergy()
	call.Run.WattSeconds = -5_000_000
	require.Equal(t, expected, call.GetMissingEnergy())
}
