package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

// electionTimeout is how long an event waits for a leader. After that, the last known leader counts as the leader.
const electionTimeout = 3 * time.Second

// roleTracker resolves the replica parameter of events.
type roleTracker struct {
	nodes                 []*deployment.Node
	voterCount, zoneCount int

	// mutex protects the fields below.
	mutex        sync.Mutex
	leaderIndex  int
	activeEvents []*firing
}

func newRoleTracker(ctx context.Context, target *deployment.Deployment) *roleTracker {
	tracker := &roleTracker{nodes: target.Nodes, voterCount: target.Plan.Replicas, zoneCount: target.Plan.Zones}
	if slices.ContainsFunc(target.Plan.Events, dependsOnLeader) {
		tracker.refreshLeader(ctx)
	}
	return tracker
}

func dependsOnLeader(event scenario.Event) bool {
	return slices.Contains([]scenario.ReplicaSelector{
		scenario.Leader, scenario.Follower, scenario.LeaderZone, scenario.FollowerZone,
	}, event.Replica)
}

func disablesNode(event *firing) bool { return event.Action != scenario.StepClock }

func isLeader(ctx context.Context, nodeClient *client.Client) bool {
	status, err := nodeClient.GetClusterStatus(ctx)
	return err == nil && status.LeaderID == status.NodeID && status.HasQuorum
}

// refreshLeader asks each voter directly. It skips voters under a fault, which may not know yet that they are deposed.
func (r *roleTracker) refreshLeader(ctx context.Context) {
	r.mutex.Lock()
	candidates := r.listUnaffected(0, r.voterCount, disablesNode)
	r.mutex.Unlock()
	if len(candidates) <= r.voterCount/2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, index := range candidates {
		group.Go(func() {
			for ok := true; ok; ok = load.SleepUntil(ctx, clock.Now().Add(triggerPollInterval)) {
				if isLeader(ctx, r.nodes[index].Client) {
					r.mutex.Lock()
					r.leaderIndex = index
					r.mutex.Unlock()
					cancel()
				}
			}
		})
	}
	group.Wait()
}

// assignNodes sets nodeIndexes of each event that has a replica. It stays empty if no node has the role.
func (r *roleTracker) assignNodes(ctx context.Context, events []*firing) {
	if slices.ContainsFunc(events, func(event *firing) bool { return dependsOnLeader(event.Event) }) {
		r.refreshLeader(ctx)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		if event.Replica != "" {
			event.nodeIndexes = r.resolveReplica(event.Replica)
			r.activeEvents = append(r.activeEvents, event)
		}
	}
}

func (r *roleTracker) resolveReplica(replica scenario.ReplicaSelector) []int {
	anyEvent := func(*firing) bool { return true }
	var candidates []int
	switch replica {
	case scenario.All:
		return r.listUnaffected(0, len(r.nodes), func(*firing) bool { return false })
	case scenario.Leader:
		return []int{r.leaderIndex}
	case scenario.LeaderZone:
		return r.listZone(r.leaderIndex)
	case scenario.FollowerZone:
		return r.listZone(r.leaderIndex + 1)
	case scenario.Follower:
		// An election decides which voters are followers, so all of them may have a stepped clock.
		candidates = append(
			r.listUnaffected(0, r.voterCount, anyEvent),
			r.listUnaffected(0, r.voterCount, disablesNode)...)
		candidates = slices.DeleteFunc(candidates, func(index int) bool { return index == r.leaderIndex })
	case scenario.Gateway:
		candidates = append(r.listUnaffected(r.voterCount, len(r.nodes), anyEvent), r.voterCount)
	default:
		index, _ := replica.ParseIndex()
		return []int{index}
	}
	return candidates[:min(1, len(candidates))]
}

// listZone returns the indexes of the nodes in the zone of nodeIndex. Nodes get the zones in turn.
func (r *roleTracker) listZone(nodeIndex int) (indexes []int) {
	for index := nodeIndex % r.zoneCount; index < len(r.nodes); index += r.zoneCount {
		indexes = append(indexes, index)
	}
	return indexes
}

// listUnaffected returns the node indexes in [from, to) that no active event matching filter affects.
func (r *roleTracker) listUnaffected(from, to int, filter func(*firing) bool) []int {
	var indexes []int
	for index := from; index < to; index++ {
		affectsNode := func(event *firing) bool { return filter(event) && slices.Contains(event.nodeIndexes, index) }
		if !slices.ContainsFunc(r.activeEvents, affectsNode) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *roleTracker) releaseNodes(ended *firing) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeEvents = slices.DeleteFunc(r.activeEvents, func(event *firing) bool { return event == ended })
}
