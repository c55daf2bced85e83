package session

import (
	"errors"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// helloTimeout is the time for which a node that does not serve leaves a Hello unanswered. If the quorum returns
// meanwhile, the site needs no further handshake. If only this node lacks it, the site tries another that much later.
const helloTimeout = 2 * time.Second

// ErrAdmissionPending is the error of Handler.AdmitSite while it waits for another node's answer.
var ErrAdmissionPending = errors.New("this node is still looking up the site")

// postponeHello reports whether the session must wait for the node to serve. SetServing then requests its drain.
func (t *Table) postponeHello(session *Session) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isServing || t.isDraining {
		return false
	}
	t.addWaitingSession(session, 0)
	return true
}

// postponeAdmission makes the session wait for RetryAdmissions. A call of that which has just missed the session does
// no harm, because DrainOutbox follows each batch of messages and retries too.
func (t *Table) postponeAdmission(session *Session, primary units.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addWaitingSession(session, primary)
}

// addWaitingSession needs the table's lock.
func (t *Table) addWaitingSession(session *Session, primary units.NodeID) {
	session.waitingPrimary = primary
	if session.waitingElement == nil {
		t.spares.removeSession(session)
		session.primary, session.waitingElement = 0, t.waiting.PushBack(session)
	}
}

// RetryAdmissions makes the waiting sessions call Handler.AdmitSite again.
func (t *Table) RetryAdmissions() {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for element := t.waiting.Front(); element != nil; element = element.Next() {
		element.Value.(*Session).output.RequestDrain()
	}
	t.config.FlushOutput()
}

// GetConnections reports which connections of the site this node holds.
func (t *Table) GetConnections(site units.SiteIndex) (hasSession, hasSpare bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.primaries.getSession(site) != nil, t.spares.getSession(site) != nil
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

// retryHello repeats a postponed Hello or Spare.
func (s *Session) retryHello(now units.Instant) {
	var err error
	switch {
	case s.waitingElement == nil:
	case s.waitingPrimary == 0:
		err = s.answerHello(now)
	default:
		err = s.admitSite(now, s.waitingPrimary)
	}
	if err != nil {
		s.Refuse(err)
	}
}
