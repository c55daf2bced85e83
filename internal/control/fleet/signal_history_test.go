package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignalHistorySumsValuesUntilTheyAreReplacedOrExpire(t *testing.T) {
	state := NewState()
	for index, value := range []struct {
		at    UnixMilli
		value SignalValue
	}{
		{1_000, SignalValue{Power: 100, Timeout: 10 * time.Second}},
		{4_000, SignalValue{Power: -20, Timeout: 8 * time.Second}},
		{35_000, SignalValue{Power: 7, Timeout: 10 * time.Second}},
	} {
		change := Change{Key: value.at.FormatRFC3339(), SetSignal: &value.value}
		state.Apply(
			uint64(index+1),
			1,
			&Command{Kind: KindDispatch, Time: value.at, Requests: []Request{{Change: change}}},
		)
	}
	require.Equal(t, SignalHistory{
		{Scope: -1, Start: 1_000, End: 10_000, WattMilliseconds: 100*3_000 - 20*6_000},
		{Scope: -1, Start: 10_000, End: 12_000, WattMilliseconds: -20 * 2_000},
		{Scope: -1, Start: 35_000, End: 37_000, WattMilliseconds: 7 * 2_000},
	}, state.CopySignalHistory(37_000))
}
