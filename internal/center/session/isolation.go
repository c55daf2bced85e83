package session

// UpdateIsolation marks the following Receipts as isolated if the node does not serve, or has just lost the majority.
// The leader may never see the reports that they answer, so they must not move the lease ends that it counts on (D3).
func (t *Table) UpdateIsolation(hasJustLostMajority bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.isIsolated.Store(hasJustLostMajority || !t.isServing)
}
