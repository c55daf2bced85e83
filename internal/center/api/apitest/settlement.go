package apitest

import (
	"zephra.example/zephra/internal/center/settling"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
)

// NewSettlementRecorder returns the settlement jobs of a node. Only tests run them.
func (c *Cluster) NewSettlementRecorder(node units.NodeID) *settling.Recorder {
	service := settlement.NewService(fixedTelemetry{}, &c.records)
	return settling.NewRecorder(backend{Cluster: c, id: node}, service, c.AlarmRecorders[node-1].ObserveSettlement)
}

// SetSettlementError makes each write of a settlement record fail with err, unless that is nil.
func (c *Cluster) SetSettlementError(err error) {
	c.records.mutex.Lock()
	defer c.records.mutex.Unlock()
	c.records.settlementErr = err
}
