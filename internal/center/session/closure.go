package session

import (
	"errors"
	"io"
	"syscall"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

// closureEvidence holds what decides whether the end of a connection proves the end of an offline timetable (F1).
// See journal/offline-delivery.md.
type closureEvidence struct {
	// remoteAddress is the site's end of the connection as this node sees it. isDirect is set if the site sees the same.
	remoteAddress string
	isDirect      bool
	// hasInheritedTimetable is set from a Hello with an offline timetable until the site applies a newer envelope
	// than inheritedVersion, which is that of the session's first status.
	hasInheritedTimetable bool
	inheritedVersion      lease.Version
}

func (e *closureEvidence) recordHello(hello *wire.Hello) {
	e.isDirect, e.hasInheritedTimetable = hello.SourceAddress == e.remoteAddress, hello.HoldsOfflineTimetable
}

func (e *closureEvidence) recordStatus(version lease.Version, isFirst bool) {
	if isFirst {
		e.inheritedVersion = version
	}
	e.hasInheritedTimetable = e.hasInheritedTimetable && !e.inheritedVersion.Before(version)
}

// SetRemoteAddress takes the source of the TCP connection, before the first message.
func (s *Session) SetRemoteAddress(address string) { s.evidence.remoteAddress = address }

// GetRemoteAddress returns the argument of SetRemoteAddress.
func (s *Session) GetRemoteAddress() string { return s.evidence.remoteAddress }

// mayHoldOfflineTimetable reports whether the site has yet to acknowledge an envelope that ends all such timetables.
func (s *Session) mayHoldOfflineTimetable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := s.outbox.offlineVersion
	return s.evidence.hasInheritedTimetable || newest != lease.Version{} && !newest.Before(s.record.Status.Version)
}

// classifyClosure returns what the failure of the session proves about the site's controller.
//
// A false result costs at most a lease, but hours if the site holds an offline timetable. Such a site counts as ended
// only by its own word, or by an orderly close that no proxy can have sent. Its dismissal may be lost, so the Hello
// that follows confirms it, and a firewall can forge a reset.
func (s *Session) classifyClosure(failure error) contact.Closure {
	closure := contact.ClosureInconclusive
	if errors.Is(failure, ErrRevoked) {
		closure = contact.ClosureRevoked
	} else if isClosedByPeer(failure) {
		closure = contact.ClosureStopped
	}
	isProven := errors.Is(failure, errStopped) ||
		closure == contact.ClosureStopped && s.evidence.isDirect && !errors.Is(failure, syscall.ECONNRESET)
	if !isProven && s.mayHoldOfflineTimetable() {
		return contact.ClosureInconclusive
	}
	return closure
}

func isClosedByPeer(failure error) bool {
	return errors.Is(failure, io.EOF) || errors.Is(failure, syscall.ECONNRESET) || errors.Is(failure, syscall.EPIPE) ||
		errors.Is(failure, errStopped)
}

// IsRoutine reports whether failure is an ordinary end of a session, which needs no log record.
func IsRoutine(failure error) bool {
	return isClosedByPeer(failure) || errors.Is(failure, errClosedBySite) || errors.Is(failure, errReplaced) ||
		errors.Is(failure, errNotServing) || errors.Is(failure, errSpareInZone)
}
