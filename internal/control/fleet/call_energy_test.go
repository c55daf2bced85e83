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

// The first call has 45 s without samples, and the second 30 s.
func TestCorrectionGoesToTheUnobservedTimeOfEachCallFromVersion7(t *testing.T) {
	for version, expected := range map[ClusterVersion][]int64{6: {37_500, 37_500}, 7: {45_000, 30_000}} {
		state := NewState()
		state.ClusterVersion = version
		active := CallLog{
			{
				State:       CallActive,
				CallRequest: CallRequest{Power: 1000, Start: 5000},
				Run:         OrderRun{SampledUntil: 50_000},
			},
			{
				State:       CallActive,
				CallRequest: CallRequest{Power: 1000, Start: 20_000},
				Run:         OrderRun{SampledUntil: 50_000},
			},
		}
		applying := transaction{State: state, command: &Command{CallCorrection: 75_000}}
		require.Equal(t, expected, applying.divideCallCorrection(active, 2000), "cluster version %d", version)
	}
}

func TestRoundSpendsNothingIfAJoinedCallHasEnded(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		s := tradingState{NewState(), t}
		s.ClusterVersion = SupportedVersion
		for range 2 {
			s.applyChange(100, Change{PlaceCall: &CallRequest{Power: 1000, Duration: time.Minute}})
		}
		if hasEnded {
			s.applyChange(100, Change{EndCall: 2})
		}
		encoded, err := (&Command{
			Kind: KindAllocation, Time: 101_000, EvidenceTerm: 1,
			Call: CallRound{ID: 1, Spends: true, JoinedIDs: []CallID{2}},
		}).Encode()
		require.NoError(t, err)
		command, err := DecodeCommand(encoded)
		require.NoError(t, err)
		s.Apply(s.Version.Index+1, 1, command)
		for _, call := range s.Calls {
			require.Equal(t, !hasEnded, call.HasSpent, "HasSpent of call %d with hasEnded %t", call.ID, hasEnded)
		}
	}
}
