package placement

import (
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const maxNodeCount = 1024

// Load is the state of a node's site listener.
type Load struct {
	IsServing bool
	// SiteCount is the number of sessions, and Capacity the most that the open-file limit permits.
	SiteCount, Capacity int
	// IsBusy means that the node has no CPU time for further sites at present.
	IsBusy bool
}

// NodeStatus is what the other nodes know of one node.
type NodeStatus struct {
	Node      units.NodeID
	IsGateway bool
	// Address is where sites reach the node. It is empty if the node does not know that.
	Address string
	// TicketKey is secret and random for each process. It authenticates the watch tickets that the node issues.
	TicketKey string
	Load
	// IsCatchingUp means that the node has not caught up on the telemetry log.
	IsCatchingUp bool
	// IsSilent means that the reporting voter no longer hears the node.
	IsSilent bool
}

// Report is the heartbeat between nodes. Nodes starts with its sender. A voter adds each node that it has heard.
type Report struct{ Nodes []NodeStatus }

// Code is the report's wire layout.
func (r *Report) Code(c *codec.Codec) { codec.List(c, 1, &r.Nodes, maxNodeCount, codeNodeStatus) }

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
}
