package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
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

func newSignalState(t *testing.T) tradingState {
	s := tradingState{NewState(), t}
	s.ClusterVersion, s.Regions = SupportedVersion, []string{"north"}
	return s
}

func (s tradingState) setSignal(second UnixMilli, region string, power units.Watts) {
	s.applyChange(second, Change{SetSignal: &SignalValue{Region: region, Power: power, Timeout: 5 * time.Second}})
}

// formatSignalSpans returns the spans of the fleet's signal up to second, as START-END=WATTS.
func (s tradingState) formatSignalSpans(second UnixMilli) (texts []string) {
	for _, span := range s.CopySignalHistory(1000 * second) {
		if span.Scope == dispatch.FleetRegion {
			texts = append(texts, fmt.Sprint(span.Start/1000, "-", span.End/1000, "=", span.GetMeanPower()))
		}
	}
	return texts
}

// The fleet's signal is 100 W from 100 s on, and 400 W from 104 s to 109 s. The other trade runs from 101 s to 106 s.
func TestSignalSpansEndWhereAnotherTradeChanges(t *testing.T) {
	expected := []string{"100-101=100", "101-106=220", "106-109=400"}
	for name, change := range map[string]Change{
		"schedule": newSchedule("sale", ScheduleInterval{101_000, 106_000, 7}),
		"order":    {PlaceOrder: &OrderRequest{Power: 7, Duration: 5 * time.Second}},
		"signal":   {SetSignal: &SignalValue{Region: "north", Power: 7, Timeout: 5 * time.Second}},
	} {
		s := newSignalState(t)
		s.setSignal(100, "", 100)
		require.Nil(t, s.applyChange(101, change).Refusal, name)
		s.setSignal(104, "", 400)
		require.Equal(t, expected, s.formatSignalSpans(120), "%s, while it is open", name)
		s.setSignal(120, "", 0)
		require.Equal(t, expected, s.formatSignalSpans(120), "%s, once it is closed", name)
	}
}

func TestSignalSpansEndWhereACallDisplacesTheSignal(t *testing.T) {
	s := newSignalState(t)
	s.applyChange(100, Change{PlaceCall: &CallRequest{Power: 1000, Duration: 8 * time.Second}})
	s.applyChange(100, newSchedule("sale", ScheduleInterval{100_000, 110_000, 50}))
	for index, power := range []units.Watts{-10, -30, -60, -80, -90} {
		s.setSignal(UnixMilli(100+2*index), "", power)
	}
	require.Equal(t, []string{"100-104=-20", "104-108=-70", "108-109=-90", "109-110=-90"}, s.formatSignalSpans(110))
}

func TestSignalThatChangesItsSignIsSplitOnlyBesideAnotherTrade(t *testing.T) {
	s := newSignalState(t)
	s.applyChange(100, newSchedule("sale", ScheduleInterval{110_000, 120_000, 50}))
	for index := range UnixMilli(5) {
		s.setSignal(100+4*index, "", []units.Watts{30, -10}[index%2])
	}
	require.Equal(t, []string{"100-110=14", "110-112=30", "112-116=-10", "116-120=30"}, s.formatSignalSpans(120))
}

func TestFrequentChangesDoNotShortenTheSignalHistory(t *testing.T) {
	s := newSignalState(t)
	s.applyChange(100, Change{PlaceOrder: &OrderRequest{Power: 7}})
	for index := range 2 * maxSignalSpanCount {
		value := &SignalValue{Power: units.Watts(2*(index%2) - 1), Timeout: time.Second}
		s.Apply(s.Version.Index+1, 1, &Command{
			Kind: KindDispatch, Time: UnixMilli(100_000 + 50*index),
			Requests: []Request{{Change: Change{Key: fmt.Sprint(index), SetSignal: value}}},
		})
	}
	require.EqualValues(t, 100_000, s.SignalHistory[0].Start)
}
