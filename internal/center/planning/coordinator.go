package planning

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// coldBudget is the time from the start of a pass after which a voter that has read one block's whole history reads
	// no further one. That can take minutes for a fleet, in which the plans of the other blocks must be renewed.
	coldBudget = 30 * time.Second
	// publishInterval is the period at which a pass hands over its results, and checks that its voters still run.
	publishInterval = time.Second
)

// Cluster is the leader's view of its own control plane and of the other voters.
type Cluster interface {
	// ListFollowers returns the other voters that are running.
	ListFollowers() []units.NodeID
	// OpenStream connects to Worker.ServeStream of a voter.
	OpenStream(ctx context.Context, voter units.NodeID) (net.Conn, error)
	// UpdateSitePlans is that of round.Engine.
	UpdateSitePlans(term uint64, update round.SitePlanUpdate)
}

// Coordinator computes the fleet's plans in one term of this node's leadership. It is not safe for concurrent use.
type Coordinator struct {
	cluster Cluster
	// worker plans only the blocks that it already holds, or all if no follower can.
	worker *Worker
	term   uint64
	table  planTable
	// failedVoters holds the followers whose error ended their part of the previous pass. The next one omits them.
	failedVoters []units.NodeID
	// hasPlannedAll is set if the previous pass planned every site.
	hasPlannedAll bool
}

// NewCoordinator returns the Coordinator of term.
func NewCoordinator(cluster Cluster, worker *Worker, term uint64) *Coordinator {
	return &Coordinator{cluster: cluster, worker: worker, term: term}
}

// Result describes a pass.
type Result struct {
	// SiteCount is the number of planned sites, and LeaderSiteCount the part of them that this node has planned.
	SiteCount, LeaderSiteCount int
	// NeedsRepeat is set if another pass can plan further sites at once.
	NeedsRepeat bool
}

// blockResult holds the plans of a block, or the error that has ended a participant's work.
type blockResult struct {
	block
	participant *participant
	plans       []round.SitePlan
	err         error
}

// RunPass plans inputs.Sites, and publishes the results as they arrive. A site that it omits keeps its previous plan.
func (c *Coordinator) RunPass(ctx context.Context, inputs *economics.Inputs) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	coldEnd := time.Now().Add(coldBudget)
	followers := c.watchFollowers(ctx)
	participants, err := c.startPass(ctx, followers, passStart{inputs.Time, inputs.Saved.Revision})
	c.failedVoters = nil
	if err != nil {
		return result, err
	}
	assignBlocks(listBlocks(inputs.Sites), participants, c.hasPlannedAll)
	c.table.startPass(inputs)

	pass, results := economics.NewPass(inputs.Time, inputs.Saved), make(chan blockResult)
	var workers sync.WaitGroup
	for _, p := range participants {
		workers.Go(func() { p.planBlocks(ctx, pass, inputs, coldEnd, results) })
	}
	go func() { workers.Wait(); close(results) }()
	result, err = c.collectResults(results)
	c.hasPlannedAll = result.SiteCount == len(inputs.Sites)
	result.NeedsRepeat = !c.hasPlannedAll && (err == nil || len(c.failedVoters) > 0)
	return result, err
}

// watchFollowers returns a context for each follower of a pass, which ends when that follower stops running.
func (c *Coordinator) watchFollowers(ctx context.Context) map[units.NodeID]context.Context {
	contexts := map[units.NodeID]context.Context{}
	for _, voter := range c.cluster.ListFollowers() {
		if slices.Contains(c.failedVoters, voter) {
			continue
		}
		voterContext, cancel := context.WithCancel(ctx)
		contexts[voter] = voterContext
		go func() {
			defer cancel()
			for ticks := time.Tick(publishInterval); slices.Contains(c.cluster.ListFollowers(), voter); {
				select {
				case <-ctx.Done():
					return
				case <-ticks:
				}
			}
		}()
	}
	return contexts
}

// startPass returns the voters that can plan. It fails only if there is none.
func (c *Coordinator) startPass(ctx context.Context, followers map[units.NodeID]context.Context, start passStart,
) (participants []*participant, failures error) {
	var mutex sync.Mutex
	addVoter := func(p *participant, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if failures = errors.Join(failures, p.describeError(err)); err == nil {
			participants = append(participants, p)
		}
	}
	var starts sync.WaitGroup
	for voter, ctx := range followers {
		starts.Go(func() {
			p := &participant{node: voter}
			connection, err := c.cluster.OpenStream(ctx, voter)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = connection.Close() })
				p.blockPlanner, p.heldBlocks, err = startRemotePass(connection, start)
			}
			addVoter(p, err)
		})
	}
	own, heldBlocks, err := c.worker.startPass(ctx, start)
	addVoter(&participant{blockPlanner: own, isLeader: true, heldBlocks: heldBlocks}, err)
	if starts.Wait(); len(participants) == 0 {
		return nil, failures
	}
	return participants, nil
}

func (p *participant) describeError(err error) error {
	if err != nil && !p.isLeader {
		return fmt.Errorf("node %d: %w", p.node, err)
	}
	return err
}

// planBlocks sends the result of each assigned block, up to the first error.
func (p *participant) planBlocks(
	ctx context.Context, pass *economics.Pass, inputs *economics.Inputs, coldEnd time.Time, results chan<- blockResult,
) {
	for index, next := range slices.Concat(p.warm, p.cold) {
		if index > len(p.warm) && time.Now().After(coldEnd) {
			return
		}
		result := blockResult{block: next, participant: p}
		batch, err := pass.PrepareBatch(next.sites, inputs.Reservation)
		if err == nil {
			result.plans, err = p.planBlock(ctx, blockRequest{next.number, *batch})
		}
		result.err = p.describeError(err)
		if results <- result; err != nil {
			return
		}
	}
}

// collectResults publishes results until the channel is closed.
func (c *Coordinator) collectResults(results <-chan blockResult) (sum Result, failures error) {
	for ticks := time.Tick(publishInterval); ; {
		select {
		case <-ticks:
			if len(c.table.changed) > 0 {
				c.cluster.UpdateSitePlans(c.term, c.table.takeUpdate(false))
			}
		case result, isOpen := <-results:
			switch {
			case !isOpen:
				c.cluster.UpdateSitePlans(c.term, c.table.takeUpdate(true))
				return sum, failures
			case result.err != nil:
				if failures = errors.Join(failures, result.err); !result.participant.isLeader {
					c.failedVoters = append(c.failedVoters, result.participant.node)
				}
			default:
				c.table.setPlans(result.sites, result.plans)
				if sum.SiteCount += len(result.sites); result.participant.isLeader {
					sum.LeaderSiteCount += len(result.sites)
				}
			}
		}
	}
}
