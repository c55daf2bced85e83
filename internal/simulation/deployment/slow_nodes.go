package deployment

import (
	"context"
	"errors"
	"time"

	"zephra.example/zephra/internal/simulation/relay"
)

// throttlePeriod is the time in which a throttled node is paused once.
const throttlePeriod = 800 * time.Millisecond

// DelayNodes holds the traffic between each given node and the other nodes for delay in each direction.
// The Undo is valid even with an error.
func (d *Deployment) DelayNodes(nodeIndexes []int, delay time.Duration) (undo Undo, err error) {
	outgoing, incoming := relay.Rule{Delay: delay}, relay.Rule{Delay: delay}
	for _, index := range nodeIndexes {
		node := d.Nodes[index]
		outgoing.Clients = append(outgoing.Clients, node.relayUsername)
		incoming.Targets = append(incoming.Targets, node.addresses.Peer, node.addresses.API)
	}
	for _, rule := range []relay.Rule{outgoing, incoming} {
		remove, err := d.nodeRelay.AddRule(rule)
		if err != nil {
			return undo, err
		}
		undo = append(undo, remove)
	}
	return undo, nil
}

// ThrottleNodes lets each given node run for runningPercent of each throttlePeriod. Their periods start one after
// another, as on separate machines.
func (d *Deployment) ThrottleNodes(nodeIndexes []int, runningPercent float64) (undo Undo) {
	runningTime := time.Duration(float64(throttlePeriod) * runningPercent / 100)
	for position, index := range nodeIndexes {
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		startDelay := throttlePeriod * time.Duration(position) / time.Duration(len(nodeIndexes))
		go func() { result <- d.Nodes[index].throttle(ctx, startDelay, runningTime) }()
		undo = append(undo, func() error {
			cancel()
			return <-result
		})
	}
	return undo
}

// throttle returns with the node running, when ctx ends or a signal fails.
func (n *Node) throttle(ctx context.Context, startDelay, runningTime time.Duration) (err error) {
	sleep := func(duration time.Duration) bool {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(duration):
			return true
		}
	}
	for delay := startDelay; err == nil && sleep(delay); delay = runningTime {
		err = n.Pause()
		sleep(throttlePeriod - runningTime)
		err = errors.Join(err, n.Resume())
	}
	return err
}
