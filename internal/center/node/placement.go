package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// runPlacement exchanges loads with the other nodes until ctx ends. It takes no lock of the control plane, so a slow
// plan never makes a node look lost.
func (n *node) runPlacement(ctx context.Context) {
	n.transport.Handle(channelPlacement, func(from units.NodeID, payload []byte) {
		var report placement.Report
		if err := codec.Decode(payload, report.Code); err != nil {
			n.Logger.Error("cannot decode a placement report", "from", from, "error", err)
			return
		}
		n.sites.Balancer.HandleReport(clock.Now(), from, report)
	})
	sheddingLog := rate.Sometimes{Interval: time.Second}
	for ticks := time.Tick(placement.TickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		n.sites.Balancer.SetCatchingUp(!n.readings.IsCaughtUp())
		n.sites.Balancer.DescribeNode(n.Node.Zone, n.timings.updateMeans())
		output := n.sites.RunPlacementTick(n.log.getStatus().IsLeader)
		n.timings.health.Store(&output.Health)
		if own := output.Health[n.Node.ID]; n.supervisor.isSlow.Swap(own.IsSlow) != own.IsSlow {
			n.Logger.Warn("the node's speed relative to its peers has changed",
				"is_slow", own.IsSlow, "round_trip", own.RoundTrip.String())
		}
		if own := &output.Report.Nodes[0]; output.IsShedding {
			sheddingLog.Do(func() {
				n.Logger.Warn("the node is late and its peers are not; moving sites to them",
					"lag", own.Lag.String(), "site_count", own.SiteCount)
			})
		}
		n.supervisor.readyNodes.Store(output.ReadyNodes)
		if n.follower != nil {
			n.follower.setUnreachableVoters(output.UnreachableVoters)
			for id, health := range output.Health {
				if health.IsSlow {
					n.follower.gateway.Subscriber.AvoidVoter(clock.Now(), id)
				}
			}
		}
		n.exchange.nodeCount.Store(int64(output.NodeCount))
		payload := codec.Append(nil, output.Report.Code)
		for _, receiver := range output.Receivers {
			n.transport.Send(receiver, channelPlacement, payload)
		}
		for _, node := range output.LostNodes {
			n.Logger.Warn("node lost; taking over its sites", "lost_node", node)
		}
	}
}

// updatePlacementVoters is a job of its own, because reading the membership can wait for the log.
func (n *node) updatePlacementVoters(context.Context) error {
	membership := n.log.Membership()
	n.sites.Balancer.SetVoters(replica.ListIDs(membership.ListVoters()), membership.Removed)
	return nil
}
