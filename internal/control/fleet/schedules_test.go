package fleet

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// tradingState applies dispatch requests through the log's encoding. Its times are seconds after the Unix epoch.
type tradingState struct {
	*State
	t *testing.T
}

func (s tradingState) applyRequests(second UnixMilli, requests ...Request) Effect {
	s.t.Helper()
	for index := range requests {
		requests[index].Change.Key = cmp.Or(requests[index].Change.Key, fmt.Sprint(s.Version.Index, "-", index))
	}
	data, err := (&Command{Kind: KindDispatch, Time: 1000 * second, Requests: requests}).Encode()
	require.NoError(s.t, err)
	command, err := DecodeCommand(data)
	require.NoError(s.t, err)
	return s.Apply(s.Version.Index+1, 1, command)
}

func (s tradingState) applyChange(second UnixMilli, change Change) *Result {
	s.t.Helper()
	return s.applyRequests(second,
		Request{Change: change, Admission: &Admission{Revision: s.Schedules.Revision}}).Results[0]
}

// formatTimetable returns the fleet's targets from second on, as SECOND=WATTS.
func (s tradingState) formatTimetable(second UnixMilli) (texts []string) {
	for _, interval := range s.ProjectTargets(&Command{Time: 1000 * second}) {
		var power any = "none"
		if target := dispatch.FindTarget(interval.Targets, dispatch.FleetRegion); target != nil {
			power = target.Power
		}
		texts = append(texts, fmt.Sprint(interval.Start/1000, "=", power))
	}
	return texts
}

func newSchedule(reference string, intervals ...ScheduleInterval) Change {
	return Change{SetSchedule: &ScheduleRequest{Reference: reference, Intervals: intervals}}
}

func TestSchedulesAddUpAndResumeAfterAnOrder(t *testing.T) {
	s := tradingState{NewState(), t}
	s.applyChange(1, newSchedule("a", ScheduleInterval{10_000, 30_000, 5}, ScheduleInterval{40_000, 50_000, 0}))
	s.applyChange(1, newSchedule("b", ScheduleInterval{20_000, 30_000, 2}))
	require.Equal(t, []string{"1=none", "10=5", "20=7", "30=none"}, s.formatTimetable(1))
	s.applyChange(11, Change{PlaceOrder: &OrderRequest{Power: 100, Duration: 6 * time.Second}})
	s.applyChange(12, Change{SetSignal: &SignalValue{Power: -1, Timeout: 7 * time.Second}})
	restored, err := ReadSnapshot(bytes.NewReader(s.EncodeSnapshot()))
	require.NoError(t, err)
	s.State = restored
	require.Equal(t, []string{"12=99", "17=4", "19=5", "20=7", "30=none", "40=0"}, s.formatTimetable(12))
	require.Equal(t, []string{"35=none", "40=0", "50=none"}, s.formatTimetable(35))
	s.applyChange(35, Change{PlaceOrder: &OrderRequest{Power: 100, Duration: 10 * time.Second}})
	require.Equal(t, []string{"35=100", "45=0", "50=none"}, s.formatTimetable(35))
	s.applyRequests(50)
	require.Empty(t, s.Schedules.Open)
	require.Zero(t, s.GetDueTargetChange(99_000))
}

func TestAmendmentAndWithdrawalKeepThePast(t *testing.T) {
	s := tradingState{NewState(), t}
	id := s.applyChange(5, newSchedule("a", ScheduleInterval{0, 60_000, 5})).Schedule
	require.Equal(t, RefusedConflict, s.applyChange(6, newSchedule("a", ScheduleInterval{0, 60_000, 5})).Refusal.Code)
	amendment := newSchedule("", ScheduleInterval{0, 90_000, 8})
	amendment.SetSchedule.ID = id
	require.Nil(t, s.applyChange(20, amendment).Refusal)
	amendment.SetSchedule.Price = TradePrice{IsSet: true, PerMWh: 900}
	require.Contains(t, s.applyChange(21, amendment).Refusal.Reason, "its price cannot change")
	require.Nil(t, s.applyChange(30, Change{WithdrawSchedule: id}).Refusal)
	require.Equal(t, []ScheduleInterval{{5_000, 20_000, 5}, {20_000, 30_000, 8}}, s.Schedules.Find(id).Intervals)
	require.Equal(t, []string{"30=none"}, s.formatTimetable(30))
	require.Equal(t, RefusedConflict, s.applyChange(31, Change{WithdrawSchedule: id}).Refusal.Code)
	require.Equal(t, RefusedInvalid, s.applyChange(61, newSchedule("b", ScheduleInterval{0, 60_000, 5})).Refusal.Code)
}

func TestAdmissionIsVoidAfterAnotherScheduleIsSaved(t *testing.T) {
	s, interval := tradingState{NewState(), t}, ScheduleInterval{10_000, 20_000, 5}
	effect := s.applyRequests(1,
		Request{Change: newSchedule("without an admission", interval)},
		Request{Change: newSchedule("first", interval), Admission: &Admission{}},
		Request{Change: newSchedule("second", interval), Admission: &Admission{}})
	require.Len(t, s.Schedules.Open, 1, "schedules that were admitted to the same energy")
	require.Len(t, effect.Unadmitted, 2)
}

func TestSignalValuesDoNotGrowTheStateOrOvertakeEachOther(t *testing.T) {
	s := tradingState{NewState(), t}
	sendValue := func(second UnixMilli, sequence uint64) {
		value := SignalValue{Power: units.Watts(sequence), Timeout: 10 * time.Second, Source: "a", Sequence: sequence}
		require.Nil(t, s.applyChange(second, Change{Key: fmt.Sprint(sequence), SetSignal: &value}).Refusal)
	}
	for sequence := range uint64(500) {
		sendValue(UnixMilli(2*sequence+2), sequence)
	}
	sendValue(1001, 7)
	sendValue(1002, 499)
	require.Equal(t, []string{"1002=499", "1010=none"}, s.formatTimetable(1002))
	require.Empty(t, s.Results.Results)
	require.Len(t, s.Signals, 1)
	require.Len(t, s.Audit.Changes, 1)
	sendValue(1020, 500)
	require.Len(t, s.Audit.Changes, 2, "a value after the expiry starts a new run")
}

func TestRecoveryEndsSchedulesAndSignals(t *testing.T) {
	s := tradingState{NewState(), t}
	s.applyChange(1, newSchedule("a", ScheduleInterval{0, 60_000, 5}))
	s.applyChange(1, newSchedule("b", ScheduleInterval{9_000, 60_000, 5}))
	s.applyChange(1, Change{SetSignal: &SignalValue{Power: 1, Timeout: 10 * time.Second}})
	s.StartEpoch(2)
	s.applyRequests(2)
	require.Equal(t, []string{"2=none"}, s.formatTimetable(2))
}
