package node

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/platform/latency"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// timingTickCount is the number of placement ticks, 10 s in all, that a reported mean covers.
const timingTickCount = 100

// logTimings holds the recent timings of one replicated log.
type logTimings struct{ sync, commit latency.Window }

// nodeTimings reports a node's speed to the other nodes and to Prometheus.
type nodeTimings struct {
	node *node
	// logs belongs to the goroutine of the placement.
	logs map[string]*logTimings
	// health is the newest placement.Output.Health.
	health atomic.Pointer[map[units.NodeID]placement.Health]
}

// listLogs returns the open logs by name. A gateway has none.
func (t *nodeTimings) listLogs() map[string]*consensus.Group {
	logs := map[string]*consensus.Group{}
	if control := t.node.log.group; control != nil {
		logs["control"] = control
		if readings := t.node.readings.Group(); readings != nil {
			logs["telemetry"] = readings
		}
	}
	return logs
}

// updateMeans returns the means of the slower log. Call it once in each placement tick.
func (t *nodeTimings) updateMeans() (means placement.LogTimes) {
	for name, group := range t.listLogs() {
		if t.logs[name] == nil {
			t.logs[name] = &logTimings{latency.Window{Length: timingTickCount}, latency.Window{Length: timingTickCount}}
		}
		means.Sync = max(means.Sync, t.logs[name].sync.UpdateMean(group.GetSyncTotal()))
		means.Commit = max(means.Commit, t.logs[name].commit.UpdateMean(group.GetCommitTotal()))
	}
	return means
}

// getHealth returns that of every reachable node.
func (t *nodeTimings) getHealth() map[units.NodeID]placement.Health {
	if health := t.health.Load(); health != nil {
		return *health
	}
	return nil
}

// Describe implements prometheus.Collector. It describes nothing, because the set of metrics varies.
func (*nodeTimings) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (t *nodeTimings) Collect(output chan<- prometheus.Metric) {
	writeSummary := func(name, help string, total latency.Total, labels prometheus.Labels) {
		description := prometheus.NewDesc("zephra_"+name, help, nil, labels)
		output <- prometheus.MustNewConstSummary(description, uint64(total.Count), total.Sum.Seconds(), nil)
	}
	writeGauge := func(name, help string, value float64, labels prometheus.Labels) {
		description := prometheus.NewDesc("zephra_"+name, help, nil, labels)
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
	}
	for name, group := range t.listLogs() {
		labels := prometheus.Labels{"log": name}
		writeSummary("log_sync_seconds", "Writes of the log, each with its fsync.", group.GetSyncTotal(), labels)
		writeSummary("log_commit_seconds", "Time from a proposal of this node until a majority has saved it, sampled.",
			group.GetCommitTotal(), labels)
	}
	writeSummary("envelope_delivery_seconds", "Time from an envelope until its site's acknowledgement.",
		t.node.sites.GetDeliveryTotal(), nil)
	stalls := t.node.plane.GetStallMetrics()
	writeGauge("avoided_nodes", "Nodes that this leader's orders avoid, because they are often late.",
		float64(stalls.AvoidedNodeCount), nil)
	withdrawals := prometheus.NewDesc("zephra_withdrawn_step_watts",
		"Power that this node, as the leader, has moved from a stalled gateway's sites to others.", nil, nil)
	output <- prometheus.MustNewConstSummary(withdrawals, stalls.WithdrawalCount, float64(stalls.WithdrawnPower), nil)
	sessionCount, _ := t.node.sites.GetLoad()
	writeGauge("node_sessions", "Sites whose session is at this node.", float64(sessionCount),
		prometheus.Labels{"zone": t.node.Node.Zone})
	if own, exists := t.getHealth()[t.node.Node.ID]; exists {
		slowValue := 0.0
		if own.IsSlow {
			slowValue = 1
		}
		writeGauge("node_slow", "Whether the node has handed over its work, because it is much slower than its peers.",
			slowValue, nil)
		writeGauge("node_round_trip_seconds", "Time in which a majority of the voters answers this node. 0 is unknown.",
			own.RoundTrip.Seconds(), nil)
	}
}
