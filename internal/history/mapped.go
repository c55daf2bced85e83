package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// blockSize is the unit in which a file grows. It also limits the length of a line.
	blockSize = 32 << 10
	// windowSize is the distance between the file offsets of two mappings.
	windowSize = 64 << 20
	// interruptedMark replaces the first byte of a line until the rest of it is stored.
	interruptedMark = '#'
)

// MappedWriter appends records through shared memory mappings, so that a record survives SIGKILL without
// a system call. Each Shard fills its own block of the file. The unused part of a block is spaces at
// the end of its last line. See journal/history-writer.md.
type MappedWriter struct {
	// writer's mutex also guards the fields below.
	writer  *Writer
	windows map[int64][]byte
	block   []byte
}

// OpenMappedWriter opens or creates the file at path and appends a Header.
func OpenMappedWriter(path string) (*MappedWriter, error) {
	writer, err := OpenWriter(path)
	if err != nil {
		return nil, err
	}
	return &MappedWriter{
		writer:  writer,
		windows: map[int64][]byte{},
		block:   append(bytes.Repeat([]byte{' '}, blockSize-1), '\n'),
	}, nil
}

// appendBlock writes a block that starts with line, and returns its mapped spaces.
func (w *MappedWriter) appendBlock(line []byte) ([]byte, error) {
	if len(line) >= blockSize {
		return nil, fmt.Errorf("record has %d bytes, expected fewer than %d", len(line), blockSize)
	}
	file := w.writer.file
	copy(w.block, line)
	_, err := file.Write(w.block)
	for index := range line {
		w.block[index] = ' '
	}
	end, seekErr := file.Seek(0, io.SeekCurrent)
	err = cmp.Or(err, seekErr)
	if err != nil {
		return nil, err
	}
	windowIndex, start := (end-blockSize)/windowSize, int((end-blockSize)%windowSize)
	if w.windows[windowIndex] == nil {
		window, err := unix.Mmap(
			int(file.Fd()),
			windowIndex*windowSize,
			windowSize+blockSize,
			unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_SHARED,
		)
		if err != nil {
			return nil, fmt.Errorf("map %s: %w", file.Name(), err)
		}
		w.windows[windowIndex] = window
	}
	return w.windows[windowIndex][start+len(line) : start+blockSize-1], nil
}

// Close closes the file and returns the first write error. No Shard may be used afterwards.
func (w *MappedWriter) Close() error {
	err := w.writer.Close()
	for _, window := range w.windows {
		err = errors.Join(err, unix.Munmap(window))
	}
	return err
}

// frequentRecord has the fields of Record that a site writes all the time. It saves the encoder the test of all others.
type frequentRecord struct {
	Time      units.Instant `json:"t"`
	Site      string        `json:"site,omitempty"`
	Battery   *Battery      `json:"battery,omitempty"`
	Apply     *Apply        `json:"apply,omitempty"`
	Reading   *Reading      `json:"reading,omitempty"`
	Confirmed *Confirmed    `json:"confirmed,omitempty"`
}

// Shard is a Recorder whose records stay in order. Different shards share a lock only once for each block.
type Shard struct {
	parent *MappedWriter

	mutex    sync.Mutex // guards the fields below
	record   Record     // a field, so that encoding allocates nothing
	frequent frequentRecord
	line     bytes.Buffer
	encoder  *json.Encoder
	// free is the unused part of the shard's newest block.
	free []byte
}

// NewShard returns a Shard that appends to the file.
func (w *MappedWriter) NewShard() *Shard {
	shard := &Shard{parent: w}
	shard.encoder = json.NewEncoder(&shard.line)
	return shard
}

// Append stores record. After an error the file stops growing, and MappedWriter.Close returns that error.
func (s *Shard) Append(record Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.line.Reset()
	var err error
	if record.Battery != nil || record.Apply != nil || record.Reading != nil || record.Confirmed != nil {
		s.frequent = frequentRecord{
			record.Time,
			record.Site,
			record.Battery,
			record.Apply,
			record.Reading,
			record.Confirmed,
		}
		err = s.encoder.Encode(&s.frequent)
	} else {
		s.record = record
		err = s.encoder.Encode(&s.record)
	}
	line := bytes.TrimSpace(s.line.Bytes())
	if err == nil && len(line) < len(s.free) {
		s.storeLine(line)
		return
	}
	writer := s.parent.writer
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	s.free, writer.err = nil, cmp.Or(writer.err, err)
	if writer.err == nil {
		s.free, writer.err = s.parent.appendBlock(line)
	}
}

func (s *Shard) storeLine(line []byte) {
	// The page faults come first, so the line is incomplete only for the time of the copy.
	s.free[0], s.free[len(line)] = ' ', ' '
	line[0] = interruptedMark
	s.free[0], s.free[1] = '\n', interruptedMark
	copy(s.free[1:], line)
	s.free[1] = '{'
	s.free = s.free[1+len(line):]
}
