package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

// RunCenter runs one voter or gateway until ctx ends. A restart takes dataDirectory as it is, even if it
// is empty, and applies no event. Otherwise dataDirectory receives the logs of a new cluster.
func (m *Machine) RunCenter(ctx context.Context, nodeIndex int, dataDirectory string, isRestart bool) error {
	if err := checkIndex("node", nodeIndex, len(m.Cluster.Nodes)); err != nil {
		return err
	}
	if !isRestart {
		if err := m.Cluster.CopyInitialData(nodeIndex, dataDirectory); err != nil {
			return fmt.Errorf("initialize the data directory (--restart keeps it): %w", err)
		}
	}
	readTraffic, err := newTrafficReader(m.Collector.Address)
	if err != nil {
		return fmt.Errorf("find the network interface of node %d: %w", nodeIndex, err)
	}
	hasSites := m.IsSynthetic() && nodeIndex >= m.plan.Replicas
	if hasSites {
		if isRestart {
			return errors.New("a gateway with synthetic sites cannot be restarted, because it holds their batteries")
		}
		lock, err := m.lockOutputDirectory(syscall.LOCK_SH)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	// Each start has its own files, so a replacement machine does not overwrite the upload of its predecessor.
	name := fmt.Sprintf("center_%d_%08x", nodeIndex, rand.Uint32())
	return m.supervisePart(
		ctx,
		name,
		scenario.Machine{},
		func(ctx context.Context, target *deployment.Deployment, recorder history.Recorder) error {
			m.Announce(fmt.Sprintf("running node %d of %d", nodeIndex, len(target.Nodes)))
			node := target.Nodes[nodeIndex]
			node.SetDataDirectory(dataDirectory)
			if hasSites {
				target.Plan = m.plan
				if err := target.ConfigureSyntheticSites([]int{nodeIndex - m.plan.Replicas}); err != nil {
					return err
				}
			}
			if err := target.StartNode(node); err != nil {
				return err
			}
			group, ctx := errgroup.WithContext(ctx)
			if !isRestart && nodeIndex < m.plan.Replicas {
				group.Go(func() error { return m.runLeaderEvents(ctx, target, nodeIndex, recorder) })
			}
			if hasSites {
				group.Go(func() error { return m.runSyntheticSites(ctx, target, recorder) })
			}
			recordUsage(ctx, node, nodeIndex, readTraffic, recorder)
			return group.Wait()
		},
	)
}

// runLeaderEvents applies each fault with a trigger if this node leads when the trigger is armed.
// If the leader were resolved when the trigger fires, its successor could apply the fault again.
func (m *Machine) runLeaderEvents(
	ctx context.Context, target *deployment.Deployment, nodeIndex int, recorder history.Recorder,
) error {
	start, err := waitForStart(ctx, target, pollInterval)
	if err != nil {
		return err
	}
	operator := &load.Operator{Client: target.Nodes[nodeIndex].Client, Recorder: recorder}
	target.Plan.Events, target.Plan.EventSites = slices.Clone(m.plan.Events), make([][]int, len(m.plan.Events))
	for index := range target.Plan.Events {
		target.Plan.Events[index].At -= armingLead
		target.Plan.Events[index].Replica = scenario.ReplicaSelector(strconv.Itoa(nodeIndex))
	}
	var group errgroup.Group
	for eventIndex, event := range target.Plan.Events {
		group.Go(func() error {
			if isAppliedByLeader(event) && load.SleepUntil(ctx, start.Add(event.At)) && isLeader(ctx, operator.Client) {
				return RunEvents(ctx, target, operator, start, func(index int) bool { return index == eventIndex })
			}
			return nil
		})
	}
	return group.Wait()
}
