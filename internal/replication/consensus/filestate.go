package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"zephra.example/zephra/internal/platform/atomicfile"
)

// A checkpoint file is: CRC-32 of the remainder (4 bytes), version (1), index (8), state. Integers are big-endian.
const (
	checkpointFileName   = "checkpoint"
	checkpointVersion    = 1
	checkpointHeaderSize = 13
)

var errCorruptCheckpoint = errors.New("checkpoint is truncated or has a wrong checksum")

type fileStateMachine struct {
	path  string
	state MemoryState
	index uint64
}

// NewFileStateMachine returns a StateMachine that keeps checkpoints of state in one file in directory.
func NewFileStateMachine(directory string, state MemoryState) StateMachine {
	return &fileStateMachine{path: filepath.Join(directory, checkpointFileName), state: state}
}

func (m *fileStateMachine) Load() (uint64, error) {
	// A crash during a checkpoint leaves its temporary file. The pattern is valid, so Glob cannot fail.
	temporaryNames, _ := fs.Glob(os.DirFS(filepath.Dir(m.path)), "."+checkpointFileName+"*")
	for _, name := range temporaryNames {
		os.Remove(filepath.Join(filepath.Dir(m.path), name))
	}
	contents, err := os.ReadFile(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, os.MkdirAll(filepath.Dir(m.path), 0o700)
	} else if err != nil {
		return 0, err
	}
	index, data, err := decodeCheckpoint(contents)
	if errors.Is(err, errCorruptCheckpoint) {
		return 0, QuarantinePath(m.path, err, slog.Default())
	} else if err != nil {
		return 0, fmt.Errorf("%s: %w", m.path, err)
	}
	m.index = index
	return index, m.state.RestoreState(index, data)
}

func (m *fileStateMachine) Apply(entry Entry) error {
	m.index = entry.Index
	return m.state.Apply(entry)
}

func (m *fileStateMachine) PrepareCheckpoint() func() error {
	index, encode := m.index, m.state.PrepareSnapshot()
	return func() error { return m.writeCheckpoint(index, encode()) }
}

func (m *fileStateMachine) OpenSnapshot() (Snapshot, error) {
	return memorySnapshot{m.state.PrepareSnapshot()}, nil
}

func (m *fileStateMachine) Restore(index uint64, source io.Reader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	if err := m.writeCheckpoint(index, data); err != nil {
		return err
	}
	if err := m.state.RestoreState(index, data); err != nil {
		return err
	}
	m.index = index
	return nil
}

// writeCheckpoint returns when the checkpoint is durable, so the log can then be compacted.
func (m *fileStateMachine) writeCheckpoint(index uint64, data []byte) error {
	return atomicfile.Replace(m.path, encodeCheckpoint(index, data))
}

func encodeCheckpoint(index uint64, data []byte) []byte {
	contents := append(binary.BigEndian.AppendUint64([]byte{4: checkpointVersion}, index), data...)
	binary.BigEndian.PutUint32(contents, crc32.ChecksumIEEE(contents[4:]))
	return contents
}

func decodeCheckpoint(contents []byte) (index uint64, data []byte, err error) {
	if len(contents) < checkpointHeaderSize || binary.BigEndian.Uint32(contents) != crc32.ChecksumIEEE(contents[4:]) {
		return 0, nil, errCorruptCheckpoint
	}
	if version := contents[4]; version != checkpointVersion {
		return 0, nil, fmt.Errorf("checkpoint format version is %d, expected %d", version, checkpointVersion)
	}
	return binary.BigEndian.Uint64(contents[5:]), contents[checkpointHeaderSize:], nil
}

type memorySnapshot struct{ encode func() []byte }

func (s memorySnapshot) WriteTo(writer io.Writer) (int64, error) {
	return bytes.NewReader(s.encode()).WriteTo(writer)
}

func (memorySnapshot) Close() error { return nil }
