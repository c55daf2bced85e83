package tlsstream

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	closeNotify = "\x01\x00"
	// keyUpdate and keyUpdateRequest are the only handshake messages that a client may send after its handshake.
	keyUpdate        = "\x18\x00\x00\x01\x00"
	keyUpdateRequest = "\x18\x00\x00\x01\x01"
	// maxEmptyRecordCount bounds the consecutive records without data, which no limit of the caller would count.
	maxEmptyRecordCount = 16
)

type recordBuffer [headerSize + maxBodySize]byte

var bufferPool = sync.Pool{New: func() any { return new(recordBuffer) }}

// Stream holds no buffer while it is idle. A Read may be repeated after a temporary error of the socket.
// It is not safe for concurrent use.
type Stream struct {
	socket        io.ReadWriter
	input, output recordCipher
	// received holds the bytes that are not yet decrypted, and unread the data of the newest record.
	received, unread []byte
	emptyRecordCount int
	// failure is the error of all further reads.
	failure error
}

// ReleaseIdleCiphers should be called about once a second.
func (s *Stream) ReleaseIdleCiphers() {
	s.input.releaseIfIdle()
	s.output.releaseIfIdle()
}

func (s *Stream) Write(data []byte) (int, error) {
	for content := range slices.Chunk(data, maxContentSize) {
		if err := s.writeRecord(contentApplicationData, content); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *Stream) writeRecord(contentType byte, content []byte) error {
	buffer := bufferPool.Get().(*recordBuffer)
	defer bufferPool.Put(buffer)
	_, err := s.socket.Write(s.output.sealRecord(buffer[:], contentType, content))
	return err
}

func (s *Stream) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 && s.failure == nil {
		record, err := s.receiveRecord()
		if err != nil {
			return 0, err
		}
		s.failure = s.handleRecord(record)
	}
	return copy(buffer, takeBytes(&s.unread, min(len(buffer), len(s.unread)))), s.failure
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
				return nil, fmt.Errorf("a TLS record has %d bytes, expected at most %d", size, maxBodySize)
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
	case len(content) > maxContentSize:
		return fmt.Errorf("a TLS record has %d bytes of content, which exceeds %d", len(content), maxContentSize)
	case contentType == contentApplicationData && len(content) > 0:
		s.unread, s.emptyRecordCount = content, 0
	case s.emptyRecordCount > maxEmptyRecordCount:
		return fmt.Errorf("more than %d consecutive TLS records have no data", maxEmptyRecordCount)
	case contentType == contentAlert && string(content) == closeNotify:
		return io.EOF
	case contentType == contentHandshake && string(content) == keyUpdate:
		s.input.updateKey()
	case contentType == contentHandshake && string(content) == keyUpdateRequest:
		s.input.updateKey()
		return s.sendKeyUpdate(keyUpdate)
	case contentType != contentApplicationData:
		return fmt.Errorf("unexpected TLS record of type %d, starting with %.4x", contentType, content)
	}
	return nil
}

func (s *Stream) sendKeyUpdate(message string) error {
	err := s.writeRecord(contentHandshake, []byte(message))
	s.output.updateKey()
	return err
}
