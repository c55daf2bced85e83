package session

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// initialRoundTrip is assumed until a site has acknowledged a packet.
	initialRoundTrip = 200 * time.Millisecond
	// emptyPacketRate and emptyPacketBurst limit the packets per second without a new message. A site's retries and
	// its answers to this node's retries each stay below 25 per second.
	emptyPacketRate  = 100
	emptyPacketBurst = 200
)

// messagePool holds a site's frequent messages, which a session does not retain.
var messagePool = sync.Pool{New: func() any { return &[2]wire.Message{new(wire.Report), new(wire.Status)} }}

// frameEncoder is the storage of appendMessage, which sessions share so that it stays in the CPU's cache.
type frameEncoder struct {
	wire.Coder
	frame []byte
}

var encoderPool = sync.Pool{New: func() any { return new(frameEncoder) }}

// FindOutput returns the Output of the session to which packet claims to belong, or nil.
func (t *Table) FindOutput(packet []byte) Output {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if session := t.primaries.getSession(units.SiteIndex(datagram.GetChannelID(packet) - 1)); session != nil {
		return session.output
	}
	return nil
}

// HandleDatagram is HandleMessage for a packet. If that is authentic, its source is the site's present address.
func (s *Session) HandleDatagram(now units.Instant, packet []byte) (isAuthentic bool, err error) {
	if s.channel == nil {
		return false, nil
	}
	reusable := messagePool.Get().(*[2]wire.Message)
	defer messagePool.Put(reusable)
	arrival, err := s.channel.Receive(now, packet, reusable[:]...)
	if arrival.IsAuthentic {
		s.table.loss.addPacket(s.site.Index, arrival.MissingCount)
		if len(arrival.Messages) == 0 && !s.emptyPacketLimiter.takeToken(now, emptyPacketRate, emptyPacketBurst) {
			return true, fmt.Errorf("the site exceeds %d packets without a message per second", emptyPacketRate)
		}
	}
	for index := 0; err == nil && index < len(arrival.Messages); index++ {
		err = s.processMessage(now, arrival.Messages[index])
	}
	clear(arrival.Messages) // The channel would keep them alive.
	return arrival.IsAuthentic, err
}

// appendMessage queues message on the datagram channel if that is up, and otherwise appends it to the stream's frames.
func (s *Session) appendMessage(frames []byte, message wire.Message) []byte {
	encoder := encoderPool.Get().(*frameEncoder)
	defer encoderPool.Put(encoder)
	encoder.frame = encoder.AppendFrame(encoder.frame[:0], message)
	if s.channel == nil || !s.channel.IsUp() {
		return append(frames, encoder.frame...)
	}
	s.channel.Queue(encoder.frame)
	return frames
}

func (s *Session) flushChannel(now units.Instant, frames []byte) []byte {
	if s.channel == nil {
		return frames
	}
	if !s.table.IsOverloaded(now) {
		s.channel.RequestCopies(s.outbox.copyCount)
	}
	packet, streamFrames := s.channel.Flush(now, s.isReportUnanswered)
	if packet != nil {
		s.output.SendDatagram(packet)
	}
	return slices.Insert(frames, 0, streamFrames...)
}

// GetDeadline returns the time at which DrainOutbox has a packet or a Grant to repeat, or zero.
func (s *Session) GetDeadline() units.Instant {
	if s.channel == nil {
		return 0
	}
	packetAt, grantAt := s.channel.GetDeadline(), s.getProlongationTime()
	return min(cmp.Or(packetAt, grantAt), cmp.Or(grantAt, packetAt))
}

// HasCopies reports whether GetDeadline is that of a copy, and not of a retry.
func (s *Session) HasCopies() bool { return s.channel != nil && s.channel.HasCopies() }
