package alarming

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

func TestDeadVoterIsReportedUntilItsReplacementHasJoined(t *testing.T) {
	_, scope := findInactiveReplicas(nil, []replica.MemberProgress{
		{Member: replica.Member{ID: 1}, IsActive: true},
		{Member: replica.Member{ID: 3, IsLeaving: true}},
		{Member: replica.Member{ID: 4, IsLearner: true}},
	})
	require.Equal(t, []units.NodeID{3}, scope.Nodes)
}

func TestRecoveredVoterLeavesItsAlarmWhileAnotherWaitsForItsDelay(t *testing.T) {
	recorder, view := NewRecorder(nil, nil), &round.View{State: fleet.NewState(), Time: time.UnixMilli(1_000)}
	listNamedAfter := func(secondCount int, deadID units.NodeID) []units.NodeID {
		for range secondCount {
			view.Now, view.Time = view.Now.Add(time.Second), view.Time.Add(time.Second)
			conditions := findConditions(view, []replica.MemberProgress{{Member: replica.Member{ID: deadID}}})
			update := alarmlog.Update{Observations: recorder.selectObservations(view, 1, conditions)}
			view.State.Alarms.ApplyUpdate(&update, view.State.SavesDroppedAlarmDurations())
		}
		if open := view.State.Alarms.FindOpen("replica_down"); open != nil {
			return open.PresentScope.Nodes
		}
		return nil
	}
	require.Equal(t, []units.NodeID{1}, listNamedAfter(20, 1))
	require.Empty(t, listNamedAfter(11, 2))
	require.Equal(t, []units.NodeID{2}, listNamedAfter(5, 2))
	require.Len(t, view.State.Alarms.Alarms, 2)
}
