package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceMayRestartItsSequenceAfterAMinuteFromVersion7(t *testing.T) {
	applyRestart := func(version ClusterVersion) Signal {
		s := tradingState{NewState(), t}
		s.ClusterVersion = version
		s.applyChange(1, newSignalChange("", 1, "primary", 5000))
		s.applyChange(60, newSignalChange("", 2, "primary", 1))
		require.EqualValues(t, 1, s.Signals[0].Power, "a value that may have been delayed")
		s.applyChange(61, newSignalChange("", 3, "primary", 2))
		return s.Signals[0]
	}
	require.EqualValues(t, 1, applyRestart(6).Power)
	signal := applyRestart(7)
	require.EqualValues(t, 3, signal.Power, "the power after the restart")
}

func TestResultOfAnOutdatedValueSaysSoFromVersion7(t *testing.T) {
	for version, isReported := range map[ClusterVersion]bool{6: false, 7: true} {
		s := tradingState{NewState(), t}
		s.ClusterVersion = version
		require.False(t, s.applyChange(1, newSignalChange("first", 1, "primary", 5000)).IsOutdated)
		result := s.applyChange(40, newSignalChange("second", 2, "primary", 1))
		require.EqualValues(t, 1, s.Signals[0].Power, "power at version %d", version)
		require.Equal(t, isReported, result.IsOutdated, "IsOutdated at version %d", version)
	}
}
