package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// receiptTimeout, plus twice session.roundTrip, is the wait for the Receipt of a Report.
	// It is checked on ticks.
	receiptTimeout = 3 * time.Second
	// receiptGrace, plus the wait for the previous Receipt, is the time for which a site counts on a Receipt.
	receiptGrace = 600 * time.Millisecond
)

// ErrRevoked is wrapped by the error for a Refusal with IsRevocation.
var ErrRevoked = errors.New("the site is no longer part of the fleet")

// Connection is an authenticated, ordered stream to a node. Its methods do not block or call the Site.
type Connection interface {
	Send(wire.Message)
	// Abort ends the connection.
	Abort(reason error)
	// Suspend replaces Abort after a silence, unless it returns false. The Site then sends nothing until ResumeSession.
	Suspend(reason error) bool
}

// SilenceError is the reason for aborting a connection on which a Report got no Receipt.
type SilenceError struct{ timeout time.Duration }

func (e SilenceError) Error() string { return fmt.Sprintf("no Receipt within %v", e.timeout) }

// session is the state of one connection.
type session struct {
	connection Connection
	clusterID  lease.ClusterID
	echo       lease.Echo
	probeToken uint64
	// started is recorded at the start and at each resumption.
	started history.Session
	// inheritedVersion is the version of the envelope that was applied before this connection.
	inheritedVersion lease.Version
	// roundTrip is the shortest wait for a Welcome or a Receipt, so one slow answer does not delay every later
	// failover.
	roundTrip time.Duration
	// receiptWait is the newest such wait.
	receiptWait time.Duration
	// receiptStamp is the stamp of the newest Receipt. A resumption raises it.
	receiptStamp units.Instant
	// unansweredSince is the time of the first Report after the newest Receipt, or zero.
	unansweredSince units.Instant
	// isAnswered is set once a Report has had a Receipt since the start or the newest resumption.
	isAnswered, isResumed bool
	upload                upload
}

// StartSession takes over a connection whose node has sent welcome, roundTrip after Hello.
// The previous session must have ended. authorityGeneration is that of Hello.
func (s *Site) StartSession(
	now Time, connection Connection, welcome *wire.Welcome, roundTrip time.Duration, authorityGeneration uint32,
) {
	s.suspended, s.session = nil, &session{
		connection: connection, clusterID: welcome.ClusterID,
		started:          history.Session{Node: welcome.Node, AuthorityGeneration: authorityGeneration},
		inheritedVersion: s.controller.envelope.Version,
		echo:             lease.Echo{Stamp: welcome.Stamp, ReceivedAt: now.Instant},
		roundTrip:        roundTrip, receiptWait: roundTrip, upload: upload{mayHaveBacklog: true},
	}
	// Versions of different clusters are not comparable (L1).
	if applied := s.controller.envelope.ClusterID; s.controller.mode != wire.ModeHold && welcome.ClusterID != applied {
		s.abortSession(
			fmt.Errorf("node has cluster ID %x, expected %x of the applied envelope", welcome.ClusterID, applied),
		)
		return
	}
	s.config.Record(history.Record{Session: new(s.session.started)})
	s.config.Spool.SetCenter(welcome.GetCenter())
	s.controller.runStep(now, false)
	s.reportReading()
	s.continueBacklog()
}

// ConvertRefusal returns the error for HandleFailure.
func ConvertRefusal(refusal *wire.Refusal) error {
	if refusal.IsRevocation {
		return fmt.Errorf("%w: %q", ErrRevoked, refusal.Reason)
	}
	return fmt.Errorf("node refused the site: %q", refusal.Reason)
}

// HandleDisconnect ends the session. The lease continues.
func (s *Site) HandleDisconnect() { s.session, s.suspended = nil, nil }

// HandleFailure takes the reason why a connection or an attempt ended.
// Only ErrRevoked has an effect: it ends the lease (D2).
func (s *Site) HandleFailure(now Time, reason error) {
	if errors.Is(reason, ErrRevoked) {
		s.controller.endLease(now)
	}
}

// HandleMessage processes a message of the current connection. It ignores messages after Abort.
func (s *Site) HandleMessage(now Time, message wire.Message) {
	if s.session == nil {
		return
	}
	if err := s.dispatchMessage(now, message); err != nil {
		s.HandleFailure(now, err)
		s.abortSession(err)
	}
}

func (s *Site) dispatchMessage(now Time, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Grant:
		s.session.recordStamp(now, message.Stamp)
		needsStatus := !message.IsRenewal || !s.controller.keepsStatement(&message.Envelope) ||
			s.controller.keepsFloors()
		if message.Envelope.ClusterID == s.session.clusterID {
			s.controller.acceptEnvelope(now, message, s.session.receiptWait)
			if message.CancelsLapse {
				s.controller.timetable.cancelLapse()
			}
		}
		if !needsStatus {
			return nil
		}
	case *wire.Probe:
		s.session.recordStamp(now, message.Stamp)
		s.session.probeToken = message.Token
	case *wire.Receipt:
		s.handleSavedReadings(message)
		if message.Stamp <= s.session.receiptStamp {
			return nil // The node repeated an old Receipt on the stream. It answers no later report.
		}
		// The first Report after a resumption earns no lease if its echo is old, or an envelope was lost in the cut.
		needsStatus := s.session.isResumed && !s.session.isAnswered
		s.recordAnswer(now, message.Stamp)
		needsStep := !message.IsIsolated && s.controller.confirmReport(now.Instant)
		if !needsStep && !needsStatus {
			return nil
		}
	case *wire.Confirmation:
		s.controller.timetable.confirmVersion(now.Instant, message.Version)
		return nil
	case *wire.Refusal:
		return ConvertRefusal(message)
	default:
		return fmt.Errorf("received %T after Welcome, expected Grant, Probe, Receipt, Confirmation or Refusal", message)
	}
	if s.config.DefersSteps {
		s.deferredStepAt = cmp.Or(s.deferredStepAt, now.Instant)
		return nil
	}
	s.controller.runStep(now, false)
	s.sendStatus()
	return nil
}

