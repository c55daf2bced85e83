package session

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// helloTimeout is the time for which a node that does not serve leaves a Hello unanswered. If the quorum returns
// meanwhile, the site needs no further handshake. If only this node lacks it, the site tries another that much later.
const helloTimeout = 2 * time.Second

// postponeHello reports whether the session must wait for the node to serve. SetServing then requests its drain.
func (t *Table) postponeHello(session *Session) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isServing || t.isDraining {
		return false
	}
	if session.waitingElement == nil {
		t.spares.removeSession(session)
		session.primary, session.waitingElement = 0, t.waiting.PushBack(session)
	}
	return true
}

// SetDraining makes a node that does not serve refuse sites at once, because it will not serve again soon.
func (t *Table) SetDraining(isDraining bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDraining = isDraining
}

// answerHello admits the site, or postpones that. A node that has not caught up cannot judge the site's key.
func (s *Session) answerHello(now units.Instant) error {
	if s.table.postponeHello(s) {
		return nil
	}
	return s.admitSite(now, 0)
}

// retryHello answers a postponed Hello if the node now serves.
func (s *Session) retryHello(now units.Instant) {
	if s.waitingElement == nil {
		return
	}
	if err := s.answerHello(now); err != nil {
		s.Refuse(err)
	}
}
