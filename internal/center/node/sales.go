package node

import (
	"context"
	"time"

	"zephra.example/zephra/internal/platform/clock"
)

// salesPollInterval is the longest time for which a submitted schedule waits on an idle leader.
const salesPollInterval = 25 * time.Millisecond

// runSalesTask admits a schedule or computes the escrow, if either is due. It holds the lock only to copy the inputs
// and to hand over the result, so that orders do not wait for it.
func (r *sharedReplica) runSalesTask(context.Context) error {
	r.Lock()
	task := r.StartSalesTask(r.getPresentView())
	r.Unlock()
	if task == nil {
		return nil
	}
	task.Run()
	r.Lock()
	r.FinishSalesTask(task, clock.Now())
	r.Unlock()
	r.changed.notify()
	return nil
}
