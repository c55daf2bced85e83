package alarming

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSlowNodesAndLogsAreNamed(t *testing.T) {
	recorder := &Recorder{GetNodeHealth: func() map[units.NodeID]placement.Health {
		return map[units.NodeID]placement.Health{
			1: {LogTimes: placement.LogTimes{Sync: 400 * time.Millisecond, Commit: 900 * time.Millisecond}},
			2: {LogTimes: placement.LogTimes{Sync: 2 * time.Second, Commit: 4 * time.Second}},
			3: {LogTimes: placement.LogTimes{Commit: 1500 * time.Millisecond}},
			4: {RoundTrip: 600 * time.Millisecond, IsSlow: true},
		}
	}}
	var conditions []alarmlog.AlarmCondition
	for _, rule := range alarmRules {
		conditions = append(conditions, alarmlog.AlarmCondition{Name: rule.name})
	}
	recorder.addSlowNodes(conditions)
	slowNode, slowLog := findCondition(conditions, nodeSlowName), findCondition(conditions, logSlowName)
	require.Equal(t, []units.NodeID{4}, slowNode.Scope.Nodes)
	require.Contains(t, slowNode.Message, "0.6 s")
	require.Equal(t, []units.NodeID{2, 3}, slowLog.Scope.Nodes)
	require.Equal(t, "node 2 takes 2.0 s to write and sync a log; node 3 waits 1.5 s for a majority to save an entry",
		slowLog.Message)
}
