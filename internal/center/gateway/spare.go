package gateway

import "zephra.example/zephra/internal/protocol/units"

func (s *Server) evictSpare() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for site, session := range s.spares {
		delete(s.spares, site)
		session.refuse(errSpareFull)
		return
	}
}

// TakeOverSites tells the sites of the node primary that have a spare connection here to move to it.
func (s *Server) TakeOverSites(primary units.NodeID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, session := range s.spares {
		if session.primary == primary {
			session.updateOutbox(func(o *outbox) { o.isTakeoverDue = true })
		}
	}
	s.wakeLoop()
}
