package session

import (
	"errors"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// maxSuspendedSilence exceeds the time for which a site keeps a suspended session.
const maxSuspendedSilence = wire.MaxSuspension + silenceTimeout

var errReplaced = errors.New("the site's controller has opened a newer connection to this node")

// suspendOrRefuse ends a session after a silence beyond silenceTimeout, unless its site may have suspended it. The
// control plane sees a disconnect in both cases, so only the next status differs from that of a new session.
func (s *Session) suspendOrRefuse(now units.Instant, silence time.Duration) {
	switch {
	case silence >= maxSuspendedSilence || !s.hasWatcher():
		s.Refuse(errSilent)
	case !s.record.Disconnected:
		s.siteClock, s.delivery = siteClock{}, pendingDelivery{}
		s.publishDisconnect(contact.ClosureInconclusive, now)
	}
}

// isResumptionRequest reports whether status needs a Receipt, because its site may have suspended the session.
func (s *Session) isResumptionRequest(now units.Instant, status *wire.Status) bool {
	return now.Sub(status.Echo.Stamp) >= wire.ResumptionEchoAge && s.hasWatcher()
}

func (s *Session) hasWatcher() bool {
	s.table.mutex.RLock()
	defer s.table.mutex.RUnlock()
	return s.placement.watcher != ""
}

func (s *Session) publishDisconnect(closure contact.Closure, now units.Instant) {
	s.record.RecordDisconnect(closure, now)
	s.hasNewRecord, s.isRecordUrgent = s.record.IsKnown(), true
	s.PublishRecord()
}

// hasSuccessor reports whether the session ends because its site continues in another without an interruption.
func (s *Session) hasSuccessor(now units.Instant, failure error) bool {
	isSteady := now.Sub(s.lastMessageAt) < 2*lease.ReportInterval
	return errors.Is(failure, errMoved) || errors.Is(failure, errReplaced) && isSteady
}
