// Package datagram carries the frequent messages of a session over UDP, in order and without TCP's wait after a loss.
// A packet repeats the frames that may still be missing, and an important one is sent several times. If packets do not
// arrive, the frames return to the session's TLS stream. The package performs no I/O and reads no clock.
// See docs/protocol.md and journal/datagram-transport.md.
package datagram

import (
	"cmp"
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
	// retryBackoff, times the number of retries so far, is the least wait after a retry. A node that is late by a
	// second then gets few retries, and its sites stay off the stream, which would cost it far more.
	retryBackoff = 200 * time.Millisecond
	// answerMargin lengthens the first wait after AwaitAnswer. All sites then ask at once, so their node answers late.
	answerMargin = 300 * time.Millisecond
	// lateRoundTrip puts the first retry of a site's Report after its next one.
	lateRoundTrip = 1500 * time.Millisecond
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
	// plainSize and compressedSize are those of its two consecutive encodings in Channel.pendingData.
	plainSize, compressedSize int32
	// sentAt is zero until the frame is first sent.
	sentAt units.Instant
	// isDeferred is set by DeferAcknowledgement.
	isDeferred bool
}

func (f pendingFrame) getSize() int32 { return f.plainSize + f.compressedSize }

func (f pendingFrame) needsTimer() bool { return f.sentAt == 0 && !f.isDeferred }

