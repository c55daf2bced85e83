package controlplane

import (
	"context"

	"zephra.example/zephra/internal/control/round"
)

// RunSalesTask admits a schedule or computes the reservation, if either is due. It holds the lock only for a page of
// inputs and to hand over the result, so that orders do not wait for it.
func (n *Node) RunSalesTask(context.Context) error {
	n.Lock()
	task := n.StartSalesTask(n.GetPresentView())
	n.Unlock()
	if task == nil {
		return nil
	}
	task.Run(n.ReadView)
	n.Lock()
	n.FinishSalesTask(task, n.host.ReadClocks().Now)
	n.Unlock()
	n.host.RequestPlan()
	return nil
}

// RunReserveTask runs the pass for shares, raises or lowerings that is due, on a view that read takes after this call
// has begun. It returns a function that hands the result to the leader, or nil if nothing was due.
func (n *Node) RunReserveTask(read func(func(*round.View))) (finish func()) {
	n.Lock()
	task := n.StartReserveTask(n.host.ReadClocks().Now)
	n.Unlock()
	if task == nil {
		return nil
	}
	read(task.Run)
	return func() {
		n.Lock()
		n.FinishReserveTask(task)
		n.Unlock()
		n.host.RequestPlan()
	}
}

// ReadView calls read under the lock, for which orders wait. So read must not pass over the fleet.
func (n *Node) ReadView(read func(*round.View)) {
	n.RLock()
	defer n.RUnlock()
	read(n.GetPresentView())
}
