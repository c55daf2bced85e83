package alarming

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/protocol/units"
)

// The conditions of these rules come from Recorder.GetNodeHealth.
const (
	nodeSlowName = "node_slow"
	logSlowName  = "log_slow"
)

// With these means at a majority of the voters, an order takes over a second to save.
const (
	slowSyncTime   = 500 * time.Millisecond
	slowCommitTime = time.Second
)

func (r *Recorder) addSlowNodes(conditions []alarmlog.AlarmCondition) {
	if r.GetNodeHealth == nil {
		return
	}
	nodes := r.GetNodeHealth()
	describeNodes(findCondition(conditions, nodeSlowName), nodes, describeSlowNode)
	describeNodes(findCondition(conditions, logSlowName), nodes, describeSlowLog)
}

// describeNodes sets condition to the nodes for which describe returns a message.
func describeNodes(
	condition *alarmlog.AlarmCondition, nodes map[units.NodeID]placement.Health, describe func(placement.Health) string,
) {
	var messages []string
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		if message := describe(nodes[id]); message != "" {
			condition.Scope.Nodes = append(condition.Scope.Nodes, id)
			messages = append(messages, fmt.Sprintf("node %d %s", id, message))
		}
	}
	condition.Message = strings.Join(messages, "; ")
}

func describeSlowNode(node placement.Health) string {
	if !node.IsSlow {
		return ""
	}
	return fmt.Sprintf(
		"was much slower than its peers, and holds no site or leadership; its round trip to the voters is %.1f s",
		node.RoundTrip.Seconds(),
	)
}

func describeSlowLog(node placement.Health) string {
	switch {
	case node.Sync >= slowSyncTime:
		return fmt.Sprintf("takes %.1f s to write and sync a log", node.Sync.Seconds())
	case node.Commit >= slowCommitTime:
		return fmt.Sprintf("waits %.1f s for a majority to save an entry", node.Commit.Seconds())
	}
	return ""
}
