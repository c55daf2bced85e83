package contact

import "zephra.example/zephra/internal/protocol/units"

// IsNodeRunning reports whether node has been heard, and is not lost. A backlog of this node does not change that.
func (e *Exchange) IsNodeRunning(node units.NodeID) bool {
	link := e.findLink(node)
	return link != nil && link.incarnation != 0 && !link.isLost()
}
