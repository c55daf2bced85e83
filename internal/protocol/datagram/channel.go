// Package datagram carries the frequent messages of a session over UDP, in order and without TCP's wait after a loss.
// A packet repeats the frames that may still be missing, and an important one is sent several times. If packets do not
// arrive, the frames return to the session's TLS stream. The package performs no I/O and reads no clock.
// See docs/protocol.md and journal/datagram-transport.md.
package datagram

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// MaxPacketSize fits the least MTU of IPv6.
	MaxPacketSize = 1232
	// CopyInterval is the least time between two copies of a packet.
	CopyInterval = 5 * time.Millisecond

	maxPendingBytes = MaxPacketSize - 64
	// maxRetryCount is the number of unanswered retries after which the path is down.
	maxRetryCount = 4
	// retryMargin, plus one and a half round trips, is the wait for an acknowledgement.
	retryMargin = 40 * time.Millisecond
	// roundTripWeight is the number of samples over which the round trip is averaged.
	roundTripWeight = 4
)

// The flags in the first byte of a payload. The sequence number of its first frame, the next one that its sender
// expects, and the frames follow.
const (
	// flagAwaitsAcknowledgement means that the sender retries until a packet acknowledges this one.
	flagAwaitsAcknowledgement = 1 << iota
	// flagRetry asks for an immediate packet with all unacknowledged frames.
	flagRetry
	// flagComplete means that the sender has no earlier frame to send.
	flagComplete
)

// pendingFrame is a frame that the peer has yet to acknowledge.
type pendingFrame struct {
	plain, compressed []byte
	// sentAt is zero until the frame is first sent.
	sentAt units.Instant
}

// Channel is one end of a session's datagram path. It is not safe for concurrent use. After Queue, Probe or Receive,
// and at GetDeadline, the caller calls Flush.
type Channel struct {
	cipher packetCipher
	isSite bool
	// isUp is true while frames should use the channel.
	isUp bool
	// sentBodies and receivedBodies hold the previous body of each message type, which is the base of the next delta.
	sentBodies, receivedBodies [wire.TypeCount][]byte

	pending []pendingFrame
	// firstPending is the sequence number of pending[0], and nextExpected that of the peer's next frame.
	firstPending, nextExpected uint64
	// These fields describe the next packet. owesAcknowledgement means that the peer retries until it gets one.
	owesAcknowledgement, owesAllFrames, needsRetry bool

	roundTrip time.Duration
	// awaitedSince is the send time of the oldest packet that awaits an acknowledgement, or zero.
	// That acknowledgement must reach awaitedSequence.
	awaitedSince, retryAt units.Instant
	awaitedSequence       uint64
	retryCount            int
	copyAt                units.Instant
	copyCount             int
}

// NewChannel returns a channel that is down until the site's Probe is answered. roundTrip is a first estimate.
func NewChannel(secret *Secret, channelID uint64, isSite bool, roundTrip time.Duration) *Channel {
	return &Channel{cipher: newPacketCipher(secret, channelID, isSite), isSite: isSite, roundTrip: roundTrip}
}

// IsUp reports whether the caller should pass its frames to Queue instead of the stream.
func (c *Channel) IsUp() bool { return c.isUp }

// SetDown makes the next Flush return the unacknowledged frames to the stream.
func (c *Channel) SetDown() { c.isUp = false }

// Probe tests the path. Only a site does so, because only its packets open a NAT.
func (c *Channel) Probe() { c.needsRetry = true }

// Queue adds the frame of a message without strings. Its packet is followed by copyCount copies.
func (c *Channel) Queue(frame []byte, copyCount int) {
	messageType, body := wire.SplitFrame(frame)
	kind, content := uint64(messageType)<<1, body
	if delta := appendDelta(make([]byte, 0, 256), c.sentBodies[messageType], body); len(delta) < len(body) && len(body) < maxVarintCount {
		kind, content = kind|1, delta
	}
	plain := append(make([]byte, 0, len(frame)+len(content)+4), frame...)
	_, c.sentBodies[messageType] = wire.SplitFrame(plain)
	compressed := binary.AppendUvarint(binary.AppendUvarint(plain[len(plain):], kind), uint64(len(content)))
	c.pending = append(c.pending, pendingFrame{plain: plain, compressed: append(compressed, content...)})
	c.copyCount = max(c.copyCount, copyCount)
}

