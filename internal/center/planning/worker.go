// Package planning divides the computation of the sites' plans among the voters. The leader's Coordinator sends each
// block of sites to the Worker of a follower, which keeps the block's load history. See journal/planning-on-followers.md.
package planning

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// blockSize is the number of consecutive site indexes in a block.
	blockSize = 1024
	// blockRetention is the time for which a Worker keeps the history of a block that it is not asked to plan.
	blockRetention = 5 * time.Minute
	// startTimeout bounds a Worker's wait for the saved inputs and the readings of a pass.
	startTimeout = 5 * time.Second
)

// Storage is a voter's copy of the replicated data.
type Storage interface {
	// WaitForInputs returns saved inputs of at least revision.
	WaitForInputs(ctx context.Context, revision lease.Version) (commercial.Inputs, error)
	OpenUsageReader(ctx context.Context) (telemetry.UsageReader, error)
}

// Worker computes the plans of the blocks that a leader sends it. It is safe for concurrent use.
type Worker struct {
	storage Storage

	mutex  sync.Mutex
	blocks map[int]*blockHistory
}

type blockHistory struct {
	// Worker.mutex protects usedAt, and isHeld, which is set once replanner has read the whole block.
	usedAt time.Time
	isHeld bool

	// mutex protects replanner, because a former leader's request may still be running.
	mutex     sync.Mutex
	replanner economics.Replanner
}

// NewWorker returns a Worker that holds no block.
func NewWorker(storage Storage) *Worker {
	return &Worker{storage: storage, blocks: map[int]*blockHistory{}}
}

// DropUnusedBlocks frees the blocks that have exceeded blockRetention.
func (w *Worker) DropUnusedBlocks() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(
		w.blocks,
		func(_ int, block *blockHistory) bool { return time.Since(block.usedAt) > blockRetention },
	)
}

// listHeldBlocks returns the ascending numbers of the blocks that need no read of their whole history.
func (w *Worker) listHeldBlocks() (numbers []int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for number, block := range w.blocks {
		if block.isHeld {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// useBlock returns a block, which it adds if necessary. hasPlans makes the block held.
func (w *Worker) useBlock(number int, hasPlans bool) *blockHistory {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.blocks[number] == nil {
		w.blocks[number] = &blockHistory{}
	}
	block := w.blocks[number]
	block.usedAt, block.isHeld = time.Now(), block.isHeld || hasPlans
	return block
}

// passStart is the first request of a pass.
type passStart struct {
	Time     time.Time
	Revision lease.Version
}

// blockRequest asks for the plans of some sites of one block.
type blockRequest struct {
	Number int
	Batch  economics.Batch
}

// blockPlanner is one Worker's part of a pass.
type blockPlanner interface {
	// planBlock returns a plan for each of the request's sites.
	planBlock(ctx context.Context, request blockRequest) ([]round.SitePlan, error)
}

// localPass is the blockPlanner of this node's Worker.
type localPass struct {
	worker    *Worker
	pass      *economics.Pass
	readUsage telemetry.UsageReader
}

// startPass also returns the result of listHeldBlocks.
func (w *Worker) startPass(ctx context.Context, start passStart) (_ blockPlanner, heldBlocks []int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	saved, err := w.storage.WaitForInputs(ctx, start.Revision)
	if err != nil {
		return nil, nil, err
	}
	readUsage, err := w.storage.OpenUsageReader(ctx)
	if err != nil {
		return nil, nil, err
	}
	return &localPass{w, economics.NewPass(start.Time, saved), readUsage}, w.listHeldBlocks(), nil
}

func (p *localPass) planBlock(ctx context.Context, request blockRequest) ([]round.SitePlan, error) {
	block := p.worker.useBlock(request.Number, false)
	block.mutex.Lock()
	defer block.mutex.Unlock()
	plans, err := block.replanner.PlanBatch(ctx, p.pass, &request.Batch, p.readUsage)
	p.worker.useBlock(request.Number, err == nil)
	return plans, err
}
