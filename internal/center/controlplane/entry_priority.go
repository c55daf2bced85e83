package controlplane

// PrioritizeEntries makes new calls of PlanRounds and HandleBatches wait while apply runs. A busy leader would otherwise
// apply one entry for each plan and each batch of statuses, and fall seconds behind its followers. Only its plans
// produce entries, so the wait is short. See journal/where-the-time-goes.md.
func (n *Node) PrioritizeEntries(apply func()) {
	n.entryMutex.Lock()
	defer n.entryMutex.Unlock()
	apply()
}

// lockAfterEntries takes the lock for a long hold.
func (n *Node) lockAfterEntries() {
	n.PrioritizeEntries(func() {})
	n.Lock()
}