// GetDeadline returns the time of the next copy or retry, or zero.
func (c *Channel) GetDeadline() units.Instant {
	if c.copyCount > 0 {
		return c.copyAt
	}
	return c.retryAt
}

// Flush returns the packet that is due, or nil, and the frames that must now go over the stream.
// With expectsAnswer, an acknowledgement waits for the frame that the caller is about to queue.
func (c *Channel) Flush(now units.Instant, expectsAnswer bool) (packet, streamFrames []byte) {
	if c.retryAt != 0 && now >= c.retryAt {
		c.retryCount++
		c.needsRetry = true
	}
	pendingBytes := 0
	for index := range c.pending {
		pendingBytes += len(c.pending[index].compressed)
	}
	if c.retryCount > maxRetryCount || pendingBytes > maxPendingBytes || !c.isUp && pendingBytes > 0 {
		return nil, c.abandonPath()
	}
	hasNewFrame := len(c.pending) > 0 && c.pending[len(c.pending)-1].sentAt == 0
	isCopyDue := !hasNewFrame && c.copyCount > 0 && now >= c.copyAt
	if isCopyDue {
		c.copyCount--
	}
	if hasNewFrame || isCopyDue || c.needsRetry || c.owesAllFrames || c.owesAcknowledgement && !expectsAnswer {
		packet = c.createPacket(now, hasNewFrame)
	}
	return packet, nil
}

func (c *Channel) abandonPath() (streamFrames []byte) {
	for _, frame := range c.pending {
		streamFrames = append(streamFrames, frame.plain...)
	}
	c.firstPending += uint64(len(c.pending))
	c.pending, c.sentBodies = nil, [wire.TypeCount][]byte{}
	c.isUp, c.needsRetry, c.copyCount = false, false, 0
	c.stopRetries()
	return streamFrames
}

func (c *Channel) stopRetries() { c.awaitedSince, c.retryAt, c.retryCount = 0, 0, 0 }

func (c *Channel) createPacket(now units.Instant, hasNewFrame bool) []byte {
	retryTimeout := c.roundTrip*3/2 + retryMargin
	var flags byte
	// A frame that travels with an awaited acknowledgement needs no timer, because the peer retries if it is lost.
	if c.needsRetry || hasNewFrame && !c.owesAcknowledgement {
		if c.awaitedSince == 0 {
			c.awaitedSince = now
		}
		if c.needsRetry || c.retryAt == 0 {
			c.retryAt = now.Add(retryTimeout)
		}
		c.awaitedSequence = c.firstPending + uint64(len(c.pending))
	}
	if c.awaitedSince != 0 {
		flags |= flagAwaitsAcknowledgement
	}
	if c.needsRetry {
		flags |= flagRetry
	}
	// By now the peer would have retried for an old answer that was lost, so that is not repeated.
	start := 0
	for !c.needsRetry && !c.owesAllFrames && c.retryCount == 0 && start < len(c.pending) &&
		c.pending[start].sentAt != 0 && now.Sub(c.pending[start].sentAt) > retryTimeout {
		start++
	}
	if start == 0 {
		flags |= flagComplete
	}
	payload := append(make([]byte, 0, 128), flags)
	payload = binary.AppendUvarint(binary.AppendUvarint(payload, c.firstPending+uint64(start)), c.nextExpected)
	for index := start; index < len(c.pending); index++ {
		frame := &c.pending[index]
		payload = append(payload, frame.compressed...)
		if frame.sentAt == 0 {
			frame.sentAt = now
		}
	}
	c.owesAcknowledgement, c.owesAllFrames, c.needsRetry = false, false, false
	c.copyAt = now.Add(CopyInterval)
	return c.cipher.sealPacket(payload)
}

