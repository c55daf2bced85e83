package fleet

// StartEpoch turns a backup, or the state of a surviving replica, into the initial state of a recovered
// cluster. Any later change is lost, so it cancels the open orders, which may have been cancelled since,
// and suspends share lowerings, because the commitment may have been raised since.
func (s *State) StartEpoch(epoch uint64, now UnixMilli) {
	s.Version.Epoch, s.AwaitsCommitment = epoch, true
	s.Ledger.StartEpoch(s.Version)
	s.Orders.closeOrders(&Command{Time: now}, OrderCancelled, func(*Order) bool { return true })
	if s.Rebalance.Running {
		s.Rebalance.Running, s.Rebalance.FinishedAt = false, now
	}
	for index := range s.Credentials {
		s.Credentials[index].TokenHash = "" // A lost entry may have used or revoked the token.
	}
	for index := range s.Sites {
		s.Sites[index].Setpoint = 0
	}
}
