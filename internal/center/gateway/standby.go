package gateway

import "zephra.example/zephra/internal/protocol/units"

func (s *Server) evictStandby() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for site, session := range s.standbys {
		delete(s.standbys, site)
		session.refuse(errStandbyFull)
		return
	}
}

// TakeOverSites tells the sites of the node primary that have a standby connection here to move to it.
func (s *Server) TakeOverSites(primary units.NodeID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, session := range s.standbys {
		if session.primary == primary {
			session.updateOutbox(func(o *outbox) { o.isTakeoverDue = true })
		}
	}
	s.wakeLoop()
}