// Channel is one end of a session's datagram path. It is not safe for concurrent use. After Queue, Probe or Receive,
// and at GetDeadline, the caller calls Flush.
type Channel struct {
	cipher packetCipher
	coder  wire.Coder
	isSite bool
	// isUp is true while frames should use the channel.
	isUp bool
	// sentBodies and receivedBodies hold the previous body of each message type, which is the base of the next delta.
	sentBodies, receivedBodies bodySet
	// packet and messages are the storage of the results of Flush and Receive.
	packet   []byte
	messages []wire.Message

	pending     []pendingFrame
	pendingData []byte
	// firstPending is the sequence number of pending[0], and nextExpected that of the peer's next frame.
	firstPending, nextExpected uint64
	// These fields describe the next packet. needsAcknowledgement means that the peer retries until it gets one.
	needsAcknowledgement, needsAllFrames, needsRetry, awaitsAnswer bool

	roundTrip time.Duration
	// receivedAt is the arrival time of the newest authentic packet.
	receivedAt units.Instant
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

// SetUp is for a caller that has received an answer to CreateDuplicate.
func (c *Channel) SetUp() { c.isUp = true }

// BackOff is for a caller whose answer has come after all retries. Such an answer gives no sample of the round trip, so
// a late peer would otherwise get as many retries for each further frame.
func (c *Channel) BackOff() { c.roundTrip = max(c.roundTrip, lateRoundTrip) }

// Probe tests the path. Only a site does so, because only its packets open a NAT.
func (c *Channel) Probe() { c.needsRetry = true }

// Queue adds the frame of a message without strings.
func (c *Channel) Queue(frame []byte) {
	messageType, body := wire.SplitFrame(frame)
	kind, content, base := uint64(messageType)<<1, body, c.sentBodies.getBody(messageType)
	if delta := appendDelta(make([]byte, 0, 256), *base, body); len(delta) < len(body) && len(body) < maxVarintCount {
		kind, content = kind|1, delta
	}
	*base = append((*base)[:0], body...)
	data := append(c.pendingData, frame...)
	plainEnd := len(data)
	c.pendingData = append(binary.AppendUvarint(binary.AppendUvarint(data, kind), uint64(len(content))), content...)
	compressedSize := len(c.pendingData) - plainEnd
	c.pending = append(c.pending, pendingFrame{plainSize: int32(len(frame)), compressedSize: int32(compressedSize)})
}

// RequestCopies has the newest packet followed by copyCount copies, unless the peer acknowledges its frames first.
func (c *Channel) RequestCopies(copyCount int) {
	if len(c.pending) > 0 {
		c.copyCount = max(c.copyCount, copyCount)
	}
}

// AwaitAnswer makes the queued frame a request even if it travels with an acknowledgement. This end then retries, so
// the peer's answer needs no acknowledgement of its own.
func (c *Channel) AwaitAnswer() { c.awaitsAnswer = true }

// DeferAcknowledgement lets the peer acknowledge the newest queued frame with its next packet, whenever that comes.
// The frame starts no timer, and each later packet repeats it until then.
func (c *Channel) DeferAcknowledgement() { c.pending[len(c.pending)-1].isDeferred = true }

// HasCopies reports whether GetDeadline is that of a copy.
func (c *Channel) HasCopies() bool { return c.copyCount > 0 }

// GetDeadline returns the time of the next copy or retry, or zero.
func (c *Channel) GetDeadline() units.Instant {
	if c.copyCount > 0 {
		return c.copyAt
	}
	return c.retryAt
}

// Flush returns the packet that is due, or nil, and the frames that must now go over the stream.
// The packet is valid until the next call.
// With expectsAnswer, an acknowledgement waits for the frame that the caller is about to queue.
func (c *Channel) Flush(now units.Instant, expectsAnswer bool) (packet, streamFrames []byte) {
	if c.retryAt != 0 && now >= c.retryAt {
		c.retryCount++
		c.needsRetry = true
	}
	pendingBytes := 0
	for index := range c.pending {
		pendingBytes += int(c.pending[index].compressedSize)
	}
	if c.retryCount > maxRetryCount || pendingBytes > maxPendingBytes || !c.isUp && pendingBytes > 0 {
		return nil, c.abandonPath()
	}
	hasNewFrame := len(c.pending) > 0 && c.pending[len(c.pending)-1].sentAt == 0
	isCopyDue := !hasNewFrame && c.copyCount > 0 && now >= c.copyAt
	if isCopyDue {
		c.copyCount--
	}
	if hasNewFrame || isCopyDue || c.needsRetry || c.needsAllFrames || c.needsAcknowledgement && !expectsAnswer {
		packet = c.createPacket(now, slices.ContainsFunc(c.pending, pendingFrame.needsTimer), isCopyDue)
	}
	return packet, nil
}

func (c *Channel) abandonPath() (streamFrames []byte) {
	data := c.pendingData
	for _, frame := range c.pending {
		streamFrames, data = append(streamFrames, data[:frame.plainSize]...), data[frame.getSize():]
	}
	c.firstPending += uint64(len(c.pending))
	c.pending, c.pendingData, c.sentBodies = nil, nil, nil
	c.isUp, c.needsRetry, c.awaitsAnswer, c.copyCount = false, false, false, 0
	c.stopRetries()
	return streamFrames
}

func (c *Channel) stopRetries() { c.awaitedSince, c.retryAt, c.retryCount = 0, 0, 0 }

func (c *Channel) createPacket(now units.Instant, needsTimer, isCopy bool) []byte {
	retryTimeout := c.roundTrip*3/2 + retryMargin
	var flags byte
	// A frame that travels with an awaited acknowledgement needs no timer, because the peer retries if it is lost.
	if c.needsRetry || needsTimer && (c.awaitsAnswer || !c.needsAcknowledgement) {
		if c.awaitedSince == 0 {
			c.awaitedSince = now
		}
		switch {
		case c.retryAt == 0 && c.awaitsAnswer && !c.needsRetry:
			c.retryAt = now.Add(retryTimeout + answerMargin)
		case c.retryAt == 0 || c.needsRetry:
			c.retryAt = now.Add(max(retryTimeout, time.Duration(c.retryCount)*retryBackoff))
		}
		c.awaitedSequence = c.firstPending + uint64(len(c.pending))
	}
	if c.awaitedSince != 0 {
		flags |= flagAwaitsAcknowledgement
	}
	if c.needsRetry {
		flags |= flagRetry
	}
	start := 0
	if !c.needsRetry && !c.needsAllFrames && c.retryCount == 0 && c.copyCount == 0 && !isCopy {
		start = c.countOmittedFrames(now, retryTimeout)
	}
	if start == 0 {
		flags |= flagComplete
	}
	payload := append(make([]byte, 0, 256), flags)
	payload = binary.AppendUvarint(binary.AppendUvarint(payload, c.firstPending+uint64(start)), c.nextExpected)
	data := c.pendingData
	for index := range c.pending {
		frame := &c.pending[index]
		if index >= start {
			payload = append(payload, data[frame.plainSize:frame.getSize()]...)
		}
		data, frame.sentAt = data[frame.getSize():], cmp.Or(frame.sentAt, now)
	}
	c.needsAcknowledgement, c.needsAllFrames, c.needsRetry, c.awaitsAnswer = false, false, false, false
	c.copyAt = now.Add(CopyInterval)
	c.packet = c.cipher.sealPacket(c.packet, payload)
	return c.packet
}

// countOmittedFrames returns the number of old answers that a packet leaves out, because the peer would have retried
// for a lost one. If that is wrong, the packet is useless for a round trip. So nothing is left out of a packet with
// copies, or once the peer has had time to acknowledge a frame and has not.
func (c *Channel) countOmittedFrames(now units.Instant, retryTimeout time.Duration) (count int) {
	for _, frame := range c.pending {
		if frame.sentAt == 0 || frame.isDeferred || now.Sub(frame.sentAt) <= retryTimeout ||
			c.receivedAt.Sub(frame.sentAt) > c.roundTrip {
			break
		}
		count++
	}
	return count
}

// Arrival is the content of a packet.
type Arrival struct {
	// IsAuthentic is false for a forged, replayed or overtaken packet, which has no effect.
	IsAuthentic bool
	// MissingCount is the number of the peer's packets that were lost just before this one.
	MissingCount uint64
	// Messages holds those that no earlier packet delivered. The slice is valid until the next Receive.
	Messages []wire.Message
}

// Receive processes and overwrites a packet. An error means that the peer sent malformed data.
// The first message may be one of reusable, as in wire.Coder.DecodeMessage.
func (c *Channel) Receive(now units.Instant, packet []byte, reusable ...wire.Message) (arrival Arrival, err error) {
	var payload codec.Reader
	payload.Data, arrival.MissingCount, arrival.IsAuthentic = c.cipher.openPacket(packet)
	if !arrival.IsAuthentic {
		return arrival, nil
	}
	flags, sequence, acknowledged := payload.ReadUint(), payload.ReadUint(), payload.ReadUint()
	if payload.HasFailed || acknowledged > c.firstPending+uint64(len(c.pending)) {
		return arrival, fmt.Errorf("%w: a packet is truncated or acknowledges unsent frames", codec.ErrMalformed)
	}
	// A site knows that both directions work from an answer, and a node from a site that sends frames.
	c.isUp = c.isUp || c.isSite && c.awaitedSince != 0 || !c.isSite && len(payload.Data) > 0
	c.receivedAt = now
	c.handleAcknowledgement(now, acknowledged)
	c.needsAllFrames = c.needsAllFrames || flags&flagRetry != 0
	if sequence > c.nextExpected && flags&flagComplete == 0 {
		c.needsRetry = true
		return arrival, nil
	}
	for c.nextExpected = max(c.nextExpected, sequence); len(payload.Data) > 0; sequence++ {
		kind, content := payload.ReadUint(), payload.ReadBytes()
		if sequence < c.nextExpected {
			continue
		}
		message, err := c.decodeFrame(kind, content, reusable)
		if err != nil {
			return arrival, err
		}
		c.messages = append(c.messages[:len(arrival.Messages)], message)
		arrival.Messages, reusable = c.messages, nil
		c.nextExpected++
		c.needsAcknowledgement = c.needsAcknowledgement || flags&flagAwaitsAcknowledgement != 0
	}
	return arrival, nil
}

func (c *Channel) handleAcknowledgement(now units.Instant, acknowledged uint64) {
	isProgress := acknowledged > c.firstPending
	if isProgress {
		count, size := int(acknowledged-c.firstPending), 0
		for _, frame := range c.pending[:count] {
			size += int(frame.getSize())
		}
		c.pending, c.pendingData = slices.Delete(c.pending, 0, count), slices.Delete(c.pendingData, 0, size)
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
	if kind>>1 >= wire.TypeCount {
		return nil, fmt.Errorf("%w: a packet has a frame of the unknown type %d", codec.ErrMalformed, kind>>1)
	}
	messageType, body, isValid := byte(kind>>1), content, true
	base := c.receivedBodies.getBody(messageType)
	if kind&1 != 0 {
		body, isValid = applyDelta(make([]byte, 0, 512), *base, content)
	}
	if !isValid {
		return nil, fmt.Errorf("%w: a packet has an invalid frame of type %d", codec.ErrMalformed, messageType)
	}
	*base = append((*base)[:0], body...)
	return c.coder.DecodeMessage(messageType, *base, reusable...)
}
