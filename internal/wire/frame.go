package wire

import (
	"encoding/binary"
	"fmt"
	"io"

	"zephra.example/zephra/internal/codec"
)

// The protocol's version and limits. A message within the other limits fits in MaxFrameSize.
const (
	ProtocolVersion    = 1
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
)

func (*Hello) getType() byte   { return typeHello }
func (*Report) getType() byte  { return typeReport }
func (*Status) getType() byte  { return typeStatus }
func (*Backlog) getType() byte { return typeBacklog }
func (*Welcome) getType() byte { return typeWelcome }
func (*Refusal) getType() byte { return typeRefusal }
func (*Grant) getType() byte   { return typeGrant }
func (*Probe) getType() byte   { return typeProbe }
func (*Receipt) getType() byte { return typeReceipt }

var constructors = [256]func() Message{
	typeHello:   func() Message { return new(Hello) },
	typeReport:  func() Message { return new(Report) },
	typeStatus:  func() Message { return new(Status) },
	typeBacklog: func() Message { return new(Backlog) },
	typeWelcome: func() Message { return new(Welcome) },
	typeRefusal: func() Message { return new(Refusal) },
	typeGrant:   func() Message { return new(Grant) },
	typeProbe:   func() Message { return new(Probe) },
	typeReceipt: func() Message { return new(Receipt) },
}

// AppendFrame appends the frame of message to buffer.
func AppendFrame(buffer []byte, message Message) []byte {
	start := len(buffer)
	buffer = codec.Append(append(buffer, 0, 0, message.getType()), message.code)
	binary.BigEndian.PutUint16(buffer[start:], uint16(len(buffer)-start-headerSize))
	return buffer
}

// WriteFrame writes message with one Write call.
func WriteFrame(writer io.Writer, message Message) error {
	_, err := writer.Write(AppendFrame(make([]byte, 0, 256), message))
	return err
}

// ReadFrame reads one message. An error that the peer's data caused wraps codec.ErrMalformed.
func ReadFrame(reader io.Reader) (Message, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size, construct := binary.BigEndian.Uint16(header[:]), constructors[header[2]]
	if size > MaxFrameSize {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", codec.ErrMalformed, size, MaxFrameSize)
	}
	if construct == nil {
		return nil, fmt.Errorf("%w: unknown message type %d", codec.ErrMalformed, header[2])
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	message := construct()
	if err := codec.Decode(body, message.code); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}
