package tlsstream

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
)

const (
	// keyUpdate and keyUpdateRequest are the only handshake messages that a client may send after its handshake.
	keyUpdate        = "\x18\x00\x00\x01\x00"
	keyUpdateRequest = "\x18\x00\x00\x01\x01"
	// maxEmptyRecordCount bounds the consecutive records without data, which no limit of the caller would count.
	maxEmptyRecordCount = 16
)

type recordBuffer [headerSize + maxBodySize]byte

var bufferPool = sync.Pool{New: func() any { return new(recordBuffer) }}

// Stream answers a violation of TLS with a fatal alert, and then writes nothing more.
// It holds no buffer while it is idle. A Read may be repeated after a temporary error of the socket.
// It is not safe for concurrent use.
type Stream struct {
	socket        io.ReadWriter
	input, output recordCipher
	// received holds the bytes that are not yet decrypted, and unread the data of the newest record.
	received, unread []byte
	// handshakeFragment is the start of a handshake message that continues in the next record.
	handshakeFragment string
	emptyRecordCount  int
	// readFailure and writeFailure are the errors of all further calls.
	readFailure, writeFailure error
}

// ReleaseIdleCiphers should be called about once a second, while it returns false and after any use of the stream.
func (s *Stream) ReleaseIdleCiphers() (areReleased bool) {
	s.input.releaseIfIdle()
	s.output.releaseIfIdle()
	return s.input.aead == nil && s.output.aead == nil
}

func (s *Stream) Write(data []byte) (int, error) {
	for content := range slices.Chunk(data, maxContentSize) {
		if s.output.sequence >= maxRecordsPerKey {
			s.sendKeyUpdate(keyUpdate)
		}
		s.writeRecord(contentApplicationData, content)
	}
	if s.writeFailure != nil {
		return 0, s.writeFailure
	}
	return len(data), nil
}

// CloseWrite sends close_notify, unless the stream has failed. It does not close the socket.
func (s *Stream) CloseWrite() {
	s.writeRecord(contentAlert, []byte{levelWarning, alertCloseNotify})
	s.writeFailure = cmp.Or(s.writeFailure, net.ErrClosed)
}

// writeRecord writes nothing after a failure, because the peer may have part of a record.
func (s *Stream) writeRecord(contentType byte, content []byte) {
	if s.writeFailure == nil {
		buffer := bufferPool.Get().(*recordBuffer)
		defer bufferPool.Put(buffer)
		_, s.writeFailure = s.socket.Write(s.output.sealRecord(buffer[:], contentType, content))
	}
}

func (s *Stream) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 && s.readFailure == nil {
		record, err := s.receiveRecord()
		if err == nil {
			err = s.handleRecord(record)
			s.readFailure = err
		}
		if violation, isViolation := errors.AsType[protocolError](err); isViolation {
			s.writeRecord(contentAlert, []byte{levelFatal, violation.alert})
			s.readFailure, s.writeFailure = err, err
		}
		if err != nil {
			return 0, err
		}
	}
	return copy(buffer, takeBytes(&s.unread, min(len(buffer), len(s.unread)))), s.readFailure
}

// takeBytes removes count bytes from source, which then keeps no memory if it is empty.
func takeBytes(source *[]byte, count int) (taken []byte) {
	taken, *source = (*source)[:count], (*source)[count:]
	if len(*source) == 0 {
		*source = nil
	}
	return taken
}

func (s *Stream) receiveRecord() (record []byte, err error) {
	for err == nil {
		if len(s.received) >= headerSize {
			switch size := getBodySize(s.received); {
			case size > maxBodySize:
				return nil, newProtocolError(alertRecordOverflow,
					"a TLS record has %d bytes, expected at most %d", size, maxBodySize)
			case len(s.received) >= headerSize+size:
				return takeBytes(&s.received, headerSize+size), nil
			}
		}
		buffer := bufferPool.Get().(*recordBuffer)
		var count int
		count, err = s.socket.Read(buffer[:])
		s.received = append(s.received, buffer[:count]...)
		bufferPool.Put(buffer)
	}
	if errors.Is(err, io.EOF) && len(s.received) > 0 {
		return nil, io.ErrUnexpectedEOF
	}
	return nil, err
}

func (s *Stream) handleRecord(record []byte) error {
	contentType, content, err := s.input.openRecord(record)
	s.emptyRecordCount++
	switch {
	case err != nil:
		return err
	case contentType != contentHandshake && s.handshakeFragment != "":
		return newProtocolError(alertUnexpectedMessage, "a TLS record interrupts a handshake message")
	case contentType == contentApplicationData && len(content) > 0:
		s.unread, s.emptyRecordCount = content, 0
	case s.emptyRecordCount > maxEmptyRecordCount:
		return newProtocolError(alertUnexpectedMessage,
			"more than %d consecutive TLS records have no data", maxEmptyRecordCount)
	case contentType == contentAlert && len(content) > 0:
		return s.handleAlert(content)
	case contentType == contentHandshake && len(content) > 0:
		return s.handleHandshake(s.handshakeFragment + string(content))
	case contentType != contentApplicationData:
		return newProtocolError(alertUnexpectedMessage,
			"unexpected TLS record of type %d with %d bytes", contentType, len(content))
	}
	return nil
}

func (s *Stream) handleAlert(content []byte) error {
	switch {
	case len(content) != 2:
		return newProtocolError(alertDecodeError, "a TLS alert has %d bytes, expected 2", len(content))
	case content[1] == alertCloseNotify:
		return io.EOF
	case content[1] == alertUserCanceled:
		return nil // close_notify follows.
	}
	s.writeFailure = fmt.Errorf("the peer sent the TLS alert %d", content[1])
	return s.writeFailure
}

// handleHandshake takes what has arrived of a message. A key update must end with its record.
func (s *Stream) handleHandshake(message string) error {
	s.handshakeFragment = ""
	switch header := keyUpdate[:len(keyUpdate)-1]; {
	case strings.HasPrefix(header, message):
		s.handshakeFragment = message
	case message == keyUpdate:
		s.input.updateKey()
	case message == keyUpdateRequest:
		s.input.updateKey()
		s.sendKeyUpdate(keyUpdate)
	case message[:len(message)-1] == header:
		return newProtocolError(alertIllegalParameter, "a TLS key update has request_update %d", message[len(header)])
	default:
		return newProtocolError(alertUnexpectedMessage, "unexpected TLS handshake message, starting with %.4x", message)
	}
	return nil
}

func (s *Stream) sendKeyUpdate(message string) {
	s.writeRecord(contentHandshake, []byte(message))
	s.output.updateKey()
}
