package controlplane

import "sync"

// submissionQueue holds the steps that wait for the next PlanRounds.
type submissionQueue struct {
	mutex sync.Mutex
	steps []func()
}

// QueueSubmission makes the next PlanRounds call submit under the lock, before it plans. It does not wait for that lock.
// An order thus waits for one hold of it, however many changes have arrived before.
func (n *Node) QueueSubmission(submit func()) {
	n.submissions.mutex.Lock()
	n.submissions.steps = append(n.submissions.steps, submit)
	n.submissions.mutex.Unlock()
	n.host.RequestPlan()
}

func (q *submissionQueue) runSteps() {
	q.mutex.Lock()
	steps := q.steps
	q.steps = nil
	q.mutex.Unlock()
	for _, submit := range steps {
		submit()
	}
}
