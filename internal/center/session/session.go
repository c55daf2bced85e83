package session

import (
	"container/list"
	"errors"
	"fmt"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// unsolicitedRate and unsolicitedBurst limit the messages per second that answer no Grant or Probe.
	unsolicitedRate   = 10
	unsolicitedBurst  = 100
	maxSolicitedCount = 4096
	// backlogRate and backlogBurst limit the Backlog messages per second that are answered at once.
	backlogRate    = 2
	backlogBurst   = 16
	silenceTimeout = 15 * time.Second
)

var (
	errClosedBySite = errors.New("the site has ended the session")
	errMoved        = fmt.Errorf("%w and moved to another node", errClosedBySite)
	errStopped      = errors.New("the site's controller has stopped")
	errSilent       = errors.New("the site has sent nothing for 15 s")
)

// Output is the connection of a Session.
type Output interface {
	// RequestDrain asks for a call of Session.DrainOutbox. It is called from any goroutine, and does not block.
	RequestDrain()
	// SendDatagram is called by DrainOutbox. packet is valid until the next such call.
	SendDatagram(packet []byte)
}

// Session is one authenticated connection of a site. Only Refuse may be called concurrently with its other methods.
type Session struct {
	table  *Table
	output Output
	// id and key identify the site's certificate.
	id  string
	key auth.SiteKey
	// bootID is that of the Hello.
	bootID   lease.BootID
	evidence closureEvidence
	// secret is from the TLS connection. Welcome replaces it with channel.
	secret  *datagram.Secret
	channel *datagram.Channel
	// sentAnchor is that of the newest Grant, and solicitedVersion that of the newest one that a Status must answer.
	sentAnchor       lease.Anchor
	solicitedVersion lease.Version
	// renewedAtSequence is the sequence number of the newest Report at the time of the first Grant with sentAnchor.
	renewedAtSequence uint64
	prolongation      prolongation
	delivery          pendingDelivery
	// site and primary change only under Table.mutex. primary is nonzero while the connection is a spare.
	site      Site
	primary   units.NodeID
	placement placementState
	authority authorityState
	// ratingsReadAt is the time at which the ratings of site, which only the session's own goroutine uses, were read.
	ratingsReadAt units.Instant

	limiter                   tokenBucket
	welcomedAt, lastMessageAt units.Instant
	// waitingElement is nil unless the Hello or Spare that arrived at lastMessageAt is in Table.waiting.
	// waitingPrimary is the node that such a Spare names.
	waitingElement *list.Element
	waitingPrimary units.NodeID
	// welcome is the unsent Welcome, or nil.
	welcome                      *wire.Welcome
	record                       contact.StatusRecord
	siteClock                    siteClock
	hasNewRecord, isRecordUrgent bool
	isReportUnanswered           bool
	// confirmation is due if its version is not zero.
	confirmation wire.Confirmation
	// solicitedCount is the number of messages that the site may send outside the rate limit.
	solicitedCount    int
	backlogLimiter    tokenBucket
	isBacklogInFlight bool
	// emptyPacketLimiter limits the packets that deliver no message.
	emptyPacketLimiter tokenBucket

	// mutex protects outbox.
	mutex  sync.Mutex
	outbox outbox
}

// OpenSession returns the session of a connection whose certificate has the given identity and key.
func (t *Table) OpenSession(
	now units.Instant, id string, key auth.SiteKey, secret *datagram.Secret, output Output,
) *Session {
	return &Session{
		table: t, output: output, id: id, key: key, secret: secret, lastMessageAt: now,
	}
}

// GetSiteIndex returns the index of the admitted site, or 0.
func (s *Session) GetSiteIndex() units.SiteIndex { return s.site.Index }

// HandleMessage processes a message from the site. After an error, the caller passes that to Refuse and reads no more.
// After a batch of messages it calls DrainOutbox and PublishRecord.
func (s *Session) HandleMessage(now units.Instant, message wire.Message) error {
	if _, isReport := message.(*wire.Report); isReport && s.channel != nil {
		s.channel.SetDown() // The site has returned to the stream.
	}
	return s.processMessage(now, message)
}

func (s *Session) processMessage(now units.Instant, message wire.Message) error {
	s.lastMessageAt = now
	if s.solicitedCount > 0 {
		s.solicitedCount = min(s.solicitedCount-1, maxSolicitedCount)
	} else if !s.limiter.takeToken(now, unsolicitedRate, unsolicitedBurst) {
		return fmt.Errorf("the site exceeds %d unsolicited messages per second", unsolicitedRate)
	}
	if notice, isNotice := message.(*wire.CloseNotice); isNotice {
		switch {
		case notice.HasMoved:
			return errMoved
		case notice.HasStopped:
			return errStopped
		}
		return errClosedBySite
	}
	if s.waitingElement != nil && s.waitingPrimary == 0 {
		return fmt.Errorf("%T precedes Welcome", message)
	}
	if s.welcomedAt == 0 {
		return s.handleFirstMessage(now, message)
	}
	return s.ingestMessage(now, message)
}