func (s *Site) recordAnswer(now Time, stamp units.Instant) {
	if since := s.session.unansweredSince; since != 0 {
		s.session.receiptWait = now.Instant.Sub(since)
		s.session.roundTrip = min(s.session.roundTrip, s.session.receiptWait)
	}
	s.session.recordStamp(now, stamp)
	s.session.receiptStamp, s.session.unansweredSince, s.session.isAnswered = stamp, 0, true
}

// recordStamp ignores an older stamp in a resumed session, whose stream may still deliver messages from before the cut.
func (s *session) recordStamp(now Time, stamp units.Instant) {
	if !s.isResumed || stamp >= s.echo.Stamp {
		s.echo = lease.Echo{Stamp: stamp, ReceivedAt: now.Instant}
	}
}

func (s *Site) handleSavedReadings(receipt *wire.Receipt) {
	for _, saved := range receipt.Saved {
		s.config.Record(
			history.Record{
				Confirmed: &history.Confirmed{BootID: uint64(saved.BootID), First: saved.First, Last: saved.Last},
			},
		)
	}
	if len(receipt.Saved) > 0 {
		s.config.Spool.ConfirmReadings(receipt.Saved)
	}
	s.session.upload.handleReceipt(receipt)
	s.continueBacklog()
}

// continueBacklog sends the next Backlog if flow control permits one.
func (s *Site) continueBacklog() {
	requester, upload := s.session, &s.session.upload
	if !upload.canLoadBacklog() {
		return
	}
	err := s.config.Spool.LoadBacklog(upload.listLiveRanges(), func(now Time, readings []wire.Reading, err error) {
		upload.handleLoad(now.Instant, readings, err)
		if s.session == requester && len(readings) > 0 {
			requester.connection.Send(&wire.Backlog{Readings: readings})
		}
	})
	if err == nil {
		upload.isLoading, upload.mayHaveBacklog = true, false
	}
}

// tickSession enforces the timeouts of the session, and retries dropped readings.
func (s *Site) tickSession(now Time) {
	current := s.session
	if current == nil {
		return
	}
	switch timeout := current.upload.findExceededTimeout(now.Instant, current.isResumed); {
	case s.isNodeSilent(now.Instant):
		s.suspendOrAbortSession(SilenceError{current.getReceiptTimeout()})
	case timeout != 0:
		s.abortSession(fmt.Errorf("readings neither saved nor dropped within %v", timeout))
	default:
		current.upload.isDeferred = now.Instant < current.upload.deferredUntil
		s.continueBacklog()
	}
}

// isNodeSilent reports whether a Receipt is overdue. Unread input shows that this process is late and the node
// is not. A new handshake would then only add to the load; see journal/overloaded-cores.md.
func (s *Site) isNodeSilent(now units.Instant) bool {
	since := s.session.unansweredSince
	isOverdue := since != 0 && now.Sub(since) > s.session.getReceiptTimeout()
	return isOverdue && (s.config.HasUnreadInput == nil || !s.config.HasUnreadInput())
}

func (s *session) getReceiptTimeout() time.Duration {
	return receiptTimeout + 2*s.roundTrip
}

func (s *Site) abortSession(reason error) {
	s.session.connection.Send(&wire.CloseNotice{})
	s.session.connection.Abort(reason)
	s.session = nil
}

func (s *Site) sendReport(reading wire.Reading) {
	s.controller.addAnchor(reading)
	since := s.session.unansweredSince
	expectsReceipt := since == 0 || reading.SampledAt.Sub(since) < receiptGrace+s.session.receiptWait
	s.controller.recordReport(reading.SampledAt, expectsReceipt)
	status := s.createStatus()
	s.session.upload.live = append(s.session.upload.live, sentReading{status.Anchor, reading.SampledAt})
	if s.session.unansweredSince == 0 {
		s.session.unansweredSince = reading.SampledAt
	}
	s.session.connection.Send(&wire.Report{Status: status, Reading: reading})
}

func (s *Site) sendStatus() {
	if s.session != nil {
		status := s.createStatus()
		s.session.connection.Send(&status)
	}
}

func (s *Site) createStatus() wire.Status {
	s.statusSequence++
	status := s.controller.getStatus()
	status.Sequence, status.Echo, status.ProbeToken = s.statusSequence, s.session.echo, s.session.probeToken
	if status.Version == s.session.inheritedVersion {
		status.InheritedFloors = s.controller.floors
	}
	status.Flags |= s.getSpoolFlags()
	if s.config.IsRenewalOverdue != nil && s.config.IsRenewalOverdue() {
		status.Faults |= wire.FaultRenewalOverdue
	}
	return status
}
