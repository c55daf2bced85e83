package backup

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/storage/recordstore"
)

// memoryRecords holds the records of each kind.
type memoryRecords map[recordstore.Kind][]recordstore.Item

func (m memoryRecords) SaveRecords(_ context.Context, kind recordstore.Kind, items []recordstore.Item) error {
	m[kind] = append(m[kind], items...)
	return nil
}

func (m memoryRecords) ScanRecords(
	ctx context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	if len(m[kind]) == 0 {
		return nil
	}
	return recordstore.Overlay{Base: memoryRecords{}, Items: m[kind]}.ScanRecords(ctx, kind, from, to, visit)
}

func TestIDsOfLostTradesAreNotReused(t *testing.T) {
	state, records := fleet.NewState(), memoryRecords{}
	state.Calendar.Time = 400_000
	for _, trade := range []settlement.Trade{
		{Kind: settlement.KindOrder, ID: 7, Scope: 1},
		{Kind: settlement.KindSchedule, ID: 8},
		{Kind: settlement.KindCall, ID: 9},
	} {
		value, err := json.Marshal(settlement.Line{Trade: trade})
		require.NoError(t, err)
		item := recordstore.Item{Key: recordstore.NewKey(300_000, 0, trade.ID, 0), Value: value}
		require.NoError(t, records.SaveRecords(t.Context(), recordstore.Settlement, []recordstore.Item{item}))
	}
	_, err := reconcileWithTelemetry(state, 0, records)
	require.NoError(t, err)
	require.EqualValues(t, 7, state.Orders.LastID)
	require.EqualValues(t, 8, state.Schedules.LastID)
	require.EqualValues(t, 9, state.LastLostCallID)
	require.Len(t, state.Regions, 2)
}

func TestClosedMonthWithoutItsRecordIsReopened(t *testing.T) {
	state, recovered := fleet.NewState(), memoryRecords{}
	for month, records := range map[string]memoryRecords{"2027-01": recovered, "2027-02": {}} {
		record := settlement.MonthRecord{Earnings: client.EarningsReport{Month: month}}
		closure, err := settlement.NewService(nil, records).SaveMonthRecord(t.Context(), month, record)
		require.NoError(t, err)
		require.NoError(t, state.ClosedMonths.Add(closure, "alice", 1))
	}
	reopenedMonths, err := reconcileWithTelemetry(state, 0, recovered)
	require.NoError(t, err)
	require.Equal(t, []string{"2027-02"}, reopenedMonths)
	require.Nil(t, state.ClosedMonths.Find("2027-02"))
	require.NotNil(t, state.ClosedMonths.Find("2027-01"))
}