func (s *Session) handleFirstMessage(now units.Instant, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Hello:
		if message.ProtocolVersion != wire.ProtocolVersion {
			return fmt.Errorf("protocol version is %d, expected %d", message.ProtocolVersion, wire.ProtocolVersion)
		}
		if message.SiteID != s.id {
			return fmt.Errorf("site ID %q differs from the certificate's identity %q", message.SiteID, s.id)
		}
		s.placement.canMove, s.bootID = message.CanMove, message.BootID
		s.record.Controller, s.authority.controller = message.Controller, message.Controller
		s.record.Controller.SoftwareVersion = wire.SanitizeVersion(message.Controller.SoftwareVersion)
		s.evidence.recordHello(message)
		return s.answerHello(now)
	case *wire.Spare:
		if message.Primary == 0 {
			return errors.New("the spare connection names no primary node")
		}
		return s.admitSite(now, message.Primary)
	default:
		return fmt.Errorf("the first message is %T, expected Hello or Spare", message)
	}
}

// admitSite starts the session or, if primary is not zero, registers a spare connection.
func (s *Session) admitSite(now units.Instant, primary units.NodeID) error {
	config, wasServing := &s.table.config, s.table.getServing()
	site, err := config.Handler.AdmitSite(s.id, s.key)
	if errors.Is(err, ErrAdmissionPending) {
		s.table.postponeAdmission(s, primary)
		return nil
	}
	if err != nil && !wasServing { // The state of this node may predate the site's registration or key.
		return errNotServing
	}
	if errors.Is(err, ErrRevoked) && primary == 0 && !s.evidence.hasInheritedTimetable {
		config.Handler.HandleRecord(new(contact.NewRevocationRecord(site.Index, s.bootID, now)), true)
	}
	if err != nil {
		return err
	}
	spareDelay, err := s.table.registerSession(s, site, primary)
	if err != nil {
		return err
	}
	// A Disconnect between the first check and the registration has missed this session.
	if _, err := config.Handler.AdmitSite(s.id, s.key); err != nil || primary != 0 {
		return err
	}
	if envelope, exists := config.Handler.GetEnvelope(site.Index); exists {
		s.storeEnvelope(&envelope)
	}
	s.welcomedAt, s.ratingsReadAt = now, now
	s.welcome = &wire.Welcome{
		ClusterID: config.ClusterID, Epoch: config.Epoch, Node: config.Node, Stamp: now, SpareDelay: spareDelay,
		ChannelID: uint64(site.Index) + 1, Wait: now.Sub(s.lastMessageAt),
	}
	s.channel = datagram.NewChannel(s.secret, s.welcome.ChannelID, false, initialRoundTrip)
	s.secret = nil
	return nil
}

// RefuseIfSilent ends a session, but not a spare connection, that has been silent for too long, or whose Hello
// has waited for too long. Without a message on the stream, the next call has no effect before nextAt.
func (s *Session) RefuseIfSilent(now units.Instant) (nextAt units.Instant) {
	switch silence := now.Sub(s.lastMessageAt); {
	case s.waitingElement != nil && silence > helloTimeout:
		s.Refuse(errNotServing)
	case s.primary == 0 && silence > silenceTimeout:
		s.suspendOrRefuse(now, silence)
	case s.waitingElement == nil:
		return s.lastMessageAt.Add(silenceTimeout)
	}
	return now
}

// PublishRecord passes the newest status to the Handler, unless it already has.
func (s *Session) PublishRecord() {
	if s.hasNewRecord {
		s.table.config.Handler.HandleRecord(&s.record, s.isRecordUrgent)
		s.hasNewRecord, s.isRecordUrgent = false, false
	}
}

// Close notes that the connection has ended because of failure.
func (s *Session) Close(now units.Instant, failure error) {
	s.table.unregisterSession(s)
	if s.hasSuccessor(now, failure) {
		return
	}
	closure := s.classifyClosure(failure)
	if s.primary != 0 && closure == contact.ClosureStopped {
		s.table.config.Handler.HandleRecord(new(contact.NewSpareClosureRecord(s.site.Index, now)), true)
	}
	s.publishDisconnect(closure, now)
}
