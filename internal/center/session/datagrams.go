package session

import (
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// initialRoundTrip is assumed until a site has acknowledged a packet.
	initialRoundTrip = 200 * time.Millisecond
	// A step is repeated until the expected lost power is below the larger of these fractions of the site's setpoint
	// and of its rated power. Both are about a third of the tolerance of an order.
	setpointLossBudget = 0.003
	ratedLossBudget    = 0.00015
	maxCopyCount       = 6
	// lossWindow is the number of packets over which loss is averaged. A run above maxLossRun is an outage.
	lossWindow = 4096
	maxLossRun = 8
)

// messagePool holds a site's frequent messages, which a session does not retain.
var messagePool = sync.Pool{New: func() any { return &[2]wire.Message{new(wire.Report), new(wire.Status)} }}

// lossEstimate is the packet loss from a node's sites, which is taken to equal that toward them.
type lossEstimate struct {
	// mutex protects the decaying sums below.
	mutex                            sync.Mutex
	packetCount, lostCount, runCount float64
}

func (l *lossEstimate) addPacket(missingCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.packetCount++
	if missingCount > 0 && missingCount <= maxLossRun {
		l.packetCount += float64(missingCount)
		l.lostCount += float64(missingCount)
		l.runCount++
	}
	if l.packetCount > 2*lossWindow {
		l.packetCount, l.lostCount, l.runCount = l.packetCount/2, l.lostCount/2, l.runCount/2
	}
}

// countCopies returns the number of copies that the step from the setpoint previous to envelope is worth.
func (l *lossEstimate) countCopies(previous units.Watts, envelope *lease.Envelope) (copyCount int) {
	l.mutex.Lock()
	loss := l.lostCount / max(l.packetCount, 1)
	lossAfterLoss := max(loss, 1-l.runCount/max(l.lostCount, l.runCount, 1e-9))
	l.mutex.Unlock()
	budget := max(setpointLossBudget*float64(envelope.Setpoint.Abs()), ratedLossBudget*float64(envelope.Power.Max))
	for lost := loss * float64((envelope.Setpoint - previous).Abs()); lost > budget && copyCount < maxCopyCount; {
		lost *= lossAfterLoss
		copyCount++
	}
	return copyCount
}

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
		s.table.loss.addPacket(arrival.MissingCount)
	}
	for index := 0; err == nil && index < len(arrival.Messages); index++ {
		err = s.processMessage(now, arrival.Messages[index])
	}
	return arrival.IsAuthentic, err
}

// appendMessage queues message on the datagram channel if that is up, and otherwise appends it to the stream's frames.
func (s *Session) appendMessage(frames []byte, message wire.Message, copyCount int) []byte {
	extended := wire.AppendFrame(frames, message)
	if s.channel == nil || !s.channel.IsUp() {
		return extended
	}
	s.channel.Queue(extended[len(frames):], copyCount)
	return extended[:len(frames)]
}

func (s *Session) flushChannel(now units.Instant, frames []byte) []byte {
	if s.channel == nil {
		return frames
	}
	packet, streamFrames := s.channel.Flush(now, s.isReportUnanswered)
	if packet != nil {
		s.output.SendDatagram(packet)
	}
	return slices.Insert(frames, 0, streamFrames...)
}

// GetDeadline returns the time at which DrainOutbox has a packet to repeat, or zero.
func (s *Session) GetDeadline() units.Instant {
	if s.channel == nil {
		return 0
	}
	return s.channel.GetDeadline()
}
