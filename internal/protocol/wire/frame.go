package wire

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"zephra.example/zephra/internal/protocol/codec"
)

// The protocol's version and limits. A message within the other limits fits in MaxFrameSize.
const (
	ProtocolVersion    = 2
	MaxFrameSize       = 32 << 10
	MaxSiteIDLength    = 64
	MaxBacklogReadings = 256
	MaxReceiptRanges   = 512

	// headerSize covers a big-endian uint16 body length and a message type.
	headerSize = 3
)

// Message is a pointer to one of the message types.
type Message interface {
	getType() byte
	code(c *codec.Codec)
}

const (
	typeHello = iota + 1
	typeReport
	typeStatus
	typeBacklog
	typeWelcome
	typeRefusal
	typeGrant
	typeProbe
	typeReceipt
	typeSpare
	typeTakeover
	typeCloseNotice
	typeConfirmation
	typeMove
	typeWatch
	typeRenew
	// TypeCount is above every message type.
	TypeCount
)

func (*Hello) getType() byte       { return typeHello }
func (*Report) getType() byte      { return typeReport }
func (*Status) getType() byte      { return typeStatus }
func (*Backlog) getType() byte     { return typeBacklog }
func (*Welcome) getType() byte     { return typeWelcome }
func (*Refusal) getType() byte     { return typeRefusal }
func (*Grant) getType() byte       { return typeGrant }
func (*Probe) getType() byte       { return typeProbe }
func (*Receipt) getType() byte     { return typeReceipt }
func (*Spare) getType() byte       { return typeSpare }
func (*Takeover) getType() byte    { return typeTakeover }
func (*CloseNotice) getType() byte { return typeCloseNotice }

func (*Confirmation) getType() byte { return typeConfirmation }

var constructors = [256]func() Message{
	typeHello:       func() Message { return new(Hello) },
	typeReport:      func() Message { return new(Report) },
	typeStatus:      func() Message { return new(Status) },
	typeBacklog:     func() Message { return new(Backlog) },
	typeWelcome:     func() Message { return new(Welcome) },
	typeRefusal:     func() Message { return new(Refusal) },
	typeGrant:       func() Message { return new(Grant) },
	typeProbe:       func() Message { return new(Probe) },
	typeReceipt:     func() Message { return new(Receipt) },
	typeSpare:       func() Message { return new(Spare) },
	typeTakeover:    func() Message { return new(Takeover) },
	typeCloseNotice: func() Message { return new(CloseNotice) },

	typeConfirmation: func() Message { return new(Confirmation) },
	typeMove:         func() Message { return new(Move) },
	typeWatch:        func() Message { return new(Watch) },
	typeRenew:        func() Message { return new(Renew) },
}

// AppendFrame appends the frame of message to buffer.
func AppendFrame(buffer []byte, message Message) []byte {
	return new(Coder).AppendFrame(buffer, message)
}

// Coder codes one message at a time without allocating a codec.Codec for each.
type Coder struct{ codec codec.Codec }

// AppendFrame is like the function AppendFrame.
func (c *Coder) AppendFrame(buffer []byte, message Message) []byte {
	start := len(buffer)
	buffer = c.codec.Append(append(buffer, 0, 0, message.getType()), message.code)
	binary.BigEndian.PutUint16(buffer[start:], uint16(len(buffer)-start-headerSize))
	return buffer
}

// WriteFrame writes message with one Write call.
func WriteFrame(writer io.Writer, message Message) error {
	_, err := writer.Write(AppendFrame(make([]byte, 0, 256), message))
	return err
}

// ReadFrame reads one message, and nothing after it. An error that the peer's data caused wraps codec.ErrMalformed.
func ReadFrame(reader io.Reader) (Message, error) { return new(FrameReader).ReadFrame(reader) }

// FrameReader reads messages from a reader that may fail temporarily in the middle of a frame.
type FrameReader struct {
	// frame holds the bytes read so far, in storage if they fit.
	frame   []byte
	storage [256]byte
}

// ReadFrame is like the function ReadFrame. After an error of reader, the next call continues the same frame.
func (r *FrameReader) ReadFrame(reader io.Reader) (Message, error) {
	if r.frame == nil {
		r.frame = r.storage[:0]
	}
	if err := r.fillFrame(reader, headerSize); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(r.frame))
	if size > MaxFrameSize {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", codec.ErrMalformed, size, MaxFrameSize)
	}
	if err := checkType(r.frame[headerSize-1]); err != nil {
		return nil, err
	}
	if err := r.fillFrame(reader, headerSize+size); err != nil {
		return nil, err
	}
	messageType, body := SplitFrame(r.frame)
	r.frame = nil
	return new(Coder).DecodeMessage(messageType, body)
}

// HasPartialFrame reports whether the next ReadFrame continues a frame.
func (r *FrameReader) HasPartialFrame() bool { return len(r.frame) > 0 }

// SplitFrame returns the parts of one complete frame.
func SplitFrame(frame []byte) (messageType byte, body []byte) {
	return frame[headerSize-1], frame[headerSize:]
}

// DecodeMessage decodes the body of a frame. If reusable has a message of its type, that is overwritten and returned.
func (c *Coder) DecodeMessage(messageType byte, body []byte, reusable ...Message) (Message, error) {
	if err := checkType(messageType); err != nil {
		return nil, err
	}
	var message Message
	for _, candidate := range reusable {
		if candidate.getType() == messageType {
			message = candidate
		}
	}
	if message == nil {
		message = constructors[messageType]()
	}
	if err := c.codec.Decode(body, message.code); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}

func (r *FrameReader) fillFrame(reader io.Reader, size int) error {
	start := len(r.frame)
	if start >= size {
		return nil
	}
	r.frame = slices.Grow(r.frame, size-start)
	count, err := io.ReadFull(reader, r.frame[start:size])
	r.frame = r.frame[:start+count]
	return err
}

func checkType(messageType byte) error {
	if constructors[messageType] == nil {
		return fmt.Errorf("%w: unknown message type %d", codec.ErrMalformed, messageType)
	}
	return nil
}