// Arrival is the content of a packet.
type Arrival struct {
	// IsAuthentic is false for a forged, replayed or overtaken packet, which has no effect.
	IsAuthentic bool
	// MissingCount is the number of the peer's packets that were lost just before this one.
	MissingCount uint64
	// Messages holds those that no earlier packet delivered.
	Messages []wire.Message
}

// Receive processes a packet. An error means that the peer sent malformed data.
// The first message may be one of reusable, as in wire.DecodeMessage.
func (c *Channel) Receive(now units.Instant, packet []byte, reusable ...wire.Message) (arrival Arrival, err error) {
	var payload reader
	payload.data, arrival.MissingCount, arrival.IsAuthentic = c.cipher.openPacket(packet)
	if !arrival.IsAuthentic {
		return arrival, nil
	}
	flags, sequence, acknowledged := payload.readUint(), payload.readUint(), payload.readUint()
	if payload.hasFailed || acknowledged > c.firstPending+uint64(len(c.pending)) {
		return arrival, fmt.Errorf("%w: a packet is truncated or acknowledges unsent frames", codec.ErrMalformed)
	}
	// A site knows that both directions work from an answer, and a node from a site that sends frames.
	c.isUp = c.isUp || c.isSite && c.awaitedSince != 0 || !c.isSite && len(payload.data) > 0
	c.handleAcknowledgement(now, acknowledged)
	c.owesAllFrames = c.owesAllFrames || flags&flagRetry != 0
	if sequence > c.nextExpected && flags&flagComplete == 0 {
		c.needsRetry = true
		return arrival, nil
	}
	for c.nextExpected = max(c.nextExpected, sequence); len(payload.data) > 0; sequence++ {
		kind, content := payload.readUint(), payload.readBytes()
		if sequence < c.nextExpected {
			continue
		}
		message, err := c.decodeFrame(kind, content, reusable)
		if err != nil {
			return arrival, err
		}
		arrival.Messages, reusable = append(arrival.Messages, message), nil
		c.nextExpected++
		c.owesAcknowledgement = c.owesAcknowledgement || flags&flagAwaitsAcknowledgement != 0
	}
	return arrival, nil
}

func (c *Channel) handleAcknowledgement(now units.Instant, acknowledged uint64) {
	isProgress := acknowledged > c.firstPending
	if isProgress {
		c.pending = slices.Delete(c.pending, 0, int(acknowledged-c.firstPending))
		c.firstPending = acknowledged
	}
	if len(c.pending) == 0 {
		c.copyCount = 0
	}
	switch {
	case c.awaitedSince == 0:
	case c.firstPending >= c.awaitedSequence:
		c.roundTrip += (now.Sub(c.awaitedSince) - c.roundTrip) / roundTripWeight
		c.stopRetries()
	case isProgress:
		c.retryAt = c.retryAt.Add(max(c.pending[0].sentAt.Sub(c.awaitedSince), 0))
		c.awaitedSince, c.retryCount = max(c.awaitedSince, c.pending[0].sentAt), 0
	}
}

func (c *Channel) decodeFrame(kind uint64, content []byte, reusable []wire.Message) (wire.Message, error) {
	messageType, body, isValid := kind>>1, content, kind>>1 < wire.TypeCount
	if isValid && kind&1 != 0 {
		body, isValid = applyDelta(make([]byte, 0, 512), c.receivedBodies[messageType], content)
	}
	if !isValid {
		return nil, fmt.Errorf("%w: a packet has an invalid frame of type %d", codec.ErrMalformed, messageType)
	}
	c.receivedBodies[messageType] = append(c.receivedBodies[messageType][:0], body...)
	return wire.DecodeMessage(byte(messageType), c.receivedBodies[messageType], reusable...)
}
