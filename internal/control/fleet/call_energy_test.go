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

func TestCallCatchesUpOnlyWithPowerThatNoOtherCallLacks(t *testing.T) {
	for power, expected := range map[units.Watts][2]int64{1000: {500, 500}, 2000: {1000, 1000}, 2500: {1500, 1000}} {
		s := tradingState{NewState(), t}
		s.ClusterVersion, s.Regions = SupportedVersion, []string{"north"}
		for range 2 {
			s.applyChange(100, Change{PlaceCall: &CallRequest{Power: 1000, Duration: time.Minute}})
		}
		s.Calls[0].CatchUpPower = 1000
		s.Apply(s.Version.Index+1, 1, &Command{Kind: KindDispatch, Time: 101_000, RegionPower: []units.Watts{power}})
		require.Equal(t, expected, [2]int64{s.Calls[0].Run.WattSeconds, s.Calls[1].Run.WattSeconds}, "at %d W", power)
	}
}

func TestCallLacksNoMoreThanItsEnergy(t *testing.T) {
	call := Call{CallRequest: CallRequest{Power: units.Megawatt, Duration: time.Minute}}
	expected := call.GetMissingEnergy()
	call.Run.WattSeconds = -5_000_000
	require.Equal(t, expected, call.GetMissingEnergy())
}
