package placement

import (
	"time"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	maxNodeCount = 1024
	// MaxZoneLength is the longest name of a zone in bytes.
	MaxZoneLength = 64
)

// Load is the state of a node's site listener.
type Load struct {
	IsServing bool
	// SiteCount is the number of sessions, and Capacity the most that the open-file limit permits.
	SiteCount, Capacity int
	// IsBusy means that the node has no CPU time for further sites at present.
	IsBusy bool
	// IsLeader means that the node leads the control log, so that its CPU time is the scarcest.
	IsLeader bool
	// Lag is the time for which a site's message may wait for the node at present.
	Lag time.Duration
}

// LogTimes holds a voter's recent mean times to save a write of a log, and to commit a proposal. Each is 0 without any.
type LogTimes struct{ Sync, Commit time.Duration }

// Health is how fast a node works.
type Health struct {
	LogTimes
	// RoundTrip is the time in which a majority of the voters answers the node, or 0 if that is unknown.
	RoundTrip time.Duration
	// IsSlow means that the node leaves its sites and its leadership to faster ones.
	IsSlow bool
	// CPUPercent is the part of the recently requested CPU time that the host of a voter's machine has granted, or 0 if
	// that is unknown.
	CPUPercent int
}

// NodeStatus is what the other nodes know of one node.
type NodeStatus struct {
	Node      units.NodeID
	IsGateway bool
	// Zone names the nodes that can fail together. It is empty for a node that shares no zone.
	Zone string
	// Address is where sites reach the node. It is empty if the node does not know that.
	Address string
	// TicketKey is secret and random for each process. It authenticates the watch tickets that the node issues.
	TicketKey string
	Load
	Health
	// SentAt is the time of the status on its node's clock, and HoldTime its age at the reporting voter.
	SentAt   units.Instant
	HoldTime time.Duration
	// IsCatchingUp means that the node has not caught up on the telemetry log.
	IsCatchingUp bool
	// IsSilent means that the reporting voter no longer hears the node.
	IsSilent bool
}

// Report is the heartbeat between nodes. Nodes starts with its sender. A voter adds each node that it has heard.
type Report struct {
	Nodes []NodeStatus
	// ResumptionKey is the sender's. No voter passes it on without having adopted it.
	ResumptionKey ResumptionKey
}

// Code is the report's wire layout.
func (r *Report) Code(c *codec.Codec) {
	codec.List(c, 1, &r.Nodes, maxNodeCount, codeNodeStatus)
	codec.Struct(c, 2, &r.ResumptionKey, codeResumptionKey)
}

func codeNodeStatus(c *codec.Codec, status *NodeStatus) {
	codec.Uint(c, 1, &status.Node)
	codec.String(c, 2, &status.Address, wire.MaxAddressLength)
	codec.String(c, 3, &status.TicketKey, maxTicketKeySize)
	codec.Bool(c, 4, &status.IsServing)
	codec.Int(c, 5, &status.SiteCount)
	codec.Int(c, 6, &status.Capacity)
	codec.Bool(c, 7, &status.IsBusy)
	codec.Bool(c, 8, &status.IsSilent)
	codec.Bool(c, 9, &status.IsGateway)
	codec.Bool(c, 10, &status.IsCatchingUp)
	codec.String(c, 11, &status.Zone, MaxZoneLength)
	codec.Int(c, 12, &status.SentAt)
	codec.Int(c, 13, &status.HoldTime)
	codec.Int(c, 14, &status.RoundTrip)
	codec.Int(c, 15, &status.Sync)
	codec.Int(c, 16, &status.Commit)
	codec.Bool(c, 17, &status.IsSlow)
	codec.Bool(c, 18, &status.IsLeader)
	codec.Int(c, 19, &status.CPUPercent)
	codec.Int(c, 24, &status.Lag)
}
